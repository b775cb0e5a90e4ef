package dev.pmesh.jdbc.internal.guard;

import dev.pmesh.jdbc.internal.store.GuardRole;
import dev.pmesh.sql.Sql;
import java.lang.reflect.Method;
import java.sql.Array;
import java.sql.Blob;
import java.sql.Clob;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.ParameterMetaData;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.util.Objects;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.postgresql.jdbc.PgResultSetMetaData;

/** Metadata and arrays. They need no check, but the driver's own lead back to its connection. */
final class Descriptions {
  private Descriptions() {}

  static DatabaseMetaData database(Connection taken, VisibleSchema visible, Connection guarded)
      throws SQLException {
    DatabaseMetaData physical = taken.getMetaData();
    return new Detached(physical) {
      @Override
      @Nullable Object call(Object proxy, Method method, Object[] arguments) throws SQLException {
        return switch (method.getName()) {
          case "getConnection" -> guarded;
          case "supportsResultSetConcurrency" ->
              arguments[1].equals(ResultSet.CONCUR_READ_ONLY)
                  && physical.supportsResultSetType((Integer) arguments[0]);
          case "supportsStoredProcedures", "supportsRefCursors", "supportsMultipleResultSets" ->
              false;
          case "getIndexInfo" -> throw unsupported("getIndexInfo, which counts rows,");
          default ->
              value(
                  method.getReturnType() == ResultSet.class
                      ? GuardRole.during(taken, () -> list(method, arguments))
                      : forward(physical, method, arguments));
        };
      }

      private ResultSet list(Method method, Object[] arguments) throws SQLException {
        ResultSet found = (ResultSet) Objects.requireNonNull(forward(physical, method, arguments));
        return method.getName().equals("getColumns")
            ? visible.columns(physical, found, arguments)
            : visible.rows(found);
      }
    }.as(DatabaseMetaData.class);
  }

  static @Nullable ResultSetMetaData columns(@Nullable ResultSetMetaData physical, int width)
      throws SQLException {
    return physical == null
        ? null
        : new Renumbered(physical, Math.min(width, physical.getColumnCount()), column -> column)
            .as(RelayedColumns.class);
  }

  static ParameterMetaData parameters(ParameterMetaData physical, int count, Sql sql) {
    return new Renumbered(physical, count, number -> sql.parameters().indexOf(number) + 1)
        .as(ParameterMetaData.class);
  }

  /** Anything that the driver returns, made safe to hand on. */
  static @Nullable Object value(@Nullable Object value) {
    if (value instanceof Array array) {
      return new Detached(array).as(Array.class);
    }
    if (value instanceof ResultSet rows) {
      return new Detached(rows).as(ResultSet.class);
    }
    return value;
  }

  /** The driver's public methods give only names, for which they query the catalog. */
  private static Method driversField() {
    try {
      Method field = PgResultSetMetaData.class.getDeclaredMethod("getField", int.class);
      field.setAccessible(true);
      return field;
    } catch (NoSuchMethodException e) {
      throw new LinkageError("this version of the driver hides its fields", e);
    }
  }

  private static class Detached extends Facade {
    private final Object physical;

    Detached(Object physical) {
      this.physical = physical;
    }

    @Override
    @Nullable Object call(Object proxy, Method method, Object[] arguments) throws SQLException {
      if (method.getName().equals("getStatement")) {
        return null;
      }
      Object result = forward(physical, method, arguments);
      if (result instanceof Blob || result instanceof Clob) {
        throw unsupported("a large object");
      }
      return value(result);
    }

    /** The driver binds an array that is not its own by this text. */
    @Override
    public String toString() {
      return physical.toString();
    }
  }

  /** Metadata of the caller's columns or parameters, among those of the statement that runs. */
  private static final class Renumbered extends Facade {
    private final Object physical;
    private final int count;
    private final IntUnaryOperator position;

    Renumbered(Object physical, int count, IntUnaryOperator position) {
      this.physical = physical;
      this.count = count;
      this.position = position;
    }

    @Override
    @Nullable Object call(Object proxy, Method method, Object[] arguments) throws SQLException {
      if (arguments.length == 0) {
        return count;
      }
      int number = (Integer) arguments[0];
      if (number > count) {
        throw new SQLException(number + " is out of range", "22023");
      }
      return forward(
          physical,
          method.getDeclaringClass() == RelayedColumns.class ? driversField() : method,
          position.applyAsInt(number));
    }
  }
}
