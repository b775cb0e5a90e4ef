package dev.pmesh.policy;

import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Finds the rule behind a verdict. */
record Explanation(Rules rules, Vocabulary vocabulary, Destination to, Label label) {
  Reason reason() {
    Verdict verdict = to.check(label);
    if (verdict == Verdict.UNKNOWN_ID) {
      return withoutRule(Reason.UNKNOWN_ID, "the label holds an id that is newer than this policy");
    }
    if (!to.known()) {
      return withoutRule(
          Reason.UNKNOWN_DESTINATION, "unknown destination " + Names.quote(to.name()));
    }
    if (verdict == Verdict.ALLOW) {
      String entry = rules.entryFor(to.name()).orElseThrow();
      int line = rules.destinations().line(entry);
      return new Reason("destinations/" + entry, "no rule forbids it", line, "", List.of());
    }
    List<String> held = label.ids().mapToObj(rules.categories().names()::get).toList();
    return category(held).or(() -> combination(held)).or(this::declaration).orElseThrow();
  }

  private Optional<Reason> category(List<String> held) {
    List<String> offending = held.stream().filter(name -> refusedBy(name).isPresent()).toList();
    if (offending.isEmpty()) {
      return Optional.empty();
    }
    String category = offending.get(0);
    String purpose = refusedBy(category).orElseThrow();
    String objector = rules.objector(category, purpose).orElseThrow();
    Rule.Category rule = rules.categories().find(objector).orElseThrow();
    String text;
    if (rule.retired() && objector.equals(category)) {
      text = category + " is retired";
    } else {
      String verb = Names.hits(rule.deny(), purpose) ? " denies " : " does not allow ";
      text = objector + verb + purpose + (objector.equals(category) ? "" : ", for " + category);
    }
    int line = rules.categories().line(objector);
    return Optional.of(
        new Reason(
            "categories/" + objector,
            text,
            line,
            rule.owner(),
            offending.stream().sorted().toList()));
  }

  private Optional<String> refusedBy(String category) {
    return firstPurpose(purpose -> !rules.permits(category, purpose));
  }

  private Optional<Reason> combination(List<String> held) {
    Section<Rule.Combination> combinations = rules.combinations();
    for (int i = 0; i < combinations.size(); i++) {
      Rule.Combination rule = combinations.rules().get(i);
      Optional<String> denied = firstPurpose(purpose -> Names.hits(rule.deny(), purpose));
      List<List<String>> matches = rule.allOf().stream().map(root -> under(root, held)).toList();
      if (denied.isPresent() && matches.stream().noneMatch(List::isEmpty)) {
        return Optional.of(
            new Reason(
                "combinations/" + combinations.names().get(i),
                String.join(" with ", rule.allOf()) + " is denied to " + denied.get(),
                combinations.line(i),
                ownersOf(rules, rule),
                matches.stream().flatMap(List::stream).distinct().sorted().toList()));
      }
    }
    return Optional.empty();
  }

  private Optional<Reason> declaration() {
    Declared declared = label.declared;
    return firstPurpose(purpose -> declared != null && !declared.covers(vocabulary.path(purpose)))
        .map(
            purpose ->
                withoutRule(Reason.DECLARED_PURPOSES, "it was not collected for " + purpose));
  }

  private Optional<String> firstPurpose(Predicate<String> test) {
    return to.purposes().stream().filter(test).findFirst();
  }

  /** The owners of the categories that a rule restricts or releases, joined by commas. */
  static String ownersOf(Rules rules, Rule rule) {
    if (rule instanceof Rule.Category category) {
      return category.owner();
    }
    List<String> categories = List.of();
    if (rule instanceof Rule.Combination combination) {
      categories = combination.allOf();
    } else if (rule instanceof Rule.Release release) {
      categories = release.remove();
    }
    return categories.stream()
        .map(name -> rules.categories().find(name).orElseThrow().owner())
        .distinct()
        .sorted()
        .collect(Collectors.joining(", "));
  }

  private static List<String> under(String root, List<String> categories) {
    return categories.stream().filter(name -> Names.within(name, root)).toList();
  }

  private static Reason withoutRule(String rule, String text) {
    return new Reason(rule, text, 0, "", List.of());
  }
}
