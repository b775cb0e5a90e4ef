package dev.pmesh.stores.keeper;

import dev.pmesh.stores.witness.Lives;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/** What one keeper sends another, as a line of JSON. */
record Request(Kind kind, long term, @Nullable Beat beat, @Nullable Mandate mandate) {
  static final Request ASK = new Request(Kind.ASK, 0, null, null);

  /** A question from a keeper. Its lives ride in a beat, where earlier releases pass over them. */
  static Request ask(int from, long life, long left) {
    return new Request(Kind.ASK, 0, new Beat(from, null, life, left, false, false), null);
  }

  /** The same question from a keeper whose machine is busy. That too rides in the beat. */
  Request busy() {
    Beat own = Objects.requireNonNull(beat);
    return new Request(
        kind, term, new Beat(own.from, null, own.sample, own.flushed, true, false), null);
  }

  /** Who asks, if that one is busy. */
  OptionalInt busyAsker() {
    return beat != null && beat.alone ? OptionalInt.of(beat.from) : OptionalInt.empty();
  }

  /** Notes who asks, and says whether its disk is the one that left. */
  boolean introducesTo(Lives lives) {
    return beat != null && lives.meet(beat.from, beat.sample, beat.flushed);
  }

  enum Kind {
    /** Promises nothing. */
    ASK,
    /** Stop confirming the commits of earlier terms, and say what you hold. */
    VOTE,
    /** You have won. */
    LEAD,
    /** I am the primary. Let no other commit for a while. */
    BEAT,
    /** I was the primary, and nobody can read from me any more. Earlier releases just hang up. */
    RELEASE
  }

  /**
   * The primary's sign of life.
   *
   * @param reign null while it may not be followed yet, and once it has been delivered
   * @param flushed the end of the primary's log when it looked for the {@code sample}th time
   * @param alone that the third copy is silent, and so no election may leave the primary out
   * @param undisputed that the receiver had agreed to that, also if it has restarted since
   */
  record Beat(
      int from,
      @Nullable Reign reign,
      long sample,
      long flushed,
      boolean alone,
      boolean undisputed) {}

  /**
   * What a standby must know to follow a primary.
   *
   * @param timelines a checksum of each of its timelines' history files
   */
  record Reign(
      long term, int primary, History history, Lineage lineage, Map<Integer, Integer> timelines) {}

  /**
   * An election's outcome.
   *
   * @param quietMillis for how long the old primary's lease may still run
   */
  record Mandate(int winner, Lineage lineage, long quietMillis) {}

  /**
   * The answer. Only a vote that is granted has the last three parts.
   *
   * @param seat the keeper's port, and the running kernel and network that it belongs to
   */
  record Reply(
      boolean granted,
      Standing standing,
      @Nullable Holding holding,
      long quietMillis,
      String seat) {
    /** In place of the seat, an heir's answer to a question: your disk is the one that left. */
    static final String RETURNED = "returned";

    /** Otherwise, from a keeper that could take over now. */
    static final String WELL = "well";

    /**
     * In place of the quiet time, the answer to a question: the percentage of its machine that it
     * would lack as the primary. Earlier releases say 0.
     */
    int shortfall() {
      return (int) quietMillis;
    }

    /** Tells the keeper that has asked what follows for itself. */
    void inform(Allegiance asker) {
      asker.learn(standing);
      if (seat.equals(RETURNED)) {
        asker.confirmedBy(standing);
      }
    }
  }
}
