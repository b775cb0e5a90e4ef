package dev.pmesh.weaver.files;

import static dev.pmesh.testkit.contract.GuardedProcess.FAITH;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.util.LogbackMDCAdapter;
import ch.qos.logback.core.read.ListAppender;
import com.google.common.net.InetAddresses;
import dev.pmesh.expected.ExpectedFailure;
import dev.pmesh.policy.Label;
import dev.pmesh.testkit.contract.GuardedProcess;
import java.net.ServerSocket;
import java.nio.channels.AsynchronousSocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** What passes a plain exit and should not, or the other way round. */
@EnabledOnOs(OS.LINUX)
@Timeout(60)
class OpenBugsTest {
  @TempDir Path dir;
  private GuardedProcess app;

  @BeforeEach
  void start() throws Exception {
    app =
        new GuardedProcess(
            "file:" + dir + "/listed*",
            "matchmaking" + GuardedProcess.STATELESS,
            "file:" + dir + "/partners/*",
            "ads",
            "log:app",
            "matchmaking",
            "net:127.0.0.1:*",
            "ads");
  }

  @AfterEach
  void stop() {
    app.close();
  }

  private Label afterAFailedMoveOf(Path secret) throws Exception {
    Path open = dir.resolve("listed-open");
    app.inPublic(() -> Files.writeString(open, "home"));
    assertThatThrownBy(
            () -> app.inPublic(() -> Files.move(secret, open, REPLACE_EXISTING, COPY_ATTRIBUTES)))
        .isInstanceOf(UnsupportedOperationException.class);
    return app.labelAfter(() -> assertThat(Files.readString(open, UTF_8)).isEqualTo("home"));
  }

  @Test
  void aFailedMove() throws Exception {
    Path secret = dir.resolve("listed-secret");
    app.withFaith(() -> Files.writeString(secret, FAITH));
    assertThat(afterAFailedMoveOf(secret)).isEqualTo(Label.PUBLIC);

    // Only a log is written to a file that takes no attributes.
    Path log = Files.createFile(dir.resolve("listed-log"));
    Contents.of(Contents.key(log.toString())).add(app.mesh.label("religion"), Contents.LOG);
    Label label = afterAFailedMoveOf(log);
    ExpectedFailure.of(
        "failed-move-labels-target", () -> assertThat(label).isEqualTo(Label.PUBLIC));
  }

  @Test
  void aPublicFileInAListedPlace() throws Exception {
    Path prices = Files.createDirectory(dir.resolve("partners")).resolve("prices");
    app.inPublic(() -> Files.writeString(prices, "tea"));
    Label read = app.labelAfter(() -> assertThat(Files.readString(prices)).isEqualTo("tea"));
    ExpectedFailure.of(
        "public-file-in-listed-place", () -> assertThat(read).isEqualTo(Label.PUBLIC));
  }

  @Test
  void aChildThatSeeksInItsOutput() throws Exception {
    Path report = dir.resolve("listed-report");
    var seeks = new ProcessBuilder("dd", "if=/dev/null", "seek=1", "bs=1", "conv=notrunc");
    seeks.redirectOutput(report.toFile()).redirectError(ProcessBuilder.Redirect.DISCARD);
    int[] status = new int[1];
    app.labelAfter(() -> status[0] = seeks.start().waitFor());
    ExpectedFailure.of("child-cannot-seek", () -> assertThat(status[0]).isZero());
  }

  @Test
  void anAllowedEventForAnAppenderThatQueues() throws Exception {
    LoggerContext context = new LoggerContext();
    context.setMDCAdapter(new LogbackMDCAdapter());
    ListAppender<ILoggingEvent> events = new ListAppender<>();
    events.start();
    Logger log = context.getLogger("app");
    log.addAppender(events);
    app.withFaith(() -> log.info("faith {}", FAITH));
    String message = events.list.get(0).getFormattedMessage();
    ExpectedFailure.of("queueing-appender-withholds", () -> assertThat(message).contains(FAITH));
  }

  @Test
  void publicDataThroughAClientThatDoesNotBlock() throws Exception {
    try (ServerSocket ads = new ServerSocket(0, 2, InetAddresses.forString("127.0.0.1"));
        var before = AsynchronousSocketChannel.open();
        var after = AsynchronousSocketChannel.open()) {
      app.inPublic(() -> before.connect(ads.getLocalSocketAddress()).get());
      app.withFaith(() -> {});
      Throwable refusal =
          catchThrowable(
              () -> app.inPublic(() -> after.connect(ads.getLocalSocketAddress()).get()));
      ExpectedFailure.of("async-client-refused", () -> assertThat(refusal).isNull());
    }
  }
}
