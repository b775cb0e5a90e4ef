package dev.pmesh.pipeline;

import static java.util.Objects.requireNonNull;

import dev.pmesh.sql.Sql;
import io.vertx.sqlclient.desc.ColumnDescriptor;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.StringJoiner;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.postgresql.core.NativeQuery;
import org.postgresql.core.Parser;
import org.postgresql.core.SqlCommand;
import org.postgresql.core.SqlCommandType;

/** A statement's text as Vert.x needs it, and what the pipes have learnt about it. */
final class Text {
  /** Where the statement goes in a frame. No column's name can hold it. */
  private static final String BARE = "\0";

  private static final String NO_ROW = "SELECT * FROM (" + BARE + "\n) q LIMIT 0";
  private static final int MAX_KNOWN = 16_384;
  private static final int MAX_TYPINGS = 64;
  private static final Set<SqlCommandType> WRITES =
      Set.of(SqlCommandType.INSERT, SqlCommandType.UPDATE, SqlCommandType.DELETE);
  private static final Pattern MAY_SKIP_ITS_ROW =
      Pattern.compile("(?i)\\b(NOTHING|WHERE|SELECT)\\b");

  private final @Nullable NativeQuery query;
  private final boolean append;
  private final @Nullable String onStandby;
  private final Map<List<String>, String> byTypes = new ConcurrentHashMap<>();

  /** Goes around the statement. */
  private volatile @Nullable String frame;

  private volatile List<String> columnTypes = List.of();

  private volatile long avoidedUntil = System.nanoTime();

  /** Only the loop uses it. */
  private int lockWaitsInARow;

  private Text(String sql) {
    this.query = parse(sql);
    this.onStandby = PlainLookup.onStandby(sql);
    this.append =
        query != null
            && query.command.getType() == SqlCommandType.INSERT
            && !MAY_SKIP_ITS_ROW.matcher(sql).find();
  }

  /** The texts that go to one database. */
  static final class Cache {
    private final Map<String, Text> known = new ConcurrentHashMap<>();

    Text of(String sql) {
      return remembered(known, MAX_KNOWN, sql, Text::new);
    }
  }

  private static <K, V> V remembered(Map<K, V> map, int most, K key, Function<K, V> maker) {
    V known = map.get(key);
    if (known == null && map.size() >= most) {
      map.clear();
    }
    return known != null ? known : map.computeIfAbsent(key, maker);
  }

  private static @Nullable NativeQuery parse(String sql) {
    try {
      List<NativeQuery> all = Parser.parseJdbcSql(sql, true, true, true, false, true);
      return all.size() == 1 ? all.get(0) : null;
    } catch (SQLException reportedByThePool) {
      return null;
    }
  }

  /** Whether it is one statement of so many parameters, and has not just waited for a lock. */
  boolean suitsAPipe(int parameters) {
    return query != null
        && query.bindPositions.length == parameters
        && System.nanoTime() - avoidedUntil >= 0;
  }

  void noteAnswer() {
    lockWaitsInARow = 0;
  }

  /** See {@link PlainLookup#onStandby}. */
  @Nullable String onStandby() {
    return onStandby;
  }

  boolean isAppend() {
    return append;
  }

  boolean isSelect() {
    return requireNonNull(query).command.getType() == SqlCommandType.SELECT;
  }

  boolean mayWriteAndReturn() {
    SqlCommand command = requireNonNull(query).command;
    return !isSelect()
        && (command.isReturningKeywordPresent() || !WRITES.contains(command.getType()));
  }

  /** Behind a table's lock, each run would hold up its pipe in turn. A busy row lets others by. */
  void heed(SQLException error) {
    if ("55P03".equals(error.getSQLState()) && ++lockWaitsInARow >= 3) {
      avoidedUntil = System.nanoTime() + TimeUnit.SECONDS.toNanos(1);
    }
  }

  /**
   * Casts each parameter to its value's type, as JDBC would send it. Vert.x alone takes the type
   * from the column, and cuts a {@code long} down to an {@code int} without a word.
   */
  String typedFor(List<@Nullable Object> values, boolean toDescribe) {
    return typedIn(toDescribe ? NO_ROW : frame, values);
  }

  /** The same for a query with the columns of one that is described. */
  String typedLike(Text described, List<@Nullable Object> values) {
    return typedIn(described.frame, values);
  }

  private String typedIn(@Nullable String around, List<@Nullable Object> values) {
    List<String> types = new ArrayList<>(values.size() + 1);
    for (Object value : values) {
      types.add(Values.typeOf(value));
    }
    types.add(Objects.requireNonNullElse(around, BARE));
    return remembered(byTypes, MAX_TYPINGS, types, this::typed);
  }

  /** The last of the types is the frame around the statement. */
  private String typed(List<String> types) {
    NativeQuery parsed = requireNonNull(query);
    StringBuilder text = new StringBuilder(parsed.nativeSql);
    for (int i = parsed.bindPositions.length - 1; i >= 0; i--) {
      if (!types.get(i).isEmpty()) {
        int at = parsed.bindPositions[i];
        text.insert(at + NativeQuery.bindName(i + 1).length(), "::" + types.get(i) + ")")
            .insert(at, '(');
      }
    }
    return types.get(types.size() - 1).replace(BARE, text);
  }

  /**
   * Until it is, a query is sent in a form that gives no row, whose answer is for {@link
   * #describe}.
   */
  boolean isDescribed() {
    return frame != null;
  }

  /**
   * Has the server print the columns that the driver cannot be trusted with. For some types it
   * gives null, and some values stop its decoder.
   */
  void describe(List<ColumnDescriptor> columns) {
    describe(columns, false);
  }

  /**
   * The same for a text that has no check of the schema.
   *
   * @param mayChange whether each printed column gets a null of its type, for {@link #hasTypes}
   */
  void describe(List<ColumnDescriptor> columns, boolean mayChange) {
    StringJoiner shown = new StringJoiner(", ", "SELECT ", " FROM (" + BARE + "\n) q");
    StringJoiner names = new StringJoiner(", ", "(", ")");
    List<String> found = columns.stream().map(ColumnDescriptor::typeName).toList();
    for (int i = 0; i < found.size(); i++) {
      String column =
          Values.isReadByDriver(found.get(i)) ? "@" : "CASE num_nulls(@) WHEN 0 THEN concat(@) END";
      shown.add(column.replace("@", "c" + i) + " AS " + Sql.quote(columns.get(i).name()));
      names.add("c" + i);
    }
    for (int i = 0; mayChange && i < found.size(); i++) {
      if (!Values.isReadByDriver(found.get(i))) {
        shown.add("CASE WHEN false THEN c" + i + " END");
      }
    }
    columnTypes = found;
    frame = found.stream().allMatch(Values::isReadByDriver) ? BARE : shown + names.toString();
  }

  /** A write cannot be tried out, so a run on the pool shows what it returns. */
  void noteReturned(List<String> types) {
    if (types.stream().allMatch(Values::isReadByDriver)) {
      columnTypes = types;
      frame = BARE;
    }
  }

  /** Whether an answer shows that its columns had these types before any was printed. */
  static boolean hasTypes(List<ColumnDescriptor> answer, List<String> types) {
    int witness = types.size();
    for (int i = 0; i < types.size(); i++) {
      int at = Values.isReadByDriver(types.get(i)) ? i : witness++;
      if (at >= answer.size() || !answer.get(at).typeName().equals(types.get(i))) {
        return false;
      }
    }
    return witness == answer.size();
  }

  /** Has it described again, as its columns may have changed. */
  void forget() {
    frame = null;
  }

  List<String> columnTypes() {
    return columnTypes;
  }
}
