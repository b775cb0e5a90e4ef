package dev.pmesh.sidecar.program;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.internal.carry.JavaAgent;
import dev.pmesh.policy.Label;
import dev.pmesh.testkit.TestMesh;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The roots keep what a program has got, however many others start while its sidecar is down. */
class PastTest {
  private static final String POLICY =
      """
      purposes: [matchmaking]
      categories:
        religion: {owner: privacy, allow: [matchmaking]}
        city: {owner: geo, allow: ["*"]}
      destinations:
        job: {kind: service, purposes: [matchmaking], stateless: true}
      """;

  static {
    JavaAgent.doWithout();
  }

  @AutoClose private final TestMesh mesh = TestMesh.start(POLICY, Duration.ofMinutes(2));
  private final Gate gate = mesh.enforcer("job").gate();
  private final Label faith = mesh.label("religion");

  @Test
  void aProgramIsKnownAfterManyLaterOnesUntilItsServiceIsEmptied() {
    new Past(gate, "first").raise(faith, faith);
    for (int i = 0; i < 30_000; i++) {
      new Past(gate, "later " + i).raise(mesh.label("city"), Label.PUBLIC);
    }
    assertThat(new Past(gate, "first").read().withNoToken()).isEqualTo(faith);
    Past renamed = new Past(gate, "renamed");
    renamed.inherit(List.of("first"));
    assertThat(renamed.read().withNoToken()).isEqualTo(faith);
    for (int i = 0; i < 2000; i++) {
      assertThat(new Past(gate, "new " + i).read().all()).isEqualTo(Label.PUBLIC);
    }

    mesh.apply(POLICY.replace("stateless: true", "stateless: true, emptied: 1"));
    assertThat(new Past(gate, "first").read().all()).isEqualTo(Label.PUBLIC);
  }

  @Test
  void aListWithNoRoomLeftStandsForAnyProgram() {
    Runs runs = new Runs("list", null, 0);
    for (long i = 1; i <= 5000; i++) {
      runs.putFirst(new Past.Entry(i << 32, 0, 1, faith, faith));
    }
    byte[] stored = runs.encode();
    assertThat(stored).hasSizeLessThan(20_000);
    assertThat(new Runs("list", stored, 0).of(4500L << 32).map(Past.Entry::all)).contains(faith);
  }
}
