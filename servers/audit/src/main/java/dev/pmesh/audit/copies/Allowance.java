package dev.pmesh.audit.copies;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.SetMultimap;
import dev.pmesh.policy.Kind;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Qualifier;
import dev.pmesh.policy.Rule;
import dev.pmesh.policy.internal.review.Growth;
import dev.pmesh.protocol.audit.FlowCount;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/** Where the versions of the policy let some sources' data go without a flow being recorded. */
final class Allowance {
  private final Evidence evidence;

  /** Sources that could not yet be read, with what each gains. */
  private final Map<String, Label> unread;

  /** For each table that a guard has met, its columns that can be read with no source. */
  private final SetMultimap<String, String> openColumns = HashMultimap.create();

  /**
   * Sources that could be read without their gain, by the least label that their data may have had
   * since.
   */
  private SetMultimap<Label, String> readable = HashMultimap.create();

  private final Set<String> everReadable = new HashSet<>();

  /** Those of them that a service with missing counts could have got. */
  private final Set<String> exposed = new HashSet<>();

  private final Set<String> gaps = new TreeSet<>();
  private final Set<String> stores = new TreeSet<>();
  private final Set<String> services = new TreeSet<>();
  private final Set<String> destinations = new HashSet<>();
  private final Map<String, Kind> kinds = new HashMap<>();
  private final ListMultimap<Rule.Place, String> unreached = ArrayListMultimap.create();

  /** Goes through the versions, oldest first. */
  Allowance(Evidence evidence, Map<String, Label> gains, Iterable<Policy> versions) {
    this.evidence = evidence;
    this.unread = new HashMap<>(gains);
    for (FlowCount flow : evidence.flows()) {
      destinations.add(flow.destination());
      // Among several databases, the list may be of a namesake whose columns differ.
      if (flow.outcome() == FlowCount.Outcome.LISTED && evidence.sightings().databases() <= 1) {
        flow.through()
            .forEach(
                column -> openColumns.put(Qualifier.bare(flow.source()), Qualifier.bare(column)));
      }
    }
    Policy before = Policy.EMPTY;
    for (Policy policy : versions) {
      boolean moved = !policy.rules().destinations().saysTheSameAs(before.rules().destinations());
      if (moved) {
        learnPlaces(policy);
      }
      if (moved || !policy.rules().sources().saysTheSameAs(before.rules().sources())) {
        unread.entrySet().removeIf(gain -> becomesReadable(policy, gain.getKey(), gain.getValue()));
      }
      declassify(policy);
      readable.asMap().forEach((label, names) -> expose(policy, label, names));
      before = policy;
    }
    everReadable.addAll(readable.values());
  }

  /** What a recorded destination is. One that was ever a store may still hold data. */
  Kind kind(String destination) {
    Kind unlisted = FlowCount.takesPublicUnlisted(destination) ? Kind.SINK : Kind.TABLE;
    return evidence.sightings().kind(destination, kinds.getOrDefault(destination, unlisted));
  }

  /** Whether some version let a source be read without what it gains. */
  boolean wasReadable(String source) {
    return everReadable.contains(source);
  }

  boolean exposes(String source) {
    return exposed.contains(source);
  }

  /** The entries of the policy that could have got data of an exposed source. */
  Set<String> stores() {
    return stores;
  }

  /** The services that could have. */
  Set<String> services() {
    return services;
  }

  Set<String> gaps() {
    return gaps;
  }

  private void learnPlaces(Policy policy) {
    for (String name : destinations) {
      if (!kinds.getOrDefault(name, Kind.UNKNOWN).isStore()) {
        Kind kind = policy.destination(name).kind();
        if (kind != Kind.UNKNOWN && (kind != Kind.SINK || !kinds.containsKey(name))) {
          kinds.put(name, kind);
        }
      }
    }
    unreached.clear();
    policy
        .rules()
        .destinations()
        .forEach(
            (entry, place) -> {
              if (place.kind().isStore()) {
                unreached.put(place, entry);
              }
            });
    for (String store : evidence.sightings().stores()) {
      policy
          .rules()
          .entryFor(store)
          .flatMap(policy.rules().destinations()::find)
          .filter(place -> !place.kind().isStore())
          .ifPresent(place -> unreached.put(place, store));
    }
  }

  private boolean becomesReadable(Policy policy, String source, Label gain) {
    boolean closed =
        policy.source(source).isEmpty()
            && Growth.tableOf(policy, source)
                .map(Qualifier::bare)
                .filter(
                    table ->
                        openColumns.containsKey(table)
                            && !openColumns.containsEntry(table, Qualifier.bare(source)))
                .isPresent();
    Optional<Label> least = closed ? Optional.empty() : Growth.leastLabel(policy, source);
    if (least.isEmpty() && evidence.sightings().isOfView(source)) {
      least = Optional.of(Label.PUBLIC);
    }
    least.filter(label -> !label.covers(gain)).ifPresent(label -> readable.put(label, source));
    return least.isPresent();
  }

  private void declassify(Policy policy) {
    Set<String> removable = new HashSet<>();
    policy.rules().declassifiers().rules().forEach(rule -> removable.addAll(rule.remove()));
    Label lost = policy.label(removable);
    SetMultimap<Label, String> lowered = HashMultimap.create();
    readable.asMap().forEach((label, names) -> lowered.putAll(without(label, lost), names));
    readable = lowered;
  }

  private static Label without(Label label, Label categories) {
    return Label.joinAll(label.parts().stream().filter(part -> !categories.covers(part)).toList());
  }

  private void expose(Policy policy, Label label, Collection<String> sources) {
    List<String> causes = new ArrayList<>(evidence.blindToAll());
    evidence
        .blindServices()
        .forEach(
            (service, cause) -> {
              if (admits(policy, service, label)) {
                causes.add(service + ": " + cause);
              }
            });
    if (!causes.isEmpty()) {
      gaps.addAll(causes);
      exposed.addAll(sources);
    }
    if (sources.stream().anyMatch(exposed::contains)) {
      evidence.starts().keySet().stream()
          .filter(service -> admits(policy, service, label))
          .forEach(services::add);
      for (Rule.Place place : List.copyOf(unreached.keySet())) {
        if (admits(policy, unreached.get(place).get(0), label)) {
          stores.addAll(unreached.removeAll(place));
        }
      }
    }
  }

  private static boolean admits(Policy policy, String destination, Label label) {
    return policy.destination(destination).letsThrough(label);
  }
}
