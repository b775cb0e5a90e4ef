package dev.pmesh.policy;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Rejects a word that lifts a restriction from one thing, if its name also stands for another. */
final class Namesakes {
  private final Rules rules;
  private final Set<Qualifier> qualifiers = new LinkedHashSet<>(List.of(Qualifier.NONE));

  private Namesakes(Rules rules) {
    this.rules = rules;
    names().map(Qualifier::of).forEach(qualifiers::add);
  }

  static void reject(Rules rules) {
    rules.never().forEach((name, never) -> excepted(rules, never, rules.never().line(name)));
    if (rules.subjects().size() > 0) {
      rules.subjects().forEach(new Namesakes(rules)::subject);
    }
  }

  private static void excepted(Rules rules, Rule.Never never, int line) {
    for (String name : never.except()) {
      if (rules.declassifiers().position(name) >= 0
          && rules
              .destinations()
              .find(name)
              .filter(to -> to.stateless() || to.observe())
              .isPresent()) {
        throw new PolicyException(
            line,
            Names.quote(name)
                + " under 'except' stands for both a declassifier and a destination; rename the declassifier");
      }
    }
  }

  private void subject(String entry, Rule.Subject rule) {
    if (!Qualifier.of(entry).equals(Qualifier.NONE) || rule.namesAMember()) {
      return;
    }
    Set<String> kinds = new TreeSet<>();
    rules.declassifiers().find(entry).ifPresent(any -> kinds.add("a declassifier"));
    Stream.concat(
            qualifiers.stream().map(each -> each.name(entry)),
            entry.endsWith(Names.STAR)
                ? names().filter(name -> Names.standsFor(entry, Qualifier.bare(name)))
                : Stream.empty())
        .flatMap(name -> identity(name).stream())
        .filter(name -> Rules.entryFor(rules.subjects(), name).equals(Optional.of(entry)))
        .forEach(name -> kinds.add(kind(Qualifier.of(name))));
    if (kinds.size() > 1) {
      throw new PolicyException(
          rules.subjects().line(entry),
          "%s under 'subjects' stands for %s. Write table:, topic: or route: before the one that you mean; for a peer or declassifier, give the others entries of their own"
              .formatted(Names.quote(entry), String.join(" and ", kinds)));
    }
  }

  private Stream<String> names() {
    return Stream.concat(rules.destinations().names().stream(), rules.sources().names().stream());
  }

  /** The name by which an enforcer looks a thing up, if the policy has such a thing. */
  private Optional<String> identity(String name) {
    Qualifier given = Qualifier.of(name);
    if (given.equals(Qualifier.ROUTE)) {
      return rules.sources().find(name).map(any -> name);
    }
    return rules
        .entryFor(name)
        .flatMap(rules.destinations()::find)
        .filter(place -> given.equals(Qualifier.NONE) || given.kind() == place.kind())
        .map(place -> Qualifier.qualified(name, place.kind()));
  }

  private static String kind(Qualifier qualifier) {
    if (qualifier.kind().isStore()) {
      return "a table or topic";
    }
    return qualifier.equals(Qualifier.ROUTE) ? "a route" : "a service or sink";
  }
}
