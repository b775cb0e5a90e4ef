package dev.pmesh.jdbc.internal.guard.plan;

import dev.pmesh.policy.Policy;
import java.util.List;
import java.util.Set;

/**
 * All that a driver is to do for one statement or batch.
 *
 * @param policy the one under which it was planned
 * @param attribution whose rows it has to do with
 * @param streamed whether a query's rows are fetched in portions
 * @param form that of a write's SQL, to which the way of sending it adds
 */
public record Steps(
    Plan plan,
    List<Entry> entries,
    Policy policy,
    Attribution attribution,
    Set<Step> duties,
    Way way,
    boolean streamed,
    WriteSql.Form form) {

  /** What is sent, and how the labels of its rows are found. */
  public enum Way {
    /** Nothing yet: consent needs another form of it, which is planned in its turn. */
    SCREENED,
    /** A {@link Lookup}. */
    LOOKUP,
    /** A {@link UniqueLookup}, and a probe unless that finds one row. */
    UNIQUE_LOOKUP,
    /** {@link FullRanges}, and a probe unless they are full. */
    FULL_RANGES,
    /** The query and the high-water labels, and a probe unless the policy covers those. */
    COVERED,
    /** The query and a probe. */
    PROBED,
    PERMITTED_ROWS,
    NEW_TABLE,
    /** A write that commits by itself, and runs in a transaction if that gives way. */
    SELF_COMMIT,
    TRANSACTION
  }

  /** The values of a statement that is no batch. */
  public Parameters values() {
    return entries.get(0).values();
  }
}
