package dev.pmesh.enforcer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pmesh.policy.Label;
import dev.pmesh.testkit.TestMesh;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** All that leaves a process with one label carries all that it has held. */
class OneLabelTest {
  private static final String POLICY =
      """
      purposes: [matchmaking, ads]
      categories:
        religion: {owner: privacy, allow: [matchmaking]}
        precise: {owner: geo, allow: [matchmaking]}
      sources: {home: [], faith: [religion], gps: [precise]}
      declassifiers:
        coarsen: {by: [whole], remove: [precise], approved_by: [geo]}
      destinations:
        whole: {kind: service, carrier: true, one_label: true}
        zoned: {kind: service, carrier: true, one_label: false}
        ranker: {kind: service, purposes: [matchmaking]}
        ads: {kind: service, purposes: [ads]}
      """;

  private final TestMesh mesh = TestMesh.start(POLICY);
  private final Enforcer whole = mesh.enforcer("whole");
  private final Enforcer zoned = mesh.enforcer("zoned");

  @AfterEach
  void stop() {
    mesh.close();
  }

  @Test
  void aRequestThatIsOpenAlreadyGainsWhatAnotherReads() {
    try (Scope request = whole.enter("home")) {
      assertThat(send(whole, "ads")).isEqualTo(Label.PUBLIC);
      whole.gate().open(mesh.label("religion"), "faith", null).end();
      assertThat(send(whole, "ranker")).isEqualTo(mesh.label("religion"));
      assertThatThrownBy(() -> send(whole, "ads")).isInstanceOf(BlockedException.class);
    }
    assertThat(mesh.audit().get(0).trail()).anyMatch(step -> step.origin().equals("this process"));
  }

  @Test
  void turningItOnCoversWhatWasHeldBeforeAndOnlyARestartTurnsItOff() {
    request(zoned, "faith", "ranker");
    assertThat(request(zoned, "home", "ads")).isEqualTo(Label.PUBLIC);

    mesh.apply(POLICY.replace("one_label: false", "one_label: true"));
    mesh.apply(POLICY);
    request(zoned, "gps", "ranker");
    assertThat(request(mesh.newEnforcer("zoned"), "home", "ranker"))
        .isEqualTo(mesh.label("religion", "precise"));
  }

  @Test
  void aDeclassifierReleasesOnlyWhatItRemoves() {
    try (Scope request = whole.enter("gps")) {
      whole.declassify(
          "coarsen",
          () -> {
            assertThat(send(whole, "ads")).isEqualTo(Label.PUBLIC);
            whole.gate().open(mesh.label("religion"), "faith", null).end();
            assertThat(send(whole, "ranker")).isEqualTo(mesh.label("religion"));
            return true;
          });
    }
  }

  private static Label request(Enforcer enforcer, String route, String to) {
    try (Scope task = Custody.current().resume(Custody.Tenure.CALLBACK);
        Scope request = enforcer.enter(route)) {
      return send(enforcer, to);
    }
  }

  private static Label send(Enforcer enforcer, String to) {
    return enforcer.gate().send(enforcer.gate().target(to));
  }
}
