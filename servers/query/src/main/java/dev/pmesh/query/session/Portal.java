package dev.pmesh.query.session;

import static java.util.Objects.requireNonNull;

import dev.pmesh.enforcer.FlowException;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.jdbc.ResultWithheldException;
import dev.pmesh.jdbc.internal.guard.RelayedRows;
import dev.pmesh.query.wire.Labels;
import dev.pmesh.query.wire.MembersOfRows;
import dev.pmesh.query.wire.Replies;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.util.List;
import java.util.Set;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A statement with its arguments, and how far its result has been sent. It has a zone of its own.
 */
final class Portal {
  private static final int FIRST_FETCH_ROWS = 64;
  private static final int MAX_FETCH_ROWS = 2_000;
  private static final int FETCH_BYTES = 1 << 20;
  private static final int CHUNK_BYTES = 64 << 10;

  private static final Set<String> CHANGES_ROWS = Set.of("INSERT", "UPDATE", "DELETE", "MERGE");

  final Command command;
  final Zone zone;
  final long savepoint;
  final Formats formats;
  final List<Argument> arguments;

  /** Of the messages that it was made from. */
  final int bytes;

  private final Conversation with;
  private final Shape expected;
  private @Nullable PreparedStatement statement;
  private @Nullable ResultSet rows;
  private @Nullable Columns columns;
  private @Nullable SQLWarning warning;

  /** The rows that a write has changed, or that a FETCH has sent. */
  private long counted;

  private boolean copying;
  private boolean done;

  /** The rows of its earlier portions. */
  private long sentBefore;

  private boolean failed;
  private boolean holdsTag;
  private @Nullable String heldTag;

  Portal(
      Conversation with,
      Command command,
      List<Argument> arguments,
      Formats formats,
      Shape expected,
      int bytes) {
    this.bytes = bytes;
    this.expected = expected;
    this.with = with;
    this.command = command;
    this.savepoint = with.settings.savepoint();
    this.arguments = arguments;
    this.formats = command.copy() == null ? formats : Formats.TEXT;
    this.zone = with.client.newZone();
  }

  /** The columns that it will have. If the schema changes first, it fails before any commit. */
  @Nullable Columns promise() throws SQLException {
    Columns promised = with.columns(command, arguments, formats);
    if (promised != null) {
      expected.require(promised);
    }
    return promised;
  }

  /** Runs the statement if it has not been, and gives its columns, or null if it has none. */
  @Nullable Columns open() throws SQLException {
    if (statement == null || failed) {
      advance(this::start);
    }
    return columns;
  }

  /** A step that fails may have used up rows, so none follows it, even after a savepoint. */
  private void advance(Conversation.Step step) throws SQLException {
    with.transaction.requireHealthy();
    if (failed) {
      throw new SQLException("the portal cannot be run, as it has failed", "55000");
    }
    failed = true;
    step.run();
    failed = false;
  }

  private void start() throws SQLException {
    if (command.kind() == Command.Kind.WRITE && !CHANGES_ROWS.contains(command.verb())) {
      with.requireSupported(command);
    }
    with.client.receive(command, zone);
    Copy copy = command.copy();
    if (command.onlyProbes()) {
      statement = with.prepare(command, arguments);
      columns = promise();
      return;
    }
    if (copy != null && command.kind() == Command.Kind.WRITE) {
      load(copy);
      return;
    }
    boolean creates = command.verb().equals("CREATE");
    Connection connection =
        creates ? with.transaction.standalone() : with.transaction.connection(command);
    statement =
        connection.prepareStatement(
            copy == null ? command.sql() : copy.sql(command.sql(), connection));
    statement.setFetchSize(FIRST_FETCH_ROWS);
    Argument.bind(arguments, statement);
    with.activity.begin(statement, zone, with.settings.timeoutMillis());
    try {
      rows = statement.execute() ? statement.getResultSet() : null;
    } finally {
      with.activity.end();
    }
    if (rows != null) {
      columns = Columns.of(rows.getMetaData(), formats);
      expected.require(columns);
      warning = with.settings.wantsWarnings() ? rows.getWarnings() : null;
    } else {
      counted = statement.getLargeUpdateCount();
    }
  }

  private void load(Copy copy) throws SQLException {
    Connection connection = with.transaction.connection(command);
    PreparedStatement described = connection.prepareStatement(copy.sql(command.sql(), connection));
    statement = described;
    Columns loaded = Columns.of(with.ask(described, described::getMetaData), Formats.TEXT);
    counted = new CopyIn(with, command, copy, zone).load(connection, loaded);
  }

  /** Sends at most {@code limit} more rows, or all if that is zero, and then the outcome. */
  void send(int limit) throws SQLException {
    with.transaction.requireHealthy();
    Columns shape = open();
    if (statement == null || (done && (rows == null || command.copy() != null))) {
      throw new SQLException("the portal cannot be run again", "55000");
    }
    if (rows == null || shape == null) {
      String tag = command.tag(counted);
      done = true;
      if (holdsTag && !with.client.isForbidden(zone)) {
        heldTag = tag;
        return;
      }
      try {
        with.client.deliver(zone, out -> out.complete(tag));
      } catch (FlowException denied) {
        if (statement.getConnection().getAutoCommit()) {
          throw new ResultWithheldException(denied);
        }
        throw denied;
      }
      return;
    }
    sendRows(
        shape,
        limit <= 0 || command.copy() != null ? Long.MAX_VALUE : limit,
        count -> done ? command.tag(count) : null);
  }

  /** As {@link #send}, for a FETCH. The rows are a cursor's, and have the label of its zone. */
  void fetch(Portal cursor, int limit) throws SQLException {
    with.transaction.requireHealthy();
    long wanted = Cursor.fetched(command.tokens()).rows();
    if (cursor.rows == null || counted == wanted) {
      with.replies.complete(command.tag(0));
      return;
    }
    Columns shape = requireNonNull(cursor.columns).in(formats);
    expected.require(shape);
    cursor.sendRows(
        shape,
        Math.min(wanted - counted, limit <= 0 ? Long.MAX_VALUE : limit),
        count -> {
          counted += count;
          return cursor.done || counted == wanted ? command.tag(count) : null;
        });
  }

  /** {@code tags} gives the outcome after so many rows, or null if more are to be asked for. */
  private void sendRows(Columns shape, long limit, LongFunction<@Nullable String> tags)
      throws SQLException {
    with.activity.begin(requireNonNull(statement), zone, with.settings.timeoutMillis());
    try {
      advance(() -> stream(requireNonNull(rows), shape, limit, tags));
    } finally {
      with.activity.end();
    }
  }

  /** Has {@link #send} leave out the outcome. */
  void holdTag() {
    holdsTag = true;
  }

  /** Call after the commit. */
  void sendHeldTag() throws SQLException {
    String tag = heldTag;
    try {
      if (tag != null) {
        with.client.deliver(zone, out -> out.complete(tag));
      }
    } catch (FlowException denied) {
      throw new ResultWithheldException(denied);
    }
  }

  /** Holds one chunk at a time, and checks each when it is sent, not when it was read. */
  private void stream(
      ResultSet source, Columns shape, long limit, LongFunction<@Nullable String> tags)
      throws SQLException {
    RelayedRows relayed = source.unwrap(RelayedRows.class);
    long[] sent = {0};
    var members = new MembersOfRows(sentBefore);
    do {
      RelayedRows.Chunk next = relayed.nextRows(limit - sent[0], CHUNK_BYTES);
      if (!next.last() && sent[0] + next.rows().size() < limit) {
        with.activity.requireNotCancelled();
        // Later portions hold about the same number of bytes, however wide the rows are.
        source.setFetchSize(
            (int)
                Math.min(
                    MAX_FETCH_ROWS, 1 + next.rows().size() * (long) FETCH_BYTES / next.bytes()));
      }
      List<byte[] @Nullable []> encoded = shape.encode(next.rows());
      done = next.last();
      with.client.deliver(
          zone,
          out -> {
            List<byte[] @Nullable []> chunk =
                next.stillConsenting(
                    encoded,
                    with.client.isPlain()
                        ? row -> with.client.remember(row.label())
                        : members::add);
            write(chunk, shape, out);
            sent[0] += chunk.size();
            if (done || sent[0] >= limit) {
              if (!with.client.isPlain()) {
                out.status(Labels.MEMBERS, members.encode());
              }
              conclude(tags.apply(sent[0]), out);
            }
          });
    } while (!done && sent[0] < limit);
    sentBefore += sent[0];
  }

  private void conclude(@Nullable String tag, Replies out) {
    if (command.copy() != null) {
      out.signal(Replies.Signal.COPY_DONE);
    }
    if (holdsTag) {
      heldTag = tag;
    } else if (tag != null) {
      out.complete(tag);
    } else {
      out.signal(Replies.Signal.SUSPENDED);
    }
  }

  private void write(List<byte[] @Nullable []> chunk, Columns shape, Replies out) {
    if (warning != null) {
      out.warning(warning.getSQLState(), String.valueOf(warning.getMessage()));
      warning = null;
    }
    Copy copy = command.copy();
    if (copy == null) {
      chunk.forEach(out::row);
      return;
    }
    if (!copying) {
      copying = true;
      copy.begin(out, shape);
    }
    chunk.forEach(row -> copy.row(out, row));
  }

  void close() throws SQLException {
    if (statement != null) {
      statement.close();
    }
  }
}
