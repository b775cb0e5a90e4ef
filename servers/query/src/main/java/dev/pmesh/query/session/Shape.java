package dev.pmesh.query.session;

import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The columns that a prepared statement first had. A driver asks for them once and decodes every
 * later result by them, so the statement must fail if a change of the schema gives it others.
 */
final class Shape {
  private @Nullable List<Map.Entry<String, Integer>> first;

  /** Fails if the columns differ from those of the first call. */
  void require(Columns columns) throws Changed {
    List<Map.Entry<String, Integer>> now =
        columns.described().stream().map(column -> Map.entry(column.name(), column.oid())).toList();
    if (first == null) {
      first = now;
    } else if (!first.equals(now)) {
      throw new Changed();
    }
  }

  /** PostgreSQL's own error, on which drivers prepare the statement again. */
  static final class Changed extends SQLException {
    static final String ROUTINE = "RevalidateCachedQuery";

    Changed() {
      super("cached plan must not change result type", "0A000");
    }
  }
}
