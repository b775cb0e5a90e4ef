package dev.pmesh.policy;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A random policy, kept as plain sets and read in the plainest way. The tests' second opinion. */
public final class World {
  /** A label: its categories, and every purpose that it may be used for, if it declares any. */
  public record Plain(Set<String> categories, Set<String> covered) {
    Plain join(Plain other) {
      Set<String> both = new TreeSet<>(categories);
      both.addAll(other.categories);
      if (covered == null || other.covered == null) {
        return new Plain(both, covered == null ? other.covered : covered);
      }
      Set<String> common = new TreeSet<>(covered);
      common.retainAll(other.covered);
      return new Plain(both, common);
    }
  }

  /** A label in both forms. */
  public record Pair(Label label, Plain plain) {}

  public final List<String> purposes = new ArrayList<>();
  public final List<String> categories = new ArrayList<>();
  public final Map<String, List<String>> destinations = new TreeMap<>();
  private final Map<String, List<String>> allow = new HashMap<>();
  private final Map<String, List<String>> deny = new HashMap<>();
  private final List<List<List<String>>> combinations = new ArrayList<>();
  private final SplittableRandom random;

  public World(long seed, int categoryCount) {
    random = new SplittableRandom(seed);
    grow(purposes, "p", 14);
    grow(categories, "c", categoryCount);
    categories.forEach(this::drawRule);
    IntStream.range(0, 6).forEach(i -> combinations.add(drawCombination()));
    IntStream.range(0, 12).forEach(i -> destinations.put("d" + i, some(purposes, i % 3)));
  }

  private void grow(List<String> tree, String prefix, int size) {
    for (int i = 0; i < size; i++) {
      tree.add((i > 2 && random.nextBoolean() ? one(tree) + "." : "") + prefix + i);
    }
  }

  private void drawRule(String category) {
    int kind = random.nextInt(10);
    allow.put(
        category, kind == 0 ? null : kind < 3 ? some(purposes, random.nextInt(8)) : List.of("*"));
    deny.put(category, some(purposes, random.nextInt(8) / 7));
  }

  private List<List<String>> drawCombination() {
    List<String> common = categories.subList(0, Math.min(20, categories.size()));
    return List.of(some(common, 1 + random.nextInt(3)), some(purposes, 1));
  }

  /** Makes one random edit, which may loosen, tighten, or do both. */
  public void mutate() {
    String destination = "d" + random.nextInt(14);
    switch (random.nextInt(5)) {
      case 0, 1 -> drawRule(one(categories));
      case 2 -> combinations.set(random.nextInt(combinations.size()), drawCombination());
      case 3 -> destinations.put(destination, some(purposes, random.nextInt(3)));
      default -> destinations.remove(destination);
    }
  }

  /** Each category is owned by an owner of the same name. */
  public String text() {
    var text = new StringBuilder("purposes: " + purposes + "\ncategories:\n");
    for (String name : categories) {
      String allowed = allow.get(name) == null ? "" : ", allow: " + allow.get(name);
      text.append(
          "  %s: {owner: %s%s, deny: %s}\n"
              .formatted(name, name, allowed.replace("*", "'*'"), deny.get(name)));
    }
    text.append("combinations:\n");
    combinations.forEach(
        c -> text.append("  - {all_of: %s, deny: %s}\n".formatted(c.get(0), c.get(1))));
    text.append("destinations:\n");
    destinations.forEach(
        (name, uses) ->
            text.append(
                "  %s: {kind: topic, carrier: %s, purposes: %s}\n"
                    .formatted(name, uses.isEmpty(), uses)));
    return text.toString();
  }

  public Pair draw(Policy policy, double declaring) {
    List<String> names =
        some(categories.subList(0, 1 + random.nextInt(categories.size())), random.nextInt(4));
    if (random.nextDouble() >= declaring) {
      return new Pair(policy.label(names), new Plain(new TreeSet<>(names), null));
    }
    List<String> declared = some(purposes, random.nextInt(12));
    Set<String> covered = new TreeSet<>(purposes);
    covered.removeIf(purpose -> declared.stream().noneMatch(root -> under(purpose, root)));
    return new Pair(policy.label(names, declared), new Plain(new TreeSet<>(names), covered));
  }

  boolean mayFlow(Plain label, String destination) {
    return destinations.get(destination).stream()
        .allMatch(
            purpose ->
                label.categories().stream().allMatch(category -> permits(category, purpose))
                    && (label.covered() == null || label.covered().contains(purpose))
                    && combinations.stream()
                        .noneMatch(c -> applies(c.get(0), label) && hit(c.get(1), purpose)));
  }

  static List<String> topmost(Set<String> covered) {
    return covered.stream()
        .filter(name -> covered.stream().noneMatch(other -> name.startsWith(other + ".")))
        .toList();
  }

  private boolean permits(String category, String purpose) {
    List<String> line = categories.stream().filter(other -> under(category, other)).toList();
    List<List<String>> allows = line.stream().map(allow::get).filter(Objects::nonNull).toList();
    return !allows.isEmpty()
        && allows.stream()
            .allMatch(list -> list.stream().anyMatch(p -> p.equals("*") || under(purpose, p)))
        && line.stream().noneMatch(name -> hit(deny.get(name), purpose));
  }

  private static boolean applies(List<String> allOf, Plain label) {
    return allOf.stream()
        .allMatch(root -> label.categories().stream().anyMatch(c -> under(c, root)));
  }

  private static boolean hit(List<String> denied, String purpose) {
    return denied.stream().anyMatch(p -> under(p, purpose) || under(purpose, p));
  }

  private static boolean under(String name, String root) {
    return name.equals(root) || name.startsWith(root + ".");
  }

  private String one(List<String> names) {
    return names.get(random.nextInt(names.size()));
  }

  private List<String> some(List<String> names, int count) {
    return Stream.generate(() -> one(names)).limit(count).toList();
  }
}
