package dev.pmesh.audit.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;

/** A word under which batches are indexed by time. A clash of hashes only costs a wasted read. */
public record Term(long hash) {
  /** Every batch of events. */
  public static final Term EVENTS = new Term(0);

  /** Every tally. */
  public static final Term TALLIES = new Term(1);

  /** The batches with an event for this destination. */
  public static Term destination(String name) {
    return new Term(Hashing.farmHashFingerprint64().hashString(name, UTF_8).asLong());
  }
}
