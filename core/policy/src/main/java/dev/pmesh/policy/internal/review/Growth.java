package dev.pmesh.policy.internal.review;

import dev.pmesh.policy.Consent;
import dev.pmesh.policy.Kind;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Qualifier;
import dev.pmesh.policy.Rules;
import dev.pmesh.policy.Subjects;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * What a change adds to the labels of sources.
 *
 * @param sources for each {@linkplain Label#parts part} of a label, the sources that gain it
 */
public record Growth(Map<Label, List<String>> sources) {
  /** The part that a source gains when what passed for nobody's data becomes its members'. */
  public static final Label MEMBERS = Label.PUBLIC.about(Subjects.UNKNOWN);

  /** Compares a policy with one made from it. Before the first policy there was no data. */
  public static Growth between(Policy before, Policy after) {
    Map<Label, List<String>> sources = new LinkedHashMap<>();
    var was = before.rules().sources();
    if (before.version() > 0 && !was.saysTheSameAs(after.rules().sources())) {
      after
          .rules()
          .sources()
          .forEach(
              (name, rule) -> {
                if (!was.find(name).equals(Optional.of(rule))) {
                  Label old = before.source(name).orElse(Label.PUBLIC);
                  after.source(name).orElseThrow().parts().stream()
                      .filter(part -> !old.covers(part))
                      .forEach(
                          part -> sources.computeIfAbsent(part, p -> new ArrayList<>()).add(name));
                }
              });
    }
    List<String> attributed =
        Stream.of(before, after)
            .flatMap(policy -> policy.rules().subjects().names().stream())
            .distinct()
            .filter(
                name -> before.version() > 0 && isNobodys(before, name) && !isNobodys(after, name))
            .toList();
    if (!attributed.isEmpty()) {
      sources.put(MEMBERS, attributed);
    }
    return new Growth(sources);
  }

  private static boolean isNobodys(Policy policy, String entry) {
    Rules rules = policy.rules();
    String name = Qualifier.qualified(entry, policy.destination(entry).kind());
    return rules
        .subjectOf(name)
        .filter(
            subject ->
                !rules.consent().names().isEmpty() && !subject.by().equals(Consent.AGGREGATES))
        .map(subject -> !subject.namesAMember())
        .orElseGet(() -> policy.source(name).orElse(Label.PUBLIC).categoryIds().isEmpty());
  }

  /** Each source that gains something. */
  public List<String> names() {
    return sources.values().stream().flatMap(List::stream).distinct().toList();
  }

  /**
   * The least label of what is read under a source's name, or empty if the policy lets nothing be
   * read. A table, column or topic can be read with no source, and a route or peer cannot.
   */
  public static Optional<Label> leastLabel(Policy policy, String source) {
    Optional<Label> own = policy.source(source);
    Optional<String> table = tableOf(policy, source);
    if (table.isPresent()) {
      return Optional.of(
          own.orElse(Label.PUBLIC).join(policy.source(table.get()).orElse(Label.PUBLIC)));
    }
    return own.or(
        () -> Optional.of(Label.PUBLIC).filter(l -> kinds(policy, source).anyMatch(Kind::isStore)));
  }

  /** The table of which a source would be a column, unless the policy names it as a destination. */
  public static Optional<String> tableOf(Policy policy, String source) {
    int dot = source.lastIndexOf('.');
    return dot < 0 || policy.rules().destinations().find(source).isPresent()
        ? Optional.empty()
        : Optional.of(source.substring(0, dot))
            .filter(table -> kinds(policy, table).anyMatch(Kind.TABLE::equals));
  }

  /** Those of the destinations that a source's name stands for. */
  static Stream<Kind> kinds(Policy policy, String source) {
    return policy.namesakes(source).map(name -> policy.destination(name).kind());
  }
}
