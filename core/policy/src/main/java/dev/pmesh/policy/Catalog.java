package dev.pmesh.policy;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What it takes a pass over all destinations or sources to know. Each part is worked out on first
 * use, and serves every later version that leaves those two sections alone. So nothing here may
 * depend on another section, or on a line's number. Safe to share by threads.
 */
final class Catalog {
  private final Section<Rule.Place> destinations;
  private final Section<Rule.Source> sources;
  private final Map<Kind, List<String>> byKind = new ConcurrentHashMap<>();
  private volatile @Nullable List<Qualifier> qualifiers;
  private volatile @Nullable List<String> routes;
  private volatile @Nullable List<String> topics;
  private volatile @Nullable List<Rule.Source> declaring;

  private Catalog(Rules rules) {
    destinations = rules.destinations();
    sources = rules.sources();
  }

  /** The earlier one, if it is of these very sections. */
  static Catalog of(Rules rules, @Nullable Catalog earlier) {
    return earlier != null
            && earlier.destinations.isShared(rules.destinations())
            && earlier.sources.isShared(rules.sources())
        ? earlier
        : new Catalog(rules);
  }

  /** Those that any destination or source has. */
  List<Qualifier> qualifiers() {
    List<Qualifier> known = qualifiers;
    if (known == null) {
      known =
          Stream.concat(destinations.names().stream(), sources.names().stream())
              .map(Qualifier::of)
              .filter(each -> !each.equals(Qualifier.NONE))
              .distinct()
              .toList();
      qualifiers = known;
    }
    return known;
  }

  /** As {@link Policy#destinations}. */
  List<String> destinations(Kind kind) {
    // Not computeIfAbsent, as loading a class reads a file, and the advice on that comes here.
    List<String> known = byKind.get(kind);
    if (known == null) {
      known =
          destinations.namesOf(place -> place.kind() == kind).stream()
              .map(Qualifier::bare)
              .distinct()
              .toList();
      byKind.put(kind, known);
    }
    return known;
  }

  /** The names of the sources that are routes. */
  List<String> routes() {
    List<String> known = routes;
    if (known == null) {
      known =
          sources.names().stream().filter(name -> name.startsWith(Qualifier.ROUTE.text())).toList();
      routes = known;
    }
    return known;
  }

  /** The sources' bare names that an entry of a topic covers. */
  List<String> topics() {
    List<String> known = topics;
    if (known == null) {
      known =
          sources.names().stream().map(Qualifier::bare).filter(this::isTopic).distinct().toList();
      topics = known;
    }
    return known;
  }

  private boolean isTopic(String name) {
    return Rules.entryFor(destinations, Qualifier.TOPIC.name(name))
        .flatMap(destinations::find)
        .filter(place -> place.kind() == Kind.TOPIC)
        .isPresent();
  }

  /** The sources' rules that declare purposes, each once. */
  List<Rule.Source> declaring() {
    List<Rule.Source> known = declaring;
    if (known == null) {
      known = sources.rules().stream().filter(rule -> rule.purposes() != null).distinct().toList();
      declaring = known;
    }
    return known;
  }
}
