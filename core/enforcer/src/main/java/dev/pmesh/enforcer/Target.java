package dev.pmesh.enforcer;

import dev.pmesh.policy.Destination;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Verdict;

/** A destination's name, which stays good across policy versions. Adapters keep one a peer. */
public final class Target extends PerVersion<Destination, RuntimeException> {
  private final String name;
  final int nameHash;

  Target(String name) {
    this.name = name;
    this.nameHash = name.hashCode();
  }

  public String name() {
    return name;
  }

  @Override
  protected Destination lookUp(Policy policy) {
    return policy.destination(name);
  }

  boolean allows(Policy policy, Label label) {
    return under(policy).check(label) == Verdict.ALLOW;
  }

  @Override
  public String toString() {
    return name;
  }
}
