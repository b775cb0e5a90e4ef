package dev.pmesh.checker;

/** What the judge counts. */
public enum Count {
  DELIVERIES,
  BLOCKS,
  DECLASSIFICATIONS,
  LABELS_COMPARED,
  /** Blocks of flows that only an acknowledged change forbids: the fence at work. */
  FENCED_BLOCKS,
  /** Row writes beyond those that the judge has room to remember. */
  ROW_WRITES_NOT_FOLLOWED,
  /** History files that lack more than their last entry. */
  DAMAGED_FILES,
  FORBIDDEN,
  AFTER_FENCE,
  WEAKENED,
  UNAUDITED,
  NEEDLESS_BLOCKS
}
