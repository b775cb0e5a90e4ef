package dev.pmesh.policy.internal.review;

import dev.pmesh.policy.Qualifier;
import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Names that exist, or once did, in one database or among topics.
 *
 * @param stores each table, view or topic with its columns, as a source would spell them
 */
public record Stock(Qualifier where, Map<String, Set<String>> stores) {
  public static Stock ofTopics(Collection<String> topics) {
    return new Stock(
        Qualifier.TOPIC,
        topics.stream().distinct().collect(Collectors.toMap(topic -> topic, topic -> Set.of())));
  }

  /** Whether a source names one of its stores or columns. */
  public boolean has(String source) {
    String name = Qualifier.bare(source);
    int dot = name.lastIndexOf('.');
    return Qualifier.of(source).includes(where)
        && (stores.containsKey(name)
            || (dot > 0
                && stores
                    .getOrDefault(name.substring(0, dot), Set.of())
                    .contains(name.substring(dot + 1))));
  }
}
