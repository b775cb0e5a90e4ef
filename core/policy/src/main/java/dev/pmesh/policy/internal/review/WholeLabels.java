package dev.pmesh.policy.internal.review;

import dev.pmesh.policy.Destination;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Rule;
import dev.pmesh.policy.Verdict;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The labels of sources and combinations, on both sides of a change. Their verdicts can change
 * while that of each category stays.
 */
final class WholeLabels {
  /** Some data's label. It had none before if it could not be read. */
  private record Data(@Nullable Label before, Label after) {}

  /** One destination as a writer and as a peer with no enforcer meet it. */
  private record Ways(Destination written, Destination plain) {
    Ways(Destination to) {
      this(to.asWritten(), to.asExit());
    }

    boolean admitsMore(@Nullable Label label, Ways other, @Nullable Label otherLabel) {
      return (admits(written, label) && !admits(other.written, otherLabel))
          || (admits(plain, label) && !admits(other.plain, otherLabel));
    }

    private static boolean admits(Destination to, @Nullable Label label) {
      return label != null && to.check(label) == Verdict.ALLOW;
    }
  }

  private final Policy before;
  private final Policy after;
  private final Map<Data, List<String>> names = new LinkedHashMap<>();

  WholeLabels(Policy before, Policy after) {
    this.before = before;
    this.after = after;
    // Before the first policy nothing flowed, and the categories say it all.
    if (before.version() > 0) {
      after.rules().sources().names().forEach(this::addSource);
      Stream.of(before, after)
          .flatMap(policy -> policy.rules().combinations().rules().stream())
          .map(Rule.Combination::allOf)
          .distinct()
          .forEach(all -> add(after.label(all), after.label(all), String.join(" with ", all)));
    }
  }

  private void addSource(String name) {
    Label now = Growth.leastLabel(after, name).orElseThrow();
    Label old = Growth.leastLabel(before, name).orElse(null);
    add(old, now, "source " + name);
    if (old != null && before.source(name).isEmpty() && Growth.tableOf(before, name).isEmpty()) {
      add(null, now, "unlabelled data in " + name);
    }
  }

  private void add(@Nullable Label old, Label now, String name) {
    names.computeIfAbsent(new Data(old, now), data -> new ArrayList<>()).add(name);
  }

  /** What may now go to a region, but for what these gained categories account for. */
  List<String> gained(Regions.Region region, Set<String> categories) {
    Ways was = new Ways(region.under(before));
    Ways is = new Ways(region.under(after));
    return names.entrySet().stream()
        .filter(some -> is.admitsMore(some.getKey().after, was, some.getKey().before))
        .filter(some -> !follows(some.getKey(), categories))
        .flatMap(some -> some.getValue().stream())
        .toList();
  }

  /** What may no longer go to a region, but for what these lost categories account for. */
  List<String> lost(Regions.Region region, Set<String> categories) {
    Ways was = new Ways(region.under(before));
    Ways is = new Ways(region.under(after));
    return names.entrySet().stream()
        .filter(some -> was.admitsMore(some.getKey().before, is, some.getKey().after))
        .filter(some -> !follows(some.getKey(), categories))
        .flatMap(some -> some.getValue().stream())
        .toList();
  }

  private boolean follows(Data data, Set<String> changed) {
    if (!data.after.equals(data.before)) {
      return false;
    }
    return data.after.equals(Label.PUBLIC)
        ? !changed.isEmpty()
        : after.categories(data.after).stream().anyMatch(changed::contains);
  }
}
