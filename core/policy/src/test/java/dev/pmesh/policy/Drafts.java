package dev.pmesh.policy;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeSet;

/**
 * A valid policy that is edited at random, with names that qualifiers and prefixes tie together.
 */
public final class Drafts {
  private static final List<String> QUALIFIERS = List.of("", "", "topic:", "table:", "table:db/");
  private static final List<String> NAMES = List.of("a", "ab", "abc", "b", "ba", "c");
  private static final List<String> PURPOSES = List.of("[]", "[p]", "[q]", "[p, q]");
  private static final List<String> CATEGORIES = List.of("x", "y", "z");

  private final Map<String, String> allowed = new LinkedHashMap<>();
  private final Map<String, String> destinations = new LinkedHashMap<>();
  private final Map<String, TreeSet<String>> sources = new LinkedHashMap<>();
  private final Map<String, String> declared = new LinkedHashMap<>();
  private final SplittableRandom random;
  private int comments;

  public Drafts(long seed) {
    random = new SplittableRandom(seed);
    CATEGORIES.forEach(name -> allowed.put(name, one(PURPOSES)));
    destinations.put("app", "{kind: service, purposes: [p]}");
    for (int i = 0; i < 6; i++) {
      putDestination();
      growSource();
    }
  }

  /** The text after one more edit. Most leave the destinations and sources alone. */
  public String next() {
    switch (random.nextInt(8)) {
      case 0, 1 -> putDestination();
      case 2 -> {
        List<String> others = new ArrayList<>(destinations.keySet());
        destinations.keySet().removeIf(one(others).replace("app", "")::equals);
      }
      case 3 -> growSource();
      case 4 -> comments = random.nextInt(3);
      default -> allowed.put(one(CATEGORIES), one(PURPOSES));
    }
    var text = new StringBuilder("purposes: [p, q]\ncategories:\n");
    allowed.forEach(
        (name, list) -> text.append("  %s: {owner: %s, allow: %s}\n".formatted(name, name, list)));
    text.append("# a note\n".repeat(comments)).append("destinations:\n");
    destinations.forEach((name, rule) -> text.append("  '%s': %s\n".formatted(name, rule)));
    text.append("sources:\n");
    sources.forEach(
        (name, list) ->
            text.append("  '%s': {categories: %s%s}\n".formatted(name, list, declared.get(name))));
    return text.toString();
  }

  private void putDestination() {
    String qualifier = one(QUALIFIERS);
    String kind =
        qualifier.isEmpty()
            ? one(List.of("service", "sink", "topic", "table"))
            : qualifier.substring(0, qualifier.indexOf(':'));
    destinations.put(
        qualifier + one(NAMES) + one(List.of("", "*")),
        "{kind: %s, purposes: %s, observe: %s}"
            .formatted(kind, one(PURPOSES.subList(1, 4)), random.nextInt(8) == 0));
  }

  private void growSource() {
    String name = (random.nextInt(4) == 0 ? "route:/" : one(QUALIFIERS)) + one(NAMES);
    declared.computeIfAbsent(
        name, first -> random.nextInt(6) > 0 ? "" : ", purposes: " + one(PURPOSES));
    sources.computeIfAbsent(name, first -> new TreeSet<>()).add(one(CATEGORIES));
  }

  private String one(List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
