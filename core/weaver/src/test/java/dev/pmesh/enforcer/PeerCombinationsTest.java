package dev.pmesh.enforcer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.protocol.audit.AuditEvent;
import dev.pmesh.testkit.TestMesh;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A peer with no enforcer does not get a forbidden combination in parts, from any senders. */
class PeerCombinationsTest {
  private static final String POLICY =
      """
      purposes: [matchmaking, ads]
      categories:
        city: {owner: geo, allow: ["*"]}
        age: {owner: product, allow: ["*"]}
        height: {owner: product, allow: ["*"]}
      combinations:
        - {all_of: [city, age], deny: [ads]}
      destinations:
        app: {kind: service, carrier: true}
        ads: {kind: sink, purposes: [ads]}
        bidder: {kind: sink, purposes: [ads], stateless: true}
        matcher: {kind: sink, purposes: [matchmaking]}
      """;

  @AutoClose private final TestMesh mesh = TestMesh.start(POLICY);
  private final Gate one = mesh.newEnforcer("app").gate();
  private final Gate other = mesh.newEnforcer("app").gate();

  private boolean sends(Gate from, String category, String peer) {
    Zone zone = from.open(mesh.label(category), "test", null);
    try {
      from.begin(zone, from.target(peer).asPeer()).close();
      return true;
    } catch (BlockedException blocked) {
      return false;
    }
  }

  @Test
  void theSecondPartIsBlockedUntilThePeerIsEmptied() {
    assertThat(sends(one, "city", "ads")).isTrue();
    assertThat(sends(other, "age", "ads")).isFalse();
    assertThat(sends(one, "age", "ads")).isFalse();
    assertThat(mesh.audit()).map(AuditEvent::destination).containsExactly("ads", "ads");

    assertThat(sends(other, "city", "ads")).isTrue();
    assertThat(sends(other, "height", "ads")).isTrue();
    assertThat(mesh.policy().categories(one.heldBy(one.target("ads").asPeer())))
        .containsExactlyInAnyOrder("city", "height");

    mesh.apply(POLICY.replace("  ads: {", "  ads: {emptied: 1, "));
    assertThat(sends(other, "age", "ads")).isTrue();
    assertThat(sends(one, "city", "ads")).isFalse();
  }

  @Test
  void aPeerThatKeepsNothingOrMayHaveBothGetsBoth() {
    for (String peer : new String[] {"bidder", "matcher"}) {
      assertThat(sends(one, "city", peer)).isTrue();
      assertThat(sends(other, "age", peer)).isTrue();
    }
  }

  @Test
  void ofTwoSendersAtOnceExactlyOneGoesOn() throws Exception {
    for (int round = 1; round <= 20; round++) {
      mesh.apply(POLICY.replace("  ads: {", "  ads: {emptied: " + round + ", "));
      CyclicBarrier start = new CyclicBarrier(2);
      var city = new FutureTask<>(() -> start.await() >= 0 && sends(one, "city", "ads"));
      new Thread(city).start();
      start.await();
      assertThat(sends(other, "age", "ads")).isNotEqualTo(city.get());
    }
  }
}
