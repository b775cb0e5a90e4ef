package dev.pmesh.audit.copies;

import static java.util.stream.Collectors.toSet;

import dev.pmesh.audit.query.FlowReport;
import dev.pmesh.policy.Kind;
import dev.pmesh.protocol.audit.FlowCount;
import java.util.List;
import java.util.Set;

/**
 * What names have turned out to be. A policy gives a name one kind, which nothing enforces: a table
 * can share its name with a service, or be listed as a sink and still be read.
 *
 * @param stores those that an adapter has used as a table or topic
 * @param services those under which an enforcer has reported
 */
public record Sightings(Set<String> stores, Set<String> services) {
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
