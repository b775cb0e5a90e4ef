package dev.pmesh.policy.internal.review;

import dev.pmesh.policy.Destination;
import dev.pmesh.policy.Kind;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Qualifier;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** What brokers must know of a policy. They do not follow it by themselves, as enforcers do. */
public final class TopicAccess {
  /** Begins what the roots tell whoever makes a change that the brokers must follow. */
  public static final String NOTE =
      "Run 'pmesh kafka acls'. Until then, brokers go by an earlier version for these topics: ";

  private static final String ALL_OTHERS = "*";

  private TopicAccess() {}

  /**
   * For each topic whose source some service may not have, whether a service's entry may read it.
   * An exact name wins, and then the longest prefix.
   */
  public static Map<String, Map<String, Boolean>> readers(Policy policy) {
    Map<String, Map<String, Boolean>> byTopic = new HashMap<>();
    // The members' choices change without the brokers.
    List<Destination> services =
        policy.destinations(Kind.SERVICE).stream().map(policy.compiled()::destination).toList();
    Map<Label, Map<String, Boolean>> bySource = new HashMap<>();
    for (String name : policy.rules().sources().names()) {
      String topic = Qualifier.bare(name);
      if (isTopic(policy, topic)) {
        policy
            .source(Qualifier.TOPIC, topic)
            .map(source -> bySource.computeIfAbsent(source, each -> readers(each, services)))
            .filter(readers -> !readers.isEmpty())
            .ifPresent(readers -> byTopic.put(topic, readers));
      }
    }
    return byTopic;
  }

  /** Empty if all services may read, so that a new one does not wait for the brokers. */
  private static Map<String, Boolean> readers(Label source, List<Destination> services) {
    Map<String, Boolean> reads = new HashMap<>();
    services.forEach(each -> reads.put(each.name(), each.letsThrough(source)));
    if (!reads.containsValue(false)) {
      return Map.of();
    }
    // Only a prefix that may read needs its exceptions named.
    if (reads.entrySet().stream().noneMatch(it -> it.getValue() && it.getKey().endsWith("*"))) {
      reads.values().removeIf(may -> !may);
    }
    reads.putIfAbsent(ALL_OTHERS, false);
    return reads;
  }

  private static boolean isTopic(Policy policy, String name) {
    return policy
        .rules()
        .entryFor(Qualifier.TOPIC.name(name))
        .flatMap(policy.rules().destinations()::find)
        .filter(place -> place.kind() == Kind.TOPIC)
        .isPresent();
  }

  /** The topics that a change adds, removes or gives other readers, in order. */
  public static List<String> changed(Policy before, Policy after) {
    Map<String, Map<String, Boolean>> was = all(before);
    Map<String, Map<String, Boolean>> is = all(after);
    return Stream.concat(was.keySet().stream(), is.keySet().stream())
        .filter(topic -> !Objects.equals(was.get(topic), is.get(topic)))
        .distinct()
        .sorted()
        .toList();
  }

  private static Map<String, Map<String, Boolean>> all(Policy policy) {
    List<String> topics = policy.destinations(Kind.TOPIC);
    Map<String, Map<String, Boolean>> all = topics.isEmpty() ? new HashMap<>() : readers(policy);
    topics.forEach(topic -> all.putIfAbsent(topic, Map.of()));
    return all;
  }
}
