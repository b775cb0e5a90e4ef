package dev.pmesh.jdbc.internal.store;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pmesh.jdbc.internal.store.Queries.RowMapper;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A way to run the mesh's own statements on the primary, outside any caller's transaction. */
public interface Access {
  /** None of these statements takes long, unless a lock or a missing standby holds it up. */
  int TIMEOUT_SECONDS = 10;

  /** Work on a connection in auto-commit mode. It may be run twice. */
  interface Task<T> {
    T run(Connection connection) throws SQLException;
  }

  @CanIgnoreReturnValue
  <T> T call(Task<T> task) throws SQLException;

  /** After how long each statement is cancelled. */
  default int timeoutSeconds() {
    return TIMEOUT_SECONDS;
  }

  /** The same way, for a caller with a timeout of its own, or with 0 for none. */
  default Access within(int seconds) {
    if (seconds == 0 || seconds >= timeoutSeconds()) {
      return this;
    }
    Access way = this;
    return new Access() {
      @Override
      public <T> T call(Task<T> task) throws SQLException {
        return way.call(task);
      }

      @Override
      public int timeoutSeconds() {
        return seconds;
      }
    };
  }

  /** The caller's open transaction, if a statement here may wait for one that waits for that. */
  default Optional<Access> caller() {
    return Optional.empty();
  }

  /** The same way, beside a caller's open transaction. */
  default Access beside(Access transaction) {
    Access way = this;
    return new Access() {
      @Override
      public <T> T call(Task<T> task) throws SQLException {
        return way.call(task);
      }

      @Override
      public int timeoutSeconds() {
        return way.timeoutSeconds();
      }

      @Override
      public Optional<Access> caller() {
        return Optional.of(transaction.within(timeoutSeconds()));
      }
    };
  }

  default <T> List<T> list(String sql, RowMapper<T> mapper, @Nullable Object... arguments)
      throws SQLException {
    return call(connection -> Queries.list(connection, timeoutSeconds(), sql, mapper, arguments));
  }

  /** The first column of each row, as text. */
  @CanIgnoreReturnValue
  default List<String> run(String sql, @Nullable Object... arguments) throws SQLException {
    return list(sql, row -> row.getString(1), arguments);
  }

  static Access on(Connection idle) {
    return new Access() {
      @Override
      public <T> T call(Task<T> task) throws SQLException {
        return task.run(idle);
      }
    };
  }
}
