package dev.pmesh.policy.internal.review;

import dev.pmesh.policy.Destination;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Passages;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Rules;
import dev.pmesh.policy.UnknownNameException;
import dev.pmesh.policy.Verdict;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Where a category may go under one policy version. A label with more in it may go to fewer places.
 *
 * @param purposes those that the category permits
 */
public record Reach(
    String category, String owner, long version, List<String> purposes, List<Route> routes) {

  /**
   * Destination entries of one kind and the same purposes. Carriers have none.
   *
   * @param through the declassifiers and stateless peers that the category must pass first, or
   *     {@code observe: true}; empty if it may go as it is
   */
  public record Route(
      String kind, List<String> purposes, List<String> through, List<String> destinations) {}

  /**
   * Works it out.
   *
   * @throws UnknownNameException if the policy has no such category
   */
  public static Reach of(Policy policy, String category) {
    Rules rules = policy.rules();
    Label alone = policy.label(List.of(category));
    List<Route> routes = new ArrayList<>();
    for (Regions.Region region : Regions.of(policy, policy)) {
      Destination to = region.under(policy).asWritten();
      Optional<List<String>> through =
          to.check(alone) == Verdict.ALLOW
              ? Optional.of(List.of())
              : to.letsThrough(alone)
                  ? Optional.of(List.of("observe: true"))
                  : new Passages(policy, to).lowered(category);
      through.ifPresent(
          chain ->
              routes.add(new Route(to.kind().toString(), to.purposes(), chain, region.names())));
    }
    routes.sort(Comparator.comparing(route -> route.through().size()));
    List<String> purposes =
        rules.purposes().names().stream()
            .filter(purpose -> !rules.purposes().find(purpose).orElseThrow().retired())
            .filter(purpose -> rules.permits(category, purpose))
            .sorted()
            .toList();
    String owner = rules.categories().find(category).orElseThrow().owner();
    return new Reach(category, owner, policy.version(), purposes, routes);
  }
}
