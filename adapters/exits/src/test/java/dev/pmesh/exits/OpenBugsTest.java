package dev.pmesh.exits;

import static dev.pmesh.exits.GuardedProcess.FAITH;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.util.LogbackMDCAdapter;
import ch.qos.logback.core.read.ListAppender;
import com.google.common.net.InetAddresses;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.expected.ExpectedFailure;
import dev.pmesh.policy.Label;
import java.net.ServerSocket;
import java.nio.channels.AsynchronousSocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.FutureTask;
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
    app = new GuardedProcess("file:" + dir + "/matches", "matchmaking", "net:127.0.0.1:*", "ads");
  }

  @AfterEach
  void stop() {
    app.close();
  }

  /** On a thread with no past but this request. */
  private void afterARequestWithFaith(GuardedProcess.Step step) throws Exception {
    FutureTask<?> outcome =
        new FutureTask<>(
            () -> {
              app.withFaith(() -> {});
              step.run();
              return null;
            });
    new Thread(outcome).start();
    outcome.get();
  }

  @Test
  void aVariableThatIsWrittenAfterItsScope() throws Exception {
    Path unlisted = dir.resolve("unlisted");
    afterARequestWithFaith(
        () -> {
          Throwable unused = catchThrowable(() -> Files.writeString(unlisted, FAITH));
        });
    ExpectedFailure.of("K14", () -> assertThat(unlisted).doesNotExist());
  }

  @Test
  void whatIsReadBackFromAFile() throws Exception {
    Path matches = dir.resolve("matches");
    app.withFaith(() -> Files.writeString(matches, FAITH));
    app.inPublic(
        () -> {
          assertThat(Files.readString(matches, UTF_8)).isEqualTo(FAITH);
          Label label = Zone.current().label();
          ExpectedFailure.of("K18", () -> assertThat(label).isNotEqualTo(Label.PUBLIC));
        });
  }

  @Test
  void anEventThatIsCutDownAfterItsScope() throws Exception {
    LoggerContext context = new LoggerContext();
    context.setMDCAdapter(new LogbackMDCAdapter());
    ListAppender<ILoggingEvent> events = new ListAppender<>();
    events.start();
    Logger log = context.getLogger("app");
    log.addAppender(events);
    afterARequestWithFaith(() -> log.info("faith {}", FAITH));
    assertThat(events.list)
        .singleElement()
        .matches(event -> !event.getFormattedMessage().contains(FAITH));
    ExpectedFailure.of("K60", () -> assertThat(app.mesh.audit()).isNotEmpty());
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
      ExpectedFailure.of("K63", () -> assertThat(refusal).isNull());
    }
  }
}
