package dev.pmesh.jdbc.internal.guard;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pmesh.jdbc.internal.guard.plan.Entry;
import dev.pmesh.jdbc.internal.guard.plan.Footprint;
import dev.pmesh.jdbc.internal.guard.plan.Parameters;
import dev.pmesh.jdbc.internal.guard.plan.Plan;
import dev.pmesh.jdbc.internal.guard.plan.RowLabels;
import dev.pmesh.jdbc.internal.guard.plan.Stop;
import dev.pmesh.jdbc.internal.guard.plan.WriteSql;
import dev.pmesh.jdbc.internal.store.Database;
import dev.pmesh.jdbc.internal.store.Fingerprints;
import dev.pmesh.jdbc.internal.store.GuardRole;
import dev.pmesh.jdbc.internal.store.Queries;
import dev.pmesh.jdbc.internal.store.Queries.RowMapper;
import dev.pmesh.sql.Analysis.Kind;
import dev.pmesh.sql.Limits;
import dev.pmesh.sql.Sql;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.PGStatement;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.TransactionState;

/** Runs the driver's statements on behalf of one of the caller's, with that one's settings. */
final class Runner {
  private static final Parameters NONE = new Parameters();

  /** So much fits into a socket whose other end is not reading. */
  private static final int UNREAD_BYTES = 32 << 10;

  private final Connection physical;
  final Database database;
  final Encoder encoder;
  private final List<Statement> open = new ArrayList<>(2);
  private volatile @Nullable Statement running;
  private volatile @Nullable Commit committing;
  final AtomicBoolean fetching = new AtomicBoolean();
  int fetchSize;
  int maxRows;
  int timeoutSeconds;

  /** Whether the caller's results must scroll or outlive a commit, which no portion does. */
  boolean whole;

  /** Whether the server must parse each statement anew, however often it has run. */
  boolean unprepared;

  Runner(Connection physical, Database database) throws SQLException {
    this.encoder = new Encoder(physical.unwrap(BaseConnection.class));
    this.database = database;
    this.physical = physical;
  }

  /** Runs a statement whose whole result is fetched, and can be rewound. */
  PreparedStatement run(Sql sql, Parameters parameters, @Nullable Object... own)
      throws SQLException {
    return execute(buffered(sql), sql, parameters, own);
  }

  /**
   * Runs a statement and then its footprint's probe. A small probe shares the round trip. The
   * driver sends both before it reads, so with a large one it would wait for the server while that
   * waits to send the statement's rows.
   *
   * @param known the labels to which those of the probe are added
   */
  Answer probed(Sql sql, Plan plan, RowLabels known, Parameters values, Object... own)
      throws SQLException {
    Footprint footprint = plan.footprint();
    Sql probe = footprint.probe();
    long bytes = probe.text().length() + probe.parameters().stream().mapToLong(values::bytes).sum();
    boolean together =
        sql.parameters().size() + probe.parameters().size() <= Limits.PARAMETERS
            && bytes <= UNREAD_BYTES;
    String removal = database.lastRemoval();
    Sql all = together ? footprint.after(sql) : sql;
    Statement statement =
        plan.analysis().kind() != Kind.CREATE_TABLE_AS && !plan.writes()
            ? query(all, false, values)
            : run(all, values, own);
    ResultSet rows = statement.getResultSet();
    long count = statement.getLargeUpdateCount();
    String labels = together ? text(trailing(statement)) : probeAfter(removal, footprint, values);
    return new Answer(rows, count, known.addList(labels));
  }

  /** Runs one of the guard's statements, which the caller's timeout and cancellation also end. */
  void runOwn(Sql sql, Object... own) throws SQLException {
    try (PreparedStatement statement = physical.prepareStatement(sql.text())) {
      statement.setFetchSize(0);
      execute(statement, sql, NONE, own);
    }
  }

  /** As {@link #run}, for a {@link Commit}. */
  PreparedStatement commit(Sql sql, Parameters parameters, Object... own) throws SQLException {
    Commit commit = new Commit(physical, database);
    committing = commit;
    try {
      PreparedStatement statement = buffered(sql);
      bind(statement, sql, parameters, own);
      watch(statement);
      commit.run(statement, timeoutSeconds);
      return statement;
    } finally {
      committing = null;
    }
  }

  /**
   * The same for a {@link SelfCommit}. Behind a pooler the guard cannot see that one waits for its
   * table, but can limit that wait at no cost.
   */
  PreparedStatement commitImpatiently(Sql sql, Parameters parameters, Object... own)
      throws SQLException {
    return GuardRole.isPooled(physical)
        ? GuardRole.with(
            physical, "lock_timeout", WriteSql.PATIENCE, () -> commit(sql, parameters, own))
        : commit(sql, parameters, own);
  }

  /** As {@link #commit}, for a statement of the guard's. Gives its first value, if it has one. */
  @Nullable String commitOwn(Sql sql, Object... own) throws SQLException {
    int kept = open.size();
    try {
      ResultSet first = commit(sql, NONE, own).getResultSet();
      return first != null && first.next() ? first.getString(1) : null;
    } finally {
      if (open.size() > kept) {
        open.remove(kept).close();
      }
    }
  }

  interface Update {
    void run() throws SQLException;
  }

  /** If false, the update had a bearable error and changed nothing. */
  @CanIgnoreReturnValue
  boolean attempt(Update update, Predicate<SQLException> bearable) throws SQLException {
    boolean saves = !physical.getAutoCommit() || !isIdle();
    if (saves) {
      runOwn(Sql.of("SAVEPOINT pmesh_attempt"));
    }
    try {
      update.run();
    } catch (SQLException e) {
      if (!bearable.test(e)) {
        throw e;
      } else if (saves) {
        undoAttempt();
      }
      return false;
    }
    if (saves) {
      runOwn(Sql.of("RELEASE pmesh_attempt"));
    }
    return true;
  }

  private boolean isIdle() throws SQLException {
    return physical.unwrap(BaseConnection.class).getTransactionState() == TransactionState.IDLE;
  }

  /** As {@link #run}, with a savepoint in the same round trip. */
  ResultSet runAsAttempt(Sql sql, Parameters parameters, Object... own) throws SQLException {
    return trailing(
        run(
            Sql.concat("SAVEPOINT pmesh_attempt; ", sql, "; RELEASE pmesh_attempt"),
            parameters,
            own));
  }

  void undoAttempt() throws SQLException {
    runOwn(Sql.of("ROLLBACK TO pmesh_attempt"));
    runOwn(Sql.of("RELEASE pmesh_attempt"));
  }

  /** Runs the caller's query, with the caller's limit on rows. */
  PreparedStatement query(Sql sql, boolean streamed, Parameters parameters, Object... own)
      throws SQLException {
    PreparedStatement statement =
        streamed ? keep(physical.prepareStatement(sql.text())) : buffered(sql);
    statement.setFetchSize(streamed ? fetchSize : 0);
    statement.setMaxRows(maxRows);
    return execute(statement, sql, parameters, own);
  }

  /** Whether the caller wants rows in portions, which the driver does only in a transaction. */
  boolean streams() throws SQLException {
    return fetchSize > 0 && !whole && !physical.getAutoCommit();
  }

  /** Whether the driver quotes the names of the generated keys that are asked for. */
  boolean quotesKeys() throws SQLException {
    return physical.unwrap(BaseConnection.class).getQueryExecutor().getQuoteReturningIdentifiers();
  }

  /** The list of labels that a footprint's probe gives. */
  String probe(Footprint footprint, Parameters parameters) throws SQLException {
    try (PreparedStatement probe = physical.prepareStatement(footprint.probe().text())) {
      return text(execute(probe, footprint.probe(), parameters).getResultSet());
    }
  }

  /**
   * The same after a query. If that has committed, no lock has kept an erasure from taking its
   * rows' tombstones away since.
   *
   * @param removal what {@link Database#lastRemoval} gave before the query
   */
  String probeAfter(String removal, Footprint footprint, Parameters parameters)
      throws SQLException {
    if (!isIdle() || footprint.inputs().stream().allMatch(input -> input.range() == null)) {
      return probe(footprint, parameters);
    }
    Sql both = Sql.concat(footprint.probe(), "; " + QuerySender.REMOVAL);
    try (PreparedStatement probe = physical.prepareStatement(both.text())) {
      String labels = text(execute(probe, both, parameters).getResultSet());
      String now = text(trailing(probe));
      if (!now.equals(removal)) {
        database.noteRemoval(now);
        throw Stop.INPUT_ROSE.exception();
      }
      return labels;
    }
  }

  /** The result of a second statement. The first one's rows stay open. */
  static ResultSet trailing(Statement statement) throws SQLException {
    statement.getMoreResults(Statement.KEEP_CURRENT_RESULT);
    return statement.getResultSet();
  }

  static String text(ResultSet single) throws SQLException {
    single.next();
    return single.getString(1);
  }

  /** Counts rows that are all fetched, and rewinds them. */
  static int count(ResultSet rows) throws SQLException {
    rows.last();
    int count = rows.getRow();
    rows.beforeFirst();
    return count;
  }

  /**
   * Runs a statement once for each entry.
   *
   * @param returned is given each row that is returned
   */
  long[] batch(Sql sql, List<Entry> entries, Function<Entry, Object[]> own, RowMapper<?> returned)
      throws SQLException {
    // Unless it is to keep the rows, the driver counts none for a statement that returns some.
    try (PreparedStatement statement =
        physical.prepareStatement(sql.text(), Statement.RETURN_GENERATED_KEYS)) {
      for (Entry entry : entries) {
        bind(statement, sql, entry.values(), own.apply(entry));
        statement.addBatch();
      }
      watch(statement);
      long[] counts = statement.executeLargeBatch();
      for (ResultSet rows = statement.getGeneratedKeys(); rows.next(); ) {
        returned.map(rows);
      }
      return counts;
    }
  }

  /** A statement to ask about its columns and parameters, with the values known so far. */
  PreparedStatement describe(Sql sql, Parameters parameters) throws SQLException {
    PreparedStatement statement = keep(physical.prepareStatement(sql.text()));
    for (int i = 0; i < sql.parameters().size(); i++) {
      Parameters.Value value = parameters.get(sql.parameters().get(i));
      if (value != null) {
        Encoder.bind(value, statement, i + 1);
      }
    }
    return statement;
  }

  boolean commitWaitsForALock() {
    Commit commit = committing;
    return commit != null && commit.waitsForALock();
  }

  void cancel() throws SQLException {
    Statement statement = running;
    Commit commit = committing;
    if (commit != null) {
      commit.cancel();
    } else if (fetching.get()) {
      // The driver's statement counts as idle while its result waits for more rows.
      physical.unwrap(PGConnection.class).cancelQuery();
    } else if (statement != null) {
      statement.cancel();
    }
  }

  /** Closes the last execution's statements and results. */
  void release() throws SQLException {
    for (Statement statement : open) {
      statement.close();
    }
    open.clear();
  }

  private PreparedStatement buffered(Sql sql) throws SQLException {
    return keep(
        physical.prepareStatement(
            sql.text(), ResultSet.TYPE_SCROLL_INSENSITIVE, ResultSet.CONCUR_READ_ONLY));
  }

  private PreparedStatement keep(PreparedStatement statement) {
    open.add(statement);
    return statement;
  }

  @CanIgnoreReturnValue
  private PreparedStatement execute(
      PreparedStatement statement, Sql sql, Parameters parameters, @Nullable Object... own)
      throws SQLException {
    bind(statement, sql, parameters, own);
    watch(statement);
    statement.execute();
    Queries.requireReplicated(statement.getWarnings());
    Fingerprints.compareIfAsked(statement.getWarnings(), database.spare());
    return statement;
  }

  private void watch(Statement statement) throws SQLException {
    statement.setQueryTimeout(timeoutSeconds);
    if (unprepared) {
      statement.unwrap(PGStatement.class).setPrepareThreshold(0);
    }
    running = statement;
  }

  private static void bind(
      PreparedStatement statement, Sql sql, Parameters parameters, @Nullable Object[] own)
      throws SQLException {
    List<Integer> numbers = sql.parameters();
    for (int i = 0; i < numbers.size(); i++) {
      int number = numbers.get(i);
      Parameters.Value value = number > 0 ? parameters.get(number) : null;
      if (value != null) {
        Encoder.bind(value, statement, i + 1);
      } else if (number < 0) {
        Encoder.bind(own[-number - 1], statement, i + 1);
      } else {
        throw new SQLException("no value for parameter " + number, "22023");
      }
    }
  }
}
