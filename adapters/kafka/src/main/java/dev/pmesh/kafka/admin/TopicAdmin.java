package dev.pmesh.kafka.admin;

import dev.pmesh.enforcer.spi.Registry;
import dev.pmesh.kafka.admin.TopicDecisions.Phase;
import dev.pmesh.kafka.admin.TopicDecisions.Skip;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Qualifier;
import dev.pmesh.protocol.internal.link.Adoption;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.apache.kafka.common.TopicPartition;

/**
 * An admin's decisions about one topic's unlabelled records. Each is audited before it takes
 * effect. A decision that makes no sense throws {@link IllegalArgumentException} and changes
 * nothing.
 */
public final class TopicAdmin {
  private final Brokers brokers;
  private final Registry registry;
  private final Consumer<String> audit;
  private final String topic;

  /**
   * @param audit takes a decision in words, and returns when it is durable
   */
  public TopicAdmin(Brokers brokers, Registry registry, Consumer<String> audit, String topic) {
    this.brokers = brokers;
    this.registry = registry;
    this.audit = audit;
    this.topic = topic;
  }

  /** Lets consumers pass the records with a missing or damaged label among these offsets. */
  public void skip(int partition, long first, long last) {
    Long end = brokers.ends(List.of(topic)).get(new TopicPartition(topic, partition));
    require(end != null, topic + " has no partition " + partition);
    require(0 <= first && first <= last, "offsets " + first + " to " + last + " are no range");
    // A skip that reached into the future would drop damaged records that nobody has seen.
    require(end != null && last < end, topic + "-" + partition + " ends before offset " + last);
    decide(
        "skip bad labels in partition " + partition + ", offsets " + first + " to " + last,
        now -> now.with(new Skip(partition, first, last)));
  }

  /**
   * Has records without a label read under the topic's source label, until the cut-over, and lets
   * these peers go on writing them.
   */
  public void adopt(Policy policy, Collection<String> plainWriters) {
    require(
        policy.source(Qualifier.TOPIC, topic).isPresent(),
        "the policy's sources give no label for " + topic);
    for (String peer : plainWriters) {
      require(
          new Acls(policy, brokers.names).mayWriteBare(topic, peer),
          "the policy's sources must give " + peer + " a label that " + topic + "'s covers");
    }
    decide(
        Adoption.words(plainWriters),
        now -> {
          require(now.phase() != Phase.CUT_OVER, topic + " has been cut over, which is final");
          return new TopicDecisions(Phase.ADOPTING, List.of(), now.skips());
        });
    brokers.change(
        plainWriters.stream().map(p -> Acls.plainWriter(brokers.names, topic, p)).toList(),
        List.of());
  }

  /** Shuts plain writers out, and requires a label from the offsets returned, one a partition. */
  public List<Long> cutOver() {
    // Other logins' ACLs are not the mesh's to remove. A later bare record stops its partition.
    if (brokers.names.certified()) {
      brokers.change(
          List.of(),
          brokers.acls().stream()
              .filter(acl -> Acls.isPlainWriter(brokers.names, acl, topic))
              .toList());
      brokers.awaitAcls();
    }
    requireAdopting(TopicDecisions.read(registry, Calls.topicId(brokers.admin(), topic)));
    List<Long> ends =
        brokers.settledEnds(topic).entrySet().stream()
            .sorted(Map.Entry.comparingByKey(Comparator.comparingInt(TopicPartition::partition)))
            .map(Map.Entry::getValue)
            .toList();
    decide(
        "require labels from offsets " + ends,
        now -> {
          requireAdopting(now);
          return new TopicDecisions(Phase.CUT_OVER, ends, now.skips());
        });
    return ends;
  }

  private void requireAdopting(TopicDecisions now) {
    require(now.phase() == Phase.ADOPTING, topic + " is not being adopted");
  }

  private void decide(String words, UnaryOperator<TopicDecisions> change) {
    String key = TopicDecisions.key(Calls.topicId(brokers.admin(), topic));
    boolean audited = false;
    while (true) {
      Optional<byte[]> stored = registry.get(key);
      boolean outdated = registry.mayBeOutdated(key);
      TopicDecisions next = change.apply(TopicDecisions.inForce(stored, registry, key));
      if (!audited) {
        audit.accept(words);
        audited = true;
      }
      // A restore meanwhile voids an adoption, which this must not bring back.
      if (outdated
          ? registry.compareAndSet(key, stored.orElse(null), next.encode())
          : registry.compareAndSetIfCurrent(key, stored.orElse(null), next.encode())) {
        return;
      }
    }
  }

  private static void require(boolean condition, String otherwise) {
    if (!condition) {
      throw new IllegalArgumentException(otherwise);
    }
  }
}
