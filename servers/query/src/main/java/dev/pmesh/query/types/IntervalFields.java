package dev.pmesh.query.types;

import com.google.common.collect.Iterables;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.postgresql.core.Oid;

/** The fields to which an interval's type is limited. They decide what a bare number means. */
public final class IntervalFields {
  /** Each with its bit in the upper half of a modifier, as in PostgreSQL's datetime.h. */
  private static final List<Map.Entry<String, Integer>> BITS =
      List.of(
          Map.entry("year", 2),
          Map.entry("month", 1),
          Map.entry("day", 3),
          Map.entry("hour", 10),
          Map.entry("minute", 11),
          Map.entry("second", 12));

  private static final int ALL = 0x7fff;

  private IntervalFields() {}

  /**
   * The type in SQL, without its precision. Null unless it is such an interval, or an array of
   * them.
   */
  public static @Nullable String type(int oid, int modifier) {
    int range = modifier >> 16 & ALL;
    if ((oid != Oid.INTERVAL && oid != Oid.INTERVAL_ARRAY) || range == ALL) {
      return null;
    }
    List<String> fields =
        BITS.stream()
            .filter(field -> (range & 1 << field.getValue()) != 0)
            .map(Map.Entry::getKey)
            .toList();
    return "interval "
        + fields.get(0)
        + (fields.size() > 1 ? " to " + Iterables.getLast(fields) : "")
        + (oid == Oid.INTERVAL ? "" : "[]");
  }
}
