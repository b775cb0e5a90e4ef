package dev.pmesh.sidecar;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.pmesh.enforcer.Denial;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.adapter.Decision;
import dev.pmesh.enforcer.exits.HandOver;
import dev.pmesh.enforcer.spi.ControlLink;
import dev.pmesh.enforcer.spi.Leaseholder;
import dev.pmesh.expected.ExpectedFailure;
import dev.pmesh.policy.Label;
import dev.pmesh.protocol.HolderClock;
import dev.pmesh.protocol.audit.AuditSink;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.sidecar.program.Owner;
import dev.pmesh.sidecar.program.Program;
import java.lang.reflect.InvocationHandler;
import java.time.Duration;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A sidecar that has a lease, as from its reserve, and cannot reach the roots. */
class AbsentRootsTest extends Scenario {
  @Test
  void aProgramGetsACategoryThatIsNewToIt() throws Exception {
    ProcessHandle running = rig.python(Map.of(), "signal", "signal.pause()").process().toHandle();
    InvocationHandler control =
        (proxy, method, arguments) -> {
          if (arguments != null && arguments[0] instanceof Leaseholder holder) {
            holder.hold(mesh.policy(), HolderClock.nanos() + PATIENCE.toNanos());
          }
          return Map.of("registry", mesh.registry(), "peerNotice", Duration.ZERO)
              .get(method.getName());
        };
    try (Enforcer enforcer =
            Enforcer.start(
                mesh.credentials(Role.SERVICE, "scorer"),
                Reflection.newProxy(ControlLink.class, control),
                Reflection.newProxy(AuditSink.class, control));
        Program program = new Program(enforcer, Owner.process(running))) {
      assertThat(deliver(program, "city")).isNull();
      mesh.dropLeases();
      assertThat(deliver(program, "city")).isNull();

      Denial first = deliver(program, "religion");
      assertThat(first == null || first.await() instanceof RefusedException).isTrue();
      ExpectedFailure.of("sidecar-needs-roots", () -> assertThat(first).isNull());
    }
  }

  private @Nullable Denial deliver(Program program, String category) {
    Label label = mesh.label(category);
    Decision<HandOver> begun =
        program.peer().exit().begin(program.boundary().open(label, "call"), label, late -> {});
    if (begun instanceof Decision.Allowed<HandOver> allowed) {
      allowed.value().close();
    }
    return begun.denial();
  }
}
