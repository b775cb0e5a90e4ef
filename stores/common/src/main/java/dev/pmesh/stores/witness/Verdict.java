package dev.pmesh.stores.witness;

/** What the roots' count says of a disk. */
public enum Verdict {
  /** The roots have yet to answer. */
  PENDING,
  /** It has the last count that they recorded. */
  CURRENT,
  /** It is older than that count, or empty. */
  WENT_BACK,
  /** They have no count that proves anything. */
  UNKNOWN
}
