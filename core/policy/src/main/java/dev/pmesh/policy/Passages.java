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
 * How categories get to a set of purposes, directly or through chains of declassifiers.
 *
 * <p>It errs towards finding a way: it takes no account of combinations, or of whether the service
 * that owns a declassifier can get the data.
 */
public final class Passages {
  private final Rules rules;
  private final Predicate<String> admitted;
  private final Map<String, List<String>> chains = new HashMap<>();

  /** Works out the ways to all of {@code purposes} at once, without the declassifiers named. */
  public Passages(Rules rules, List<String> purposes, Collection<String> without) {
    this(rules, name -> purposes.stream().allMatch(use -> rules.permits(name, use)), without);
  }

  /** Works out the ways to one destination. */
  public Passages(Policy policy, Destination to) {
    this(policy.rules(), name -> to.check(policy.label(List.of(name))) == Verdict.ALLOW, List.of());
  }

  private Passages(Rules rules, Predicate<String> admitted, Collection<String> without) {
    this.rules = rules;
    this.admitted = admitted;
    List<String> unused = new ArrayList<>(rules.declassifiers().names());
    unused.removeAll(without);
    for (boolean grew = true; grew; ) {
      grew = false;
      for (Iterator<String> names = unused.iterator(); names.hasNext(); ) {
        if (open(names.next())) {
          names.remove();
          grew = true;
        }
      }
    }
  }

  /** The declassifiers that get a category there, which are none if it may go as it is. */
  public Optional<List<String>> from(String category) {
    return admitted.test(category) ? Optional.of(List.of()) : lowered(category);
  }

  /** The declassifiers that get a category there by removing it. */
  public Optional<List<String>> lowered(String category) {
    return Optional.ofNullable(chains.get(category));
  }

  /** A declassifier opens a way for all that it removes once all that it adds has one. */
  private boolean open(String declassifier) {
    Rule.Release release = rules.declassifiers().find(declassifier).orElseThrow();
    Set<String> chain = new LinkedHashSet<>(List.of(declassifier));
    for (String added : release.add()) {
      Optional<List<String>> onward = from(added);
      if (onward.isEmpty()) {
        return false;
      }
      chain.addAll(onward.get());
    }
    release.remove().forEach(category -> chains.putIfAbsent(category, List.copyOf(chain)));
    return true;
  }
}
