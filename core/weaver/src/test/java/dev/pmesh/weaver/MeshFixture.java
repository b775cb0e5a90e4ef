package dev.pmesh.weaver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.policy.Label;
import dev.pmesh.testkit.TestMesh;
import dev.pmesh.testkit.contract.TransferContract.Step;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;

/** One carrier service, with matchmaking and ads as places to send to. */
public abstract class MeshFixture {
  public static final String POLICY =
      """
      purposes: [matchmaking, ads]
      categories:
        basics: {owner: product, allow: [matchmaking, ads]}
        religion: {owner: privacy, allow: [matchmaking]}
        affinity: {owner: privacy, allow: ["*"]}
      destinations:
        gateway: {kind: service, carrier: true}
        ranker: {kind: service, purposes: [matchmaking]}
        ads: {kind: service, purposes: [ads]}
        ad-log: {kind: sink, purposes: [ads]}
      sources:
        home: [basics]
      declassifiers:
        order: {by: [gateway], remove: [religion], add: [affinity], approved_by: [privacy]}
      """;
  public static final String NO_BASICS_FOR_ADS =
      POLICY.replace("allow: [matchmaking, ads]", "allow: [matchmaking]");

  public final TestMesh mesh = TestMesh.start(POLICY);
  public final Enforcer enforcer = mesh.enforcer("gateway");
  public final Gate gate = enforcer.gate();
  public final Label religion = mesh.label("religion");

  @AfterEach
  public void stop() {
    mesh.close();
  }

  public Zone newZone() {
    return gate.open(mesh.label("basics"), "home", null);
  }

  public String readReligion() {
    Zone.current().join(religion, "profiles.religion");
    return "a faith";
  }

  public List<String> sendTo(String destination) {
    return mesh.policy().categories(gate.send(gate.target(destination)));
  }

  /** Ads is blocked, and matchmaking still gets the data with its label. */
  public void assertHoldsReligion() {
    assertBlocked(() -> sendTo("ads"));
    assertThat(sendTo("ranker")).contains("religion");
  }

  public void assertHoldsOnlyBasics() {
    assertThat(sendTo("ads")).containsExactly("basics");
  }

  public void assertHasNoZone() {
    assertRefused(RefusedException.Reason.NO_ZONE, () -> sendTo("ranker"));
  }

  /** Runs a step as a request of its own. */
  public void request(Step step) throws Exception {
    try (Scope request = enforcer.enter("home")) {
      step.run();
    }
  }

  /** A request that starts with basics alone holds religion after the step. */
  public void assertRaises(Step step) throws Exception {
    request(
        () -> {
          step.run();
          assertHoldsReligion();
        });
  }

  public void assertDoesNotRaise(Step step) throws Exception {
    request(
        () -> {
          step.run();
          assertHoldsOnlyBasics();
        });
  }

  /** Runs a task to its end on a thread that gets nothing from this one, as a library's would. */
  public static void onForeignThread(Runnable task) throws Exception {
    FutureTask<?> outcome = new FutureTask<>(task, null);
    try (Scope none = Custody.NONE.resume(Custody.Tenure.CALLBACK)) {
      new Thread(outcome).start();
      outcome.get();
    }
  }

  public static void assertBlocked(ThrowingCallable transfer) {
    assertThatThrownBy(transfer).isInstanceOf(BlockedException.class);
  }

  public static void assertRefused(RefusedException.Reason reason, ThrowingCallable transfer) {
    assertThatThrownBy(transfer)
        .isInstanceOfSatisfying(
            RefusedException.class, refused -> assertThat(refused.reason()).isEqualTo(reason));
  }
}
