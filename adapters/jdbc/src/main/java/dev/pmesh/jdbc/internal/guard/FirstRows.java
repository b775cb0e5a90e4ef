package dev.pmesh.jdbc.internal.guard;

import java.lang.reflect.Method;
import java.sql.ResultSet;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/**
 * The first rows of a write's result, which has more than the caller's limit. The driver cannot be
 * given that limit, since the guard needs the label of every row that was written. A limit of 0
 * hides the row of a {@code Lookup} that found none.
 */
final class FirstRows extends Facade {
  private final ResultSet all;
  private final int limit;

  FirstRows(ResultSet all, int limit) {
    this.all = all;
    this.limit = limit;
  }

  @Override
  @Nullable Object call(Object proxy, Method method, Object[] arguments) throws SQLException {
    return switch (method.getName()) {
      case "next" -> moveTo(position() + 1);
      case "previous" -> moveTo(position() - 1);
      case "last" -> moveTo(limit);
      case "relative" -> moveTo(position() + (Integer) arguments[0]);
      case "absolute" -> {
        long row = (Integer) arguments[0];
        yield moveTo(row < 0 ? limit + 1 + row : row);
      }
      case "isLast" -> limit > 0 && position() == limit;
      case "isBeforeFirst" -> all.isBeforeFirst() && limit > 0;
      case "isAfterLast" -> all.isAfterLast() && limit > 0;
      default -> forward(all, method, arguments);
    };
  }

  private long position() throws SQLException {
    return all.isAfterLast() ? limit + 1L : all.getRow();
  }

  private boolean moveTo(long row) throws SQLException {
    if (row > limit) {
      all.afterLast();
      return false;
    }
    return all.absolute((int) Math.max(0, row));
  }
}
