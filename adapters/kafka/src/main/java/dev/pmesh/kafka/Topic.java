package dev.pmesh.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.errorprone.annotations.CheckReturnValue;
import dev.pmesh.enforcer.Denial;
import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.PerVersion;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Target;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.policy.Destination;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Verdict;
import org.jspecify.annotations.Nullable;

/** A topic, with what the policy says of it looked up once a version. */
final class Topic extends PerVersion<Topic.Rules, RuntimeException> {
  static final String COMPACTED_RULE = Destination.COMPACTED_RULE;

  final String name;
  final byte[] nameBytes;
  final Target target;

  /**
   * @param source the label of everything in the topic, if the policy gives one
   */
  record Rules(Destination destination, @Nullable Label source) {

    /** The label under which a record is read: its own, and the topic's. */
    Label onRead(Label own) {
      return source == null ? own : own.join(source);
    }

    boolean survivesCompaction(Label label) {
      return destination.survivesCompaction(label);
    }

    boolean takes(Label label) {
      return survivesCompaction(label) && destination.check(label) == Verdict.ALLOW;
    }
  }

  Topic(String name, Target target) {
    this.name = name;
    this.nameBytes = name.getBytes(UTF_8);
    this.target = target;
  }

  /** Checks a label that a zone writes here, under the policy that the gate has just given. */
  @CheckReturnValue
  @Nullable Denial tryWrite(Gate gate, Policy policy, Zone zone, Label label) {
    if (!policy.knows(label)) {
      return gate.refuse(RefusedException.Reason.STALE_POLICY);
    }
    return under(policy).survivesCompaction(label)
        ? gate.trySend(policy, zone, label, target)
        : gate.reject(zone, label, target, COMPACTED_RULE);
  }

  @Override
  protected Rules lookUp(Policy policy) {
    return new Rules(policy.destination(name), policy.source(name).orElse(null));
  }
}
