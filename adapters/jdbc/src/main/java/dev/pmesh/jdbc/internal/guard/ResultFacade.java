package dev.pmesh.jdbc.internal.guard;

import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.FlowException;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.jdbc.ResultWithheldException;
import dev.pmesh.jdbc.internal.guard.plan.Admitted;
import dev.pmesh.jdbc.internal.guard.plan.Stop;
import dev.pmesh.sql.Analysis;
import java.lang.reflect.Method;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A result's rows, without the guard's own column. Each move is a delivery, so a tightening stops a
 * result that was already fetched.
 */
final class ResultFacade extends Facade {
  private final Session session;
  private final Runner runner;
  private final StatementFacade owner;
  private final Statement statement;
  private final Outcome.Rows rows;
  private final ResultSet physical;
  private final int width;
  private @Nullable RowsRead read;
  private final boolean aboutTheSchema;

  /** Whether these are the rows of a write that has been committed. */
  private final boolean committed;

  /** Null for a query of no table that ran in no zone, whose result is anybody's. */
  private final @Nullable Author author;

  private @Nullable SQLWarning warning;

  /** What a call of {@code next} found that was then refused. Trying again must skip no row. */
  private @Nullable Boolean undelivered;

  ResultFacade(
      Session session,
      Runner runner,
      StatementFacade owner,
      Statement statement,
      Outcome.Rows rows,
      @Nullable Author author) {
    this.committed = rows.plan().writes() && session.transaction().isUntouched();
    this.owner = owner;
    this.author = author;
    this.warning = owner.warning();
    this.runner = runner;
    this.session = session;
    this.statement = statement;
    this.rows = rows;
    this.physical = rows.physical();
    this.width = rows.plan().width();
    this.aboutTheSchema = rows.plan().analysis().kind() == Analysis.Kind.SCHEMA_QUERY;
  }

  @Override
  @Nullable Object call(Object proxy, Method method, Object[] arguments) throws SQLException {
    try {
      return answer(method, arguments);
    } catch (FlowException denied) {
      if (committed) {
        throw new ResultWithheldException(denied);
      }
      throw denied;
    }
  }

  private @Nullable Object answer(Method method, Object[] arguments) throws SQLException {
    String name = method.getName();
    switch (name) {
      case "next",
          "nextRows",
          "previous",
          "first",
          "last",
          "absolute",
          "relative",
          "beforeFirst",
          "afterLast",
          "isBeforeFirst",
          "isAfterLast",
          "isFirst",
          "isLast",
          "getRow" -> {
        Object moved = move(method, arguments);
        while (rows.members() != null && lands(name, moved) && !consents()) {
          if (!name.equals("next") && !name.equals("previous")) {
            throw RowMembers.withdrawn(physical);
          }
          moved = move(method, arguments);
        }
        if (rows.members() != null && lands(name, moved)) {
          read().land(zone(), rows.members().admitted().label());
        } else if (read != null) {
          read.count(zone());
        }
        return moved;
      }
      case "close" -> {
        physical.close();
        owner.completed();
        return null;
      }
      case "getType" -> {
        return statement.getResultSetType();
      }
      case "getHoldability" -> {
        return statement.getResultSetHoldability();
      }
      case "wasNull", "getFetchSize" -> {
        passAuthor();
        return forward(physical, method, arguments);
      }
      case "isClosed",
          "getConcurrency",
          "setFetchSize",
          "getFetchDirection",
          "setFetchDirection" -> {
        return forward(physical, method, arguments);
      }
      case "findColumn" -> {
        passAuthor();
        owner.passHeading(rows.plan(), (String) arguments[0]);
        return column(arguments[0]);
      }
      case "getMetaData" -> {
        return Headings.of(
            Descriptions.columns(physical.getMetaData(), width),
            this::passAuthor,
            heading -> owner.passHeading(rows.plan(), heading));
      }
      case "getStatement" -> {
        return statement;
      }
      default -> {
        if (!name.startsWith("get") || arguments.length == 0) {
          throw unsupported("ResultSet." + name);
        }
        if (arguments[0] instanceof String) {
          // Also that there is no such column tells something.
          passAuthor();
        }
        int column = column(arguments[0]);
        if (author != null && rows.clearance().deliverAgain()) {
          author.passResult(session.readers().gate());
          if (rows.members() != null && !consents()) {
            throw RowMembers.withdrawn(physical);
          }
        }
        if (read != null) {
          read.read(zone());
        }
        Object value = Getters.get(physical, column, method, arguments);
        return aboutTheSchema
            ? session.visibleSchema().onPublicPath(physical, column, value)
            : value;
      }
    }
  }

  private void passAuthor() {
    Author.pass(author, session.readers().gate());
  }

  private @Nullable Object move(Method method, Object[] arguments) throws SQLException {
    Object moved;
    runner.fetching.lazySet(true);
    try {
      if (method.getName().equals("next")) {
        undelivered = undelivered != null ? undelivered : (Boolean) physical.next();
        moved = undelivered;
      } else if (method.getName().equals("nextRows")) {
        RowMembers members = rows.members();
        List<RowMembers.Named> held = new ArrayList<>();
        List<RelayedRows.Members> whose = new ArrayList<>();
        moved =
            Getters.chunk(
                physical,
                width,
                aboutTheSchema ? session.visibleSchema() : null,
                (Long) arguments[0],
                (Long) arguments[1],
                () ->
                    members == null
                        || (stillConsents()
                            && held.add(members.named())
                            && whose.add(members.admitted())),
                whose,
                () ->
                    members == null
                        ? new BitSet()
                        : members.withdrawnAmong(held, session.readers()));
      } else {
        moved = forward(physical, method, arguments);
      }
    } catch (SQLException e) {
      if (author != null) {
        author.passResult(session.readers().gate());
      }
      boolean newcomer = rows.members() != null && Admitted.UNCOUNTED.equals(e.getSQLState());
      throw session.explain(newcomer ? Stop.INPUT_ROSE.exception() : e, rows.plan());
    } finally {
      runner.fetching.lazySet(false);
    }
    // After the move, which may have waited for the server.
    if (author != null) {
      deliver();
      author.passResult(session.readers().gate());
    }
    undelivered = null;
    return moved;
  }

  private static boolean lands(String move, @Nullable Object moved) {
    return Boolean.TRUE.equals(moved) && !move.startsWith("is");
  }

  private RowsRead read() {
    if (read == null) {
      read = new RowsRead(rows.plan().footprint().origin());
    }
    return read;
  }

  private Zone zone() {
    return session.readers().gate().zone();
  }

  private boolean consents() throws SQLException {
    return Objects.requireNonNull(rows.members())
        .consent(session.readers(), rows.plan().footprint().origin());
  }

  /** For a row that may have been waited for, past the lease under which the choices were known. */
  private boolean stillConsents() throws SQLException {
    deliver();
    return consents();
  }

  private void deliver() throws SQLException {
    try {
      rows.clearance().deliver();
    } catch (BlockedException e) {
      if (session.transaction().hasWritten() && !session.transaction().isUntouched()) {
        session.transaction().reject();
      }
      throw e;
    }
  }

  @Override
  @Nullable SQLWarning warning() {
    return warning;
  }

  @Override
  void clearWarnings() {
    warning = null;
  }

  private int column(Object key) throws SQLException {
    int column = key instanceof String label ? physical.findColumn(label) : (Integer) key;
    if (column > width) {
      throw new SQLException("the result has no column " + key, "42703");
    }
    return column;
  }
}
