package dev.pmesh.policy.internal.review;

import static java.util.stream.Collectors.groupingBy;

import dev.pmesh.policy.Destination;
import dev.pmesh.policy.Kind;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What brokers must know of a policy. They do not follow it by themselves, as enforcers do. */
public final class TopicAccess {
  /** Begins what the roots tell whoever makes a change that the brokers must follow. */
  public static final String NOTE =
      "Run 'pmesh kafka acls'. Until then, brokers may go by an earlier version for these topics: ";

  private static final String ALL_OTHERS = "*";

  /** Of a service against a source. A commit must not wait long for a note. */
  private static final long MAX_CHECKS = 500_000;

  private TopicAccess() {}

  /**
   * For each topic whose source some service may not have, whether a service's entry may read it.
   * An exact name wins, and then the longest prefix.
   */
  public static Map<String, Map<String, Boolean>> readers(Policy policy) {
    Map<String, Map<String, Boolean>> byTopic = new HashMap<>();
    List<Destination> services = services(policy);
    policy.topicSources().forEach((topic, source) -> byTopic.put(topic, readers(source, services)));
    byTopic.values().removeIf(Map::isEmpty);
    return byTopic;
  }

  /** The members' choices change without the brokers. */
  private static List<Destination> services(Policy policy) {
    return policy.destinations(Kind.SERVICE).stream().map(policy.compiled()::destination).toList();
  }

  /** Empty if all services may read, so that a new one does not wait for the brokers. */
  private static Map<String, Boolean> readers(@Nullable Label source, List<Destination> services) {
    if (source == null) {
      return Map.of();
    }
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

  /**
   * The topics that a change adds, removes or gives other readers, in order. Past {@link
   * #MAX_CHECKS}, it also has those with a source that it has not compared.
   */
  public static List<String> changed(Policy before, Policy after) {
    Set<String> was = new HashSet<>(before.destinations(Kind.TOPIC));
    Set<String> is = new HashSet<>(after.destinations(Kind.TOPIC));
    if (was.isEmpty() && is.isEmpty()) {
      return List.of();
    }
    Set<String> changed = new TreeSet<>(was);
    changed.addAll(is);
    changed.removeIf(topic -> was.contains(topic) && is.contains(topic));

    Map<String, Label> earlier = before.topicSources();
    Map<String, Label> later = after.topicSources();
    Map<Sources, List<String>> alike =
        Stream.concat(earlier.keySet().stream(), later.keySet().stream())
            .filter(topic -> !changed.contains(topic))
            .collect(groupingBy(topic -> new Sources(earlier.get(topic), later.get(topic))));
    List<Destination> then = services(before);
    List<Destination> now = services(after);
    long checks = 0;
    for (Map.Entry<Sources, List<String>> topics : alike.entrySet()) {
      Sources sources = topics.getKey();
      checks += then.size() + now.size();
      if (checks > MAX_CHECKS
          || !readers(sources.before, then).equals(readers(sources.after, now))) {
        changed.addAll(topics.getValue());
      }
    }
    return List.copyOf(changed);
  }

  private record Sources(@Nullable Label before, @Nullable Label after) {}
}
