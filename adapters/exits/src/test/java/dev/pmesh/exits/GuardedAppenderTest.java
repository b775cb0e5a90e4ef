package dev.pmesh.exits;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.joran.JoranConfigurator;
import ch.qos.logback.classic.util.LogbackMDCAdapter;
import ch.qos.logback.core.status.Status;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.protocol.audit.AuditEvent;
import dev.pmesh.testkit.TestMesh;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.slf4j.Logger;

class GuardedAppenderTest {
  private static final String POLICY =
      """
      purposes: [matchmaking, analytics]
      categories:
        religion: {owner: privacy, allow: [%s]}
      destinations:
        profiles: {kind: service, carrier: true}
        app-log: {kind: sink, purposes: [analytics]}
      sources:
        entry: []
      """;

  @TempDir Path dir;
  private final TestMesh mesh = TestMesh.start(POLICY.formatted("matchmaking"));
  private final Enforcer enforcer = mesh.enforcer("profiles");
  private final LoggerContext context = new LoggerContext();
  private final String faith = String.join("", "pasta", "farian");
  private Logger log;

  @BeforeEach
  void configure() throws Exception {
    configure(true);
  }

  private void configure(boolean immediateFlush) throws Exception {
    String xml =
        """
        <configuration>
          <appender name="file" class="ch.qos.logback.core.FileAppender">
            <file>%s</file>
            <immediateFlush>%s</immediateFlush>
            <encoder><pattern>%%level %%msg %%mdc %%kvp%%n</pattern></encoder>
          </appender>
          <appender name="guarded" class="dev.pmesh.exits.GuardedAppender">
            <sink>app-log</sink>
            <appender-ref ref="file"/>
          </appender>
          <root level="info"><appender-ref ref="guarded"/></root>
        </configuration>
        """
            .formatted(dir.resolve("app.log"), immediateFlush);
    context.reset();
    context.setMDCAdapter(new LogbackMDCAdapter());
    JoranConfigurator configurator = new JoranConfigurator();
    configurator.setContext(context);
    configurator.doConfigure(new ByteArrayInputStream(xml.getBytes(UTF_8)));
    GuardedAppender.bind(enforcer);
    log = context.getLogger("test");
  }

  @AfterEach
  void stop() {
    context.stop();
    mesh.close();
  }

  private String written() throws IOException {
    return Files.readString(dir.resolve("app.log"));
  }

  private Scope tainted() {
    return enforcer.enter("entry", enforcer.label("religion"));
  }

  @Test
  void anAllowedEventPassesWhole() throws IOException {
    try (Scope scope = enforcer.enter("entry")) {
      log.info("It is {}", "sunny", new IOException("no clouds"));
    }
    assertThat(written()).contains("INFO It is sunny", "no clouds");
    assertThat(mesh.audit()).isEmpty();
  }

  @Test
  void aBlockedEventKeepsOnlyItsIds() throws IOException {
    String request;
    try (Scope scope = tainted()) {
      request = scope.zone().id();
      context.getMDCAdapter().put("member", faith);
      log.atWarn()
          .addKeyValue("faith", faith)
          .setCause(new IllegalStateException(faith, new IOException(faith)))
          .log("No match for {}", faith);
    }
    assertThat(written())
        .contains("WARN (message withheld)", request, "pmesh why")
        .doesNotContain(faith, "No match", "Exception");
    assertThat(mesh.audit()).singleElement().returns(request, AuditEvent::reference);
  }

  @Test
  void aLiteralOrALevelThatASecretChoseIsNotShown() throws IOException {
    try (Scope scope = tainted()) {
      log.info("Offer noodles");
      log.error("Offer silence");
    }
    assertThat(written().lines())
        .hasSize(2)
        .allMatch(line -> line.startsWith("WARN (message withheld) [request"));
    assertThat(written()).doesNotContain("Offer");
  }

  @Test
  void aNoticePassesWithoutZoneLeaseOrAudit() throws IOException {
    log.info("Starting as {}", faith);
    try (Scope scope = tainted()) {
      mesh.failAudit();
      log.info("Without audit {}", faith);
      mesh.dropLeases();
      log.info("Without lease {}", faith);
    }
    assertThat(written())
        .contains("no zone", "the audit cannot", "holds no lease")
        .doesNotContain(faith);
  }

  @Test
  void aTighteningAppliesToTheNextEvent() throws IOException {
    mesh.apply(POLICY.formatted("matchmaking, analytics"));
    try (Scope scope = tainted()) {
      log.info("Before: {}", faith);
      mesh.apply(POLICY.formatted("matchmaking"));
      log.info("After: {}", faith);
    }
    assertThat(written())
        .contains("Before: " + faith, "(message withheld)")
        .containsOnlyOnce(faith);
  }

  @Test
  void anArgumentThatReadsLabelledDataIsJudgedAfterItHas() throws IOException {
    Object lazy =
        new Object() {
          @Override
          public String toString() {
            Zone.current().join(enforcer.label("religion"), "cache");
            return faith;
          }
        };
    try (Scope scope = enforcer.enter("entry")) {
      log.info("Member {}", lazy);
      log.atInfo().addKeyValue("member", lazy).log("Again");
    }
    try (Scope scope = enforcer.enter("entry")) {
      log.atInfo().addKeyValue("member", lazy).log("As a pair");
    }
    assertThat(written()).hasLineCount(3).doesNotContain(faith);
  }

  @Test
  void aBufferingAppenderIsRejected() throws Exception {
    configure(false);
    assertThat(context.getStatusManager().getCopyOfStatusList())
        .filteredOn(status -> status.getLevel() == Status.ERROR)
        .anyMatch(status -> status.getMessage().contains("immediateFlush"));
  }
}
