package dev.pmesh.checker;

import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * A workload's policy as plain sets. Dots make trees: allowing a purpose allows its descendants,
 * and a category is also bound by its ancestors' lists.
 *
 * @param categories all of them, in the order that {@link Provenance} counts in
 * @param allow for each category, its purposes
 * @param purposes for each destination that has one, its purpose
 * @param carriers the destinations that may hold anything
 */
public record Rulebook(
    List<String> categories,
    Map<String, List<String>> allow,
    Map<String, String> purposes,
    Set<String> carriers,
    Map<String, Declassifier> declassifiers) {

  /** Who may use a declassifier, and what it does. */
  public record Declassifier(String service, List<String> remove, List<String> add) {}

  /** The provenance of these categories. It searches the list, so keep the result. */
  public Provenance provenance(Collection<String> names) {
    return Provenance.of(names.stream().mapToInt(this::index).toArray());
  }

  /** The names in a provenance. */
  public List<String> names(Provenance provenance) {
    return provenance.indexes().mapToObj(categories::get).toList();
  }

  private int index(String category) {
    int index = categories.indexOf(category);
    if (index < 0) {
      throw new IllegalArgumentException("the workload has no category '" + category + "'");
    }
    return index;
  }

  /** The rules once a change has been made. */
  Rulebook after(Change change) {
    Map<String, List<String>> nextAllow = new HashMap<>(allow);
    for (List<String> rule : change.isOfDestinations() ? List.<List<String>>of() : change.rules()) {
      Set<String> list = new LinkedHashSet<>(nextAllow.getOrDefault(rule.get(0), List.of()));
      if (change.op() == Change.Op.LOOSEN) {
        list.add(rule.get(1));
      } else {
        list.removeIf(purpose -> lineage(purpose).contains(rule.get(1)));
      }
      nextAllow.put(rule.get(0), List.copyOf(list));
    }
    Map<String, Declassifier> nextDeclassifiers = new HashMap<>(declassifiers);
    nextDeclassifiers.remove(change.declassifier());
    return new Rulebook(categories, nextAllow, purposes, carriers, nextDeclassifiers);
  }

  /** The categories that permit a purpose. */
  Provenance permitting(String purpose) {
    List<String> covering = lineage(purpose);
    return Provenance.of(
        IntStream.range(0, categories.size())
            .filter(index -> permits(categories.get(index), covering))
            .toArray());
  }

  private boolean permits(String category, List<String> covering) {
    List<List<String>> lists =
        lineage(category).stream().filter(allow::containsKey).map(allow::get).toList();
    return !lists.isEmpty()
        && lists.stream()
            .allMatch(list -> list.contains("*") || !Collections.disjoint(list, covering));
  }

  private static List<String> lineage(String name) {
    List<String> parts = List.of(name.split("\\.", -1));
    return IntStream.rangeClosed(1, parts.size())
        .mapToObj(length -> String.join(".", parts.subList(0, length)))
        .toList();
  }
}
