package dev.pmesh.checker;

import java.util.List;

/**
 * A policy change that the admin sent, and that was not rejected. Each builds on those before it.
 *
 * @param rules pairs of a category and a purpose, or lists of the destinations that are to observe
 *     or enforce; empty for a revocation
 * @param declassifier the one revoked, or empty
 * @param sentAt wall-clock microseconds
 * @param acknowledgedAt wall-clock microseconds, or {@link #NEVER} if no answer came
 */
public record Change(
    Op op, List<List<String>> rules, String declassifier, long sentAt, long acknowledgedAt) {
  public static final long NEVER = Long.MAX_VALUE;

  boolean isOfDestinations() {
    return op == Op.OBSERVE || op == Op.ENFORCE;
  }

  /** What a change does. */
  public enum Op {
    TIGHTEN,
    LOOSEN,
    REVOKE_DECLASSIFIER,
    OBSERVE,
    ENFORCE
  }
}
