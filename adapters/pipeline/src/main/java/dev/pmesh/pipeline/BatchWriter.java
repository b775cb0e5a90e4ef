package dev.pmesh.pipeline;

import com.google.common.base.Preconditions;
import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.spi.Divisible;
import dev.pmesh.jdbc.ResultWithheldException;
import dev.pmesh.jdbc.internal.guard.Deadline;
import dev.pmesh.jdbc.internal.guard.SharedBatch;
import dev.pmesh.pipeline.WriteQueue.Entry;
import dev.pmesh.pipeline.WriteQueue.Group;
import dev.pmesh.policy.Label;
import dev.pmesh.protocol.audit.AuditEvent;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.SQLTransientException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Writes batches of rows by one statement, whose first parameter is the row's key. A key's rows are
 * written in the order in which their batches were sent. Batches that have to wait then share a
 * statement if it reads nothing, so a slow database gets fewer and larger writes.
 *
 * <p>A row has the categories of its batch, and the members of the zones that added and sent it. A
 * batch is not atomic: one that fails may have been written in part.
 */
public final class BatchWriter {
  private static final String ORIGIN = "a batch's row";

  private final SqlClient client;
  private final String sql;

  /** Null in a client with no guard. */
  private final @Nullable Gate gate;

  private final WriteQueue queue;

  private final Pace pace;
  private final AtomicBoolean beatIsDue = new AtomicBoolean();

  BatchWriter(SqlClient client, String sql, @Nullable Gate gate, Pace pace) {
    this.pace = pace;
    this.queue = new WriteQueue(pace.rowsAStatement());
    this.client = client;
    this.sql = sql;
    this.gate = gate;
  }

  public Batch newBatch() {
    return new Batch();
  }

  /** Rows that succeed or fail as one stage. For one thread at a time. */
  public final class Batch {
    private List<Entry> entries = new ArrayList<>();

    private Batch() {}

    /**
     * Adds a row as data of the current zone, with a value for each {@code ?}.
     *
     * @throws IllegalArgumentException if the first is no integer, text, UUID or bytes, or another
     *     is of a class that could change while it waits
     */
    public void add(@Nullable Object... values) {
      List<@Nullable Object> copy = Values.copyOf(values);
      Preconditions.checkArgument(
          Values.arePlain(copy),
          "a row takes only numbers, booleans, text, bytes, UUIDs, dates and timestamps");
      entries.add(new Entry(copy, gate == null ? Label.PUBLIC : gate.zone().label()));
    }

    /** Sends the rows that were added since the last call. The stage is as the client's others. */
    public CompletionStage<Void> send() {
      Group group = new Group(entries, gate == null ? null : gate.zone());
      entries = new ArrayList<>();
      if (group.isWritten()) {
        group.succeed(Label.PUBLIC);
      } else if (queue.offer(group)) {
        admitInTime();
      } else {
        group.fail(Label.PUBLIC, Failures.overload());
      }
      return group.stage();
    }
  }

  private void admitInTime() {
    long rest = queue.restNanos();
    if (rest <= 0 && pace.periodMillis() == 0) {
      admit();
    } else if (!beatIsDue.getAndSet(true)) {
      // The beat serves all senders, and is no work of the one that happened to come first.
      try (Scope none = Custody.NONE.resume(Custody.Tenure.CALLBACK)) {
        if (rest > 0) {
          var unused = Loop.schedule(rest, this::onBeat);
        } else {
          Loop.runOnBeat(pace.periodMillis(), this::onBeat);
        }
      }
    }
  }

  private void onBeat() {
    beatIsDue.set(false);
    if (queue.restNanos() > 0) {
      admitInTime();
    } else {
      admit();
    }
  }

  private void admit() {
    queue.admit();
    writeNext();
  }

  private void writeNext() {
    for (List<Entry> rows = queue.take(); !rows.isEmpty(); rows = queue.take()) {
      write(rows);
    }
  }

  private void write(List<Entry> rows) {
    List<Group> groups = rows.stream().map(Entry::group).distinct().toList();
    Zone zone = gate == null ? null : open(gate, groups);
    try (Scope scope = zone == null ? null : zone.bind()) {
      var unused =
          client
              .<Boolean>withConnection(connection -> execute(connection, zone, rows, groups))
              .whenComplete((written, failure) -> ended(zone, rows, groups, failure));
    } catch (RuntimeException refused) {
      ended(zone, rows, groups, refused);
    }
  }

  private static boolean areMixed(List<Group> groups) {
    return groups.stream().anyMatch(it -> !it.categories().equals(groups.get(0).categories()));
  }

  /** The statement's zone has only what is to be in every row. */
  private static Zone open(Gate gate, List<Group> groups) {
    Zone first = groups.get(0).zone();
    Zone zone = gate.open(Label.PUBLIC, ORIGIN, first.id());
    Label categories = areMixed(groups) ? Label.PUBLIC : groups.get(0).categories();
    for (AuditEvent.Entry rise : first.trail()) {
      Label part = rise.label().apartFromConsent();
      if (categories.covers(part)) {
        zone.join(part, rise.origin());
      }
    }
    zone.join(categories, ORIGIN);
    Divisible senders =
        () -> {
          boolean any = false;
          for (Group group : groups) {
            any |= group.zone().owner() instanceof Divisible work && work.divide();
          }
          return any;
        };
    zone.belongTo(groups.size() > 1 ? new Shared(senders, groups) : senders);
    return zone;
  }

  private record Shared(Divisible senders, List<Group> groups) implements SharedBatch {
    @Override
    public boolean divide() {
      return senders.divide();
    }

    @Override
    public void gave(Label sources) {
      groups.forEach(group -> group.gave(sources));
    }
  }

  private boolean execute(
      Connection connection, @Nullable Zone zone, List<Entry> rows, List<Group> groups)
      throws SQLException {
    if (groups.stream().anyMatch(Group::isUnwanted)) {
      throw new Failures.Unwanted();
    }
    // Shared rows are sent again after a failure, and only the guard's batch is sure to be atomic.
    boolean inTransaction = groups.size() > 1 && zone == null;
    if (inTransaction) {
      connection.setAutoCommit(false);
    }
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      for (Entry row : rows) {
        try (Scope scope = zone == null ? null : enter(zone, row)) {
          // Else one that lacks a value would get that of the row before it.
          statement.clearParameters();
          for (int i = 0; i < row.values.size(); i++) {
            statement.setObject(i + 1, Values.toJdbc(row.values.get(i)));
          }
          statement.addBatch();
        }
      }
      statement.executeBatch();
    }
    if (inTransaction) {
      connection.commit();
    }
    return true;
  }

  private static @Nullable Scope enter(Zone zone, Entry row) {
    Label label = row.label();
    if (zone.label().covers(label)) {
      return null;
    }
    Zone own = zone.subZone();
    own.join(label, ORIGIN);
    return own.bind();
  }

  private void ended(
      @Nullable Zone zone, List<Entry> rows, List<Group> groups, @Nullable Throwable thrown) {
    Throwable failure = thrown instanceof CompletionException ? thrown.getCause() : thrown;
    if (failure == null || isWithheld(failure)) {
      List<Group> written = queue.written(rows);
      Label learnt = zone == null ? Label.PUBLIC : outcome(zone, groups);
      groups.forEach(group -> group.gain(learnt));
      writeNext();
      written.forEach(group -> group.succeed(learnt));
    } else if (failure instanceof SQLException error && isOutage(error)) {
      // A lost statement may go on in its server, and would overwrite later rows of its keys.
      long least =
          zone != null && Deadline.isOutcomeUnknown(error) ? Deadline.OF_SELF_COMMIT.toMillis() : 0;
      long rest = Math.max(least, pace.drawRestMillis());
      List<Group> waiting = queue.clear(rows, TimeUnit.MILLISECONDS.toNanos(rest));
      // The error itself could quote another batch's row.
      groups.forEach(group -> group.fail(Label.PUBLIC, Failures.unknown(error.getSQLState())));
      waiting.forEach(group -> group.fail(Label.PUBLIC, Failures.late()));
    } else if (groups.size() > 1) {
      queue.retryApart(rows, areMixed(groups));
      writeNext();
    } else {
      queue.drop(rows);
      writeNext();
      // A value that a setter turned down has not raised the statement's zone.
      Label quoted = Label.joinAll(rows.stream().map(Entry::label).toList());
      groups.get(0).fail(zone == null ? quoted : quoted.join(zone.label()), failure);
    }
    if (zone != null) {
      zone.end();
    }
  }

  /** What a statement that has succeeded tells its senders. A shared one has read nothing. */
  private static Label outcome(Zone zone, List<Group> groups) {
    if (groups.size() > 1) {
      return Label.PUBLIC.about(zone.learnt().subjects());
    }
    groups.get(0).gave(zone.label().apartFromConsent());
    return zone.learnt();
  }

  /** The rows stand, and a writer gives no counts anyway. */
  private static boolean isWithheld(Throwable failure) {
    return failure instanceof SQLException error
        && ResultWithheldException.STATE.equals(error.getSQLState());
  }

  private static boolean isOutage(SQLException error) {
    return Deadline.isOutcomeUnknown(error) || error instanceof SQLTransientException;
  }
}
