package dev.pmesh.policy;

import java.util.List;

/** Holds a policy to its own {@code never} assertions. */
final class Assertions {
  private Assertions() {}

  static void enforce(Rules rules) {
    List<String> observing = rules.never().size() == 0 ? List.of() : rules.observing();
    rules
        .never()
        .forEach((name, never) -> enforce(rules, observing, never, rules.never().line(name)));
  }

  private static void enforce(Rules rules, List<String> observing, Rule.Never never, int line) {
    for (String name : observing) {
      Rule.Place place = rules.destinations().find(name).orElseThrow();
      // A service's unlisted exits may serve any purpose.
      boolean reaches =
          place.kind() == Kind.SERVICE
              || place.stateless()
              || place.purposes().stream()
                  .anyMatch(purpose -> Names.hits(never.reaches(), purpose));
      if (reaches && !never.except().contains(name)) {
        throw new PolicyException(
            line,
            "'never' is broken: %s can reach %s through %s, which only observes. List it under 'except' for that time"
                .formatted(never.category(), String.join(", ", never.reaches()), name));
      }
    }
    List<String> categories = rules.subtree(never.category());
    for (String purpose : rules.purposes().names()) {
      // What permits an ancestor of a purpose permits the purpose too, so descendants are enough.
      if (!Names.covers(never.reaches(), purpose)) {
        continue;
      }
      var passages = new Passages(rules, List.of(purpose), never.except());
      for (String category : categories) {
        List<String> chain = passages.from(category).orElse(null);
        if (chain != null) {
          throw new PolicyException(
              line,
              "'never' is broken: %s reaches %s%s"
                  .formatted(
                      category,
                      purpose,
                      chain.isEmpty() ? "" : " through " + String.join(", ", chain)));
        }
      }
    }
  }
}
