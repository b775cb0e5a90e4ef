package dev.pmesh.jdbc.guard;

import com.google.common.collect.ObjectArrays;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A batch's values, as one array for each parameter. */
record Entries(List<ArrayType> types, List<Object[]> arrays) {
  /** The arrays are copied whole, by the driver and by the server. */
  private static final int MAX_BYTES = 4 << 20;

  private static final int BYTES_PER_VALUE = 12;

  /** Null if they are too large, or a parameter has no one type that an array can have. */
  static @Nullable Entries of(List<Parameters> entries, int parameters) {
    List<ArrayType> types = new ArrayList<>();
    List<Object[]> arrays = new ArrayList<>();
    long bytes = 0;
    for (int number = 1; number <= parameters; number++) {
      ArrayType type = entries.get(0).arrayType(number);
      if (type == null) {
        return null;
      }
      Object[] array = ObjectArrays.newArray(type.element, entries.size());
      for (int i = 0; i < array.length; i++) {
        Object value = entries.get(i).plain(number);
        bytes += BYTES_PER_VALUE + length(value);
        if (entries.get(i).arrayType(number) != type || bytes > MAX_BYTES) {
          return null;
        }
        array[i] = value == null || type.element.isInstance(value) ? value : value.toString();
      }
      types.add(type);
      arrays.add(array);
    }
    return new Entries(types, arrays);
  }

  /** The guard's own parameters: those given, and then the arrays. */
  Object[] after(@Nullable Object... first) {
    return ObjectArrays.concat(first, arrays.toArray(), Object.class);
  }

  private static int length(@Nullable Object value) {
    return value instanceof String text ? text.length() : value instanceof byte[] b ? b.length : 0;
  }
}
