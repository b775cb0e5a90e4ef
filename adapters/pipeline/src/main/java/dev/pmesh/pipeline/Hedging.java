package dev.pmesh.pipeline;

import dev.pmesh.jdbc.internal.guard.Replay;
import dev.pmesh.jdbc.internal.store.Schema;
import io.vertx.sqlclient.Row;
import io.vertx.sqlclient.RowSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.postgresql.replication.LogSequenceNumber;

/**
 * Repeats a lookup that is late on a standby, and gives the first answer that is right. The primary
 * has no part in the second one. See journal/hedged-reads.md.
 *
 * <p><b>It is not stale.</b> A commit is shown or acknowledged only once a standby has it. So the
 * later of the two positions that they report, after the read was asked for, covers it. While both
 * are standbys, no other primary has committed anything. One that came back with an old disk would
 * report too little, but its pipe would have broken, and the primary's position from after both
 * pipes opened is a floor.
 *
 * <p><b>It is not early.</b> A standby shows a commit before its primary does, so a later read
 * there could go back in time. Only a row whose writer the primary had finished with is taken.
 */
final class Hedging {
  private static final Duration PATIENCE = Duration.ofSeconds(5);
  private static final Duration VERIFYING = Duration.ofSeconds(1);
  private static final int MOST_TRIES = 3;

  /** A standby with so many statements under way would be of no help. */
  private static final int BACKED_UP = 128;

  private static final String PROGRESS =
      "SELECT pg_last_wal_replay_lsn()::text,"
          + " greatest(pg_last_wal_replay_lsn(), pg_last_wal_receive_lsn())::text"
          + " WHERE pg_is_in_recovery()";

  private static final String SNAPSHOT = "SELECT pg_current_snapshot()::text";

  /**
   * As {@link Replay#POSITION}, with no token. Keepers let only a copy of its log follow it. No
   * guard has seen to it that commits wait for a standby.
   */
  private static final String PLAIN_POSITION =
      "SELECT pg_current_wal_flush_lsn()::text, '', pg_current_snapshot()::text"
          + " WHERE ? IN (SELECT application_name FROM pg_stat_replication)"
          + " AND current_setting('synchronous_commit') IN ('on', 'remote_apply')";

  /** A lookup's form for a standby. */
  interface Repeat {
    /** Takes the oldest transaction that the primary may have yet to show. */
    Request asking(Request original, long horizon);

    /** Whether it found a row that is older than that. */
    boolean found(RowSet<Row> rows);
  }

  /** Two pipes whose servers are known to share the log of the primary that has this schema. */
  private static final class Followers {
    final @Nullable Schema schema;
    final List<Pipe> pipes;
    int verified;
    int chosen = ThreadLocalRandom.current().nextInt(2);
    long needed;
    long horizon;

    Followers(@Nullable Schema schema, List<Pipe> pipes) {
      this.schema = schema;
      this.pipes = pipes;
    }
  }

  private final Primary primary;
  private final HedgeDelay delay = new HedgeDelay(System.nanoTime());
  private List<Read> due = new ArrayList<>();
  private @Nullable Followers followers;
  private long verifiesFrom = System.nanoTime();

  Hedging(Primary primary) {
    this.primary = primary;
  }

  /**
   * Gives the request to send to the primary. Its caller hears of it only once.
   *
   * @param schema null with no guard
   */
  Request cover(Request request, @Nullable Schema schema, Repeat repeat) {
    Followers known = followers;
    long now = System.nanoTime();
    if (known == null || known.schema != schema || !known.pipes.equals(primary.standbys())) {
      if (!primary.standbys().isEmpty() && now - verifiesFrom >= 0) {
        verifiesFrom = now + VERIFYING.toNanos();
        Followers next = new Followers(schema, primary.standbys());
        next.pipes.forEach(pipe -> verify(next, pipe));
      }
      return request;
    }
    if (schema == null && now - verifiesFrom >= 0) {
      // A guard is told with its lease.
      verifiesFrom = now + VERIFYING.toNanos();
      primary.sendAhead(question(SNAPSHOT, row -> known.horizon = horizon(row, 0)));
    }
    return new Read(request, known, repeat, delay.at(now)).forPrimary();
  }

  /** The primary with this schema shows all that was committed by earlier transactions. */
  void noteHorizon(Schema schema, long transaction) {
    if (followers != null && followers.schema == schema) {
      followers.horizon = transaction;
    }
  }

  /** As {@link Replay} does: it must follow this primary, and have a token of this run. */
  private void verify(Followers next, Pipe pipe) {
    Schema schema = next.schema;
    Consumer<Row> counted = row -> followers = ++next.verified == 2 ? next : followers;
    Consumer<Row> then =
        found -> {
          if (found.getString(0).isEmpty()) {
            return;
          }
          next.needed = Math.max(next.needed, position(found, 0));
          next.horizon = horizon(found, 2);
          if (schema == null) {
            counted.accept(found);
          } else {
            pipe.send(question(Replay.HAS_TOKEN, counted, found.getString(1)));
          }
        };
    primary.sendAhead(
        schema == null
            ? question(PLAIN_POSITION, then, pipe.serverName())
            : question(Replay.POSITION, then, schema.stamp(), pipe.serverName()));
  }

  private static long horizon(Row row, int column) {
    String snapshot = row.getString(column);
    return Long.parseLong(snapshot.substring(0, snapshot.indexOf(':')));
  }

  /** After an error, or an answer with no row, nothing more happens. */
  private static Request question(String sql, Consumer<Row> then, Object... values) {
    return Request.own(sql, PATIENCE, rows -> rows.forEach(then), failure -> {}, values);
  }

  private static long position(Row row, int column) {
    return LogSequenceNumber.valueOf(row.getString(column)).asLong();
  }

  /** Those that fall due together share a round. */
  private void beginRound() {
    List<Read> reads = due;
    due = new ArrayList<>();
    Followers known = followers;
    reads.removeIf(read -> read.over || read.known != known);
    if (known != null
        && !reads.isEmpty()
        && known.pipes.stream().allMatch(pipe -> pipe.depth() < BACKED_UP)) {
      new Round(known, reads).send();
    }
  }

  private final class Read {
    final Request request;
    final Followers known;
    final Repeat repeat;
    final Future<?> timer;
    int tries;
    boolean racing;
    boolean over;

    /** How much a standby must have replayed, once a round has told. */
    long position = Long.MAX_VALUE;

    @Nullable RowSet<Row> rows;

    Read(Request request, Followers known, Repeat repeat, long delayNanos) {
      this.request = request;
      this.known = known;
      this.repeat = repeat;
      this.timer = Loop.schedule(delayNanos, this::fallDue);
    }

    void fallDue() {
      if (due.isEmpty()) {
        Loop.run(Hedging.this::beginRound);
      }
      due.add(this);
    }

    Request forPrimary() {
      return request.heardBy(
          answer -> {
            if (end()) {
              if (racing) {
                delay.primaryWon();
              }
              request.onAnswer().accept(answer);
            }
          },
          failure -> {
            if (end()) {
              request.onFailure().accept(failure);
            }
          });
    }

    boolean end() {
      boolean first = !over;
      over = true;
      timer.cancel(false);
      return first;
    }

    void judge(long replayed) {
      position = Math.min(position, known.needed);
      if (over || rows == null) {
        return;
      } else if (replayed < position) {
        if (tries < MOST_TRIES) {
          fallDue();
        }
      } else if (!repeat.found(rows)) {
        racing = false;
      } else if (end()) {
        delay.standbyWon();
        request.onAnswer().accept(rows);
      }
    }
  }

  /** Asks both how far they are, and one for the rows behind that question, in one round trip. */
  private static final class Round {
    final Followers known;
    final List<Read> reads;
    final int reader;
    final long[] replayed = new long[2];
    int unanswered;

    Round(Followers known, List<Read> reads) {
      this.known = known;
      this.reads = reads;
      this.reader = known.chosen;
      this.unanswered = replayed.length + reads.size();
    }

    void send() {
      for (int i = 0; i < replayed.length; i++) {
        int copy = i;
        known.pipes.get(copy).send(question(PROGRESS, row -> noteProgress(copy, row)));
      }
      for (Read read : reads) {
        read.tries++;
        read.racing = true;
        read.rows = null;
        Request again =
            read.repeat
                .asking(read.request, known.horizon)
                .heardBy(
                    rows -> {
                      read.rows = rows;
                      countAnswer();
                    },
                    failure -> countAnswer());
        known.pipes.get(reader).send(again);
      }
    }

    void noteProgress(int copy, Row row) {
      replayed[copy] = position(row, 0);
      known.needed = Math.max(known.needed, position(row, 1));
      countAnswer();
    }

    void countAnswer() {
      if (--unanswered == 0) {
        if (replayed[1 - reader] > replayed[reader]) {
          known.chosen = 1 - reader;
        }
        reads.forEach(read -> read.judge(replayed[reader]));
      }
    }
  }
}
