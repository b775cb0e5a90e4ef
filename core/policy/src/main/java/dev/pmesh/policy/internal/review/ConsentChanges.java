package dev.pmesh.policy.internal.review;

import dev.pmesh.policy.Destination;
import dev.pmesh.policy.Names;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Rule;
import dev.pmesh.policy.Rules;
import dev.pmesh.policy.Section;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Finds what a change lets through that members' choices kept out before. */
public final class ConsentChanges {
  private final Rules was;
  private final Rules is;
  private final List<String> found = new ArrayList<>();

  private ConsentChanges(Rules was, Rules is) {
    this.was = was;
    this.is = is;
  }

  /** Each in words. To bring consent in loosens nothing. */
  static List<String> loosenings(Policy before, Policy after) {
    var changes = new ConsentChanges(before.rules(), after.rules());
    if (!changes.was.consent().names().isEmpty()) {
      changes.was.consent().forEach(changes::purpose);
      changes.is.subjects().forEach(changes::givenSubject);
      changes.was.subjects().forEach(changes::droppedSubject);
      if (!changes.was.destinations().saysTheSameAs(changes.is.destinations())) {
        Regions.changed(before, after).forEach(changes::destination);
      }
    }
    return changes.found;
  }

  /** In words, whose data one policy lets into a destination, and another keeps out. */
  public static List<String> shutOut(Policy from, Policy to, String destination) {
    Section<Rule.Consent> asked = to.rules().consent();
    List<String> whose = new ArrayList<>();
    for (String purpose : asked.names()) {
      Rule.Consent now = asked.find(purpose).orElseThrow();
      Optional<Rule.Consent> old =
          from.rules().consent().find(purpose).filter(any -> needs(from, destination, purpose));
      if (!needs(to, destination, purpose)) {
        continue;
      }
      if (old.isEmpty()) {
        whose.add("data of unknown members, and of those who have withdrawn from " + purpose);
      }
      if (now.optIn() && old.filter(Rule.Consent::optIn).isEmpty()) {
        whose.add("data of members who have not granted " + purpose);
      }
      if (old.filter(rule -> rule.maxAgeSeconds() > now.maxAgeSeconds()).isPresent()) {
        whose.add("aggregates that are too old for " + purpose);
      }
    }
    return whose;
  }

  private static boolean needs(Policy policy, String destination, String purpose) {
    Destination place = policy.destination(destination);
    return !place.observes() && Names.hits(place.purposes(), purpose);
  }

  private void purpose(String name, Rule.Consent old) {
    Rule.Consent now = is.consent().find(name).orElse(null);
    if (now == null) {
      List<String> heirs =
          is.consent().names().stream().filter(other -> Names.hits(List.of(name), other)).toList();
      found.add(
          heirs.isEmpty()
              ? name + " no longer needs consent"
              : "consent to "
                  + name
                  + " is now asked only as "
                  + heirs
                  + ", which its withdrawals bind");
    } else if (old.optIn() && !now.optIn()) {
      found.add(name + " now takes members who have not chosen");
    } else if (now.maxAgeSeconds() > old.maxAgeSeconds()) {
      found.add(name + " now takes older aggregates");
    }
  }

  private void givenSubject(String name, Rule.Subject now) {
    if (!was.subjects().find(name).equals(Optional.of(now))) {
      found.add("the member of " + name + " is taken to be " + now.by());
    }
  }

  /** A wider entry may stand for it now, and its public data is nobody's. */
  private void droppedSubject(String name, Rule.Subject old) {
    if (is.subjects().find(name).isEmpty()) {
      found.add("the member of " + name + " is no longer taken to be " + old.by());
    }
  }

  private void destination(Regions.Region region) {
    for (String purpose : was.consent().names()) {
      if (region.before().filter(old -> enforces(old, purpose)).isPresent()
          && region.after().filter(now -> !enforces(now, purpose)).isPresent()) {
        found.add(region.describe() + " no longer needs consent to " + purpose);
      }
    }
  }

  private static boolean enforces(Rule.Place place, String purpose) {
    return !place.observe() && Names.hits(place.purposes(), purpose);
  }
}
