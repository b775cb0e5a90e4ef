package dev.pmesh.pipeline;

import dev.pmesh.jdbc.internal.guard.Overtaking;
import dev.pmesh.jdbc.internal.store.Schema;
import io.vertx.sqlclient.Row;
import io.vertx.sqlclient.RowSet;
import java.time.Duration;
import java.util.ArrayDeque;

/**
 * One standby's answers, while they wait for the primary to show as much. See {@link Overtaking}.
 * One round serves all that had come when it began.
 */
final class EarlyAnswers {
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  private record Answer(Request read, RowSet<Row> rows) {}

  private final Pipe standby;
  private final Primary primary;
  private final Schema schema;
  private final Runnable onFailure;
  private final ArrayDeque<Answer> held = new ArrayDeque<>();
  private String shown = "";
  private int inRound;
  private boolean closed;

  EarlyAnswers(Pipe standby, Primary primary, Schema schema, Runnable onFailure) {
    this.standby = standby;
    this.primary = primary;
    this.schema = schema;
    this.onFailure = onFailure;
  }

  /** Call with a snapshot of the primary's before the first answer. */
  void noteShown(String snapshot) {
    shown = snapshot;
  }

  void add(Request read, RowSet<Row> rows) {
    held.add(new Answer(read, rows));
    if (closed) {
      close();
    } else {
      beginRound();
    }
  }

  private void beginRound() {
    if (inRound == 0 && !held.isEmpty()) {
      inRound = held.size();
      standby.send(
          Request.own(
              Overtaking.NEWER,
              PATIENCE,
              rows -> await(rows.iterator().next().getString(0)),
              failure -> onFailure.run(),
              shown));
    }
  }

  private void await(String newer) {
    if (newer.equals(Overtaking.NONE)) {
      endRound();
    } else if (!closed) {
      primary.sendAhead(
          Request.own(
              Overtaking.SHOWN,
              PATIENCE,
              rows -> {
                if (rows.size() == 0) {
                  Loop.runAfter(1, () -> await(newer));
                } else {
                  noteShown(rows.iterator().next().getString(0));
                  endRound();
                }
              },
              failure -> onFailure.run(),
              newer,
              schema.stamp()));
    }
  }

  private void endRound() {
    for (; inRound > 0 && !closed; inRound--) {
      Answer next = held.remove();
      next.read.onAnswer().accept(next.rows);
    }
    beginRound();
  }

  boolean areLate(long now) {
    return !held.isEmpty() && held.element().read.isLate(now);
  }

  void close() {
    closed = true;
    for (Answer next; (next = held.poll()) != null; ) {
      next.read.giveUp(Failures.late());
    }
  }
}
