package dev.pmesh.jdbc.internal.guard;

import java.lang.reflect.Method;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The generated keys of a batch: the guarded results of its entries, one after another. */
final class BatchKeys extends Facade {
  private final List<ResultSet> parts;
  private int current;
  private int row;

  BatchKeys(List<ResultSet> parts) {
    this.parts = parts;
  }

  @Override
  @Nullable Object call(Object proxy, Method method, Object[] arguments) throws SQLException {
    String name = method.getName();
    switch (name) {
      case "next" -> {
        boolean found = parts.get(current).next();
        while (!found && current < parts.size() - 1) {
          found = parts.get(++current).next();
        }
        row = found ? row + 1 : 0;
        return found;
      }
      case "getRow" -> {
        return row;
      }
      case "getType" -> {
        return ResultSet.TYPE_FORWARD_ONLY;
      }
      case "close" -> {
        for (ResultSet part : parts) {
          part.close();
        }
        return null;
      }
      default -> {
        if (!name.startsWith("get")
            && !List.of("wasNull", "findColumn", "isClosed").contains(name)) {
          throw unsupported("ResultSet." + name + " on a batch's keys");
        }
        return forward(parts.get(current), method, arguments);
      }
    }
  }
}
