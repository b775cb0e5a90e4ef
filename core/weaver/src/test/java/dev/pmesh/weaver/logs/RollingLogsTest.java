package dev.pmesh.weaver.logs;

import static dev.pmesh.testkit.contract.GuardedProcess.FAITH;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.joran.JoranConfigurator;
import ch.qos.logback.classic.util.LogbackMDCAdapter;
import dev.pmesh.policy.Label;
import dev.pmesh.testkit.contract.GuardedProcess;
import java.io.ByteArrayInputStream;
import java.io.File;
import java.io.FileInputStream;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.zip.GZIPInputStream;
import org.apache.logging.log4j.core.config.ConfigurationSource;
import org.apache.logging.log4j.core.config.xml.XmlConfiguration;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A log that rolls over at an event of a labelled request, whether or not it may have that. */
@Timeout(120)
class RollingLogsTest {
  @TempDir Path dir;

  @AutoClose private GuardedProcess app;

  private void logThrice(String purpose, Consumer<String> log) throws Exception {
    app = new GuardedProcess("log:app", purpose);
    app.inPublic(() -> log.accept("home"));
    app.withFaith(() -> log.accept(FAITH));
    app.withFaith(() -> log.accept(FAITH));
  }

  private void assertArchived(String purpose) throws Exception {
    File[] archives = dir.toFile().listFiles(file -> !file.getName().equals("app.log"));
    Arrays.sort(archives);
    assertThat(archives).hasSize(2).allMatch(file -> file.getName().endsWith(".gz"));
    boolean allowed = purpose.equals("matchmaking");
    Label label = allowed ? app.enforcer.label("religion") : Label.PUBLIC;
    String line = allowed ? FAITH : "(message withheld)";
    assertThat(labelOf(archives[0], "home")).isEqualTo(Label.PUBLIC);
    assertThat(labelOf(archives[1], line)).isEqualTo(label);
    assertThat(labelOf(dir.resolve("app.log").toFile(), line)).isEqualTo(label);
  }

  private Label labelOf(File log, String start) throws Exception {
    return app.labelAfter(
        () -> {
          try (InputStream file = new FileInputStream(log);
              InputStream in = log.getName().endsWith(".gz") ? new GZIPInputStream(file) : file) {
            String text = new String(in.readAllBytes(), UTF_8);
            assertThat(text).startsWith(start);
            assertThat(text.substring(start.length())).doesNotContain(FAITH);
          }
        });
  }

  private InputStream settings(String xml) {
    return new ByteArrayInputStream(xml.replace("DIR", dir.toString()).getBytes(UTF_8));
  }

  @ParameterizedTest
  @ValueSource(strings = {"matchmaking", "ads"})
  void logbackCompressesItsArchive(String purpose) throws Exception {
    LoggerContext context = new LoggerContext();
    context.setMDCAdapter(new LogbackMDCAdapter());
    JoranConfigurator configurator = new JoranConfigurator();
    configurator.setContext(context);
    configurator.doConfigure(
        settings(
            """
            <configuration>
              <appender name="file" class="ch.qos.logback.core.rolling.RollingFileAppender">
                <file>DIR/app.log</file>
                <encoder><pattern>%msg</pattern></encoder>
                <rollingPolicy class="ch.qos.logback.core.rolling.SizeAndTimeBasedRollingPolicy">
                  <fileNamePattern>DIR/%d{yyyy-MM}.%i.gz</fileNamePattern>
                  <maxFileSize>1</maxFileSize>
                </rollingPolicy>
              </appender>
              <root level="INFO"><appender-ref ref="file"/></root>
            </configuration>
            """));
    context.start();
    logThrice(purpose, text -> context.getLogger("app").info("{}", text));
    context.stop();
    assertArchived(purpose);
  }

  @ParameterizedTest
  @ValueSource(strings = {"matchmaking", "ads"})
  void log4jCompressesItsArchive(String purpose) throws Exception {
    var context = new org.apache.logging.log4j.core.LoggerContext(purpose);
    InputStream settings =
        settings(
            """
            <Configuration shutdownHook="disable">
              <Appenders>
                <RollingFile name="file" fileName="DIR/app.log" filePattern="DIR/%i.gz">
                  <PatternLayout pattern="%m"/>
                  <SizeBasedTriggeringPolicy size="1"/>
                </RollingFile>
              </Appenders>
              <Loggers><Root level="info"><AppenderRef ref="file"/></Root></Loggers>
            </Configuration>
            """);
    context.start(new XmlConfiguration(context, new ConfigurationSource(settings)));
    logThrice(purpose, text -> context.getLogger("app").info("{}", text));
    context.stop(1, TimeUnit.MINUTES);
    assertArchived(purpose);
  }
}
