package dev.pmesh.weaver.heap;

import dev.pmesh.policy.Policy;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The sites that a policy does not exempt. To list a field names no writer, so only those may do
 * it.
 */
final class Liability {
  private static volatile @Nullable Liability newest;

  /** Each version of the policy has its own list, which is mostly equal to the last. */
  private volatile List<String> exemptions;

  private final boolean[] sites;

  private Liability(List<String> exemptions, boolean[] sites) {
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

  /** A table that lost its answers would have all compiled barriers take their slow path. */
  @SuppressWarnings("ReferenceEquality") // It only saves the comparison of the names.
  private static boolean @Nullable [] withRoomFor(Policy policy, int site) {
    List<String> exemptions = policy.rules().heapExempt().names();
    Liability known = newest;
    if (known != null && known.exemptions == exemptions && site < known.sites.length) {
      return known.sites;
    }
    if (exemptions.isEmpty()) {
      return null;
    }
    int room = 2 * Math.max(site, Site.count()) + 1;
    if (known == null || !known.exemptions.equals(exemptions)) {
      known = new Liability(exemptions, new boolean[room]);
    } else if (known.sites.length <= site) {
      known = new Liability(exemptions, Arrays.copyOf(known.sites, room));
    } else {
      known.exemptions = exemptions;
    }
    newest = known;
    return known.sites;
  }
}
