package dev.pmesh.tidewell.meter;

/** What a run times, in microseconds. */
public enum Wait {
  /** From a completed request's scheduled arrival to its answer. */
  REQUEST,
  /** The same, for those that met a block or a declassification. */
  AUDITED_REQUEST,
  QUERY,
  /** From an emit to the end of the batch that consumed it. */
  EMIT_TO_SINK,
  /** How long after its scheduled arrival the generator sent a request. */
  GENERATOR_LAG,
  /** A sample of the steps that wait for a store, each from its start to its outcome. */
  EMIT,
  READ,
  WRITE,
  /** From asking for a declassification until its record is durable. */
  AUDIT,
  /** A sample of calls, each from its sending to its handler. Across hosts it has their skew. */
  HOP,
  /** A consumer's steps for one batch. */
  BATCH,
  /** A pause of an instance's collector. */
  PAUSE
}
