package dev.pmesh.policy.internal.review;

import dev.pmesh.policy.Destination;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Passages;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Rule;
import dev.pmesh.policy.Rules;
import dev.pmesh.policy.Verdict;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Groups destination entries that are treated alike, so that 25,000 tables are a few cases. */
final class Regions {
  /** Entries with one rule before a change and one after. An unknown destination has none. */
  record Region(Optional<Rule.Place> before, Optional<Rule.Place> after, List<String> names) {
    /** The names for a sentence. */
    String describe() {
      return names.get(0) + (names.size() == 1 ? "" : " and " + (names.size() - 1) + " more");
    }

    /** The categories that may, each by itself, flow here under one of the two policies. */
    Set<String> admitted(Policy policy) {
      return admitted(policy, policy.destination(names.get(0)));
    }

    /**
     * Those that may flow here after a change and not before it, to a peer with no enforcer too.
     */
    Set<String> gained(Policy from, Policy to) {
      Set<String> gained = admitted(to);
      gained.removeAll(admitted(from));
      Set<String> plain = admitted(to, to.destination(names.get(0)).asExit());
      plain.removeAll(admitted(from, from.destination(names.get(0)).asExit()));
      gained.addAll(plain);
      return gained;
    }

    private static Set<String> admitted(Policy policy, Destination destination) {
      return policy.rules().categories().names().stream()
          .filter(name -> destination.check(policy.label(List.of(name))) == Verdict.ALLOW)
          .collect(Collectors.toCollection(TreeSet::new));
    }

    boolean admits(Policy policy, Label label) {
      return policy.destination(names.get(0)).check(label) == Verdict.ALLOW;
    }

    /** The categories that may flow here only by way of declassifiers. */
    Set<String> released(Policy policy) {
      Destination to = policy.destination(names.get(0));
      return policy.rules().declassifiers().rules().stream()
          .flatMap(release -> release.remove().stream())
          .distinct()
          .filter(name -> to.known() && !admits(policy, policy.label(List.of(name))))
          .filter(
              name ->
                  new Passages(policy.rules(), to.purposes(), List.of()).lowered(name).isPresent())
          .collect(Collectors.toCollection(TreeSet::new));
    }
  }

  private Regions() {}

  /**
   * Covers every possible name: it is an exact entry of one policy, or else behaves in both like
   * the longest prefix entry of either that matches it.
   */
  static List<Region> of(Policy before, Policy after) {
    Set<String> entries = new TreeSet<>(before.rules().destinations().names());
    entries.addAll(after.rules().destinations().names());
    Map<List<Optional<Rule.Place>>, List<String>> groups = new LinkedHashMap<>();
    for (String entry : entries) {
      var rules = List.of(place(before.rules(), entry), place(after.rules(), entry));
      groups.computeIfAbsent(rules, unused -> new ArrayList<>()).add(entry);
    }
    return groups.entrySet().stream()
        .map(
            group ->
                new Region(
                    group.getKey().get(0), group.getKey().get(1), List.copyOf(group.getValue())))
        .toList();
  }

  private static Optional<Rule.Place> place(Rules rules, String name) {
    return rules.entryFor(name).flatMap(rules.destinations()::find);
  }
}
