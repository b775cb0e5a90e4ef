package dev.pmesh.sidecar;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Iterables;
import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.expected.ExpectedFailure;
import dev.pmesh.http.MeshFilter;
import dev.pmesh.http.MeshHttpClient;
import dev.pmesh.sidecar.program.Owner;
import dev.pmesh.testkit.WebServer;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.logging.Logger;
import java.util.logging.SimpleFormatter;
import java.util.logging.StreamHandler;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The rule, with Python's own HTTP server and client as the program. */
class PythonHttpTest extends Scenario {
  private static final String MODULES = "http.server, threading, urllib.request";

  /**
   * Answers /echo itself, and passes /SERVICE on to that service. /SERVICE?bare drops the token.
   */
  private static final String SERVER =
      """
      class Handler(http.server.BaseHTTPRequestHandler):
          protocol_version = 'HTTP/1.1'
          def log_message(self, *all): pass
          def chunks(self):
              while size := int(self.rfile.readline(), 16):
                  yield self.rfile.read(size + 2)[:-2]
              self.rfile.readline()
          def do_GET(self):
              if self.path == '/moved':
                  self.send_response(307)
                  self.send_header('Location', f"http://{self.headers['Host']}/new?a=%20")
                  self.send_header('Content-Length', 0)
                  return self.end_headers()
              if self.path == '/slow':
                  threading.Event().wait(3)
              if self.path == '/quiet':
                  self.wfile.write(b'HTTP/1.1 200 OK\\r\\nTransfer-Encoding: chunked\\r\\n\\r\\n')
                  return self.wfile.write(b'5\\r\\n%s\\r\\n0\\r\\n\\r\\n' % input().encode())
              if self.path.startswith('/poll'):
                  if self.path == '/poll-begun':
                      self.wfile.write(b'HTTP/1.1 200 OK\\r\\nTransfer-Encoding: chunked\\r\\n\\r\\n1\\r\\na\\r\\n')
                  print('waiting')
                  self.rfile.read(1)
                  self.close_connection = True
                  return print('caller gone')
              self.send_response(204)
              self.send_header('Seen', self.path + ' ' + self.headers.get('Note', '\\xe2\\x98\\x83'))
              self.end_headers()
          def do_POST(self):
              if self.path == '/deaf':
                  print('deaf')
                  threading.Event().wait()
              if self.path == '/early':
                  self.wfile.write(b'HTTP/1.1 200 OK\\r\\nContent-Length: 6\\r\\n\\r\\nenough')
                  self.close_connection = True
                  return
              if self.path == '/early-and-deaf':
                  self.wfile.write(b'HTTP/1.1 413 Too Large\\r\\nContent-Length: 6\\r\\n\\r\\nenough')
                  threading.Event().wait()
              if self.path.startswith('/first?'):
                  size = int(self.path.partition('?')[2])
                  self.wfile.write(b'HTTP/1.1 200 OK\\r\\nContent-Length: %d\\r\\n\\r\\n' % (size + 8) + b' ' * size)
              length = self.headers['Content-Length']
              body = self.rfile.read(int(length)) if length else b''.join(self.chunks())
              if self.path.startswith('/first?'):
                  self.wfile.write(b'%8d' % len(body))
                  return
              if self.path == '/half':
                  self.wfile.write(b'HTTP/1.1 200 OK\\r\\nTransfer-Encoding: chunked\\r\\n\\r\\n4\\r\\nhalf\\r\\n')
                  self.close_connection = True
                  return
              if self.path != '/echo':
                  service, _, query = self.path[1:].partition('?')
                  token = query != 'bare' and self.headers['Pmesh-Token']
                  request = urllib.request.Request(f'http://{service}/{query}', body, {'Pmesh-Token': token} if token else {})
                  try:
                      body = urllib.request.urlopen(request).read()
                  except urllib.error.HTTPError as e:
                      body = f"{e.code} {'Pmesh-Blocked' in e.headers}".encode()
                  except http.client.IncompleteRead:
                      body = b'cut short'
              self.send_response(200)
              self.send_header('Content-Length', len(body))
              self.end_headers()
              self.wfile.write(body)
      server = http.server.ThreadingHTTPServer(('127.0.0.1', 0), Handler)
      print(server.server_port)
      server.serve_forever()
      """;

  private final Map<String, List<String>> services = new HashMap<>();

  private record Instance(MeshHttpClient client, URI uri, Rig.Running python) {
    String post(String path, String body) throws Exception {
      return Rig.post(client, uri.resolve(path), BodyPublishers.ofString(body));
    }
  }

  @BeforeEach
  void startServices(@TempDir Path dir) throws Exception {
    for (String name : List.of("matcher", "ads", "gateway")) {
      Enforcer service = mesh.enforcer(name);
      WebServer server =
          rig.keep(
              new WebServer(
                  dir,
                  service.credentials(),
                  new MeshFilter(service)::register,
                  (request, response) -> {
                    byte[] body = request.getInputStream().readAllBytes();
                    if (name.equals("gateway")) {
                      Zone.current().join(mesh.label("religion"), "table");
                    }
                    response
                        .getOutputStream()
                        .write(labelled(new String(body, UTF_8)).getBytes(UTF_8));
                    if (request.getRequestURI().equals("/half")) {
                      response.flushBuffer();
                      throw new IOException("the service fails on purpose");
                    }
                  }));
      services.put(name, List.of(server.uri("").getAuthority()));
    }
  }

  private Instance start(String service) throws Exception {
    return start(service, rig.sidecar(mesh, service));
  }

  private Instance start(String service, Sidecar sidecar) throws Exception {
    sidecar.proxy(0, services, Map.of());
    Rig.Running python = rig.python(sidecar.environment(), MODULES, SERVER);
    URI uri = URI.create("https://127.0.0.1:" + sidecar.serveHttp(Rig.ANY_PORT, python.port()));
    return new Instance(
        MeshHttpClient.newBuilder(gateway).service(service, uri).build(), uri, python);
  }

  @Test
  void allThatItSendsCarriesAllThatItsServiceHasGotUntilThatIsEmptied() throws Exception {
    Instance model = start("model");
    assertThat(request("open", () -> model.post("/ads", "rain"))).isEqualTo("rain [] []");
    assertThat(request("faith", () -> model.post("/matcher", "quaker")))
        .isEqualTo("quaker [religion] [religion]");
    assertThat(request("open", () -> model.post("/ads", "rain"))).isEqualTo("403 True [religion]");
    assertThat(blockedDestinations()).containsExactly("ads");

    Instance restarted = start("model");
    assertThat(request("open", () -> restarted.post("/ads", "rain")))
        .isEqualTo("403 True [religion]");

    mesh.apply(POLICY.replace("model: {", "model: {emptied: 1, "));
    Instance emptied = start("model");
    assertThat(request("open", () -> emptied.post("/ads", "rain"))).isEqualTo("rain [] []");
    assertThat(request("open", () -> model.post("/echo", "rain"))).isEqualTo("rain [religion]");
  }

  @Test
  void aStatelessServiceHasALabelForEachRequestWhoseTokenItPassesOn() throws Exception {
    Instance scorer = start("scorer");
    assertThat(request("faith", () -> scorer.post("/ads", "quaker")))
        .isEqualTo("403 True [religion]");
    assertThat(request("open", () -> scorer.post("/gateway", "ann")))
        .isEqualTo("ann [religion] [religion]");
    assertThat(request("open", () -> scorer.post("/ads", "rain"))).isEqualTo("rain [] []");
    assertThat(request("open", () -> scorer.post("/ads?bare", "rain"))).isEqualTo("403 True []");

    request("open", () -> scorer.post("/gateway?bare", "ann"));
    assertThat(request("open", () -> scorer.post("/ads", "rain"))).isEqualTo("403 True [religion]");
    Instance restarted = start("scorer");
    assertThat(request("open", () -> restarted.post("/ads?bare", "rain"))).isEqualTo("rain [] []");
  }

  @Test
  void whatAServiceKeepsForGoodReachesNoPurposeThatNeedsConsent() throws Exception {
    mesh.apply(POLICY + "consent: {ads: opt_out}");
    for (String service : List.of("scorer", "model")) {
      Instance program = start(service);
      String answer =
          request(
              "open",
              () -> {
                Zone.current()
                    .join(mesh.label("city").about(gateway.consent().of(7).subjects()), "table");
                return program.post("/ads", "Oslo");
              });
      assertThat(answer)
          .isEqualTo(service.equals("scorer") ? "Oslo [city] [city]" : "403 True [city]");
    }
  }

  @Test
  void withOneLabelATokenLowersNothing() throws Exception {
    Instance job = start("job");
    assertThat(request("open", () -> job.post("/ads", "rain"))).isEqualTo("rain [] []");
    request("faith", () -> job.post("/echo", "quaker"));
    assertThat(request("open", () -> job.post("/ads", "rain"))).isEqualTo("403 True [religion]");
  }

  @Test
  void aCarrierCannotHaveASidecar() throws Exception {
    assertThatThrownBy(() -> rig.sidecar(mesh, "gateway")).hasMessageContaining("not as a carrier");

    Instance model = start("model");
    assertThat(request("faith", () -> model.post("/echo", "quaker")))
        .isEqualTo("quaker [religion]");
    mesh.apply(
        POLICY.replace(
            "model: {kind: service, purposes: [matchmaking]",
            "model: {kind: service, carrier: true"));
    assertThatThrownBy(() -> request("faith", () -> model.post("/echo", "sikh")))
        .isInstanceOf(BlockedException.class);
  }

  @Test
  void largeAndStreamedBodiesPassWholeAndHalfOnesFail() throws Exception {
    Instance model = start("model");
    String large = "0123456789".repeat(300_000);
    assertThat(request("faith", () -> model.post("/matcher", large).equals(large + " [religion]")))
        .isEqualTo("true [religion]");
    assertThatThrownBy(() -> request("open", () -> model.post("/half", "x")))
        .isInstanceOf(IOException.class);
    assertThat(request("open", () -> model.post("/matcher?half", "x")))
        .isIn("cut short [religion]", "502 False [religion]");
  }

  @Test
  void anAnswerMayComeBeforeALargeRequestIsRead() throws Exception {
    Instance model = start("model");
    String large = "0123456789".repeat(2_000_000);
    assertThat(request("faith", () -> model.post("/early", large))).isEqualTo("enough [religion]");
    assertThat(request("open", () -> model.post("/early-and-deaf", large)))
        .startsWith("status 413");
    assertThat(request("open", () -> model.post("/first?40000000", large)))
        .startsWith("status 502");
    assertThat(request("open", () -> model.post("/first?12000000", large).strip()))
        .isEqualTo("20000000 [religion]");
  }

  @Test
  void noPathIsKeptForTheServletContainer() throws Exception {
    assertThat(
            askTheModel(
                "for p in 'WEB-INF/a', 'meta-inf': print(get('http://model/' + p, Note='n'))"))
        .containsExactly("/WEB-INF/a n", "/meta-inf n");
  }

  /** Runs a script that has a connection to the proxy, and the model behind a second sidecar. */
  private List<String> askTheModel(String script) throws Exception {
    return ask(start("model"), script).lines();
  }

  private Rig.Running ask(Instance model, String script) throws Exception {
    Sidecar sidecar = rig.sidecar(mesh, "job");
    sidecar.proxy(0, Map.of("model", List.of(model.uri.getAuthority())), Map.of());
    String prelude =
        """
        proxy = http.client.HTTPConnection(os.environ['HTTP_PROXY'].removeprefix('http://'))
        def get(target, **headers):
            proxy.request('GET', target, headers=headers)
            with proxy.getresponse() as answer:
                return answer.headers['Seen'] or answer.status
        """;
    return rig.python(sidecar.environment(), "http.client", prelude + script);
  }

  @Test
  void targetsAndHeadersKeepTheirMeaningOrAreRefused() throws Exception {
    String script =
        """
        print(ascii(get('http://model/a%5Cb?c[]={d}|e')))
        print(get('http://model/', Note='x' * 20000) == '/ ' + 'x' * 20000)
        print(get('http://model/', Note='\\xe9'))
        """;
    assertThat(askTheModel(script))
        .containsExactly("'/a%5Cb?c[]=%7Bd%7D%7Ce \\xe2\\x98\\x83'", "True", "400");
  }

  @Test
  void aClientMayTunnelItsRequestsAsNodesFetchDoes() throws Exception {
    assertThat(
            askTheModel("proxy.set_tunnel('model', 80)\nfor n in '12': print(get('/a', Note=n))"))
        .containsExactly("/a 1", "/a 2");
  }

  @Test
  void aTunnelMayNameAnyPortAndItsClientNeedNotWait() throws Exception {
    String script =
        """
        proxy.send(b'CONNECT model:8080 HTTP/1.1\\r\\n\\r\\nGET /a HTTP/1.1\\r\\nNote: n\\r\\nConnection: close\\r\\n\\r\\n')
        print(b'/a n' in proxy.sock.makefile('rb').read())
        """;
    assertThat(askTheModel(script)).containsExactly("True");
    assertThat(askTheModel("proxy.set_tunnel('ads', 8080)\nprint(get('/a'))"))
        .containsExactly("403");
  }

  @Test
  void aMalformedRequestIsNotQuotedInTheLog() throws Exception {
    int port = start("model").uri.getPort();
    var logged = new ByteArrayOutputStream();
    var handler = new StreamHandler(logged, new SimpleFormatter());
    Logger.getLogger("").addHandler(handler);
    try (Socket socket =
        gateway
            .credentials()
            .sslContext(anyone -> true)
            .getSocketFactory()
            .createSocket("127.0.0.1", port)) {
      socket.getOutputStream().write("GET /<quaker> HTTP/1.1\r\n\r\n".getBytes(UTF_8));
      assertThat(socket.getInputStream().readNBytes(12)).asString(UTF_8).isEqualTo("HTTP/1.1 400");
    } finally {
      Logger.getLogger("").removeHandler(handler);
      handler.close();
    }
    assertThat(logged.toString(UTF_8)).doesNotContain("quaker");
  }

  @Test
  void aNameThatTheSidecarWasNotGivenIsBlocked() throws Exception {
    services.remove("ads");
    Instance model = start("model");
    assertThat(request("open", () -> model.post("/ads", "rain"))).isEqualTo("403 True []");
    assertThat(request("open", () -> model.post("/matcher", "rain"))).isEqualTo("rain [] []");
  }

  @Test
  void aProgramThatStopsReadingDoesNotHoldUpATightening() throws Exception {
    Instance model = start("model");
    Iterable<byte[]> endless = Iterables.cycle(new byte[64 << 10]);
    var sending =
        new FutureTask<>(
            () ->
                request(
                    "faith",
                    () ->
                        Rig.post(
                            model.client,
                            model.uri.resolve("/deaf"),
                            BodyPublishers.ofByteArrays(endless))));
    new Thread(sending).start();
    assertThat(model.python.line()).isEqualTo("deaf");
    await().atMost(PATIENCE).during(Duration.ofMillis(500)).until(() -> isRunning("Line.handOver"));

    mesh.apply(TIGHTER);
    await().atMost(PATIENCE).until(() -> !isRunning("Line.handOver"));
    await().atMost(PATIENCE).until(() -> blockedDestinations().contains("model"));
  }

  @Test
  void anotherProcessCanNeitherCallThroughItNorTakeItsRequests() throws Exception {
    Rig.Running own =
        rig.python(
            Map.of(),
            MODULES,
            """
        os.environ['http_proxy'] = input()
        print(urllib.request.urlopen('http://matcher/', b'own').read().decode())
        input()
        """);
    Sidecar sidecar =
        rig.keep(new Sidecar(mesh.enforcer("model"), Owner.process(own.process().toHandle())));
    Instance stranger = start("model", sidecar);
    own.tell(sidecar.environment().get("HTTP_PROXY"));
    assertThat(own.line()).isEqualTo("own []");

    assertThat(request("faith", () -> stranger.post("/echo", "quaker"))).startsWith("status 502");
    assertThat(callFromANewProcess(sidecar)).containsExactly("cut off");
  }

  @Test
  void inAPodTheProgramIsKnownByItsUser() throws Exception {
    int uid = (Integer) Files.getAttribute(Path.of("/proc/self"), "unix:uid");
    for (int user : List.of(uid, uid + 1)) {
      Sidecar sidecar = rig.keep(new Sidecar(mesh.enforcer("model"), Owner.user(user)));
      sidecar.proxy(0, services, Map.of());
      assertThat(callFromANewProcess(sidecar)).containsExactly(user == uid ? "new []" : "cut off");
    }
  }

  private List<String> callFromANewProcess(Sidecar sidecar) throws Exception {
    return rig.python(
            sidecar.environment(),
            MODULES,
            """
        try:
            print(urllib.request.urlopen('http://matcher/', b'new').read().decode())
        except OSError:
            print('cut off')
        """)
        .lines();
  }

  @ParameterizedTest
  @ValueSource(strings = {"/poll", "/poll-begun"})
  void aProgramLearnsThatItsCallerHasGone(String path) throws Exception {
    Instance model = start("model");
    String first = path.equals("/poll") ? "" : "answer = proxy.getresponse(); answer.read(1)\n";
    Rig.Running caller =
        ask(model, "proxy.request('GET', 'http://model" + path + "')\n" + first + "input()");
    assertThat(model.python.line()).isEqualTo("waiting");
    var told = model.python.process().inputReader();
    await().atMost(PATIENCE).during(Duration.ofMillis(1500)).until(() -> !told.ready());

    caller.tell("leave");

    await().atMost(Duration.ofMinutes(1)).until(told::ready);
    assertThat(model.python.line()).isEqualTo("caller gone");
    await().atMost(PATIENCE).until(() -> !isRunning("HttpProxy.exchange"));
  }

  @Test
  void aTargetThatIsNoValidUriIsRefused() throws Exception {
    List<String> answers =
        askTheModel(
            "for path in '/a%5B1%5D', '/a[1]', '/50%off': print(ascii(get('http://model' + path)).strip(chr(39)).split()[0])");
    assertThat(answers).hasSize(3).startsWith("/a%5B1%5D");
    ExpectedFailure.of(
        "sidecar-refuses-odd-requests", () -> assertThat(answers).doesNotContain("400"));
  }

  @Test
  void aStreamsHeadComesBeforeItsFirstEvent() throws Exception {
    Instance model = start("model");
    Rig.Running caller =
        ask(
            model,
            """
            proxy.request('GET', 'http://model/quiet')
            answer = proxy.getresponse()
            print(answer.status)
            print(answer.read().decode())
            """);
    assertThat(caller.line()).isEqualTo("200");
    model.python.tell("event");
    assertThat(caller.lines()).containsExactly("event");
  }

  @Test
  void aRedirectToAnInstanceNamesItsService() throws Exception {
    assertThat(
            askTheModel(
                "proxy.request('GET', 'http://model/moved')\nprint(proxy.getresponse().headers['Location'])"))
        .containsExactly("http://model/new?a=%20");
  }

  @Test
  void aPathNeedNotBeUtf8() throws Exception {
    assertThat(askTheModel("print(get('http://model/caf%E9', Note='n'))"))
        .containsExactly("/caf%E9 n");
  }

  @ParameterizedTest
  @CsvSource({"model, /a%00", "model, /../a"})
  void aPathThatTomcatRejectsIsABadRequestAndNoBlock(String service, String path) throws Exception {
    String script = "proxy.request('GET', 'http://%s%s')\nprint(proxy.getresponse().status)";
    assertThat(askTheModel(script.formatted(service, path))).containsExactly("400");
    assertThat(blockedDestinations()).isEmpty();
  }

  @Test
  void aCallerThatHasClosedOnlyItsSendingSideStillGetsItsAnswer() throws Exception {
    Instance model = start("model");
    Rig.Running caller =
        ask(
            model,
            """
        proxy.request('GET', 'http://model/slow')
        proxy.sock.shutdown(1)
        print(proxy.getresponse().status)
        """);
    assertThat(caller.lines()).containsExactly("204");
  }
}
