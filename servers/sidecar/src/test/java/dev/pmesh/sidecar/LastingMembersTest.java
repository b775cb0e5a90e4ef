package dev.pmesh.sidecar;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Verdict;
import dev.pmesh.sidecar.program.Owner;
import dev.pmesh.sidecar.program.Program;
import dev.pmesh.testkit.TestMesh;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** That a program has had members' data outlasts its sidecar. */
class LastingMembersTest {
  private static final String POLICY =
      """
      purposes: [matchmaking, ads]
      categories:
        city: {owner: geo, allow: ["*"]}
      destinations:
        job: {kind: service, purposes: [matchmaking], stateless: %s}
        ads: {kind: service, purposes: [ads]}
      consent: {ads: opt_out}
      subjects: {%s}
      """;

  @ParameterizedTest
  @CsvSource({"true,''", "false,''", "false,'job: none'"})
  void whatItSendsUnderTheNextSidecarNeedsConsent(boolean stateless, String subjects)
      throws Exception {
    Process program = new ProcessBuilder("cat").start();
    try (TestMesh mesh = TestMesh.start(POLICY.formatted(stateless, subjects))) {
      Owner owner = Owner.process(program.toHandle());
      deliver(mesh, owner, Label.PUBLIC);
      assertThat(toAds(mesh, owner)).isEqualTo(Verdict.ALLOW);

      Label hers = mesh.enforcer("job").consent().of(42);
      deliver(mesh, owner, subjects.isEmpty() ? hers : mesh.label("city").about(hers.subjects()));
      assertThat(toAds(mesh, owner)).isEqualTo(Verdict.BLOCK);
    } finally {
      program.destroy();
    }
  }

  private static void deliver(TestMesh mesh, Owner owner, Label label) {
    try (Enforcer sidecar = mesh.newProcess("job");
        Program program = new Program(sidecar, owner)) {
      Gate gate = sidecar.gate();
      try (var handOver =
          program
              .peer()
              .exit()
              .begin(gate.open(label, "test", null), label, stuck -> {})
              .orThrow()) {
        assertThat(handOver.denial()).isNull();
      }
    }
  }

  private static Verdict toAds(TestMesh mesh, Owner owner) {
    try (Enforcer sidecar = mesh.newProcess("job");
        Program program = new Program(sidecar, owner)) {
      Zone sent = Program.received(program.peer(), "test");
      return mesh.policy().destination("ads").check(sent.label());
    }
  }
}
