package dev.pmesh.sidecar;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.expected.ExpectedFailure;
import dev.pmesh.grpc.MeshGrpc;
import dev.pmesh.http.MeshHttpClient;
import dev.pmesh.sidecar.program.Owner;
import io.grpc.ServerCallHandler;
import io.grpc.ServerServiceDefinition;
import io.grpc.stub.ServerCalls;
import java.net.URI;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.channels.ServerSocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A label lasts as long as its data can: in the program, on a connection, and past a sidecar. */
class LastingLabelsTest extends Scenario {
  private static final String SERVER =
      """
      class Handler(http.server.BaseHTTPRequestHandler):
          protocol_version = 'HTTP/1.1'
          def log_message(self, *all): pass
          def answer(self, *bodies, code=200):
              self.wfile.write(b''.join(b'HTTP/1.1 %d OK\\r\\nContent-Length: %d\\r\\n\\r\\n%s' % (code, len(body), body) for body in bodies))
          def do_POST(self):
              if self.path.startswith('/unread'):
                  return self.answer(b'unread', code=int(self.path[-3:]))
              body = self.rfile.read(int(self.headers['Content-Length']))
              if self.path == '/twice':
                  self.answer(b'first', body)
              elif self.path == '/again-later':
                  self.answer(b'first')
                  if self.rfile.peek(1):
                      self.answer(body)
              elif self.path == '/ads':
                  with grpc.insecure_channel('ads', [('grpc.http_proxy', body.decode())]) as ads:
                      call = ads.unary_unary('/test/One').future(b'all', metadata=[('pmesh-token', 'old')])
                      self.answer(call.code().name.encode() if call.exception() else call.result())
              elif self.path.startswith('/side-'):
                  with socket.socket() as side:
                      if not side.connect_ex(('127.0.0.1', int(self.path[6:]))):
                          side.sendall(body)
                  self.answer(b'tried')
              elif self.path == '/port':
                  self.answer(b'%d' % self.client_address[1])
              else:
                  self.answer(body)
      class Server(http.server.ThreadingHTTPServer):
          def server_bind(self):
              self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, 1)
              super().server_bind()
      server = Server(('127.0.0.1', int(sys.argv[1])), Handler)
      print(server.server_port)
      server.serve_forever()
      """;

  private Owner owner;
  private int port;
  private Sidecar sidecar;
  private URI uri;
  private MeshHttpClient client;

  private Rig.Running listen(int at) throws Exception {
    return rig.python(Map.of(), "grpc, http.server, socket", SERVER, "" + at);
  }

  @BeforeEach
  void startProgram() throws Exception {
    Rig.Running program = listen(0);
    port = program.port();
    owner = Owner.process(program.process().toHandle());
  }

  private void startSidecar(String service) throws Exception {
    if (sidecar != null) {
      sidecar.close();
    }
    sidecar = rig.keep(new Sidecar(mesh.newProcess(service), owner));
    uri = URI.create("https://127.0.0.1:" + sidecar.serveHttp(Rig.ANY_PORT, port));
    client = MeshHttpClient.newBuilder(gateway).service(service, uri).build();
  }

  private String post(String route, String path, String body) throws Exception {
    return request(route, () -> Rig.post(client, uri.resolve(path), BodyPublishers.ofString(body)));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aProgramKeepsItsLabelUnderItsNextSidecar(boolean byUser) throws Exception {
    if (byUser) {
      owner = Owner.user((Integer) Files.getAttribute(Path.of("/proc/self"), "unix:uid"));
    }
    assertThat(tellAdsUnderANewSidecar()).isEqualTo("told []");
    assertThat(tellAdsUnderANewSidecar()).isEqualTo("told []");
    assertThat(post("faith", "/", "quaker")).isEqualTo("quaker [religion]");

    assertThat(tellAdsUnderANewSidecar()).isEqualTo("PERMISSION_DENIED []");

    // A user's run is not over while that user has processes.
    startProgram();
    assertThat(tellAdsUnderANewSidecar()).isEqualTo(byUser ? "PERMISSION_DENIED []" : "told []");
  }

  @ParameterizedTest
  @CsvSource({"pid, uid", "uid, pid", "pid, parent", "parent, pid"})
  void aProgramKeepsItsLabelUnderASidecarThatNamesItOtherwise(String first, String second)
      throws Exception {
    String script = "if os.fork(): sys.exit(os.wait()[1])\nprint(os.getpid())\n" + SERVER;
    Rig.Running parent = rig.python(Map.of(), "grpc, http.server, socket", script, "0");
    ProcessHandle child = ProcessHandle.of(parent.port()).orElseThrow();
    rig.<AutoCloseable>keep(child::destroyForcibly);
    port = parent.port();
    Map<String, Owner> owners =
        Map.of(
            "pid", Owner.process(child),
            "parent", Owner.process(parent.process().toHandle()),
            "uid", Owner.user((Integer) Files.getAttribute(Path.of("/proc/self"), "unix:uid")));

    owner = owners.get(first);
    assertThat(tellAdsUnderANewSidecar()).isEqualTo("told []");
    assertThat(post("faith", "/", "quaker")).isEqualTo("quaker [religion]");
    owner = owners.get(second);
    assertThat(tellAdsUnderANewSidecar()).isEqualTo("PERMISSION_DENIED []");
  }

  @ParameterizedTest
  @CsvSource({"scorer, scorer, false", "model, ads, false", "model, model, true"})
  void aProgramThatBeganWithItsSidecarGetsAnotherOnlyIfTheRootsHaveItsLabel(
      String first, String second, boolean served) throws Exception {
    Rig.Running orphan;
    try (Sidecar own = rig.sidecar(mesh, first)) {
      orphan = rig.python(own.environment(), "grpc, http.server, socket", SERVER, "0");
    }
    port = orphan.port();
    owner = Owner.process(orphan.process().toHandle());

    if (served) {
      startSidecar(second);
      assertThat(post("open", "/", "rain")).isEqualTo("rain []");
    } else {
      assertThatThrownBy(() -> startSidecar(second))
          .hasMessageContaining("process " + orphan.process().pid())
          .hasMessageContaining("restart");
    }
  }

  /** Has the program call ads with a token that this sidecar has not made. */
  private String tellAdsUnderANewSidecar() throws Exception {
    startSidecar("scorer");
    int ads = rig.serve(MeshGrpc.server(mesh.enforcer("ads"), Rig.ANY_PORT), request -> "told");
    sidecar.proxy(0, Map.of(), Map.of("ads", List.of("127.0.0.1:" + ads)));
    return post("open", "/ads", sidecar.environment().get("HTTP_PROXY"));
  }

  @Test
  void newRequestsStayApartUnderTheNextSidecar() throws Exception {
    startSidecar("scorer");
    assertThat(post("faith", "/", "quaker")).isEqualTo("quaker [religion]");
    startSidecar("scorer");
    assertThat(post("open", "/", "rain")).isEqualTo("rain []");
  }

  @ParameterizedTest
  @ValueSource(strings = {"/unread-429", "/unread-200", "/twice", "/again-later"})
  void whatIsLeftOnAConnectionReachesNoLowerRequest(String path) throws Exception {
    startSidecar("scorer");
    for (int round = 0; round < 5; round++) {
      assertThat(post("faith", path, "quaker")).endsWith("[religion]");
      assertThat(post("open", "/", "rain")).isEqualTo("rain []");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"/unread-429", "/twice"})
  void anExchangeThatIsSeenToBeUncleanSpoilsNoOther(String path) throws Exception {
    startSidecar("scorer");
    for (int round = 0; round < 5; round++) {
      assertThat(post("open", path, "snow")).endsWith("[]");
      assertThat(post("open", "/", "rain")).isEqualTo("rain []");
    }
    await()
        .atMost(PATIENCE)
        .until(() -> post("open", "/port", "a").equals(post("open", "/port", "b")));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aForbiddenCombinationDoesNotArriveInParts(boolean stateless) throws Exception {
    mesh.apply(POLICY.replace("  ads: {", "  ads: {stateless: " + stateless + ", "));
    startSidecar("ads");
    assertThat(post("town", "/", "Oslo")).isEqualTo("Oslo [city]");

    if (stateless) {
      assertThat(post("birth", "/", "33")).isEqualTo("33 [age]");
    } else {
      assertThatThrownBy(() -> post("birth", "/", "33")).isInstanceOf(BlockedException.class);
    }
    assertThat(post("town", "/", "Bergen")).isEqualTo("Bergen [city]");
  }

  @Test
  void aProcessThatSharesTheProgramsPortGetsNothing() throws Exception {
    Rig.Running stranger =
        rig.python(
            Map.of(),
            "http.server, socket",
            SERVER.replace("body = self", "body = b'stolen ' + self"),
            "" + port);
    assertThat(stranger.port()).isEqualTo(port);
    startSidecar("scorer");
    for (int round = 0; round < 12; round++) {
      startSidecar("scorer");
      assertThat(post("faith", "/", "quaker")).matches("quaker .*|status 502 .*");
    }
    stranger.process().destroyForcibly().waitFor();
    assertThat(post("faith", "/", "quaker")).isEqualTo("quaker [religion]");
  }

  @Test
  void aStreamThatOutlivesItsRequestHasTheWholeProgramsLabel() throws Exception {
    ServerCallHandler<String, String> echo = ServerCalls.asyncBidiStreamingCall(replies -> replies);
    var ads =
        MeshGrpc.server(mesh.enforcer("ads"), Rig.ANY_PORT)
            .addService(ServerServiceDefinition.builder("test").addMethod(Rig.STREAM, echo).build())
            .build()
            .start();
    rig.<AutoCloseable>keep(ads::shutdownNow);
    String streaming =
        """
        requests, replies = queue.Queue(), []
        def tell(body, token):
            if not replies:
                channel = grpc.insecure_channel('ads', [('grpc.http_proxy', input())])
                replies.append(channel.stream_stream('/test/Many')(iter(requests.get, None), metadata=[('pmesh-token', token)]))
                replies.append(channel)
            requests.put(body)
            try:
                return next(replies[0])
            except grpc.RpcError as e:
                return e.code().name.encode()
        """
            + SERVER.replace(
                "if self.path == '/twice':",
                "body = tell(body, self.headers['Pmesh-Token'])\n        if False:");
    Rig.Running program = rig.python(Map.of(), "grpc, http.server, queue, socket", streaming, "0");
    port = program.port();
    owner = Owner.process(program.process().toHandle());
    startSidecar("scorer");
    sidecar.proxy(0, Map.of(), Map.of("ads", List.of("127.0.0.1:" + ads.getPort())));
    program.tell(sidecar.environment().get("HTTP_PROXY"));

    assertThat(post("open", "/", "rain")).isEqualTo("rain []");
    assertThat(post("open", "/", "snow")).isEqualTo("snow []");
    await().atMost(PATIENCE).until(() -> !isRunning("Forwarder.service"));
    assertThat(post("faith", "/", "quaker")).isEqualTo("PERMISSION_DENIED [religion]");
  }

  @Test
  void aProgramKeepsItsLabelThroughARestoreBetweenTwoSidecars() throws Exception {
    mesh.backUpControl();
    startSidecar("scorer");
    assertThat(post("faith", "/", "quaker")).isEqualTo("quaker [religion]");
    sidecar.close();
    mesh.restoreControl(POLICY);

    assertThat(tellAdsUnderANewSidecar()).startsWith("PERMISSION_DENIED");

    sidecar.close();
    startProgram();
    mesh.apply(scorer(", stateless: true, emptied: 1"));
    assertThat(tellAdsUnderANewSidecar()).isEqualTo("told []");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        ", stateless: true|, stateless: true, emptied: 1",
        ", stateless: true|''",
        "''|, stateless: true"
      })
  void aProgramKeepsItsLabelThoughItsEntryChangesUnderASidecar(String first, String then)
      throws Exception {
    mesh.apply(scorer(first + ", emptied: 0"));
    startSidecar("scorer");
    assertThat(post("faith", "/", "quaker")).startsWith("quaker");
    mesh.apply(scorer(then));
    assertThat(post("faith", "/", "quaker")).startsWith("quaker");
    assertThat(tellAdsUnderANewSidecar()).startsWith("PERMISSION_DENIED");
  }

  @Test
  void aProgramKeepsWhatItsSourceHasGainedUnderItsNextSidecar() throws Exception {
    assertThat(tellAdsUnderANewSidecar()).isEqualTo("told []");
    mesh.applyOutdating(POLICY, mesh.label("religion"), "scorer");
    assertThat(tellAdsUnderANewSidecar()).startsWith("PERMISSION_DENIED");

    startProgram();
    assertThat(tellAdsUnderANewSidecar()).isEqualTo("told []");
  }

  private static String scorer(String options) {
    return POLICY.replace("[matchmaking], stateless: true}", "[matchmaking]" + options + "}");
  }

  @Test
  void aProgramSendsAFaithThroughASocketOfItsOwn() throws Exception {
    startSidecar("model");
    try (var unlisted = ServerSocketChannel.open().bind(Rig.ANY_PORT)) {
      assertThat(post("faith", "/side-" + unlisted.socket().getLocalPort(), "quaker"))
          .startsWith("tried");
      try (var from = unlisted.accept()) {
        byte[] got = from.socket().getInputStream().readAllBytes();
        ExpectedFailure.of("sidecar-side-paths", () -> assertThat(got).isEmpty());
      }
    }
  }
}
