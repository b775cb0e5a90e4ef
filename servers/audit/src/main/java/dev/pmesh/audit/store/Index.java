package dev.pmesh.audit.store;

import dev.pmesh.protocol.audit.wire.Run;
import java.util.Iterator;
import java.util.List;

/** Finds the batches of one segment. An index on disk throws {@link DamageException}. */
interface Index {
  /** The sorted tables of an index. */
  enum Table {
    /** For each batch, its incarnation and the sequence after its last. */
    IDS,
    /** For each term of each batch, the term and the batch's time. */
    TERMS
  }

  /**
   * The times of a segment.
   *
   * @param minMillis the earliest time of a batch
   * @param maxMillis the latest time of a batch
   * @param agesFromMillis the moment from which retention counts
   */
  record Times(long minMillis, long maxMillis, long agesFromMillis) {
    static final Times NONE = new Times(Long.MAX_VALUE, Long.MIN_VALUE, Long.MIN_VALUE);
  }

  /** The entries between two bounds made by {@link Key#before}. */
  Iterator<Key> range(Table table, Key from, Key to, boolean descending);

  List<Run> runs();

  Times times();
}
