package dev.pmesh.enforcer;

import dev.pmesh.enforcer.adapter.Decision;
import dev.pmesh.enforcer.adapter.Exit;
import dev.pmesh.enforcer.adapter.Link;
import dev.pmesh.enforcer.exits.HandOver;
import dev.pmesh.policy.Label;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Begins the hand-overs to one place, and tells them to a sidecar's memory of it, if any. */
record GuardedExit(Gate gate, Target target, Link.@Nullable Memory memory) implements Exit {
  @Override
  public String name() {
    return target.name();
  }

  @Override
  public Decision<Void> precheck(Zone zone, Label label) {
    return Decision.of(gate.trySend(zone, label, target));
  }

  @Override
  public Decision<HandOver> begin(Zone zone, Label label, Consumer<HandOver> abort) {
    Denial denial = memory == null ? null : memory.admit(zone, label);
    return denial != null
        ? Decision.denied(denial)
        : begun(HandOver.begin(gate, zone, label, target, abort));
  }

  @Override
  public Decision<HandOver> beginResting(Zone zone, Label label, Consumer<HandOver> abort) {
    Denial denial = memory == null ? null : memory.admit(zone, label);
    return denial != null
        ? Decision.denied(denial)
        : begun(HandOver.resting(gate, zone, label, target, abort));
  }

  private Decision<HandOver> begun(HandOver handOver) {
    Denial denial = handOver.denial();
    if (denial == null && memory != null) {
      try {
        handOver.tell(memory);
      } catch (RefusedException refusal) {
        denial = Denial.of(refusal);
      }
    }
    if (denial != null) {
      handOver.close();
      return Decision.denied(denial);
    }
    return new Decision.Allowed<>(handOver);
  }
}
