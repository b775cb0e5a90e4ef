package dev.pmesh.stores.keeper;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.pmesh.stores.witness.Verdict;
import org.jspecify.annotations.Nullable;

/**
 * What a copy holds, once it has stopped taking in the log.
 *
 * @param logTerm the term of the primary that wrote its last record, or 0 if that is not known
 * @param position the end of its log, or 0 if it has no data
 * @param copied whether somebody else put its data folder there
 * @param clean whether it was shut down in good order as the primary
 * @param disk what the roots say of its disk, or null if it is whole, and so needs no witness
 */
record Holding(
    long logTerm,
    long position,
    Lineage lineage,
    boolean copied,
    boolean clean,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Verdict disk) {
  /** Of a copy without data, which may remember that it had some. */
  static Holding nothing(Lineage remembered) {
    return new Holding(0, 0, remembered, false, false, null);
  }

  Holding judged(Verdict verdict) {
    return new Holding(logTerm, position, lineage, copied, clean, verdict);
  }
}
