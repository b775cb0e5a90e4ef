package dev.pmesh.policy.internal.review;

import dev.pmesh.policy.Names;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Rule;
import dev.pmesh.policy.Rules;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Finds what a change lets through that members' choices kept out before. */
final class ConsentChanges {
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
        Regions.of(before, after).forEach(changes::destination);
      }
    }
    return changes.found;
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
