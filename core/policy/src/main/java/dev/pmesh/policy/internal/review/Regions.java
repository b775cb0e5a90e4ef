package dev.pmesh.policy.internal.review;

import dev.pmesh.policy.Destination;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Names;
import dev.pmesh.policy.Passages;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Qualifier;
import dev.pmesh.policy.Rule;
import dev.pmesh.policy.Rules;
import dev.pmesh.policy.Section;
import dev.pmesh.policy.Verdict;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/** Groups destination entries that are treated alike, so that 25,000 tables are a few cases. */
final class Regions {
  /** Entries with one rule before a change and one after. An unknown destination has none. */
  record Region(Optional<Rule.Place> before, Optional<Rule.Place> after, List<String> names) {
    /** The names for a sentence. */
    String describe() {
      return names.get(0) + (names.size() == 1 ? "" : " and " + (names.size() - 1) + " more");
    }

    /** Whether the change says that its peers have lost what they were sent. */
    boolean isEmptied() {
      return after.map(Rule.Place::emptied).orElse(0) > before.map(Rule.Place::emptied).orElse(0);
    }

    /** Whether its entries go, so that a service that only observes may send anything there. */
    boolean opensToObservers(Policy next) {
      return after.isEmpty()
          && before.filter(place -> !place.kind().isStore() && !place.observe()).isPresent()
          && next.rules().observing().stream()
              .anyMatch(name -> next.destination(name).observesUntraced());
    }

    /** One of its entries, which stands for all. */
    Destination under(Policy policy) {
      return policy.destination(names.get(0));
    }

    /** The categories that may, each by itself, flow here in one way under one of the policies. */
    Set<String> admitted(Policy policy, UnaryOperator<Destination> way) {
      Destination to = way.apply(under(policy));
      return policy.rules().categories().names().stream()
          .filter(name -> !Names.isSetAside(name))
          .filter(name -> to.check(policy.label(List.of(name))) == Verdict.ALLOW)
          .collect(Collectors.toCollection(TreeSet::new));
    }

    /** Those that may flow here in one way under {@code to}, and not under {@code from}. */
    Set<String> gained(Policy from, Policy to, UnaryOperator<Destination> way) {
      Set<String> gained = admitted(to, way);
      gained.removeAll(admitted(from, way));
      return gained;
    }

    /**
     * The categories that may flow here only once a declassifier or a stateless peer has dropped
     * them.
     */
    Set<String> released(Policy policy) {
      Destination to = under(policy).asWritten();
      var passages = new Passages(policy, to);
      return policy.rules().declassifiers().rules().stream()
          .flatMap(release -> release.remove().stream())
          .filter(name -> to.known() && to.check(policy.label(List.of(name))) != Verdict.ALLOW)
          .filter(name -> passages.lowered(name).isPresent())
          .collect(Collectors.toCollection(TreeSet::new));
    }
  }

  /** What decides at an entry. A compacted topic's source has a say. */
  private record Terms(Optional<Rule.Place> place, Optional<Label> cover) {
    static Terms of(Policy policy, String name) {
      Rules rules = policy.rules();
      Optional<Rule.Place> place = rules.entryFor(name).flatMap(rules.destinations()::find);
      return new Terms(
          place, place.filter(Rule.Place::compacted).flatMap(topic -> policy.source(name)));
    }
  }

  private Regions() {}

  /**
   * Covers every possible name: it is an exact entry of one policy, or else behaves in both like
   * the longest prefix entry of either that matches it, or is one of the {@link #crossings}.
   */
  static List<Region> of(Policy before, Policy after) {
    Set<String> entries = new TreeSet<>(before.rules().destinations().names());
    entries.addAll(after.rules().destinations().names());
    return group(entries, before, after);
  }

  /** Those of {@link #of} whose rule changes. It groups no entry that stays as it is. */
  static List<Region> changed(Policy before, Policy after) {
    Section<Rule.Place> was = before.rules().destinations();
    Section<Rule.Place> is = after.rules().destinations();
    Set<String> entries = new TreeSet<>(notAsIn(was, is));
    entries.addAll(notAsIn(is, was));
    return group(entries, before, after).stream()
        .filter(region -> !region.before.equals(region.after))
        .toList();
  }

  /** The names that the other section lacks, or gives another rule. */
  private static List<String> notAsIn(Section<Rule.Place> other, Section<Rule.Place> own) {
    List<String> differing = new ArrayList<>();
    for (int i = 0; i < own.names().size(); i++) {
      String name = own.names().get(i);
      boolean inPlace = i < other.names().size() && other.names().get(i).equals(name);
      Rule.Place theirs = inPlace ? other.rules().get(i) : other.find(name).orElse(null);
      if (!own.rules().get(i).equals(theirs)) {
        differing.add(name);
      }
    }
    return differing;
  }

  /** Groups these entries, which are in order, and adds all crossings to them. */
  private static List<Region> group(Set<String> entries, Policy before, Policy after) {
    Function<String, List<Terms>> terms =
        name -> List.of(Terms.of(before, name), Terms.of(after, name));
    List<String> all = new ArrayList<>(before.rules().destinations().names());
    for (String entry : entries) {
      if (before.rules().destinations().find(entry).isEmpty()) {
        all.add(entry);
      }
    }
    entries.addAll(crossings(all, terms));
    Map<List<Terms>, List<String>> groups = new LinkedHashMap<>();
    for (String entry : entries) {
      groups.computeIfAbsent(terms.apply(entry), unused -> new ArrayList<>()).add(entry);
    }
    return groups.entrySet().stream()
        .map(
            group ->
                new Region(
                    group.getKey().get(0).place,
                    group.getKey().get(1).place,
                    List.copyOf(group.getValue())))
        .toList();
  }

  /** The names that one policy may govern by a qualified prefix, and the other by a longer name. */
  private static List<String> crossings(List<String> entries, Function<String, List<Terms>> terms) {
    List<String> crossings = new ArrayList<>();
    for (String prefix : entries) {
      Qualifier qualifier = Qualifier.of(prefix);
      if (prefix.endsWith(Names.STAR) && !qualifier.equals(Qualifier.NONE)) {
        for (String entry : entries) {
          String both = qualifier.name(Qualifier.bare(entry));
          if (both.regionMatches(0, prefix, 0, prefix.length() - 1)
              && Qualifier.of(entry).includes(qualifier)
              && !terms.apply(both).equals(terms.apply(entry))) {
            crossings.add(both);
          }
        }
      }
    }
    return crossings;
  }
}
