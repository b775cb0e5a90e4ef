package dev.pmesh.simulation.fence;

import dev.pmesh.policy.Policy;
import dev.pmesh.simulation.world.Mark;
import dev.pmesh.simulation.world.Node;
import dev.pmesh.simulation.world.World;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Judges a run by what roots published, the admin was told and enforcers delivered. */
final class FenceChecker {
  private final World world;
  private final NavigableMap<Long, Integer> allowedByVersion = new TreeMap<>();
  private long acknowledged;

  FenceChecker(World world) {
    this.world = world;
  }

  long newest() {
    return allowedByVersion.isEmpty() ? 0 : allowedByVersion.lastKey();
  }

  long acknowledged() {
    return acknowledged;
  }

  /** A root has applied a version and may hand it out. */
  void published(Node root, Policy policy) {
    if (policy.edition() == 0) {
      return;
    }
    int allowed = Policies.allowed(policy);
    Integer earlier = allowedByVersion.putIfAbsent(policy.edition(), allowed);
    if (earlier == null) {
      root.log(
          () ->
              "edition %d, of version %d, allows %s"
                  .formatted(policy.edition(), policy.version(), Integer.toBinaryString(allowed)));
      if (policy.edition() > policy.version()) {
        root.mark(Mark.CHOICES_COMMITTED);
      }
      root.mark(policy.edition() > acknowledged + 1 ? Mark.OVERLAPPING_CHANGES : Mark.COMMIT);
    } else if (earlier != allowed) {
      world.fail("lost version: two policies were published as version " + policy.edition());
    }
  }

  /**
   * A group has committed an entry, so it must have all that was published before that was made.
   */
  void committed(long version, long publishedBefore) {
    if (version < publishedBefore) {
      world.fail("lost version: the roots went back from " + publishedBefore + " to " + version);
    }
  }

  /** Whether this is news. */
  boolean acknowledge(Node root, long version) {
    if (version <= acknowledged) {
      return false;
    }
    acknowledged = version;
    root.log(() -> "acknowledges version " + version);
    root.mark(Mark.ACKNOWLEDGEMENT);
    return true;
  }

  /** The last acknowledged version or a later one must allow the flow. */
  void delivered(Node enforcer, int flow, long checkedUnder) {
    if (allowedByVersion.tailMap(acknowledged).values().stream()
        .noneMatch(allowed -> (allowed & (1 << flow)) != 0)) {
      world.fail(
          "forbidden delivery: %s sent flow %d under version %d after %d was acknowledged"
              .formatted(enforcer.address(), flow, checkedUnder, acknowledged));
    }
  }
}
