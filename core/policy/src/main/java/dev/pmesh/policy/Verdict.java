package dev.pmesh.policy;

/** The answer to whether a label may flow to a destination. */
public enum Verdict {
  ALLOW,
  /** A rule forbids the flow, or the destination is unknown. */
  BLOCK,
  /** The label holds an id newer than this policy. Only a later version can decide. */
  UNKNOWN_ID
}
