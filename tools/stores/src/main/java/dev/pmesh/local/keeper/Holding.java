package dev.pmesh.local.keeper;

/**
 * What a copy holds, once it has stopped taking in the log.
 *
 * @param logTerm the term of the primary that wrote its last record, or 0 if that is not known
 * @param position the end of its log, or 0 if it has no data
 * @param copied whether somebody else put its data folder there
 * @param clean whether it was shut down in good order as the primary
 */
record Holding(long logTerm, long position, Lineage lineage, boolean copied, boolean clean) {
  /** Of a copy without data, which may remember that it had some. */
  static Holding nothing(Lineage remembered) {
    return new Holding(0, 0, remembered, false, false);
  }
}
