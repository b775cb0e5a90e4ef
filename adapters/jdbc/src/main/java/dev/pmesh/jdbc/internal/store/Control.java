package dev.pmesh.jdbc.internal.store;

import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.spi.Registry;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import java.util.function.Supplier;

/** What a database's upkeep needs from the control plane. */
public record Control(Registry registry, Supplier<Policy> policy) {
  public static Control of(Gate gate) {
    return new Control(gate.registry(), gate::policy);
  }

  /** The policy, provided that it has all of a label's ids. */
  Policy knowing(Label label) {
    Policy held = policy.get();
    if (!held.knows(label)) {
      throw new RefusedException(
          RefusedException.Reason.STALE_POLICY, "a database has labels that the policy lacks");
    }
    return held;
  }
}
