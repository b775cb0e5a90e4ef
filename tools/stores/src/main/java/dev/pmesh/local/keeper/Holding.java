package dev.pmesh.local.keeper;

/**
 * What a copy holds, once it has stopped taking in the log.
 *
 * @param logTerm the term of the primary that wrote its last record
 * @param position the end of its log, or 0 if it has no data
 * @param copied whether somebody else put its data folder there
 * @param clean whether it was shut down in good order as the primary
 */
record Holding(long logTerm, long position, Lineage lineage, boolean copied, boolean clean) {
  static final Holding NOTHING = new Holding(0, 0, Lineage.NONE, false, false);
}
