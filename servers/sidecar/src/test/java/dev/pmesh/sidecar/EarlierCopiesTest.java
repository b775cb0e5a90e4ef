package dev.pmesh.sidecar;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.spi.ControlLink;
import dev.pmesh.enforcer.spi.Leaseholder;
import dev.pmesh.pki.Authority;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.HolderClock;
import dev.pmesh.protocol.audit.AuditSink;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.sidecar.program.Owner;
import dev.pmesh.sidecar.program.Program;
import java.lang.reflect.InvocationHandler;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A source gains a category after a program has copied from it. */
class EarlierCopiesTest extends Scenario {
  @TempDir Path dir;

  @Test
  void aRestartDoesNotEndTheCopyAndEmptyingDoes() {
    Policy first = Policy.EMPTY.next(POLICY);
    Policy grown =
        first
            .next(POLICY.replace("open: []", "open: [religion]"))
            .outdating(Map.of(mesh.label("religion"), List.of("model")));
    Policy emptied =
        grown.next(
            POLICY
                .replace("open: []", "open: [religion]")
                .replace("model: {", "model: {emptied: 1, "));

    assertThat(labelOfANewProcess(first)).isEmpty();
    assertThat(labelOfANewProcess(grown)).containsExactly("religion");
    assertThat(labelOfANewProcess(emptied)).isEmpty();
  }

  /** An enforcer under another authority shares nothing with the earlier ones but the registry. */
  private List<String> labelOfANewProcess(Policy policy) {
    Path own = dir.resolve("version" + policy.version());
    Credentials keys =
        Authority.open(own.resolve("ca"))
            .issue(new Identity(Role.SERVICE, "model"), own.resolve("keys"));
    InvocationHandler control =
        (proxy, method, arguments) -> {
          if (arguments != null && arguments[0] instanceof Leaseholder holder) {
            holder.hold(policy, HolderClock.nanos() + PATIENCE.toNanos());
          }
          return Map.of("registry", mesh.registry(), "peerNotice", Duration.ZERO)
              .get(method.getName());
        };
    try (Enforcer enforcer =
        Enforcer.start(
            keys,
            Reflection.newProxy(ControlLink.class, control),
            Reflection.newProxy(AuditSink.class, control))) {
      return policy.categories(
          Program.received(new Program(enforcer, Owner.process(ProcessHandle.current())).peer(), "")
              .label());
    }
  }
}
