package dev.pmesh.weaver.files;

import static dev.pmesh.testkit.contract.GuardedProcess.FAITH;
import static dev.pmesh.weaver.files.StampsTest.withoutAttributes;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.encoder.PatternLayoutEncoder;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.util.LogbackMDCAdapter;
import ch.qos.logback.core.FileAppender;
import dev.pmesh.policy.Label;
import dev.pmesh.testkit.contract.GuardedProcess;
import java.io.FileOutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A labelled line goes to a file with no attributes only if each reader will take it for a log. */
@Timeout(60)
class UnstampedLogsTest {
  private Path dir;
  private GuardedProcess app;

  @BeforeEach
  void start(@TempDir Path temporary) throws Exception {
    dir = temporary.toRealPath();
    app = new GuardedProcess("log:app", "matchmaking", "file:" + dir + "/listed*", "matchmaking");
  }

  @AfterEach
  void stop() {
    app.close();
  }

  /** As another process's standard output, of which this one has no note. */
  private Path printedTo(String name) throws Exception {
    Path log = dir.resolve(name);
    Files.createDirectories(log.getParent());
    try (var out = new FileOutputStream(log.toFile())) {
      withoutAttributes(
          () -> {
            LocalExit.willPrint(out.getFD(), app.mesh.label("religion"));
            out.write(FAITH.getBytes(UTF_8));
          });
    }
    return log;
  }

  private boolean holdsReligion(Path file) throws Exception {
    Label read = app.labelAfter(() -> assertThat(Files.readString(file)).isNotEmpty());
    return read.covers(app.mesh.label("religion"));
  }

  @Test
  void aLogThatAnotherUserOwns() throws Exception {
    assertThat(holdsReligion(printedTo("var/log/shop/output"))).isTrue();
  }

  @Test
  void aLogOnAFileSystemWithNoAttributes() throws Exception {
    for (String name : List.of("shop.log", "shop.log.2027-01-09", "nohup.out", "logs/shop")) {
      Path log = printedTo(name);
      withoutAttributes(() -> assertThat(holdsReligion(log)).as(name).isTrue());
    }
  }

  @Test
  void settingsAndOtherInputsStayPublic() throws Exception {
    for (String name : List.of("application.yaml", "logback.xml", "log.properties", "catalog")) {
      Path file = Files.writeString(dir.resolve(name), "level: info, and more");
      withoutAttributes(() -> assertThat(holdsReligion(file)).as(name).isFalse());
    }
    // Here a service would have left a stamp.
    assertThat(holdsReligion(Files.writeString(dir.resolve("build.log"), "done"))).isFalse();
  }

  @Test
  void itKeepsItsLabelWhenItIsMoved() throws Exception {
    Path log = printedTo("var/log/output");
    Path moved = dir.resolve("output");
    assertThatIOException().isThrownBy(() -> app.labelAfter(() -> Files.copy(log, moved)));
    app.labelAfter(() -> Files.move(log, dir.resolve("listed-output")));
    assertThat(StoredLabel.of(dir + "/listed-output").find()).isNotNull();
  }

  @Test
  void aLoggerRollsItOnlyToALogsName() throws Exception {
    Path log = dir.resolve("shop.log");
    withoutAttributes(
        () -> {
          logTo(log);
          assertThatIOException()
              .isThrownBy(() -> app.labelAfter(() -> Files.move(log, dir.resolve("old"))))
              .withMessageContaining("takes no extended attributes");
          app.labelAfter(() -> Files.move(log, dir.resolve("shop.log.1")));
        });
  }

  @Test
  void anyOtherFileGetsANoticeUntilItIsListed() throws Exception {
    withoutAttributes(
        () -> {
          assertThat(logTo(dir.resolve("shop.log"))).contains(FAITH, "home");
          assertThat(logTo(dir.resolve("listed.txt"))).contains(FAITH, "home");
          assertThat(logTo(dir.resolve("output.txt")))
              .doesNotContain(FAITH)
              .contains("(message withheld)", "\"file:" + dir + "/output.txt\"", "home");
        });
  }

  private String logTo(Path file) throws Exception {
    LoggerContext context = new LoggerContext();
    context.setMDCAdapter(new LogbackMDCAdapter());
    var encoder = new PatternLayoutEncoder();
    encoder.setContext(context);
    encoder.setPattern("%msg%n");
    encoder.start();
    var appender = new FileAppender<ILoggingEvent>();
    appender.setContext(context);
    appender.setEncoder(encoder);
    appender.setFile(file.toString());
    appender.start();
    Logger log = context.getLogger("app");
    log.addAppender(appender);
    app.withFaith(() -> log.info(FAITH));
    app.labelAfter(() -> log.info("home"));
    appender.stop();
    return GuardedProcess.contentOf(file);
  }
}
