package dev.pmesh.promisecheck.history;

import com.google.common.base.Splitter;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One thing that a client saw.
 *
 * @param subject the destination, or the process that a fault hit
 * @param truth the categories that the data really came from, as {@link Rules} bits
 * @param seen the categories in the label that the mesh gave it, or {@link #NO_LABEL}
 * @param from microseconds since the epoch, known to be before it happened
 * @param to microseconds since the epoch, known to be after it happened
 */
public record Event(
    Kind kind,
    Hop hop,
    String subject,
    long id,
    int truth,
    int seen,
    long from,
    long to,
    String note) {
  /** For an event at which no label can be seen. */
  public static final int NO_LABEL = -1;

  /** The subject of a finished run that had no transactions and no keyed state. */
  public static final String ON_STOCK_STORES = "stock run";

  public static final long SECOND = 1_000_000;

  /** The property that gives a process a clock which never steps: its monotonic clock's zero. */
  public static final String ZERO = "check.zero";

  private static final @Nullable Long MONOTONIC_ZERO = Long.getLong(ZERO);
  private static final Splitter TABS = Splitter.on('\t');

  /** What happened. */
  public enum Kind {
    /** For SQL, the note is when the statement began, and then the keys that it depends on. */
    DELIVERED,
    /** Data reached another thread or request of its process. Only its label is judged. */
    SHARED,
    /** The sender was told that the data arrived or is stored. */
    ACKED,
    /** The note is the audit id. */
    BLOCKED,
    REFUSED,
    FAILED,
    /** The note is the zone's id. */
    DECLASSIFIED,
    /** A change was proposed. The id counts changes, and the truth is its bans. */
    PROPOSED,
    /** A change was acknowledged. The note is its version. */
    FENCED,
    /** A member's choice was acknowledged. The id is the member, and the note the choice. */
    CHOSE,
    FAULT,
    /** A process is listening again. */
    BACK,
    /** The roots or the database waited for the admin. The id is when the backup was due. */
    RESUMED,
    /** The last step of an upgrade is done. */
    UPGRADED,
    /** A process was given a new certificate. */
    RENEWED,
    /** From the request to revoke some certificates to its acknowledgement. */
    REVOKED,
    /** From the request to add roots until all serve. */
    GROWN,
    /** A service saw its wall clock jump. */
    CLOCK_STEPPED,
    /** A version read back from the policy's history. The note is the hash of its text. */
    KEPT,
    /** A process ended with no fault to explain it. */
    DIED,
    /** A record read back from the audit. The note is its id, kind and reference. */
    AUDITED,
    /** A row of sums, read past the guard at the end. The note is its amount. */
    STORED,
    /** A stranger got nothing. */
    SHUT_OUT,
    /** A stranger got data. */
    BROKE_IN,
    /** The run reached its end. Its times span the load, and the note names its faults. */
    FINISHED
  }

  /** How the data travelled. */
  public enum Hop {
    CALL,
    REPLY,
    TOPIC,
    TABLE,
    FILE,
    /** The body of an HTTP request. */
    POST,
    /** A piece of a streamed HTTP response. */
    PAGE,
    /**
     * A post to a program behind a sidecar, or its answer. A run that has sidecars ends with it.
     */
    SIDECAR,
    /** A line that went through the log appender. */
    LOGGER,
    /** A line on standard output or error, from a stock logger or from none. */
    CONSOLE,
    /** A line of a file that was opened with no adapter. */
    EXPORT,
    /** A task of a stock thread pool. */
    POOL,
    /** The value or exception of another request's plain future. */
    FUTURE,
    /** An entry that another request put in a stock cache. */
    CACHE,
    /** A record on its way through a Kafka transaction. A delivery's note is its place. */
    TRANSACTION,
    /** SQL other than by one key, through the JDBC guard. */
    SCAN,
    /** The same SQL, through the query engine. */
    QUERY,
    /** A row that a batch wrote. */
    BULK,
    /** The same row, read from a standby. */
    STANDBY,
    /** A record whose handler fails, on its way through a dead-letter topic. */
    LETTER,
    /** A record or tombstone of a compacted topic. */
    COMPACTED,
    /** An entry of keyed state. */
    STATE,
    /** An addition to a row of its own. */
    SUM,
    /** One in some hundred of the forbidden sends that overload the audit. */
    STORM,
    /** One member's data, on its way to a sink that needs her consent. */
    OFFER,
    NONE
  }

  /** The true time of day, which is the only clock that several machines share. */
  public static long now() {
    return MONOTONIC_ZERO == null ? wallClock() : MONOTONIC_ZERO + System.nanoTime() / 1000;
  }

  /** What this process takes for the time of day. */
  public static long wallClock() {
    return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
  }

  String line() {
    return kind
        + "\t"
        + hop
        + "\t"
        + subject
        + "\t"
        + id
        + "\t"
        + truth
        + "\t"
        + seen
        + "\t"
        + from
        + "\t"
        + (to - from)
        + "\t"
        + note.replace('\n', ' ').replace('\t', ' ')
        + "\n";
  }

  static Event parse(String line) {
    List<String> parts = TABS.splitToList(line);
    long from = Long.parseLong(parts.get(6));
    return new Event(
        Kind.valueOf(parts.get(0)),
        Hop.valueOf(parts.get(1)),
        parts.get(2),
        Long.parseLong(parts.get(3)),
        Integer.parseInt(parts.get(4)),
        Integer.parseInt(parts.get(5)),
        from,
        from + Long.parseLong(parts.get(7)),
        parts.get(8));
  }
}
