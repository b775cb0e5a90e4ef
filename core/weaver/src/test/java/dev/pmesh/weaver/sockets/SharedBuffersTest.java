package dev.pmesh.weaver.sockets;

import static dev.pmesh.testkit.contract.GuardedProcess.FAITH;
import static dev.pmesh.testkit.contract.GuardedProcess.STATELESS;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.google.common.net.InetAddresses;
import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.testkit.contract.GuardedProcess;
import dev.pmesh.testkit.contract.GuardedProcess.Step;
import java.io.BufferedWriter;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.channels.Channels;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Buffers that one request fills, and other code flushes. */
@EnabledOnOs(OS.LINUX)
@Timeout(120)
class SharedBuffersTest {
  private static final InetAddress HOST = InetAddresses.forString("127.0.0.1");

  @TempDir Path dir;
  private GuardedProcess app;

  enum Exit {
    FILE,
    FILE_CHANNEL,
    SOCKET,
    TLS_SOCKET,
    SOCKET_CHANNEL,
    CHANNELS_SOCKET,
    ACCEPTED_SOCKET
  }

  /** An open exit, and all that has come out of it once it is closed. */
  private record Opened(OutputStream out, Callable<String> arrived) {}

  /** A buffer that keeps what it is given until it is closed. */
  private record Keeper(Step write, Closeable end) {}

  enum Kept {
    COMPRESSOR,
    WRITER_ON_COMPRESSOR,
    ENTRY_NAME,
    JSON_VALUE,
    JSON_KEY,
    JSON_TEXT;

    Keeper on(OutputStream out) throws IOException {
      var stored = new DeflaterOutputStream(out, new Deflater(Deflater.NO_COMPRESSION));
      var text = new BufferedWriter(new OutputStreamWriter(stored, UTF_8));
      var zip = new ZipOutputStream(out);
      JsonGenerator json =
          this == JSON_TEXT
              ? new JsonFactory().createGenerator(new OutputStreamWriter(out, UTF_8))
              : new JsonFactory().createGenerator(out);
      json.writeStartObject();
      if (this != JSON_KEY) {
        json.writeFieldName("faith");
      }
      return switch (this) {
        case COMPRESSOR -> new Keeper(() -> stored.write(FAITH.getBytes(UTF_8)), stored);
        case WRITER_ON_COMPRESSOR -> new Keeper(() -> text.write(FAITH), text);
        case ENTRY_NAME -> new Keeper(() -> zip.putNextEntry(new ZipEntry(FAITH)), zip);
        case JSON_KEY -> new Keeper(() -> json.writeFieldName(FAITH), json);
        case JSON_VALUE, JSON_TEXT -> new Keeper(() -> json.writeString(FAITH), json);
      };
    }
  }

  private String[] sinks(String purpose) {
    return new String[] {
      "file:" + dir + "/*",
      purpose,
      "net:127.0.0.1:*",
      purpose + STATELESS,
      "port:*",
      purpose + STATELESS
    };
  }

  private void listFor(String purpose) throws Exception {
    app.mesh.apply(GuardedProcess.policy(sinks(purpose)));
  }

  @BeforeEach
  void start() throws Exception {
    app = new GuardedProcess(sinks("matchmaking"));
  }

  @AfterEach
  void stop() {
    app.close();
  }

  private Opened open(Exit exit) throws Exception {
    if (exit == Exit.FILE || exit == Exit.FILE_CHANNEL) {
      Path file = Files.createTempFile(dir, null, null);
      return new Opened(
          exit == Exit.FILE ? new FileOutputStream(file.toFile()) : Files.newOutputStream(file),
          () -> GuardedProcess.contentOf(file));
    }
    SSLContext tls = app.enforcer.credentials().sslContext(anyone -> true);
    try (ServerSocket server =
            exit == Exit.TLS_SOCKET
                ? tls.getServerSocketFactory().createServerSocket()
                : new ServerSocket();
        Scope request = app.enforcer.enter("home")) {
      server.bind(new InetSocketAddress(HOST, 0));
      var address = new InetSocketAddress(HOST, server.getLocalPort());
      Socket client =
          switch (exit) {
            case TLS_SOCKET -> tls.getSocketFactory().createSocket(HOST, address.getPort());
            case SOCKET_CHANNEL, CHANNELS_SOCKET -> SocketChannel.open(address).socket();
            default -> new Socket(HOST, address.getPort());
          };
      Socket accepted = server.accept();
      FutureTask<String> arrived = readAll(exit == Exit.ACCEPTED_SOCKET ? client : accepted);
      if (client instanceof SSLSocket secure) {
        secure.startHandshake();
      }
      return new Opened(
          switch (exit) {
            case ACCEPTED_SOCKET -> accepted.getOutputStream();
            case SOCKET_CHANNEL -> Channels.newOutputStream(client.getChannel());
            default -> client.getOutputStream();
          },
          arrived::get);
    }
  }

  private static FutureTask<String> readAll(Socket socket) {
    FutureTask<String> all =
        new FutureTask<>(
            () -> {
              ByteArrayOutputStream got = new ByteArrayOutputStream();
              try (socket) {
                socket.getInputStream().transferTo(got);
              } catch (IOException cutOff) {
                // What came before counts.
              }
              return got.toString(ISO_8859_1);
            });
    new Thread(all).start();
    return all;
  }

  /** Closes a buffer in a public request, and gives what has arrived. */
  private String afterClosing(Closeable buffer, Opened exit) throws Exception {
    Throwable unused = catchThrowable(() -> app.inPublic(buffer::close));
    unused = catchThrowable(() -> app.inPublic(exit.out::close));
    return exit.arrived.call();
  }

  @ParameterizedTest
  @EnumSource
  void aWriterGivesItsExitOnlyWhatThatMayHave(Exit kind) throws Exception {
    Opened allowed = open(kind);
    Writer out = new BufferedWriter(new OutputStreamWriter(allowed.out, UTF_8));
    app.withFaith(() -> out.write(FAITH));
    listFor("ads");
    app.inPublic(() -> out.write(" home"));
    assertThat(afterClosing(out, allowed)).isEqualTo(FAITH + " home");

    Opened forbidden = open(kind);
    Writer ads = new BufferedWriter(new OutputStreamWriter(forbidden.out, UTF_8));
    assertThatThrownBy(() -> app.withFaith(() -> ads.write(FAITH)))
        .hasRootCauseInstanceOf(BlockedException.class);
    assertThat(afterClosing(ads, forbidden)).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void aPublicRequestThatFlushesFirstAnswersForWhatIsWaiting(Exit kind) throws Exception {
    for (String purpose : new String[] {"matchmaking", "ads"}) {
      listFor(purpose);
      Opened exit = open(kind);
      Writer overtaken =
          new BufferedWriter(new OutputStreamWriter(exit.out, UTF_8)) {
            @Override
            public void flush() throws IOException {
              try (Scope apart = Custody.NONE.resume(Custody.Tenure.CALLBACK);
                  Scope other = app.enforcer.enter("home")) {
                super.flush();
              }
            }
          };
      Throwable failure = catchThrowable(() -> app.withFaith(() -> overtaken.write(FAITH)));
      assertThat(afterClosing(overtaken, exit)).isEqualTo(purpose.equals("ads") ? "" : FAITH);
      assertThat(failure != null).isEqualTo(purpose.equals("ads"));
    }
  }

  @ParameterizedTest
  @EnumSource
  void whatABufferKeptIsCheckedWhenItLeaves(Exit kind) throws Exception {
    for (Kept kept : Kept.values()) {
      listFor("matchmaking");
      Opened allowed = open(kind);
      Keeper early = kept.on(allowed.out);
      app.withFaith(early.write);
      assertThat(afterClosing(early.end, allowed)).as("%s", kept).contains(FAITH);

      Opened tightened = open(kind);
      Keeper late = kept.on(tightened.out);
      app.withFaith(late.write);
      listFor("ads");
      // An entry's header has gone out with its name.
      assertThat(afterClosing(late.end, tightened).split(FAITH, -1))
          .as("%s", kept)
          .hasSize(kept == Kept.ENTRY_NAME ? 2 : 1);

      Opened forbidden = open(kind);
      Keeper never = kept.on(forbidden.out);
      assertThatThrownBy(() -> app.withFaith(never.write))
          .as("%s", kept)
          .hasRootCauseInstanceOf(BlockedException.class);
      assertThat(afterClosing(never.end, forbidden)).as("%s", kept).doesNotContain(FAITH);
    }
  }

  @Test
  void aGeneratorThatHasBeenFlushedLeavesNoLabelOnItsFile() throws Exception {
    Opened file = open(Exit.FILE);
    JsonGenerator json = new JsonFactory().createGenerator(new OutputStreamWriter(file.out, UTF_8));
    json.disable(JsonGenerator.Feature.FLUSH_PASSED_TO_STREAM);
    app.withFaith(() -> json.writeString(FAITH));
    json.flush();
    listFor("ads");
    app.inPublic(() -> json.writeString("home"));
    assertThat(afterClosing(json, file)).isEqualTo("\"" + FAITH + "\" \"home\"");
  }
}
