package dev.pmesh.jdbc.internal.guard.plan;

import com.google.common.collect.ObjectArrays;
import dev.pmesh.sql.KeyRange;
import dev.pmesh.sql.Relation;
import dev.pmesh.sql.Sql;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A batch's values as one array for each parameter, so that one statement writes all its entries.
 * If the entries' labels or members differ, two more arrays follow with those.
 */
public record BatchArrays(Shape shape, List<Object[]> arrays) {
  /** So many entries of up to 1 KB fit into one statement. */
  public static final int PORTION = 4000;

  /** From so many entries on, a batch's own work outweighs that of a transaction around it. */
  public static final int LARGE = 200;

  private static final String ENTRY = "pmesh_entry";

  /** The arrays are copied whole, by the driver and by the server. */
  private static final int MAX_BYTES = 4 << 20;

  private static final int BYTES_PER_VALUE = 12;

  /**
   * What the statement's text depends on.
   *
   * @param casts for each untyped parameter, one to the type that the server gives it
   * @param apart whether each entry has a label and a member of its own
   */
  public record Shape(List<ArrayType> types, Map<Integer, String> casts, boolean apart) {
    Sql element(int number) {
      return Sql.of("(" + ENTRY + ".p" + number + casts.getOrDefault(number, "") + ")");
    }

    Sql label() {
      return apart ? Sql.concat(element(types.size() - 1), "::text") : WriteSql.LABEL;
    }

    Sql member() {
      return apart ? element(types.size()) : Sql.of("?::int8", -2);
    }

    /** The entries as a table. Its arrays are the guard's parameters after some other. */
    Sql from(WritePlan plan, int after) {
      List<Sql> arrays = new ArrayList<>();
      List<String> names = new ArrayList<>();
      for (int number = 1; number <= types.size(); number++) {
        // The subquery hides an array's length from the server, which then keeps one plan.
        arrays.add(Sql.of("(SELECT ?::" + types.get(number - 1).sent() + "[])", after - number));
        names.add("p" + number);
      }
      return Sql.builder()
          .add("(SELECT " + ENTRY + ".* FROM unnest(")
          .join(", ", arrays)
          .add(") " + ENTRY + " (" + String.join(", ", names) + ")")
          .add(plan.inserts() ? Sql.of("") : lock(plan))
          .add(" OFFSET 0) " + ENTRY)
          .build();
    }

    /**
     * Locks each entry's row in turn. The join may take rows in any order, and callers rely on that
     * of their entries to avoid deadlocks. An insert takes its rows in their order.
     */
    private Sql lock(WritePlan plan) {
      List<KeyRange.Bound> key = new ArrayList<>();
      for (KeyRange.Bound bound : Objects.requireNonNull(plan.range()).bounds()) {
        Sql given = value(bound);
        Sql value = given.parameters().isEmpty() ? given : element(given.parameters().get(0));
        key.add(new KeyRange.Bound(bound.column(), new KeyRange.OneOf(List.of(value))));
      }
      return Sql.concat(
          ", LATERAL (SELECT FROM " + plan.write().table().sqlName() + " r WHERE ",
          new KeyRange(key).predicate("r"),
          plan.deletes() ? " FOR UPDATE) locked" : " FOR NO KEY UPDATE) locked");
    }
  }

  private static Sql value(KeyRange.Bound single) {
    return ((KeyRange.OneOf) single.values()).values().get(0);
  }

  public BatchArrays with(Map<Integer, String> casts) {
    return new BatchArrays(new Shape(shape.types, casts, shape.apart), arrays);
  }

  /** Makes the arrays of one write's batches, unless these mostly have to be sent one by one. */
  public static final class Maker {
    /** Not one row for each entry, bad data, a broken constraint, or a type that does not fit. */
    private static final List<String> GIVES_WAY = List.of("21", "22", "23", "42");

    /** A miss wastes about as much as this many hits save. */
    private static final int MISS = 4;

    private static final int MAX_DEBT = 64;

    /** Batches that are too slow for their deadline try it about once in a hundred times. */
    private static final int RECOVERY = 10;

    /** By the types of the arrays, as the server has told them. */
    public final Map<List<ArrayType>, Map<Integer, String>> casts = new ConcurrentHashMap<>();

    private final int parameters;
    private final boolean possible;

    // These are mere hints, so races do no harm.
    private int debt;
    private int rest;
    private int mostInTime = PORTION;

    Maker(WritePlan plan) {
      Relation table = plan.write().table();
      KeyRange key = plan.inserts() || !plan.isSelfLabelled() ? null : plan.range();
      List<String> set = plan.isTriggered() ? table.columnNames() : plan.write().columns();
      parameters = plan.analysis().parameterCount();
      possible =
          plan.write().flat()
              && parameters > 0
              && Stream.ofNullable(key)
                  .flatMap(single -> single.bounds().stream().map(BatchArrays::value))
                  .allMatch(value -> value.text().equals("?") || value.parameters().isEmpty())
              // Whether a unique value is free depends on the order in which rows change.
              && !(plan.updates() && plan.table().mayClashIn(set))
              && !plan.wastesSequence()
              // A foreign key is checked at the end of a statement, and would find later entries.
              && !plan.table().neighbours().contains(List.of(table.schema(), table.name()));
    }

    /**
     * Null if they are too large, or a parameter has no one type that an array can have.
     *
     * @param own gives an entry's label and member, as {@link WriteSql} takes them
     */
    public @Nullable BatchArrays of(
        List<Entry> entries, boolean typedStrings, Function<Entry, Object[]> own) {
      if (!possible || entries.size() < 2) {
        return null;
      } else if (rest > 0) {
        rest--;
        return null;
      }
      List<ArrayType> types = new ArrayList<>();
      List<Object[]> arrays = new ArrayList<>();
      long bytes = 0;
      for (int number = 1; number <= parameters; number++) {
        ArrayType type = ArrayType.of(entries.get(0).values().get(number));
        if (type == null || (!typedStrings && type.sent().equals(ArrayType.VARCHAR.sent()))) {
          return null;
        }
        Object[] array = ObjectArrays.newArray(type.element, entries.size());
        for (int i = 0; i < array.length; i++) {
          Parameters.Value given = entries.get(i).values().get(number);
          Object value = given == null ? null : given.plain();
          bytes += BYTES_PER_VALUE + length(value);
          if (ArrayType.of(given) != type || bytes > MAX_BYTES) {
            return null;
          }
          array[i] = value == null || type.element.isInstance(value) ? value : value.toString();
        }
        types.add(type);
        arrays.add(array);
      }
      boolean apart = !entries.stream().allMatch(entries.get(0)::isLabelledLike);
      if (apart) {
        types.addAll(List.of(ArrayType.VARCHAR, ArrayType.INT8));
        List<Object[]> each = entries.stream().map(own).toList();
        arrays.add(each.stream().map(both -> both[0]).toArray(String[]::new));
        arrays.add(each.stream().map(both -> both[1]).toArray(Long[]::new));
      }
      return new BatchArrays(new Shape(types, Map.of(), apart), arrays);
    }

    /** Whether the entries must be written one by one to learn their counts or their own error. */
    public boolean givesWayAfter(SQLException error) {
      boolean gives = GIVES_WAY.stream().anyMatch(String.valueOf(error.getSQLState())::startsWith);
      if (gives) {
        rest = debt;
        debt = Math.min(debt + MISS, MAX_DEBT);
      }
      return gives;
    }

    public void noteHit() {
      debt = Math.max(0, debt - 1);
      mostInTime = Math.min(mostInTime + RECOVERY, PORTION);
    }

    /**
     * Whether so many entries are likely to meet the deadline of a write that commits by itself.
     */
    boolean endsInTime(int entries) {
      return entries <= mostInTime;
    }

    public void noteLate(int entries) {
      mostInTime = Math.max(LARGE, Math.min(mostInTime, entries / 2));
    }

    private static int length(@Nullable Object value) {
      return value instanceof String s ? s.length() : value instanceof byte[] b ? b.length : 0;
    }
  }
}
