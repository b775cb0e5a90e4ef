package dev.pmesh.pipeline;

import com.google.common.collect.Maps;
import dev.pmesh.jdbc.internal.guard.Replay;
import dev.pmesh.jdbc.internal.store.Schema;
import io.vertx.sqlclient.RowSet;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.postgresql.replication.LogSequenceNumber;

/**
 * Pipes to both standbys of three copies, for reads that must show every acknowledged write.
 *
 * <p>A commit is acknowledged only once a standby has it. So the later of the two positions that
 * they report, after a read was asked for, covers it, and the primary need not be asked. A standby
 * that came back with an old disk would report too little. But its pipe would have broken, and the
 * primary's position from after both pipes opened is a floor.
 */
final class Standbys implements Pipe.Owner {
  private static final Duration PATIENCE = Duration.ofMillis(500);
  private static final Duration SETTING_UP = Duration.ofSeconds(5);
  private static final Duration IDLE = Duration.ofSeconds(10);
  private static final int TICK_MILLIS = 100;
  private static final String PROGRESS =
      "SELECT pg_last_wal_replay_lsn()::text,"
          + " greatest(pg_last_wal_replay_lsn(), pg_last_wal_receive_lsn())::text";

  private final Primary primary;
  private final Schema schema;
  private final Steering steering;
  private final List<Pipe> pipes = List.of(new Pipe(this), new Pipe(this));
  private final Map<Pipe, EarlyAnswers> early;
  private final ArrayDeque<Request> waiting = new ArrayDeque<>();
  private final List<Covered> ahead = new ArrayList<>();
  private State state = State.OPENING;

  /** How many of the two have yet to answer the present question. */
  private int silent;

  private long needed;
  private long lastUsed = System.nanoTime();

  /** The first to answer in this round, unless it lags, and how much it has replayed. */
  private Pipe chosen = pipes.get(0);

  private long replayed;

  /** A read, and the position that a standby must have replayed for it. */
  private record Covered(Request read, long position) {}

  private enum State {
    OPENING,
    VERIFYING,
    IDLE,
    ASKING,
    ENDED
  }

  Standbys(Primary primary, Schema schema, Steering steering) {
    this.primary = primary;
    this.schema = schema;
    this.steering = steering;
    this.early = Maps.toMap(pipes, pipe -> new EarlyAnswers(pipe, primary, schema, this::fail));
  }

  void open(Primary.Route route) {
    for (int i = 0; i < pipes.size(); i++) {
      pipes.get(i).open(primary.dialer(), route.others().get(i), route.settings(), true);
    }
    tick();
  }

  boolean areFor(Schema wanted) {
    return state != State.ENDED && schema.stamp().equals(wanted.stamp());
  }

  boolean areReady() {
    return state == State.IDLE || state == State.ASKING;
  }

  /** Takes a read that was made for the primary, and gives it to that if anything goes wrong. */
  void send(Request read, Runnable onPrimary) {
    long asked = System.nanoTime();
    lastUsed = asked;
    waiting.add(
        new Request(
            read.text().replace(schema.stamp(), schema.standbyStamp()),
            read.values(),
            false,
            null,
            asked + PATIENCE.toNanos(),
            rows -> {
              long now = System.nanoTime();
              steering.standbyTook(now - asked, now);
              read.onAnswer().accept(rows);
            },
            failure -> {
              fail();
              onPrimary.run();
            }));
    if (state == State.IDLE) {
      beginRound();
    }
  }

  @Override
  public void hasRoom(Pipe pipe) {
    if (state == State.OPENING && pipes.stream().allMatch(Pipe::wasReady)) {
      state = State.VERIFYING;
      silent = pipes.size();
      // Two addresses may lead to one server.
      if (pipes.get(0).serverName().equals(pipes.get(1).serverName())) {
        fail();
      } else {
        pipes.forEach(this::verify);
      }
    }
  }

  /** As {@link Replay} does: it must follow this primary, and have a token of this run. */
  private void verify(Pipe pipe) {
    Consumer<RowSet<io.vertx.sqlclient.Row>> then =
        rows -> {
          io.vertx.sqlclient.Row found = rows.iterator().next();
          if (found.getString(0).isEmpty()) {
            fail();
            return;
          }
          needed = Math.max(needed, position(found, 0));
          answersOf(pipe).noteShown(found.getString(2));
          awaitReplay(
              pipe,
              needed,
              () -> ask(pipe, Replay.HAS_TOKEN, row -> verified(), found.getString(1)));
        };
    primary.sendAhead(
        Request.own(
            Replay.POSITION,
            SETTING_UP,
            then,
            failure -> fail(),
            schema.stamp(),
            pipe.serverName()));
  }

  private void verified() {
    if (--silent == 0) {
      state = State.IDLE;
    }
  }

  /** One round serves the reads that were waiting when it began. */
  private void beginRound() {
    if (state == State.ENDED) {
      return;
    }
    state = State.ASKING;
    silent = pipes.size();
    replayed = -1;
    int covered = waiting.size();
    long before = needed;
    for (Pipe pipe : pipes) {
      ask(
          pipe,
          PROGRESS,
          row -> {
            needed = Math.max(needed, position(row, 1));
            if (replayed < before && position(row, 0) > replayed) {
              replayed = position(row, 0);
              chosen = pipe;
            }
            if (--silent == 0) {
              endRound(covered, replayed >= before);
            }
          });
    }
  }

  private void endRound(int covered, boolean keepsUp) {
    for (int i = 0; i < covered; i++) {
      ahead.add(new Covered(waiting.remove(), needed));
    }
    for (Covered one : take(any -> any.position <= replayed)) {
      EarlyAnswers answers = answersOf(chosen);
      chosen.send(one.read.answeredBy(rows -> answers.add(one.read, rows)));
    }
    if (keepsUp && !ahead.isEmpty()) {
      sendOnTrial(take(any -> true));
    }
    if (state != State.ASKING) {
      return;
    } else if (!waiting.isEmpty()) {
      beginRound();
    } else if (!ahead.isEmpty()) {
      Loop.runAfter(1, this::beginRound);
    } else {
      state = State.IDLE;
    }
  }

  private EarlyAnswers answersOf(Pipe pipe) {
    return Objects.requireNonNull(early.get(pipe));
  }

  private List<Covered> take(Predicate<Covered> wanted) {
    List<Covered> taken = new ArrayList<>();
    ahead.removeIf(one -> wanted.test(one) && taken.add(one));
    return taken;
  }

  /** The standby will most likely have caught up when they arrive. A question before them tells. */
  private void sendOnTrial(List<Covered> reads) {
    long[] reached = {-1};
    EarlyAnswers answers = answersOf(chosen);
    ask(chosen, PROGRESS, row -> reached[0] = position(row, 0));
    for (Covered one : reads) {
      chosen.send(
          one.read.answeredBy(
              rows -> {
                if (reached[0] >= one.position) {
                  answers.add(one.read, rows);
                } else {
                  ahead.add(one);
                  if (state == State.IDLE) {
                    beginRound();
                  }
                }
              }));
    }
  }

  private void awaitReplay(Pipe pipe, long wanted, Runnable then) {
    ask(
        pipe,
        PROGRESS,
        row -> {
          if (position(row, 0) >= wanted) {
            then.run();
          } else {
            Loop.runAfter(1, () -> awaitReplay(pipe, wanted, then));
          }
        });
  }

  /** An error, or an answer with no row, ends both pipes. */
  private void ask(Pipe pipe, String sql, Consumer<io.vertx.sqlclient.Row> then, Object... values) {
    Consumer<RowSet<io.vertx.sqlclient.Row>> answered =
        rows -> {
          if (rows.size() == 0) {
            fail();
          } else {
            then.accept(rows.iterator().next());
          }
        };
    pipe.send(Request.own(sql, SETTING_UP, answered, failure -> fail(), values));
  }

  private static long position(io.vertx.sqlclient.Row row, int column) {
    return LogSequenceNumber.valueOf(row.getString(column)).asLong();
  }

  private void tick() {
    long now = System.nanoTime();
    pipes.forEach(pipe -> pipe.tick(now, IDLE.multipliedBy(2)));
    if (areReady()
        ? (!waiting.isEmpty() && waiting.element().isLate(now))
            || ahead.stream().anyMatch(one -> one.read.isLate(now))
            || early.values().stream().anyMatch(answers -> answers.areLate(now))
        : now - lastUsed > SETTING_UP.toNanos()) {
      fail();
    } else if (now - lastUsed > IDLE.toNanos()) {
      close();
    } else if (state != State.ENDED) {
      Loop.runAfter(TICK_MILLIS, this::tick);
    }
  }

  @Override
  public void ended(Pipe pipe, @Nullable Throwable cause) {
    fail();
  }

  private void fail() {
    if (state != State.ENDED) {
      steering.standbyFailed(System.nanoTime());
      close();
    }
  }

  void close() {
    state = State.ENDED;
    pipes.forEach(pipe -> pipe.end(null));
    early.values().forEach(EarlyAnswers::close);
    take(any -> true).forEach(one -> waiting.add(one.read));
    for (Request read; (read = waiting.poll()) != null; ) {
      read.giveUp(Failures.late());
    }
  }
}
