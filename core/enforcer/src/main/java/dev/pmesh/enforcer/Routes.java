package dev.pmesh.enforcer;

import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Qualifier;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/** What the policy says of the routes that a service enters. */
final class Routes extends PerVersion<Map<String, Routes.Route>, RuntimeException> {
  /** A route may have an id in it. */
  private static final int MAX_KNOWN = 1024;

  /** Its source's label, and its name in the counts of flows. */
  record Route(Optional<Label> source, String name) {}

  private volatile Map<String, Route> latest = Map.of();

  Route find(Policy policy, String name) {
    Map<String, Route> known = under(policy);
    Route route = known.get(name);
    if (route == null) {
      route = workOut(policy, name);
      if (known.size() < MAX_KNOWN) {
        known.put(name, route);
      }
    }
    return route;
  }

  private static Route workOut(Policy policy, String name) {
    return new Route(
        policy
            .source(Qualifier.ROUTE, name)
            .map(source -> policy.consent().ofSource(Qualifier.ROUTE.name(name), source)),
        policy.shorten(Qualifier.ROUTE, name));
  }

  /** A service with few routes has long had no miss, and its compiled code knows of none. */
  @Override
  protected Map<String, Route> lookUp(Policy policy) {
    Map<String, Route> routes = new ConcurrentHashMap<>();
    Map<String, Route> before = latest;
    if (before.size() < MAX_KNOWN) {
      before.keySet().forEach(name -> routes.put(name, workOut(policy, name)));
    }
    latest = routes;
    return routes;
  }
}
