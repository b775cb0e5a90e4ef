package dev.pmesh.pipeline;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableBiMap;
import com.google.common.collect.ImmutableMap;
import io.netty.buffer.Unpooled;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.internal.buffer.BufferInternal;
import io.vertx.sqlclient.RowSet;
import io.vertx.sqlclient.Tuple;
import java.math.BigDecimal;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.temporal.Temporal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.Oid;
import org.postgresql.core.QueryExecutor;
import org.postgresql.util.PGobject;

/** The types that both drivers carry alike, so that a caller cannot tell which one it was given. */
final class Values {
  private static final ImmutableMap<String, Class<?>> CLASSES =
      ImmutableMap.<String, Class<?>>builder()
          .put("bool", Boolean.class)
          .put("int2", Short.class)
          .put("int4", Integer.class)
          .put("int8", Long.class)
          .put("float4", Float.class)
          .put("float8", Double.class)
          .put("numeric", BigDecimal.class)
          .put("varchar", String.class)
          .put("bytea", byte[].class)
          .put("uuid", UUID.class)
          .put("date", LocalDate.class)
          .put("timestamp", LocalDateTime.class)
          .put("timestamptz", OffsetDateTime.class)
          .buildOrThrow();
  private static final Map<Class<?>, String> TYPES = ImmutableBiMap.copyOf(CLASSES).inverse();
  private static final Set<String> READ_BY_DRIVER =
      Stream.concat(CLASSES.keySet().stream(), Stream.of("text", "bpchar"))
          .filter(type -> !type.equals("numeric")) // It fails on an infinite one.
          .collect(Collectors.toUnmodifiableSet());

  /** The JDBC driver's names for columns that a sequence fills. */
  private static final Map<String, String> SERIALS =
      Map.of("smallserial", "int2", "serial", "int4", "bigserial", "int8");

  private static final Set<Integer> NEVER_PRINTED =
      Set.of(
          Oid.INT2, Oid.INT4, Oid.INT8, Oid.FLOAT4, Oid.FLOAT8, Oid.NUMERIC, Oid.BYTEA, Oid.UUID);

  private Values() {}

  /** Whether a pipe takes them all. Once copied, none of them can change. */
  static boolean arePlain(List<@Nullable Object> values) {
    for (Object value : values) {
      if (value != null && !TYPES.containsKey(value.getClass())) {
        return false;
      }
    }
    return true;
  }

  /** The caller may fill an array with other data while its statement waits. */
  static List<@Nullable Object> copyOf(@Nullable Object[] values) {
    List<@Nullable Object> copy = new ArrayList<>(values.length);
    for (Object value : values) {
      copy.add(value instanceof byte[] bytes ? bytes.clone() : Times.asStored(value));
    }
    return copy;
  }

  /** Empty for null, whose type the server chooses. */
  static String typeOf(@Nullable Object plain) {
    String type = plain == null ? "" : requireNonNull(TYPES.get(plain.getClass()));
    return Times.isRemote(plain) ? "text::" + type : type;
  }

  static @Nullable Object toJdbc(@Nullable Object value) throws SQLException {
    if (!(value instanceof Temporal time && Times.isRemote(time))) {
      return value;
    }
    PGobject printed = new PGobject();
    printed.setType(requireNonNull(TYPES.get(time.getClass())));
    printed.setValue(Times.print(time));
    return printed;
  }

  static Tuple toDriver(List<@Nullable Object> plain) {
    @Nullable Object[] all = plain.toArray();
    for (int i = 0; i < all.length; i++) {
      if (all[i] instanceof byte[] bytes) {
        all[i] = BufferInternal.buffer(Unpooled.wrappedBuffer(bytes));
      } else if (all[i] instanceof Temporal time && Times.isRemote(time)) {
        all[i] = Times.print(time);
      }
    }
    return Tuple.wrap(all);
  }

  static boolean isReadByDriver(String type) {
    return READ_BY_DRIVER.contains(Ascii.toLowerCase(type));
  }

  /** The first so many columns of each row, which had these types before any was printed. */
  static List<Row> rows(RowSet<io.vertx.sqlclient.Row> found, int width, List<String> types) {
    List<String> names = found.columnsNames().subList(0, width);
    List<Row> rows = new ArrayList<>(found.size());
    for (io.vertx.sqlclient.Row row : found) {
      @Nullable Object[] values = new Object[width];
      for (int i = 0; i < width; i++) {
        Object value = row.getValue(i);
        if (value instanceof String text && types.get(i).equals("NUMERIC")) {
          value =
              Character.isDigit(text.charAt(text.length() - 1))
                  ? new BigDecimal(text)
                  : (Object) Double.valueOf(text);
        }
        values[i] = value instanceof Buffer bytes ? bytes.getBytes() : value;
      }
      rows.add(new Row(names, values));
    }
    return Collections.unmodifiableList(rows);
  }

  /** Else the JDBC driver prints arrays and times in its own way, once a statement is prepared. */
  static void askForText(BaseConnection driver) {
    QueryExecutor executor = driver.getQueryExecutor();
    executor.setBinaryReceiveOids(
        NEVER_PRINTED.stream().filter(executor::useBinaryForReceive).collect(Collectors.toSet()));
  }

  static List<Row> rows(ResultSet found, Consumer<List<String>> onTypes) throws SQLException {
    ResultSetMetaData columns = found.getMetaData();
    List<String> names = new ArrayList<>();
    List<String> types = new ArrayList<>();
    for (int i = 1; i <= columns.getColumnCount(); i++) {
      names.add(columns.getColumnLabel(i));
      String type = columns.getColumnTypeName(i);
      types.add(SERIALS.getOrDefault(type, type));
    }
    onTypes.accept(types);
    List<Row> rows = new ArrayList<>();
    while (found.next()) {
      @Nullable Object[] values = new Object[names.size()];
      for (int i = 0; i < values.length; i++) {
        values[i] = value(found, i + 1, types.get(i));
      }
      rows.add(new Row(names, values));
    }
    return Collections.unmodifiableList(rows);
  }

  private static @Nullable Object value(ResultSet row, int column, String type)
      throws SQLException {
    Class<?> known = CLASSES.get(type);
    if (known == null) {
      return row.getString(column);
    }
    if (Temporal.class.isAssignableFrom(known)) {
      String text = row.getString(column);
      return text == null ? null : Times.parse(text, known);
    }
    // No BigDecimal is NaN or infinite.
    return known == BigDecimal.class ? row.getObject(column) : row.getObject(column, known);
  }
}
