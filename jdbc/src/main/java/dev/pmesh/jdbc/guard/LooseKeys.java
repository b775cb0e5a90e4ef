package dev.pmesh.jdbc.guard;

import dev.pmesh.sql.Column;
import dev.pmesh.sql.KeyRange;
import dev.pmesh.sql.Sql;
import java.sql.Types;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.postgresql.util.PGTimestamp;
import org.postgresql.util.PGobject;

/** Finds a parameter that stands for one key, but whose type can make it equal several. */
final class LooseKeys {
  private final List<Use> uses = new ArrayList<>();

  /** It is alone if it is all that an integer column is compared with. */
  private record Use(int parameter, Column column, boolean alone) {}

  LooseKeys(List<Input> inputs) {
    for (Input input : inputs) {
      KeyRange range = input.range();
      for (KeyRange.Bound bound : range == null ? List.<KeyRange.Bound>of() : range.bounds()) {
        if (bound.values() instanceof KeyRange.OneOf listed) {
          input.table().relation().columns().stream()
              .filter(column -> column.name().equals(bound.column()))
              .forEach(column -> add(column, listed.values()));
        }
      }
    }
  }

  private void add(Column column, List<Sql> values) {
    boolean alone = column.isInteger() && values.size() == 1 && values.get(0).text().equals("?");
    for (Sql value : values) {
      value.parameters().forEach(number -> uses.add(new Use(number, column, alone)));
    }
  }

  boolean anyIn(Parameters parameters) {
    for (Use use : uses) {
      String type = parameters.declaredType(use.parameter);
      if (type != null
          && use.column.isBlurredBy(type)
          && !(use.alone && parameters.isSmallDouble(use.parameter))) {
        return true;
      }
    }
    return false;
  }

  /** The type that the driver declares for a setter's arguments, or null if it blurs no key. */
  static @Nullable String declaredType(String setter, Object[] arguments) {
    Object value = arguments[1];
    Object code = setter.equals("setNull") ? value : arguments.length > 2 ? arguments[2] : null;
    if (value instanceof PGobject typed) {
      return Objects.requireNonNullElse(typed.getType(), "");
    }
    if (code instanceof Integer type && (setter.equals("setObject") || setter.equals("setNull"))) {
      if (type != Types.OTHER && type != Types.TIMESTAMP) {
        return switch (type) {
          case Types.REAL, Types.FLOAT, Types.DOUBLE -> "float8";
          case Types.CHAR -> "bpchar";
          case Types.TIMESTAMP_WITH_TIMEZONE -> "timestamptz";
          default -> null;
        };
      }
    }
    if (value instanceof Double || value instanceof Float) {
      return "float8";
    }
    return value instanceof OffsetDateTime || value instanceof PGTimestamp ? "timestamptz" : null;
  }
}
