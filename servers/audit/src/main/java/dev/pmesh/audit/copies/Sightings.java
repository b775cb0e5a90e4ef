package dev.pmesh.audit.copies;

import static java.util.stream.Collectors.toSet;

import dev.pmesh.audit.query.FlowReport;
import dev.pmesh.policy.Kind;
import dev.pmesh.protocol.audit.FlowCount;
import java.util.Collection;
import java.util.List;
import java.util.Set;

/**
 * What names have turned out to be. A policy gives a name one kind, which nothing enforces: a table
 * can share its name with a service, or be listed as a sink and still be read.
 *
 * @param stores those that an adapter has used as a table or topic
 * @param services those under which an enforcer has reported
 * @param views those that a guard has found to be a view's
 * @param databases how many the registry knows, in each of which a table may have the same name
 */
public record Sightings(
    Set<String> stores, Set<String> services, Set<String> views, int databases) {
  /** With no word from the registry. */
  public Sightings(Set<String> stores, Set<String> services) {
    this(stores, services, Set.of(), 0);
  }

  public static Sightings of(FlowReport report) {
    return of(
        report.total().flows(),
        report.reporters().stream().map(reporter -> reporter.getService()).collect(toSet()));
  }

  static Sightings of(List<FlowCount> flows, Set<String> services) {
    return new Sightings(
        flows.stream()
            .filter(flow -> flow.outcome() == FlowCount.Outcome.LISTED)
            .map(FlowCount::destination)
            .collect(toSet()),
        services);
  }

  Sightings withStores(Set<String> all) {
    return new Sightings(all, services, views, databases);
  }

  Sightings withViews(Collection<String> all) {
    return new Sightings(stores, services, Set.copyOf(all), databases);
  }

  Sightings withDatabases(int count) {
    return new Sightings(stores, services, views, count);
  }

  /** Whether a source names a view, or a column of one. */
  boolean isOfView(String source) {
    int dot = source.lastIndexOf('.');
    return views.contains(source) || (dot > 0 && views.contains(source.substring(0, dot)));
  }

  /** The kind to follow data by. A name that is both a store and a service counts as a store. */
  public Kind kind(String name, Kind declared) {
    if (declared.isStore()) {
      return declared;
    }
    if (stores.contains(name)) {
      return Kind.TABLE;
    }
    return services.contains(name) ? Kind.SERVICE : declared;
  }
}
