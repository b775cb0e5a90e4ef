package dev.pmesh.policy;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * How categories get to a set of purposes, directly or through chains of declassifiers and
 * stateless peers. Any other peer gives back the labels that it was sent, and so is no way.
 *
 * <p>It errs towards finding a way: it takes no account of combinations, or of whether the service
 * that owns a declassifier can get the data.
 */
public final class Passages {
  private record Passage(String name, List<String> remove, List<String> add) {}

  private final Predicate<String> admitted;
  private final Map<String, List<String>> chains = new HashMap<>();

  /** Works out the ways to all of {@code purposes} at once, without the passages named. */
  public Passages(Rules rules, List<String> purposes, Collection<String> without) {
    this(rules, name -> purposes.stream().allMatch(use -> rules.permits(name, use)), without);
  }

  /** Works out the ways to one destination. */
  public Passages(Policy policy, Destination to) {
    this(policy.rules(), name -> to.check(policy.label(List.of(name))) == Verdict.ALLOW, List.of());
  }

  private Passages(Rules rules, Predicate<String> admitted, Collection<String> without) {
    this.admitted = admitted;
    List<Passage> unused = passages(rules);
    unused.removeIf(passage -> without.contains(passage.name));
    for (boolean grew = true; grew; ) {
      grew = false;
      for (Iterator<Passage> each = unused.iterator(); each.hasNext(); ) {
        if (open(each.next())) {
          each.remove();
          grew = true;
        }
      }
    }
  }

  private static List<Passage> passages(Rules rules) {
    List<Passage> all = new ArrayList<>();
    rules
        .declassifiers()
        .forEach((name, rule) -> all.add(new Passage(name, rule.remove(), rule.add())));
    Map<Rule.Place, List<String>> admittedAt = new HashMap<>();
    rules
        .destinations()
        .forEach(
            (name, place) -> {
              if (place.stateless()) {
                all.add(
                    new Passage(
                        name,
                        admittedAt.computeIfAbsent(place, at -> permitting(rules, at.purposes())),
                        rules.sources().find(name).map(Rule.Source::categories).orElse(List.of())));
              }
            });
    return all;
  }

  private static List<String> permitting(Rules rules, List<String> purposes) {
    return rules.categories().names().stream()
        .filter(name -> purposes.stream().allMatch(use -> rules.permits(name, use)))
        .toList();
  }

  /** The passages that get a category there, which are none if it may go as it is. */
  public Optional<List<String>> from(String category) {
    return admitted.test(category) ? Optional.of(List.of()) : lowered(category);
  }

  /** The passages that get a category there by removing it. */
  public Optional<List<String>> lowered(String category) {
    return Optional.ofNullable(chains.get(category));
  }

  /** A passage opens a way for all that it removes once all that it adds has one. */
  private boolean open(Passage passage) {
    Set<String> chain = new LinkedHashSet<>(List.of(passage.name));
    for (String added : passage.add) {
      Optional<List<String>> onward = from(added);
      if (onward.isEmpty()) {
        return false;
      }
      chain.addAll(onward.get());
    }
    passage.remove.forEach(category -> chains.putIfAbsent(category, List.copyOf(chain)));
    return true;
  }
}
