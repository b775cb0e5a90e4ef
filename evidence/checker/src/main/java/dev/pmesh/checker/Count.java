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
  NEEDLESS_BLOCKS,
  WITHDRAWALS,
  GRANTS,
  /** Deliveries that were held against a member's choices. */
  MEMBERS_DELIVERED,
  /** Blocks that only a withdrawal explains, of a request's data or one record. */
  BLOCKED_FOR_CONSENT,
  /** The same, of what a batch had made from several members' records. */
  BLOCKED_AGGREGATES,
  /** Blocks that only have a batch come again member by member. Its records are still owed. */
  DIVIDED_BATCHES
}
