package dev.pmesh.checker;

import java.util.List;

/**
 * What a process saw happen. Times are wall-clock microseconds. Where an entry has two, the mesh's
 * deciding check fell between them: take {@code from} before asking the mesh, and {@code to} after.
 * Each method does nothing by default, so a reader may listen to some kinds only.
 */
public interface History {
  /** A payload reached a service's code, a sink, a topic or a table. */
  default void delivered(
      String destination, Provenance payload, long from, long to, String reference) {}

  /**
   * The mesh blocked a transfer. Record it once, where it is first seen.
   *
   * @param parties the destination, and then any others that the mesh checks for this transfer
   * @param touched all that the request is known to have touched
   */
  default void blocked(
      List<String> parties,
      Provenance touched,
      String auditId,
      long from,
      long to,
      String reference) {}

  /** A service ran code under a lowered label. The audit must hold it under this reference. */
  default void declassified(
      String declassifier, String service, long from, long to, String reference) {}

  /** The mesh would not let a service use a declassifier. */
  default void declassificationBlocked(
      String declassifier, String service, String auditId, long from, long to, String reference) {}

  /** A reader got a payload from a store or a peer, with a label of these categories. */
  default void labelSeen(String origin, Provenance payload, Provenance label, String reference) {}

  /** A write to a row was acknowledged by the time {@code at}. */
  default void rowWritten(String table, long key, Provenance payload, long at) {}

  /** A read that began at {@code from} gave this label for a row, or for its absence. */
  default void rowRead(String table, long key, Provenance label, long from) {}

  /** A member's choice was sent at {@code from}, and acknowledged by {@code to}. */
  default void chose(long member, String purpose, boolean allows, long from, long to) {}

  /** Something reached a destination that the mesh must have known to be this member's. */
  default void reached(long member, String destination, long from, long to) {}

  /** A broker acknowledged a record. */
  default void acknowledged(String topic, int partition, long offset) {}

  /** A consumer handled a record, or skipped it as blocked. Record it before the commit. */
  default void consumed(String consumer, int partition, long offset) {}
}
