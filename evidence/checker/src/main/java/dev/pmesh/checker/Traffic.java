package dev.pmesh.checker;

import java.util.Map;

/**
 * What reached one destination and what was kept from it.
 *
 * @param categories for each category, the deliveries that held it
 */
public record Traffic(long delivered, long blocked, Map<String, Long> categories) {
  Traffic plus(Traffic other) {
    return new Traffic(
        delivered + other.delivered,
        blocked + other.blocked,
        Findings.merge(categories, other.categories, Long::sum));
  }
}
