package dev.pmesh.jdbc.internal.guard;

import com.google.common.primitives.Ints;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pmesh.jdbc.internal.guard.plan.Parameters;
import dev.pmesh.jdbc.internal.guard.plan.Plan;
import dev.pmesh.jdbc.internal.store.GuardRole;
import dev.pmesh.sql.Rewrite;
import dev.pmesh.sql.Sql;
import dev.pmesh.weaver.libraries.AskedStatements;
import java.lang.reflect.Method;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A statement, prepared or not. */
final class StatementFacade extends Facade {
  private final Session session;
  private final ConnectionFacade owner;
  private final Connection physical;
  private final Connection connection;
  private final Runner runner;
  private final @Nullable String prepared;
  private final @Nullable Object preparedKeys;
  private final @Nullable Author preparer;

  /** Whether the prepared text may hold a value whose label nobody knows. */
  private final boolean unlabelled;

  private final int type;
  private final int holdability;
  private final Parameters parameters = new Parameters();
  private @Nullable Batch batch;
  private @Nullable ResultSet rows;
  private @Nullable ResultSet keys;
  private @Nullable Author executor;
  private @Nullable SQLWarning warning;
  private long count = -1;
  private boolean closesOnCompletion;
  private boolean closed;

  /** Who gave each setting that is not 0, if any did. */
  private @Nullable Map<Setting, Author> setters;

  private enum Setting {
    FETCH_SIZE,
    MAX_ROWS,
    TIMEOUT
  }

  StatementFacade(
      Session session,
      ConnectionFacade owner,
      Connection physical,
      Connection connection,
      @Nullable String prepared,
      @Nullable Object preparedKeys,
      int type,
      int holdability)
      throws SQLException {
    this.session = session;
    this.owner = owner;
    this.physical = physical;
    this.connection = connection;
    this.runner = owner.newRunner();
    this.prepared = prepared;
    this.preparedKeys = preparedKeys;
    this.preparer = prepared == null ? null : Author.now();
    this.unlabelled = prepared != null && preparer == null && Author.hasLiteral(prepared);
    this.type = type;
    this.holdability = holdability;
    runner.whole =
        type != ResultSet.TYPE_FORWARD_ONLY || holdability == ResultSet.HOLD_CURSORS_OVER_COMMIT;
  }

  @Override
  @Nullable Object call(Object proxy, Method method, Object[] arguments) throws SQLException {
    String name = method.getName();
    if (name.equals("close") || name.equals("isClosed")) {
      if (name.equals("close")) {
        close();
      }
      return closed;
    }
    if (closed) {
      throw new SQLException("the statement is closed", "55000");
    }
    if (method.getDeclaringClass() == PreparedStatement.class && name.startsWith("set")) {
      runner.encoder.set(parameters, method, arguments);
      return null;
    }
    return switch (name) {
      case "execute" -> execute((Statement) proxy, arguments);
      case "executeQuery" -> {
        if (!execute((Statement) proxy, arguments)) {
          throw new SQLException("the statement returned no rows", "02000");
        }
        yield rows;
      }
      case "executeUpdate" -> Ints.saturatedCast(update((Statement) proxy, arguments));
      case "executeLargeUpdate" -> update((Statement) proxy, arguments);
      case "executeBatch" ->
          Arrays.stream(executeBatch((Statement) proxy)).mapToInt(Ints::saturatedCast).toArray();
      case "executeLargeBatch" -> executeBatch((Statement) proxy);
      case "getResultSet" -> rows;
      case "getGeneratedKeys" ->
          keys != null ? keys : Descriptions.value(session.visibleSchema().nothing());
      case "getUpdateCount" -> Ints.saturatedCast(count());
      case "getLargeUpdateCount" -> count();
      case "getMoreResults" -> {
        boolean kept = arguments.length > 0 && arguments[0].equals(Statement.KEEP_CURRENT_RESULT);
        if (rows != null && !kept) {
          rows.close();
        }
        rows = null;
        count = -1;
        yield false;
      }
      case "getMetaData", "getParameterMetaData" -> describe(name.equals("getMetaData"));
      case "getConnection" -> connection;
      case "getFetchSize" -> read(Setting.FETCH_SIZE, runner.fetchSize);
      case "getMaxRows" -> read(Setting.MAX_ROWS, runner.maxRows);
      case "getLargeMaxRows" -> (long) read(Setting.MAX_ROWS, runner.maxRows);
      case "getQueryTimeout" -> read(Setting.TIMEOUT, runner.timeoutSeconds);
      case "getMaxFieldSize" -> 0;
      case "getFetchDirection" -> ResultSet.FETCH_FORWARD;
      case "getResultSetType" -> type;
      case "getResultSetConcurrency" -> ResultSet.CONCUR_READ_ONLY;
      case "getResultSetHoldability" -> holdability;
      case "isPoolable" -> false;
      case "isCloseOnCompletion" -> closesOnCompletion;
      default -> {
        adjust(name, arguments);
        yield null;
      }
    };
  }

  @Override
  @Nullable SQLWarning warning() {
    return warning;
  }

  @Override
  void clearWarnings() {
    warning = null;
  }

  /** Call when the caller closes one of its results. */
  void completed() throws SQLException {
    if (closesOnCompletion) {
      close();
    }
  }

  private void close() throws SQLException {
    closed = true;
    reset();
  }

  private long count() {
    if (executor != null && count >= 0) {
      executor.passResult(session.readers().gate());
    }
    return count;
  }

  private int set(Setting setting, Object[] arguments) throws SQLException {
    int value = size(arguments);
    Author setter = value == 0 ? null : Author.now();
    if (setter != null) {
      setters = setters == null ? new EnumMap<>(Setting.class) : setters;
      setters.put(setting, setter);
    } else if (setters != null) {
      setters.remove(setting);
    }
    return value;
  }

  @CanIgnoreReturnValue
  private int read(Setting setting, int value) {
    Author.pass(setters == null ? null : setters.get(setting), session.readers().gate());
    return value;
  }

  /** Call before a column's heading becomes visible, which the prepared text may have made up. */
  void passHeading(Plan plan, String heading) {
    if (prepared != null && preparer != null && Headings.isMadeUp(heading, plan, prepared)) {
      Author.pass(preparer, session.readers().gate());
    }
  }

  private void adjust(String name, Object[] arguments) throws SQLException {
    switch (name) {
      case "addBatch" -> {
        batch = batch == null ? new Batch(session, runner) : batch;
        batch.add(text(arguments), parameters.copy());
      }
      case "clearBatch" -> batch = null;
      case "clearParameters" -> parameters.clear();
      case "closeOnCompletion" -> closesOnCompletion = true;
      case "setMaxFieldSize" -> {
        if (size(arguments) > 0) {
          throw unsupported("a limit on the size of a field");
        }
      }
      case "cancel" -> runner.cancel();
      case "setFetchSize" -> runner.fetchSize = set(Setting.FETCH_SIZE, arguments);
      case "setMaxRows", "setLargeMaxRows" -> runner.maxRows = set(Setting.MAX_ROWS, arguments);
      case "setQueryTimeout" -> runner.timeoutSeconds = set(Setting.TIMEOUT, arguments);
      case "setFetchDirection", "setPoolable", "setEscapeProcessing" -> {}
      default -> throw unsupported("Statement." + name);
    }
  }

  private boolean execute(Statement self, Object[] arguments) throws SQLException {
    reset();
    String sql = text(arguments);
    Object wanted = arguments.length == 2 ? arguments[1] : preparedKeys;
    String returning;
    Outcome outcome;
    try {
      begin();
      returning = wanted == null ? null : GeneratedKeys.returning(session, sql, wanted);
      outcome = session.execute(returning == null ? sql : returning, parameters);
    } catch (SQLException | RuntimeException e) {
      session.reject(e);
      throw e;
    } finally {
      session.given().raiseWriter();
    }
    executor = Author.now();
    warning = outcome.warning();
    ResultSet guarded =
        guard(self, returning == null ? outcome.limitedTo(runner.maxRows) : outcome);
    keys = returning != null ? guarded : null;
    rows = returning != null ? null : guarded;
    count = rows == null ? outcome.count() : -1;
    return rows != null;
  }

  private void begin() throws SQLException {
    session.workFor(runner);
    owner.resetTimeZoneIfOver();
    read(Setting.MAX_ROWS, runner.maxRows);
    if (preparer != null
        && prepared != null
        && preparer.mayHaveToldIn(prepared)
        && !AskedStatements.include(prepared)) {
      preparer.passResult(session.readers().gate());
    } else if (unlabelled
        && !AskedStatements.include(Objects.requireNonNull(prepared))
        && session.planned(prepared, (plans, plan) -> !plan.isQueryOfNoTable())) {
      session
          .readers()
          .requireObserved(
              "a text with a literal was prepared outside one; prepare it in a zone, or use parameters");
    }
  }

  private @Nullable ResultSet guard(Statement self, Outcome outcome) {
    Outcome.Rows result = outcome.rows();
    return result == null
        ? null
        : new ResultFacade(session, runner, this, self, result, executor).as(RelayedRows.class);
  }

  private long update(Statement self, Object[] arguments) throws SQLException {
    if (execute(self, arguments)) {
      throw new SQLException("the statement returned rows", "0100E");
    }
    return count;
  }

  private long[] executeBatch(Statement self) throws SQLException {
    reset();
    Batch entries = batch;
    batch = null;
    if (entries == null) {
      return new long[0];
    }
    long[] counts;
    try {
      begin();
      String returning =
          prepared == null || preparedKeys == null
              ? null
              : GeneratedKeys.returning(session, prepared, preparedKeys);
      if (returning != null) {
        entries.returnKeysBy(returning);
      }
      counts = entries.run();
    } catch (SQLException | RuntimeException e) {
      session.reject(e);
      throw e;
    } finally {
      session.given().raiseWriter();
    }
    if (!entries.keys().isEmpty()) {
      executor = Author.now();
      List<ResultSet> parts = entries.keys().stream().map(entry -> guard(self, entry)).toList();
      keys = new BatchKeys(parts).as(ResultSet.class);
    }
    return counts;
  }

  private @Nullable Object describe(boolean columns) throws SQLException {
    passText();
    try {
      return describeTraced(columns);
    } catch (SQLException e) {
      if (prepared != null && session.untraced().takes(prepared, e)) {
        return session.untraced().describe(prepared, parameters, columns);
      }
      throw e;
    }
  }

  private @Nullable Object describeTraced(boolean columns) throws SQLException {
    session.workFor(runner);
    owner.resetTimeZoneIfOver();
    return session
        .<Optional<Object>>planned(
            Objects.requireNonNull(prepared),
            (plans, plan) -> {
              session.requireListedTypes(plans, parameters);
              session.awaitReplayIfIdle();
              // The driver does not count a description as a statement that can be cancelled.
              runner.fetching.set(true);
              try {
                Optional<Object> description =
                    GuardRole.during(physical, () -> describe(plan, columns));
                session.requireFresh(plan);
                OwnTables.checkNames(session.readers(), plan);
                return description;
              } finally {
                runner.fetching.set(false);
              }
            })
        .orElse(null);
  }

  private void passText() {
    if (preparer != null && prepared != null && preparer.mayHaveToldIn(prepared)) {
      preparer.passResult(session.readers().gate());
    }
  }

  private Optional<Object> describe(Plan plan, boolean columns) throws SQLException {
    Sql sql = plan.analysis().render(Rewrite.NONE);
    PreparedStatement statement = runner.describe(sql, parameters);
    return Optional.ofNullable(
        columns
            ? Headings.of(
                Descriptions.columns(
                    plan.width() == 0 ? null : statement.getMetaData(), plan.width()),
                this::passText,
                heading -> passHeading(plan, heading))
            : Descriptions.parameters(
                statement.getParameterMetaData(), plan.analysis().parameterCount(), sql));
  }

  private String text(Object[] arguments) throws SQLException {
    if (prepared != null && arguments.length > 0) {
      throw new SQLException("a prepared statement takes no other SQL", "42809");
    }
    return prepared != null ? prepared : (String) arguments[0];
  }

  private void reset() throws SQLException {
    rows = null;
    keys = null;
    executor = null;
    warning = null;
    count = -1;
    runner.release();
  }

  private static int size(Object[] arguments) throws SQLException {
    long size = ((Number) arguments[0]).longValue();
    if (size < 0) {
      throw new SQLException("the value must not be negative", "22023");
    }
    return Ints.saturatedCast(size);
  }
}
