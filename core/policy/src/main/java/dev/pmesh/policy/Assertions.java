package dev.pmesh.policy;

import java.util.List;

/** Holds a policy to its own {@code never} assertions. */
final class Assertions {
  private Assertions() {}

  static void enforce(Rules rules) {
    rules.never().forEach((name, never) -> enforce(rules, never, rules.never().line(name)));
  }

  private static void enforce(Rules rules, Rule.Never never, int line) {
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
