package dev.pmesh.sidecar;

import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.internal.carry.JavaAgent;
import dev.pmesh.protocol.audit.AuditEvent;
import dev.pmesh.testkit.TestMesh;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;

/** A gateway that knows faiths, programs that may have them, and ads, which may not. */
@Timeout(value = 240, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
abstract class Scenario {
  static final Duration PATIENCE = Duration.ofMinutes(3);
  static final String POLICY =
      """
      purposes: [matchmaking, ads]
      categories:
        religion: {owner: privacy, allow: [matchmaking]}
        city: {owner: geo, allow: ["*"]}
        age: {owner: product, allow: ["*"]}
      combinations:
        - {all_of: [city, age], deny: [ads]}
      destinations:
        gateway: {kind: service, carrier: true}
        model: {kind: service, purposes: [matchmaking]}
        scorer: {kind: service, purposes: [matchmaking], stateless: true}
        job: {kind: service, purposes: [matchmaking], stateless: true, one_label: true}
        matcher: {kind: service, purposes: [matchmaking]}
        ads: {kind: service, purposes: [ads]}
        "t-*": {kind: topic, carrier: true}
        "t-ads-*": {kind: topic, purposes: [ads]}
        members: {kind: table, carrier: true}
        "t_*": {kind: table, carrier: true}
        "ads_*": {kind: table, purposes: [ads]}
        "own_model_*": {kind: table, carrier: true}
        "own_ads_*": {kind: table, carrier: true}
      sources:
        open: []
        faith: [religion]
        town: [city]
        birth: [age]
        members: []
        members.faith: [religion]
      """;
  static final String TIGHTER = POLICY.replace("allow: [matchmaking]", "allow: []");

  static {
    // As in a real sidecar. Each class has a JVM of its own.
    JavaAgent.doWithout();
  }

  final TestMesh mesh = TestMesh.start(POLICY, Duration.ofMinutes(2));
  final Enforcer gateway = mesh.enforcer("gateway");
  final Rig rig = new Rig();

  @AfterEach
  final void stop() throws IOException {
    try (mesh) {
      rig.close();
    }
  }

  /** What a request of the gateway gets, followed by the categories that it has by then. */
  final String request(String route, Callable<?> work) throws Exception {
    // Entering would add what the test's own thread has seen.
    try (Scope scope =
        gateway.gate().open(mesh.policy().source(route).orElseThrow(), route, null).bind()) {
      return labelled(work.call());
    }
  }

  final String labelled(Object value) {
    return value + " " + mesh.policy().categories(Zone.current().label());
  }

  /** Whether some thread is in a method, given as Class.method. */
  static boolean isRunning(String method) {
    return Thread.getAllStackTraces().values().stream()
        .flatMap(Arrays::stream)
        .anyMatch(frame -> frame.toString().contains("." + method + "("));
  }

  final List<String> blockedDestinations() {
    return mesh.audit().stream()
        .filter(event -> event.kind() == AuditEvent.Kind.BLOCK)
        .map(AuditEvent::destination)
        .toList();
  }
}
