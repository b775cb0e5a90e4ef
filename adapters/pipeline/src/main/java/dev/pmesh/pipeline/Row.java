package dev.pmesh.pipeline;

import com.google.common.base.Preconditions;
import com.google.common.primitives.Primitives;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A row of a result. Its values have been checked, and their label has joined the zone that asked.
 *
 * <p>Booleans, numbers, {@code bytea} and {@code uuid} have their usual classes, and dates and
 * timestamps those of {@code java.time}. Every other type is a string, as PostgreSQL prints it.
 */
public final class Row {
  private final List<String> names;
  private final @Nullable Object[] values;

  Row(List<String> names, @Nullable Object[] values) {
    this.names = names;
    this.values = values;
  }

  public List<String> columns() {
    return Collections.unmodifiableList(names);
  }

  /** The value of a column, counted from 0. */
  public @Nullable Object get(int column) {
    return values[column];
  }

  /**
   * The value of the first column of that name.
   *
   * @throws IllegalArgumentException if there is none, or its value is of another class
   */
  public <T> @Nullable T get(String column, Class<T> type) {
    int at = names.indexOf(column);
    Preconditions.checkArgument(at >= 0, "no column %s is among %s", column, names);
    Object value = values[at];
    Class<T> boxed = Primitives.wrap(type);
    if (value != null && !boxed.isInstance(value)) {
      throw new IllegalArgumentException(
          "column %s holds a %s, not a %s"
              .formatted(column, value.getClass().getSimpleName(), type.getSimpleName()));
    }
    return boxed.cast(value);
  }

  @Override
  public String toString() {
    return Arrays.deepToString(values);
  }
}
