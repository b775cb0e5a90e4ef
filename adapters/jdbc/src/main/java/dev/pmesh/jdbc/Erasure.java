package dev.pmesh.jdbc;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pmesh.jdbc.internal.guard.Tombstones;
import dev.pmesh.jdbc.internal.guard.Whose;
import dev.pmesh.jdbc.internal.store.Access;
import dev.pmesh.jdbc.internal.store.Effects;
import dev.pmesh.jdbc.internal.store.Installation;
import dev.pmesh.jdbc.internal.store.Queries;
import dev.pmesh.jdbc.internal.store.Schema;
import dev.pmesh.jdbc.internal.store.Slot;
import dev.pmesh.jdbc.internal.store.Sweeps;
import dev.pmesh.jdbc.internal.store.Table;
import dev.pmesh.policy.Consent;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Members;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Qualifier;
import dev.pmesh.protocol.audit.AuditEvent;
import dev.pmesh.sql.Analysis;
import dev.pmesh.sql.Analyzer;
import dev.pmesh.sql.Change;
import dev.pmesh.sql.KeyType;
import dev.pmesh.sql.Relation;
import dev.pmesh.sql.Sql;
import dev.pmesh.sql.UntraceableException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Finds and removes members' rows in the tables that a policy lists under {@code subjects}. It
 * leaves no tombstones, and removes those of their keys, which then read as absent. That is a
 * declassification, and its record is durable before the commit.
 */
public final class Erasure {
  private static final String TABLES =
      """
      SELECT nspname, relname FROM pmesh.tables JOIN pg_class c ON c.oid = rel
      JOIN pg_namespace n ON n.oid = relnamespace ORDER BY id""";

  private static final String LIST = "SELECT pmesh.list_erased(?, ?, ?, ?::text[])";

  private static final String BEHIND =
      """
      SELECT id FROM pmesh.tables JOIN unnest(?::int[], ?::text[]) given (id, col) USING (id)
      WHERE listed_late OR member_column IS DISTINCT FROM col OR id IN (SELECT id FROM pmesh.unswept())""";

  /** No index has them all. The first test is the cheaper one. */
  private static final String SPELLINGS =
      """
      SELECT DISTINCT id FROM (SELECT %s::text COLLATE "C" FROM %s) r (id)
      WHERE CASE WHEN strpos(lower(id), ?) > 0 THEN pmesh.member(id) = ? END""";

  /** A number's digits, or the first of a UUID. */
  private static final Pattern IN_EACH_SPELLING =
      Pattern.compile("-?(\\d+|\\p{XDigit}{8})(-[-\\p{XDigit}]{27})?");

  private final Connection operator;
  private final Policy policy;
  private final Schema schema;
  private final Map<Table, Whose> tables = new LinkedHashMap<>();

  /**
   * Finds those tables.
   *
   * @param operator an operator's connection to the primary, in auto-commit mode
   * @param policy the one in force, which for {@link #repeat} must have the members' choices
   * @throws SQLException if a table has no such column, or one that cannot hold ids
   */
  public Erasure(Connection operator, Policy policy) throws SQLException {
    this.operator = operator;
    this.policy = policy;
    Access access = Access.on(operator);
    this.schema = new Schema(Installation.read(access));
    Qualifier database = Qualifier.database(schema.database());
    for (List<String> name :
        access.list(TABLES, row -> List.of(row.getString(1), row.getString(2)))) {
      String column =
          Whose.named(policy, database.name(Relation.displayName(name.get(0), name.get(1))));
      if (!column.equals(Consent.NONE)) {
        Table table = schema.find(access, name.get(0), name.get(1)).orElseThrow();
        Whose whose = Whose.of(policy, table);
        if (whose == null) {
          throw new SQLException(
              "%s has no integer, uuid or text column %s, which the policy's subjects name"
                  .formatted(table.name(), column),
              "42703");
        }
        tables.put(table, whose);
      }
    }
  }

  /** The number of a member's rows in each table that has any. */
  public Map<String, Long> count(String member) throws SQLException {
    Map<String, Long> counts = new TreeMap<>();
    asOperator(() -> count(spellings(member, true)))
        .forEach((table, rows) -> counts.put(table.name(), rows));
    return counts;
  }

  /**
   * The other ids in these tables that stand for the same number, as {@code 007} does for 7. They
   * may be other members', so {@link #erase} leaves their rows.
   */
  public Set<String> lookalikes(String member) throws SQLException {
    return asOperator(() -> spellings(member, false));
  }

  /**
   * Erases a member, in one transaction. Cascades and triggers run as for any delete.
   *
   * @param who takes the decision, for the audit
   * @param audit makes a record durable, or throws
   * @return as {@link #count} did before
   */
  @CanIgnoreReturnValue
  public Map<String, Long> erase(String member, String who, Consumer<AuditEvent> audit)
      throws SQLException {
    list(new long[] {Members.refusalKey(member)}, new String[0]);
    return erase(asOperator(() -> spellings(member, true)), who, audit);
  }

  /** Whether a table may lack earlier erasures, so that {@link #repeat} is due. */
  public boolean isBehind() throws SQLException {
    return !Queries.run(operator, BEHIND, tableIds(), columns()).isEmpty();
  }

  /**
   * Erases all whom the policy in force knows as erased, as after a restore. It reads every row.
   * Guards refuse restored tables until then.
   */
  @CanIgnoreReturnValue
  public Map<String, Long> repeat(String who, Consumer<AuditEvent> audit) throws SQLException {
    if (!policy.choices().hasErasures()) {
      return Map.of();
    }
    list(policy.choices().erased().toArray(), columns());
    return Sweeps.run(Access.on(operator), tables.keySet(), () -> erase(erasedIds(), who, audit));
  }

  /** Tells the database whose rows must not come back past the guard. */
  private void list(long[] keys, String[] columns) throws SQLException {
    Locks.briefly(
        operator, () -> Queries.run(operator, LIST, keys, policy.edition(), tableIds(), columns));
    for (int id : tableIds()) {
      Locks.briefly(
          operator, "SELECT pmesh.await_inserts(" + id + ", " + (columns.length > 0) + ")");
    }
  }

  private int[] tableIds() {
    return tables.keySet().stream().mapToInt(Table::id).toArray();
  }

  private String[] columns() {
    return tables.values().stream().map(Whose::column).toArray(String[]::new);
  }

  private Set<String> erasedIds() throws SQLException {
    Set<String> ids = new TreeSet<>();
    for (Map.Entry<Table, Whose> each : tables.entrySet()) {
      Table table = each.getKey();
      String column = Sql.quote(each.getValue().column());
      String query =
          "SELECT "
              + column
              + "::text FROM "
              + table.relation().sqlName()
              + " WHERE "
              + column
              + " IS NOT NULL"
              + (isFiledByMember(table) && table.slot() == Slot.INTEGER
                  ? " UNION ALL SELECT slot::text FROM pmesh.tombstones WHERE tbl = " + table.id()
                  : "");
      ids.addAll(asOperator(() -> erasedAmong(query)));
    }
    return ids;
  }

  private Set<String> erasedAmong(String query) throws SQLException {
    Set<String> ids = new TreeSet<>();
    try (Statement scan = operator.createStatement()) {
      scan.setFetchSize(10_000);
      for (ResultSet rows = scan.executeQuery(query); rows.next(); ) {
        if (policy.consent().isErased(rows.getString(1))) {
          ids.add(rows.getString(1));
        }
      }
    }
    return ids;
  }

  private Map<String, Long> erase(Set<String> ids, String who, Consumer<AuditEvent> audit)
      throws SQLException {
    return asOperator(
        () -> {
          Map<Table, Long> counts = count(ids);
          List<String> deletes = new ArrayList<>();
          List<Object> values = new ArrayList<>();
          Map<String, Long> erased = new TreeMap<>();
          for (Table table : tables.keySet()) {
            List<String> labels = forget(table, ids);
            if (!labels.isEmpty()) {
              Label label = StoredLabel.parse(String.join(",", labels)).label().withoutSubjects();
              audit.accept(
                  new AuditEvent(
                      AuditEvent.Kind.DECLASSIFY,
                      label,
                      table.name(),
                      "erasure",
                      "erased a member's rows and tombstones",
                      policy.version(),
                      who,
                      List.of(),
                      counts.getOrDefault(table, 1L)));
            }
          }
          counts.forEach(
              (table, rows) -> {
                deletes.add("d" + deletes.size() + " AS (DELETE" + rowsOf(table) + ")");
                values.add(fitting(table, ids));
                erased.put(table.name(), rows);
              });
          if (!deletes.isEmpty()) {
            declare(counts.keySet());
            // As one statement, foreign keys between these rows need no order.
            Queries.run(
                operator, "WITH " + String.join(", ", deletes) + " SELECT 1", values.toArray());
            Declarations.end(operator, Declarations.id(operator));
          }
          return erased;
        });
  }

  private Map<Table, Long> count(Set<String> ids) throws SQLException {
    Map<Table, Long> counts = new LinkedHashMap<>();
    for (Table table : tables.keySet()) {
      String query = "SELECT count(*)" + rowsOf(table) + " HAVING count(*) > 0";
      for (String rows : Queries.run(operator, query, fitting(table, ids))) {
        counts.put(table, Long.valueOf(rows));
      }
    }
    return counts;
  }

  /** Removes their tombstones. Gives the labels of those and of their rows. */
  private List<String> forget(Table table, Set<String> ids) throws SQLException {
    String theirs =
        isFiledByMember(table)
            ? "slot = ANY (" + table.slot().ofEach(Sql.of(array(table))).text() + ")"
            : table.relation().primaryKey().isEmpty()
                ? "?::text[] IS NULL"
                : "EXISTS (SELECT"
                    + rowsOf(table)
                    + " AND "
                    + new Tombstones(table).isOf("r")
                    + ")";
    return Queries.run(
        operator,
        "WITH gone AS (DELETE FROM pmesh.tombstones g WHERE tbl = %d AND %s RETURNING label) SELECT label FROM gone UNION SELECT %s%s"
            .formatted(table.id(), theirs, StoredLabel.COLUMN, rowsOf(table)),
        fitting(table, ids),
        fitting(table, ids));
  }

  /** A trigger may copy what it deletes, so a table that one writes gets all that it could read. */
  private void declare(Set<Table> emptied) throws SQLException {
    Analyzer noViews = new Analyzer((in, name) -> Optional.empty());
    Effects effects = new Effects(schema, Access.on(operator), noViews, table -> {});
    Map<String, Label> labels = new TreeMap<>();
    try {
      for (Table table : emptied) {
        effects.follow(new Change(table.relation(), Analysis.Kind.DELETE, List.of()), true);
        labels.put(table.name(), Label.PUBLIC);
      }
    } catch (UntraceableException e) {
      throw new SQLException(e.getMessage(), e.sqlState(), e);
    }
    Label read = Label.PUBLIC;
    for (Effects.Source source : effects.all()) {
      Table table = source.table();
      String most = "SELECT high_water FROM pmesh.tables WHERE id = " + table.id();
      read = read.join(StoredLabel.parse(Queries.run(operator, most).get(0)).label());
      read =
          read.join(table.source(policy).orElse(Label.PUBLIC))
              .join(table.source(policy, source.columns()));
    }
    for (Map.Entry<Table, Effects.Manner> written : effects.written().entrySet()) {
      labels.put(
          written.getKey().name(), written.getValue() == Effects.Manner.ANY ? read : Label.PUBLIC);
    }
    Declarations.add(operator, Declarations.Kind.WRITE, labels);
  }

  private boolean isFiledByMember(Table table) {
    return table.slot() != Slot.SHARED
        && table.relation().primaryKey().indexOf(whose(table).column()) == 0;
  }

  /** The rows of the members in one parameter, as {@code r}, from FROM on. */
  private String rowsOf(Table table) {
    return " FROM %s r WHERE r.%s = ANY (%s)"
        .formatted(table.relation().sqlName(), Sql.quote(whose(table).column()), array(table));
  }

  private String array(Table table) {
    return switch (whose(table).type()) {
      case INTEGER -> "?::text[]::int8[]";
      case UUID -> "?::text[]::uuid[]";
      case CHAR -> "?::text[]::bpchar[]";
      default -> "?::text[]";
    };
  }

  private Object fitting(Table table, Set<String> ids) {
    return ids.stream().filter(whose(table)::isId).toArray(String[]::new);
  }

  private Whose whose(Table table) {
    return Objects.requireNonNull(tables.get(table));
  }

  /** The ids that have a member's key, or else the others in use that are the same number. */
  private Set<String> spellings(String member, boolean own) throws SQLException {
    long key = Members.refusalKey(member);
    String plain = Members.plain(member);
    Set<String> ids = new TreeSet<>(Set.of(member));
    if (own || !count(Set.of(plain)).isEmpty()) {
      ids.add(plain);
    }
    Matcher common = IN_EACH_SPELLING.matcher(plain);
    for (Table table : common.matches() ? tables.keySet() : Set.<Table>of()) {
      if (whose(table).type() == KeyType.TEXT || whose(table).type() == KeyType.CHAR) {
        String query =
            SPELLINGS.formatted(Sql.quote(whose(table).column()), table.relation().sqlName());
        ids.addAll(Queries.run(operator, query, common.group(1), Members.key(plain)));
      }
    }
    ids.removeIf(
        id ->
            (Members.isId(member) ? Members.isId(id) && Members.key(id) == key : id.equals(member))
                != own);
    return ids;
  }

  private <T> T asOperator(Queries.Work<T> work) throws SQLException {
    return Queries.inTransaction(
        operator,
        () -> {
          Queries.run(operator, "SET LOCAL pmesh.operator = on");
          return work.run();
        });
  }
}
