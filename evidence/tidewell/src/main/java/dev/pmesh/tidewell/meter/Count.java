package dev.pmesh.tidewell.meter;

/** What a run counts. */
public enum Count {
  /** Requests that were due. */
  OFFERED,
  /** Requests answered within their deadline, also with an error that the workload asks for. */
  COMPLETED,
  /** Completed requests that took at most 250 ms and lost no optional step to a failure. */
  PROMPT,
  /** Requests that ended in a block. */
  BLOCKED,
  /** Requests that a process turned down or failed. */
  REFUSED,
  /** Requests with no answer by their deadline. */
  LATE,
  /** Completed requests in which an optional step was refused or failed. */
  DEGRADED,
  /** Requests that met a block or a declassification. */
  AUDITED,
  QUERIES,
  QUERIES_COMPLETED,
  QUERIES_BLOCKED,
  CALLS,
  ROWS_READ,
  ROWS_WRITTEN,
  EMITTED,
  CONSUMED,
  DELIVERIES,
  BLOCKS,
  DECLASSIFICATIONS,
  /** Time spent recording the history for the checker. */
  RECORDER_NANOS,
  /** Entries of that history. */
  RECORDED
}
