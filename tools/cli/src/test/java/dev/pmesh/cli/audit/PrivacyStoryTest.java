package dev.pmesh.cli.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.awaitility.Awaitility.await;

import dev.pmesh.cli.Pmesh;
import dev.pmesh.cluster.ClusterFolder;
import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.exits.Exits;
import dev.pmesh.exits.FileSink;
import dev.pmesh.protocol.audit.AuditId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A privacy engineer's day, through the command line, on a cluster of real processes. */
class PrivacyStoryTest {
  private static final String BEFORE =
      """
      purposes: [matchmaking, ads, safety]
      categories:
        religion: {owner: privacy, allow: [matchmaking]}
        city: {owner: geo, allow: [matchmaking, ads]}
      destinations:
        gateway: {kind: service, carrier: true}
        visits: {kind: table, carrier: true}
        ads-feed: {kind: sink, purposes: [ads]}
        safety-review: {kind: sink, purposes: [safety]}
      sources:
        route:nearby: [city]
        route:report: [religion]
      """;

  /** Takes cities from ads, which any admin may, and gives religion to safety, which none may. */
  private static final String AFTER =
      BEFORE
          .replace("geo, allow: [matchmaking, ads]", "geo, allow: [matchmaking]")
          .replace("privacy, allow: [matchmaking]", "privacy, allow: [matchmaking, safety]");

  @TempDir Path dir;
  private String candidate;
  private Enforcer gateway;

  @BeforeEach
  void up() throws IOException {
    candidate = file("after.yaml", AFTER);
    String topology = file("topology.json", "{\"queues\": 0, \"shards\": 0}");
    assertThat(pmesh(0, "up", "--topology", topology, "--policy", file("before.yaml", BEFORE)))
        .containsPattern("console +http://127.0.0.1:\\d+/");
    pmesh(0, "cert", "service", "gateway", dir.resolve("gateway").toString());
    gateway =
        Enforcer.connect(
            dir.resolve("gateway"), new ClusterFolder(dir.resolve("cluster")).controlAddresses());
    eventually(() -> pmesh(0, "audit"));
  }

  @AfterEach
  void down() {
    if (gateway != null) {
      gateway.close();
    }
    // This JVM is the operator's too, who holds nothing of the gateway's.
    Exits.forgetClosed();
    pmesh(0, "down");
  }

  @Test
  void aRuleIsPreviewedShadowedApprovedAppliedExplainedAndRolledBack() throws IOException {
    deliver("nearby", "ads-feed", "before");
    blocked("report", "safety-review");

    eventually(
        () ->
            assertThat(pmesh(0, "policy", "diff", candidate))
                .containsPattern("breaks +gateway -> ads-feed +1 +city does not allow ads")
                .containsPattern("opens +gateway -> safety-review +1 ")
                .contains("privacy"));

    pmesh(0, "policy", "shadow", candidate);
    eventually(
        () -> {
          deliver("nearby", "ads-feed", "shadowed");
          assertThat(pmesh(0, "audit", "flows", "city"))
              .containsPattern("gateway +ads-feed +shadow_blocked");
        });

    assertThat(pmesh(1, "policy", "apply", candidate)).contains("have not approved", "privacy");
    pmesh(1, "policy", "approve", candidate, "--owner", "geo");
    deliver("nearby", "ads-feed", "unapproved");
    pmesh(0, "policy", "approve", candidate, "--owner", "privacy");
    assertThat(pmesh(0, "policy", "apply", candidate, "--replaces", "1")).contains("was fenced");

    String id = blocked("nearby", "ads-feed").toString();
    deliver("report", "safety-review", "applied");
    assertThat(pmesh(0, "why", id))
        .contains("city does not allow ads", "version 2, line 4", "city through nearby")
        .containsPattern("owner +geo");
    assertThat(pmesh(0, "audit", "--category", "city", "--since", "1h")).contains(id);
    assertThat(pmesh(1, "audit", "export", "--since=2027-01-31", "--until=2027-01-31"))
        .contains("must be before");
    assertThat(pmesh(0, "audit", "export", "--format", "csv").lines()).hasSize(3);
    assertThat(pmesh(0, "audit", "export", "--destination", "ads-feed"))
        .startsWith("{\"id\":\"" + id)
        .hasLineCount(1);

    assertThat(pmesh(0, "policy", "where", "religion"))
        .contains("safety-review")
        .doesNotContain("ads-feed");
    eventually(
        () ->
            assertThat(pmesh(0, "audit", "flows", "religion"))
                .containsPattern("gateway +safety-review +allowed +1 ")
                .containsPattern("gateway +safety-review +blocked +1 ")
                .contains("whose counts are complete", "UNKNOWN: where it went from safety-review")
                .doesNotContain("ads-feed"));

    pmesh(1, "policy", "rollback", "1");
    pmesh(0, "policy", "approve", "--rollback", "1", "--owner", "geo");
    pmesh(0, "policy", "rollback", "1");
    deliver("nearby", "ads-feed", "rolled back");
    blocked("report", "safety-review");

    assertThat(pmesh(0, "policy", "history")).hasLineCount(3).contains("approved by privacy");
    assertThat(pmesh(0, "why", id)).contains("version 2, line 4");
    try (Scope task = task()) {
      assertThat(Files.readAllLines(dir.resolve("ads-feed")).stream().distinct())
          .containsExactly("before", "shadowed", "unapproved", "rolled back");
      assertThat(dir.resolve("safety-review")).hasContent("applied");
    }
  }

  @Test
  void aSourceGainsACategoryOnceItsOwnerHasWaivedTheEarlierCopy() throws IOException {
    try (Scope task = task();
        Scope request = gateway.enter("nearby")) {
      gateway.gate().send(gateway.gate().target("visits"));
    }
    deliver("nearby", "ads-feed", "before");
    String grown = file("grown.yaml", BEFORE.replace("nearby: [city]", "nearby: [city, religion]"));

    assertThat(pmesh(0, "policy", "diff", grown))
        .contains("source route:nearby -> ads-feed", "nearby -> gateway -> visits")
        .contains("visits: OPEN for religion (owner privacy)")
        .containsPattern("may break +gateway -> ads-feed +1 +religion does not allow ads");
    assertThat(pmesh(1, "policy", "apply", grown)).contains("religion: visits");
    pmesh(1, "policy", "waive", grown, "--owner=geo", "--all", "-m", "not mine");
    pmesh(0, "policy", "waive", grown, "--owner=privacy", "--store=visits", "-m", "emptied");
    assertThat(pmesh(0, "policy", "diff", grown)).contains("gateway: OPEN for religion");
    assertThat(pmesh(0, "policy", "apply", grown))
        .contains("was fenced", "all that their processes send carries religion: gateway");
    assertThat(gateway.gate().floor()).isEqualTo(gateway.label("religion"));
    assertThat(Pmesh.healthyStatus(dir.resolve("cluster"))).doesNotContain("acknowledged");

    assertThat(pmesh(0, "policy", "history")).contains("privacy waived religion", "emptied");
    assertThat(pmesh(0, "audit", "--kind=waiver"))
        .containsPattern("owner:privacy +visits +religion");
  }

  @Test
  void noRoleCanDoAnothersWork() {
    String id = blocked("report", "ads-feed").toString();
    String admin = credentials("admin", "ada");
    String owner = credentials("owner", "privacy");
    String auditor = credentials("auditor", "aud");
    String service = "--credentials=" + dir.resolve("gateway");

    for (String other : new String[] {owner, auditor, service}) {
      forbidden("policy", "apply", candidate, other);
      forbidden("policy", "shadow", candidate, other);
      forbidden("policy", "rollback", "1", other);
    }
    for (String other : new String[] {admin, auditor, service}) {
      forbidden("policy", "approve", candidate, other);
    }
    for (String other : new String[] {admin, owner, service}) {
      forbidden("audit", other);
      forbidden("audit", "export", other);
      forbidden("why", id, other);
    }
    forbidden("audit", "flows", service);
    // The commands run in this process, which may use no bare HTTP client while it is the gateway.
    gateway.close();
    Exits.forgetClosed();
    forbidden("console", service);

    pmesh(0, "why", id, auditor);
    pmesh(1, "why", new AuditId(1, 1).toString(), auditor);
    pmesh(2, "why", "nonsense", auditor);
    assertThat(pmesh(0, "console", auditor)).contains("/#login=");
    pmesh(0, "policy", "approve", candidate, owner);
    pmesh(0, "policy", "apply", candidate, admin);
  }

  /** Keeps a request's data from the test's thread, which goes on to run commands. */
  private static Scope task() {
    return Custody.NONE.resume(Custody.Tenure.CALLBACK);
  }

  private void deliver(String route, String sink, String line) throws IOException {
    try (FileSink file = FileSink.open(gateway, sink, dir.resolve(sink));
        Scope task = task();
        Scope request = gateway.enter(route)) {
      file.writeLine(line);
    }
  }

  private AuditId blocked(String route, String sink) {
    return catchThrowableOfType(BlockedException.class, () -> deliver(route, sink, "leak"))
        .auditId();
  }

  private String credentials(String role, String name) {
    pmesh(0, "cert", role, name, dir.resolve(name).toString());
    return "--credentials=" + dir.resolve(name);
  }

  private void forbidden(String... args) {
    assertThat(pmesh(1, args)).contains("may not");
  }

  private String file(String name, String text) throws IOException {
    return Files.writeString(dir.resolve(name), text).toString();
  }

  /** Enforcers report their counts every few seconds. */
  private static void eventually(ThrowingRunnable step) {
    await().atMost(Duration.ofSeconds(90)).pollInterval(Duration.ofMillis(500)).untilAsserted(step);
  }

  private String pmesh(int expectedCode, String... args) {
    return Pmesh.run(dir.resolve("cluster"), expectedCode, args);
  }
}
