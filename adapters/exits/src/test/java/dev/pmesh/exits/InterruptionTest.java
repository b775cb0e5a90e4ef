package dev.pmesh.exits;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.adapter.Exit;
import dev.pmesh.testkit.TestMesh;
import dev.pmesh.testkit.contract.GuardedProcess;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class InterruptionTest {
  @Test
  void aPieceThatWasAbortedFailsEvenIfItsWriteEnds() throws Exception {
    try (TestMesh mesh = TestMesh.start(GuardedProcess.policy("caller", "matchmaking"));
        Scope scope = mesh.enforcer("app").enter("faith")) {
      Exit caller = scope.zone().boundary().plainLink("caller").exit();
      Interruption.handOverPiece(caller, scope.zone(), scope.zone().label(), () -> {});
      Interruption.Write endsWhenWoken =
          () -> {
            Future<?> unused = mesh.applyAsync(GuardedProcess.policy("caller", "ads"));
            while (!Thread.interrupted()) {
              LockSupport.park();
            }
          };
      assertThatThrownBy(
              () ->
                  Interruption.handOverPiece(
                      caller, scope.zone(), scope.zone().label(), endsWhenWoken))
          .isInstanceOf(BlockedException.class);
    }
  }
}
