package dev.pmesh.weaver.heap;

import dev.pmesh.policy.Policy;
import org.jspecify.annotations.Nullable;

/**
 * The sites that a policy does not exempt. To list a field names no writer, so only those may do
 * it.
 */
final class Liability {
  private static volatile @Nullable Liability newest;

  private final Object exemptions;
  private final boolean[] sites;

  private Liability(Object exemptions, boolean[] sites) {
    this.exemptions = exemptions;
    this.sites = sites;
  }

  /** Those known so far, by number. Null if the policy exempts nothing. */
  static boolean @Nullable [] under(Policy policy) {
    return withRoomFor(policy, 0);
  }

  /** The same, with the answer for one more. */
  static boolean @Nullable [] learn(Policy policy, Site site) {
    boolean[] sites = withRoomFor(policy, site.number);
    if (sites != null && site.number >= 0 && !site.isExemptUnder(policy)) {
      sites[site.number] = true;
    }
    return sites;
  }

  private static boolean @Nullable [] withRoomFor(Policy policy, int site) {
    var exemptions = policy.rules().heapExempt();
    if (exemptions.names().isEmpty()) {
      return null;
    }
    Liability known = newest;
    if (known == null || known.exemptions != exemptions || known.sites.length <= site) {
      known = new Liability(exemptions, new boolean[2 * Math.max(site, Site.count()) + 1]);
      newest = known;
    }
    return known.sites;
  }
}
