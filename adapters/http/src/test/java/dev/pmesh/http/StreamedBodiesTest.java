package dev.pmesh.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.http.MeshHeaders.Direction;
import dev.pmesh.policy.Label;
import dev.pmesh.testkit.WebServer;
import dev.pmesh.testkit.contract.Mutations;
import dev.pmesh.testkit.contract.TransferContract.Step;
import jakarta.servlet.AsyncContext;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.net.http.HttpResponse.BodySubscribers;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A body's label can rise after its headers have gone. */
class StreamedBodiesTest extends WebFixture {
  private final List<String> lines = new CopyOnWriteArrayList<>();

  @Test
  void aResponseStopsAtItsFirstForbiddenPiece() throws Exception {
    URI uri = web.guarded(profiles, this::feed);
    try (Scope scope = ads.enter("entry")) {
      assertThatThrownBy(() -> readLines(client(ads, "profiles", uri), uri, lines))
          .isInstanceOf(BlockedException.class);
      assertThat(scope.zone().label()).isEqualTo(Label.PUBLIC);
    }
    assertThat(lines).hasSize(49);
  }

  @Test
  void aResponseRaisesTheCallersZoneAsItComes() throws Exception {
    URI uri = web.guarded(profiles, this::feed);
    try (Scope scope = matchmaking.enter("entry")) {
      readLines(client(matchmaking, "profiles", uri), uri, lines);
      assertThat(scope.zone().label()).isEqualTo(religion);
    }
    assertThat(lines).hasSize(100).contains("pastafarian");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 10_000})
  void aMappingFunctionRunsInTheCallersZone(int times) throws Exception {
    URI uri = web.guarded(profiles, (in, out) -> out.getWriter().print(readFaith().repeat(times)));
    try (Scope scope = matchmaking.enter("entry")) {
      HttpResponse<Optional<Label>> response =
          client(matchmaking, "profiles", uri)
              .send(
                  HttpRequest.newBuilder(uri).build(),
                  info ->
                      BodySubscribers.mapping(
                          BodySubscribers.ofInputStream(),
                          body -> {
                            ((Step) body::readAllBytes).runUnchecked();
                            return Zone.find().map(Zone::label);
                          }));
      assertThat(response.body()).contains(religion);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1000, 2_000_000})
  void aRequestOfAnotherLengthThanDeclaredFails(int declared) throws Exception {
    URI uri =
        web.guarded(
            profiles,
            (in, out) -> {
              lines.add("" + Web.body(in).length());
            });
    try (Scope scope = ads.enter("entry")) {
      HttpClient client = client(ads, "profiles", uri);
      IntFunction<BodyPublisher> body =
          size -> BodyPublishers.fromPublisher(BodyPublishers.ofString("x".repeat(size)), declared);
      for (int size : List.of(declared - 1, declared + 1)) {
        assertThatThrownBy(() -> Web.post(client, uri, body.apply(size)))
            .isInstanceOf(IOException.class)
            .hasMessageContaining(declared + " bytes");
      }
      Web.post(client, uri, body.apply(declared));
    }
    assertThat(lines).containsExactly("" + declared);
  }

  @ParameterizedTest
  @ValueSource(strings = {"mixed", "related"})
  void aStreamedPartArrivesWholeAndWithItsLabel(String kind) throws Exception {
    WebServer.Handler echo =
        (in, out) -> {
          byte[] part = in.getPart("file").getInputStream().readAllBytes();
          lines.add(new String(part, UTF_8) + Zone.current().label().covers(religion));
        };
    String filler = "x".repeat(200_000);
    IntFunction<String> pieces =
        i ->
            i == 0
                ? "--cut\r\nContent-Disposition: form-data; name=file; filename=f\r\n\r\n" + filler
                : readFaith() + "\r\n--cut--\r\n";
    HttpRequest.Builder upload =
        HttpRequest.newBuilder()
            .header("Content-Type", "multipart/" + kind + "; boundary=cut")
            .POST(Web.lazily(2, pieces));
    URI allowed = web.full(matchmaking.credentials(), new MeshFilter(matchmaking)::register, echo);
    URI forbidden = web.full(ads.credentials(), new MeshFilter(ads)::register, echo);
    try (Scope scope = profiles.enter("entry")) {
      assertThatThrownBy(
              () ->
                  client(profiles, "ads", forbidden)
                      .send(upload.uri(forbidden).build(), BodyHandlers.discarding()))
          .isInstanceOf(BlockedException.class);
    }
    try (Scope scope = profiles.enter("entry")) {
      client(profiles, "matchmaking", allowed)
          .send(upload.uri(allowed).build(), BodyHandlers.discarding());
    }
    assertThat(lines).map(line -> line.replace(filler, "")).containsExactly("pastafariantrue");
  }

  @ParameterizedTest
  @EnumSource
  void aCutBodyFailsAtAPlainCallerAndGetsNoErrorPage(HttpClient.Version version) throws Exception {
    URI uri = web.full(profiles.credentials(), new MeshFilter(profiles)::register, this::feed);
    HttpRequest get = HttpRequest.newBuilder(uri).version(version).build();
    var collecting =
        BodyHandlers.ofByteArrayConsumer(
            piece -> piece.ifPresent(bytes -> lines.add(new String(bytes, UTF_8))));
    assertThatThrownBy(() -> plain("banner").send(get, collecting)).isInstanceOf(IOException.class);
    assertThat(String.join("", lines)).doesNotContain("pastafarian", "error page");
    HttpResponse<String> whole = plain("legacy").send(get, BodyHandlers.ofString());
    assertThat(whole.version()).isEqualTo(version);
    assertThat(whole.body().lines()).hasSize(100);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBlockEndsAnAsynchronousRequestThatNobodyCompletes(boolean begun) throws Exception {
    List<AsyncContext> ended = new CopyOnWriteArrayList<>();
    URI uri =
        web.guarded(
            profiles,
            (in, out) -> {
              if (in.getRequestURI().equals("/ping")) {
                out.getWriter().print("pong");
                return;
              }
              AsyncContext async = in.startAsync();
              async.setTimeout(0);
              async.addListener(new OnAsync(event -> {}, event -> ended.add(async)));
              if (begun) {
                out.flushBuffer();
              }
              async.start(
                  () ->
                      ((Step)
                              () -> {
                                out.getOutputStream().print(readFaith());
                                assertThatThrownBy(out::flushBuffer)
                                    .isInstanceOf(BlockedException.class);
                              })
                          .runUnchecked());
            });
    try (Scope scope = ads.enter("entry")) {
      HttpClient client = client(ads, "profiles", uri);
      assertThatThrownBy(() -> Web.get(client, uri)).isInstanceOf(BlockedException.class);
      await().atMost(PATIENCE).until(() -> ended.size() == 1);
      ended.get(0).complete();
      assertThat(Web.get(client, uri.resolve("/ping")).body()).isEqualTo("pong");
    }
    if (begun) {
      assertThatThrownBy(() -> Web.get(plain("banner"), uri)).isInstanceOf(IOException.class);
    } else {
      assertThat(Web.get(plain("banner"), uri).statusCode()).isEqualTo(403);
    }
    await().atMost(PATIENCE).until(() -> ended.size() == 2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"HTTP/1.0", "HTTP/1.1"})
  void aCutBodyWithoutChunksFailsAtItsReader(String version) throws Exception {
    URI uri =
        web.guarded(
            profiles,
            (in, out) -> {
              out.setHeader("Connection", "close");
              feed(in, out);
            });
    assertThat(readToTheEnd("legacy", uri, version)).endsWith("line 100\n");
    assertThatThrownBy(() -> readToTheEnd("banner", uri, version)).isInstanceOf(IOException.class);
  }

  private String readToTheEnd(String caller, URI uri, String version) throws IOException {
    var sockets = plain(caller).sslContext().getSocketFactory();
    try (Socket socket = sockets.createSocket(uri.getHost(), uri.getPort())) {
      socket.getOutputStream().write(("GET / " + version + "\r\nHost: a\r\n\r\n").getBytes(UTF_8));
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }

  @Test
  void aPlainCallerSeesAFailureAndNotAShortBody() throws Exception {
    URI uri = web.guarded(profiles, this::feed);
    assertThatThrownBy(() -> readLines(plain("banner"), uri, lines))
        .isInstanceOf(IOException.class);
    assertThat(lines).doesNotContain("pastafarian");
    assertThat(Web.get(plain("legacy"), uri).body().lines()).hasSize(100);
  }

  /** Tomcat treats a failed flush otherwise than a failed write. Small pieces wait in a flush. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTighteningCutsOffAPlainCallerThatDoesNotRead(boolean inAFlush) throws Exception {
    long total = 256L << 20;
    AtomicLong written = new AtomicLong();
    URI uri =
        web.guarded(
            profiles,
            (in, out) -> {
              byte[] piece = readFaith().repeat(inAFlush ? 300 : 1000).getBytes(UTF_8);
              while (written.addAndGet(piece.length) < total) {
                out.getOutputStream().write(piece);
                if (inAFlush) {
                  out.flushBuffer();
                }
              }
            });
    InputStream body =
        plain("legacy")
            .send(HttpRequest.newBuilder(uri).build(), BodyHandlers.ofInputStream())
            .body();
    AtomicLong before = new AtomicLong(-1);
    await()
        .atMost(PATIENCE)
        .pollInterval(Duration.ofMillis(500))
        .until(() -> before.getAndSet(written.get()) == written.get());
    forbidReligion();
    assertThatThrownBy(body::readAllBytes).isInstanceOf(IOException.class);
    assertThat(written).hasValue(before.get());
    await().atMost(PATIENCE).until(() -> !mesh.audit().isEmpty());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, Frame.MAX_PAYLOAD, Frame.MAX_PAYLOAD + 1, 3_000_000})
  void aBodyOfAnySizeComesBackUnchanged(int size) throws Exception {
    byte[] bytes = new byte[size];
    new SplittableRandom(size).nextBytes(bytes);
    URI uri =
        web.guarded(
            profiles,
            (in, out) -> {
              byte[] body = in.getInputStream().readAllBytes();
              out.setContentLength(size);
              // In two writes, so that a long body goes in frames.
              out.getOutputStream().write(body, 0, size / 2);
              out.getOutputStream().write(body, size / 2, size - size / 2);
            });
    HttpRequest request =
        HttpRequest.newBuilder(uri.resolve("caf\u00e9/a%20b?q=1"))
            .PUT(BodyPublishers.ofByteArray(bytes))
            .build();
    try (Scope scope = ads.enter("entry")) {
      HttpClient client = client(ads, "profiles", uri);
      assertThat(client.send(request, BodyHandlers.ofByteArray()).body()).isEqualTo(bytes);
      assertThat(client.send(request, BodyHandlers.ofInputStream()).body()).hasBinaryContent(bytes);
      assertThat(client.sendAsync(request, BodyHandlers.ofByteArray()).get().body())
          .isEqualTo(bytes);
    }
  }

  @Test
  void aLongBodyInOneWriteOfTheDeclaredLengthIsCheckedOnceAndHasNoFrames() throws Exception {
    URI uri =
        web.guarded(
            profiles,
            (in, out) -> {
              byte[] body = readFaith().repeat(100_000).getBytes(UTF_8);
              out.setContentLength(body.length);
              out.getOutputStream().write(body);
            });
    try (Scope scope = ads.enter("entry")) {
      assertThatThrownBy(() -> Web.get(client(ads, "profiles", uri), uri))
          .isInstanceOf(BlockedException.class);
    }
    assertThat(Web.get(plain("banner"), uri).statusCode()).isEqualTo(403);
    assertThat(Web.get(plain("legacy"), uri).body()).hasSize(1_100_000);
    try (Scope scope = matchmaking.enter("entry")) {
      HttpResponse<String> response = Web.get(client(matchmaking, "profiles", uri), uri);
      assertThat(response.body()).isEqualTo("pastafarian".repeat(100_000));
      assertThat(response.headers().firstValue(MeshHeaders.FRAMES)).isEmpty();
      assertThat(scope.zone().label()).isEqualTo(religion);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRequestIsLabelledByWhatItsPublisherReads(boolean knownLength) throws Exception {
    WebServer.Handler collect =
        (in, out) ->
            lines.add(Web.body(in) + " " + mesh.policy().categories(Zone.current().label()));
    BodyPublisher lazy = Web.lazily(2, piece -> piece == 0 ? "a " : readFaith());
    BodyPublisher body = knownLength ? BodyPublishers.fromPublisher(lazy, 13) : lazy;
    URI forbidden = web.guarded(ads, collect);
    try (Scope scope = profiles.enter("entry")) {
      assertThatThrownBy(() -> Web.post(client(profiles, "ads", forbidden), forbidden, body))
          .isInstanceOf(BlockedException.class);
    }
    URI allowed = web.guarded(matchmaking, collect);
    try (Scope scope = profiles.enter("entry")) {
      Web.post(client(profiles, "matchmaking", allowed), allowed, body);
    }
    assertThat(lines).containsExactly("a pastafarian [religion]");
  }

  @Test
  void aFormOfUnknownLengthIsStillParsedByTheContainer() throws Exception {
    URI uri = web.guarded(matchmaking, (in, out) -> lines.add(in.getParameter("faith")));
    HttpRequest request =
        HttpRequest.newBuilder(uri)
            .header("Content-Type", "application/x-www-form-urlencoded")
            .POST(Web.lazily(2, piece -> piece == 0 ? "faith=" : readFaith()))
            .build();
    try (Scope scope = profiles.enter("entry")) {
      client(profiles, "matchmaking", uri).send(request, BodyHandlers.discarding());
    }
    assertThat(lines).containsExactly("pastafarian");
  }

  @Test
  void noChangeToFramesIsTakenForAWholeBody() {
    SplittableRandom random = new SplittableRandom(3);
    for (int round = 0; round < 100_000; round++) {
      byte[] payload = new byte[1 + random.nextInt(40)];
      random.nextBytes(payload);
      byte[] frame = Frame.data(religion, ByteBuffer.wrap(payload));
      int split = random.nextInt(frame.length);
      Frame.Reader reader = new Frame.Reader();
      assertThat(reader.next(ByteBuffer.wrap(frame, 0, split))).isNull();
      Frame whole = reader.next(ByteBuffer.wrap(frame, split, frame.length - split));
      assertThat(whole.label()).isEqualTo(religion);
      ByteBuffer mutated = ByteBuffer.wrap(Mutations.mutate(frame, random));
      Frame changed = Mutations.capped(() -> reader.next(mutated));
      if (changed != null && Mutations.labelOrNull(changed::label) != null) {
        // Only bytes after the frame were added.
        assertThat(changed.label()).isEqualTo(religion);
        assertThat(changed.payload()).isEqualTo(payload);
      }
    }
  }

  @Test
  void noChangeToALabelHeaderGivesAnotherLabel() {
    MeshHeaders headers = new MeshHeaders("ads", "profiles", "GET", "/");
    byte[] sealed = headers.seal(Direction.REQUEST, religion, false).getBytes(ISO_8859_1);
    SplittableRandom random = new SplittableRandom(4);
    for (int round = 0; round < 50_000; round++) {
      List<String> changed = List.of(new String(Mutations.mutate(sealed, random), ISO_8859_1));
      // Base64 has more than one spelling for its last character.
      assertThat(Mutations.labelOrNull(() -> headers.open(Direction.REQUEST, changed, null)))
          .isIn(null, religion);
    }
  }

  /** Two releases must agree on this during a rolling deploy. */
  @Test
  void theFirstFormatStaysReadable() {
    byte[] sample = HexFormat.of().parseHex("0100070000000510010079b6e09d6661697468");
    assertThat(Frame.data(religion, ByteBuffer.wrap("faith".getBytes(UTF_8)))).isEqualTo(sample);
    assertThat(new Frame.Reader().next(ByteBuffer.wrap(sample)).label()).isEqualTo(religion);
  }

  @ParameterizedTest
  @ValueSource(strings = {"stream", "reader", "form"})
  void aBodyWithoutFramesIsCheckedAgainAsItIsRead(String way) throws Exception {
    AtomicBoolean tighten = new AtomicBoolean();
    URI uri =
        web.guarded(
            matchmaking,
            (in, out) -> {
              if (tighten.get()) {
                forbidReligion();
              }
              lines.add(
                  switch (way) {
                    case "stream" -> Web.body(in);
                    case "reader" -> in.getReader().readLine();
                    default -> "faith=" + in.getParameter("faith");
                  });
            });
    HttpClient client = client(profiles, "matchmaking", uri);
    try (Scope scope = profiles.enter("entry")) {
      HttpRequest request =
          HttpRequest.newBuilder(uri)
              .header("Content-Type", "application/x-www-form-urlencoded")
              .POST(BodyPublishers.ofString("faith=" + readFaith()))
              .build();
      client.send(request, BodyHandlers.discarding());
      tighten.set(true);
      assertThatThrownBy(() -> client.send(request, BodyHandlers.discarding()))
          .isInstanceOf(BlockedException.class);
    }
    assertThat(lines).containsExactly("faith=pastafarian");
  }
}
