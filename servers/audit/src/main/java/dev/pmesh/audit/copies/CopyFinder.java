package dev.pmesh.audit.copies;

import com.google.common.collect.Iterables;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.internal.review.Growth;
import dev.pmesh.protocol.wire.EarlierCopies;
import dev.pmesh.protocol.wire.Waiver;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Lists the stores that may hold data which left a source before the source gained a category. */
public final class CopyFinder {
  /**
   * The result of a search.
   *
   * @param outdated what {@link Policy#outdating} takes to label all memory that is open
   */
  public record Found(EarlierCopies copies, Map<Label, List<String>> outdated) {}

  /** If two debts disagree on a store and category, the first of these stands. */
  private enum State {
    OPEN,
    WAIVED,
    LABELLED
  }

  /** Stands for the processes that the audit cannot name. */
  private static final String ANY_SERVICE = "any service (the audit is out of reach)";

  private final Policy current;
  private final Policy next;
  private final Aliases aliases;
  private final Allowance allowance;
  private final Lineage lineage;
  private final Set<String> guarded;
  private final Map<String, Long> starts;
  private final Map<String, String> declared;
  private final Map<Label, List<String>> outdated = new LinkedHashMap<>();
  private final boolean startsMissing;
  private final Map<String, Map<String, State>> memory = new TreeMap<>();
  private final Map<String, Map<String, State>> states = new TreeMap<>();
  private final Map<String, List<String>> paths = new HashMap<>();
  private final Set<String> services = new TreeSet<>();
  private final EarlierCopies.Builder found = EarlierCopies.newBuilder();

  private CopyFinder(
      List<Debt> debts, Policy current, Policy next, Evidence evidence, Iterable<Policy> versions) {
    this.current = current;
    this.next = next;
    this.aliases = new Aliases(evidence.flows());
    Map<String, Label> gains = new HashMap<>();
    for (Debt debt : debts) {
      debt.growth()
          .sources()
          .forEach(
              (part, names) ->
                  aliases.of(names).forEach(name -> gains.merge(name, part, Label::join)));
    }
    // Work that began under an older version can still write where only the next one lets it.
    this.allowance = new Allowance(evidence, gains, Iterables.concat(versions, List.of(next)));
    Map<String, Label> corrected = new HashMap<>();
    evidence
        .corrected()
        .forEach(
            (table, label) ->
                aliases
                    .of(List.of(table))
                    .forEach(name -> corrected.merge(name, label, Label::join)));
    this.lineage = new Lineage(evidence.flows(), next, allowance::kind, corrected);
    this.starts = evidence.starts();
    this.declared = evidence.declared();
    this.startsMissing = evidence.startsMissing();
    this.guarded = evidence.sightings().services();
  }

  /**
   * Finds them.
   *
   * @param current the policy in force, which names the owners
   * @param next the policy whose sources are to label the stores
   * @param versions all up to {@code current}, oldest first
   */
  public static Found find(
      List<Debt> debts, Policy current, Policy next, Evidence evidence, Iterable<Policy> versions) {
    var finder = new CopyFinder(debts, current, next, evidence, versions);
    for (Debt debt : debts) {
      debt.growth().sources().forEach((part, names) -> finder.add(part, names, debt));
    }
    return new Found(finder.result(), finder.outdated);
  }

  /** What {@link EarlierCopies} calls one part of a label. */
  public static String category(Policy policy, Label part) {
    if (part.equals(Growth.MEMBERS)) {
      return "unknown members";
    }
    return policy
        .purposes(part)
        .map(names -> "purposes " + names)
        .orElseGet(() -> policy.describe(part));
  }

  /** Narrower purposes are the concern of each owner of what the source holds. */
  private void add(Label part, List<String> names, Debt debt) {
    String category = category(next, part);
    if (next.purposes(part).isEmpty()) {
      add(part, category, owner(category), names, debt);
      return;
    }
    Map<String, Set<String>> byOwner = new TreeMap<>();
    for (String name : names) {
      List<String> held = next.categories(Growth.leastLabel(next, name).orElseThrow());
      for (String owner : held.isEmpty() ? List.of("") : held.stream().map(this::owner).toList()) {
        byOwner.computeIfAbsent(owner, first -> new LinkedHashSet<>()).add(name);
      }
    }
    byOwner.forEach(
        (owner, own) -> {
          String whose = owner.isEmpty() ? category : category + " of " + owner + "'s data";
          add(part, whose, owner, List.copyOf(own), debt);
        });
  }

  private void add(Label part, String category, String owner, List<String> names, Debt debt) {
    List<String> sources = aliases.of(names);
    found.putOwners(category, owner);
    Set<String> waived = new HashSet<>();
    boolean gapsWaived = false;
    for (Waiver waiver : debt.waivers()) {
      if (waiver.getCategoriesList().contains(category)) {
        waived.addAll(waiver.getStoresList());
        gapsWaived |= waiver.getUnrecorded();
      }
    }
    // Recorded flows name no members, so those are followed as a part that no flow has.
    Lineage.Spread spread =
        lineage.spread(part.equals(Growth.MEMBERS) ? next.label(List.of(), List.of()) : part);
    spread.addSources(sources);
    // A recorded way says more than a declaration does.
    spread.reached().stream()
        .filter(place -> allowance.kind(place).isStore())
        .forEach(place -> paths.computeIfAbsent(place, spread::pathTo));
    sources.stream()
        .filter(allowance::wasReadable)
        .findFirst()
        .ifPresent(
            source -> {
              declared.forEach(
                  (table, writer) -> {
                    paths.putIfAbsent(table, List.of(source, writer, table));
                    note(table, part, category, waived.contains(table));
                  });
              spread.addSources(List.copyOf(declared.keySet()));
            });
    Set<String> passed = new HashSet<>();
    for (String place : spread.reached()) {
      if (allowance.kind(place).isStore()) {
        paths.computeIfAbsent(place, spread::pathTo);
        note(place, part, category, waived.contains(place));
      }
      if (!allowance.kind(place).isStore() || guarded.contains(place)) {
        passed.add(place);
      }
    }

    services.addAll(passed);
    if (sources.stream().anyMatch(allowance::exposes)) {
      if (startsMissing) {
        note(memory, ANY_SERVICE, category, State.OPEN);
      }
      for (String entry : allowance.stores()) {
        note(entry, part, category, gapsWaived || waived.contains(entry));
      }
      if (!gapsWaived) {
        passed.addAll(allowance.services());
      }
    }
    passed.retainAll(starts.keySet());
    for (String service : passed) {
      boolean labelled = next.lackedBy(service, starts.getOrDefault(service, 0L)).covers(part);
      note(memory, service, category, labelled ? State.LABELLED : State.OPEN);
      if (!labelled) {
        outdated.computeIfAbsent(part, first -> new ArrayList<>()).add(service);
      }
    }
  }

  private void note(String store, Label part, String category, boolean waived) {
    if (part.equals(Growth.MEMBERS)) {
      return; // A store's own entry in subjects says whose its data is.
    }
    boolean labelled = next.source(store).filter(label -> label.covers(part)).isPresent();
    State state = labelled ? State.LABELLED : waived ? State.WAIVED : State.OPEN;
    note(states, store, category, state);
  }

  private static void note(
      Map<String, Map<String, State>> states, String place, String category, State state) {
    states
        .computeIfAbsent(place, name -> new TreeMap<>())
        .merge(category, state, (one, other) -> one.compareTo(other) <= 0 ? one : other);
  }

  private String owner(String category) {
    return current
        .rules()
        .categories()
        .find(category)
        .or(() -> next.rules().categories().find(category))
        .map(rule -> rule.owner())
        .orElse("");
  }

  private EarlierCopies result() {
    Map<Map<String, State>, EarlierCopies.Stores.Builder> unrecorded = new LinkedHashMap<>();
    states.forEach(
        (store, state) -> {
          if (paths.containsKey(store)) {
            found.addStores(entry(state).addNames(store).addAllPath(paths.get(store)));
          } else {
            unrecorded.computeIfAbsent(state, CopyFinder::entry).addNames(store);
          }
        });
    unrecorded.values().forEach(found::addStores);
    Map<Map<String, State>, EarlierCopies.Stores.Builder> held = new LinkedHashMap<>();
    memory.forEach(
        (service, state) -> held.computeIfAbsent(state, CopyFinder::entry).addNames(service));
    held.values().forEach(found::addMemory);
    return found.addAllGaps(allowance.gaps()).addAllServices(services).build();
  }

  private static EarlierCopies.Stores.Builder entry(Map<String, State> states) {
    EarlierCopies.Stores.Builder stores = EarlierCopies.Stores.newBuilder();
    states.forEach(
        (category, state) -> {
          switch (state) {
            case OPEN -> stores.addOpen(category);
            case WAIVED -> stores.addWaived(category);
            case LABELLED -> stores.addLabelled(category);
          }
        });
    return stores;
  }
}
