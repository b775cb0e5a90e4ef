package dev.pmesh.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pmesh.enforcer.PerVersion;
import dev.pmesh.enforcer.Target;
import dev.pmesh.policy.Destination;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import org.jspecify.annotations.Nullable;

/** A topic, with what the policy says of it looked up once a version. */
final class Topic extends PerVersion<Topic.Rules, RuntimeException> {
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

    /**
     * Compaction erases a key's earlier records together with their labels, so only a label that
     * every reader joins anyway may be written.
     */
    boolean survivesCompaction(Label label) {
      return !destination.compacted() || (source != null && source.covers(label));
    }
  }

  Topic(String name, Target target) {
    this.name = name;
    this.nameBytes = name.getBytes(UTF_8);
    this.target = target;
  }

  @Override
  protected Rules lookUp(Policy policy) {
    return new Rules(policy.destination(name), policy.source(name).orElse(null));
  }
}
