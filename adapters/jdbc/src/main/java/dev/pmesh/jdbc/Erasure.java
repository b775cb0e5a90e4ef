package dev.pmesh.jdbc;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Sets;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pmesh.enforcer.spi.Registry;
import dev.pmesh.jdbc.internal.guard.plan.Tombstones;
import dev.pmesh.jdbc.internal.guard.plan.Whose;
import dev.pmesh.jdbc.internal.store.Access;
import dev.pmesh.jdbc.internal.store.Control;
import dev.pmesh.jdbc.internal.store.Copies;
import dev.pmesh.jdbc.internal.store.Effects;
import dev.pmesh.jdbc.internal.store.HighWater;
import dev.pmesh.jdbc.internal.store.Installation;
import dev.pmesh.jdbc.internal.store.Queries;
import dev.pmesh.jdbc.internal.store.RestoreToken;
import dev.pmesh.jdbc.internal.store.Schema;
import dev.pmesh.jdbc.internal.store.Slot;
import dev.pmesh.jdbc.internal.store.Sweeps;
import dev.pmesh.jdbc.internal.store.Table;
import dev.pmesh.policy.Consent;
import dev.pmesh.policy.Kind;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Members;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Qualifier;
import dev.pmesh.policy.internal.review.Stock;
import dev.pmesh.protocol.audit.AuditEvent;
import dev.pmesh.protocol.internal.link.Inventory;
import dev.pmesh.sql.Analysis;
import dev.pmesh.sql.Analyzer;
import dev.pmesh.sql.Change;
import dev.pmesh.sql.KeyType;
import dev.pmesh.sql.Sql;
import dev.pmesh.sql.UntraceableException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds and removes members' rows in the tables that a policy lists under {@code subjects}, and in
 * the copies that guards have made of those. It leaves no tombstones, and removes those of their
 * keys, which then read as absent. That is a declassification, and its record is durable before the
 * commit.
 */
public final class Erasure {
  /** A trigger may copy what is deleted to another table, whose own triggers may do so again. */
  private static final int ROUNDS = 10;

  /** So many failed transactions may go into finding the members whose rows cannot be deleted. */
  private static final int MOST_SPLITS = 200;

  /** The classes of SQLSTATE that some rows cause: bad data, a constraint, or a trigger's RAISE. */
  private static final Pattern OF_SOME_ROWS = Pattern.compile("(22|23|P0)...");

  private static final String UNVEIL =
      "SELECT string_agg(pmesh.unveil(rel), ';') FROM unnest(?::int8[]::oid[]) rel";

  private static final String LIST = "SELECT pmesh.list_erased(?, ?, ?, ?::text[])";

  private static final String BEHIND =
      """
      SELECT id FROM pmesh.tables JOIN unnest(?::int[], ?::text[]) given (id, col) USING (id)
      WHERE listed_late OR member_column IS DISTINCT FROM col OR id IN (SELECT id FROM pmesh.unswept())""";

  /**
   * No index has the numbers and UUIDs that are not written plainly. The cheap tests come first.
   */
  private static final String SPELLINGS =
      """
      SELECT DISTINCT id FROM (SELECT %s::text COLLATE "C" FROM %s) r (id)
      WHERE CASE WHEN strpos(lower(id), ?) > 0 AND id ~ '^[+0].|^-0|[.]0+$|^[-0-9A-Fa-f]{32,36}$'
        AND id !~ '^[0-9a-f]{8}-[-0-9a-f]{27}$' THEN pmesh.member(id) = ANY (?::int8[]) END""";

  private static final String WITH_TOMBSTONES =
      "SELECT id FROM unnest(?::int[]) id WHERE EXISTS (SELECT FROM pmesh.tombstones WHERE tbl = id)";

  /** A number's digits, or the first of a UUID. */
  private static final Pattern IN_EACH_SPELLING =
      Pattern.compile("-?(\\d+|\\p{XDigit}{8})(-[-\\p{XDigit}]{27})?");

  private final Connection operator;
  private final Policy policy;
  private final @Nullable Registry registry;
  private final Schema schema;
  private final ListedTables listed;

  /** The listed tables, and then their copies. */
  private final Map<Table, Whose> tables = new LinkedHashMap<>();

  /** A sentence for each table that may have a member's data in other rows than hers. */
  private final List<String> gaps = new ArrayList<>();

  /** Those of the last set of ids that a column of each type can hold. */
  private final Map<KeyType, String[]> fitting = new EnumMap<>(KeyType.class);

  private Set<String> fitted = Set.of();

  /** Some rows may be left. All the others are erased, and that is committed. */
  public static final class IncompleteException extends SQLException {
    private static final long serialVersionUID = 1;

    private final ImmutableMap<String, Long> erased;

    private IncompleteException(Collection<String> problems, Map<String, Long> erased) {
      super(String.join("; ", problems), "55000");
      this.erased = ImmutableMap.copyOf(erased);
    }

    /** The number of rows that did go, by table. */
    public Map<String, Long> erased() {
      return erased;
    }
  }

  /** The rows that went, why each table that still has some does, and other doubts. */
  private record Outcome(Map<String, Long> erased, Map<Table, String> left, List<String> others) {}

  /**
   * Finds those tables.
   *
   * @param operator an operator's connection to the primary, in auto-commit mode
   * @param policy the one in force, which for {@link #repeat} must have the members' choices
   */
  public Erasure(Connection operator, Policy policy) throws SQLException {
    this(operator, policy, null);
  }

  /**
   * The same, and tells the control plane of each erasure, so that no snapshot undoes it unseen.
   */
  public Erasure(Connection operator, Policy policy, @Nullable Registry registry)
      throws SQLException {
    this.registry = registry;
    this.operator = operator;
    this.policy = policy;
    Access access = Access.on(operator);
    var first =
        Rereading.untilSteady(
            operator,
            () -> {
              Schema now = new Schema(Installation.read(access));
              return Map.entry(now, ListedTables.find(access, now, policy));
            });
    this.schema = first.getKey();
    this.listed = first.getValue();
    findCopies(true);
  }

  /** {@code reuse} saves reading the shapes of the tables that are still there a second time. */
  private void findCopies(boolean reuse) throws SQLException {
    tables.clear();
    gaps.clear();
    tables.putAll(listed.tables());
    if (CopiedTables.knowsMembers(policy)) {
      Access access = Access.on(operator);
      // Tables may have been dropped, and made anew, since the last look.
      CopiedTables copies =
          Rereading.untilSteady(
              operator,
              () -> {
                Installation now = Installation.read(access);
                boolean same = reuse && now.stamp().equals(schema.stamp());
                return new CopiedTables(access, same ? schema : new Schema(now), policy);
              });
      Set<Long> known = tables.keySet().stream().map(Table::oid).collect(Collectors.toSet());
      tables.putAll(Maps.filterKeys(copies.searchable(), table -> !known.contains(table.oid())));
      for (Map.Entry<Table, String> gap : copies.gaps().entrySet()) {
        String anyRow = "SELECT 1 FROM " + gap.getKey().relation().sqlName() + " LIMIT 1";
        if (!asOperator(Set.of(gap.getKey()), () -> Queries.run(operator, anyRow)).isEmpty()) {
          gaps.add(gap.getValue());
        }
      }
    }
  }

  /**
   * The databases in which enrolment has met a table that a policy lists so, or one that it does
   * not list and that has had a category.
   */
  public static Set<Qualifier> databases(Registry registry, Policy policy) {
    var known =
        new Inventory(
            registry.labels(Inventory.PREFIX).keySet(), page -> registry.get(page).orElseThrow());
    Set<Qualifier> databases = new LinkedHashSet<>();
    for (Stock stock : known.stocks()) {
      if (stock.where().kind() == Kind.TABLE
          && stock.stores().keySet().stream()
              .anyMatch(
                  name ->
                      !Whose.named(policy, stock.where().name(name)).equals(Consent.NONE)
                          || (isUnlisted(policy, stock.where(), name)
                              && hasSourcedCategory(policy, stock, name)))) {
        databases.add(stock.where());
      }
    }
    HighWater.labelledTables(registry)
        .forEach(
            (database, name) -> {
              if (isUnlisted(policy, Qualifier.database(database), name)) {
                databases.add(Qualifier.database(database));
              }
            });
    return databases;
  }

  private static boolean isUnlisted(Policy policy, Qualifier database, String table) {
    return CopiedTables.knowsMembers(policy)
        && policy.rules().subjectOf(database.name(table)).isEmpty();
  }

  private static boolean hasSourcedCategory(Policy policy, Stock stock, String table) {
    return Stream.concat(
            Stream.of(table),
            stock.stores().getOrDefault(table, Set.of()).stream().map(it -> table + "." + it))
        .flatMap(name -> policy.source(stock.where(), name).stream())
        .anyMatch(label -> !label.withoutSubjects().equals(Label.PUBLIC));
  }

  public Qualifier database() {
    return Qualifier.database(schema.database());
  }

  /**
   * One sentence for each table that may have members' data and cannot be searched in full: a
   * listed one that is not enrolled or lacks the column, or another with rows that no column
   * accounts for.
   */
  public List<String> unsearched() {
    return Stream.concat(listed.problems().stream(), gaps.stream()).toList();
  }

  /** The number of a member's rows in each table that has any. */
  public Map<String, Long> count(String member) throws SQLException {
    Map<String, Long> counts = new TreeMap<>();
    countApart(tables.keySet(), spellings(List.of(member)).own)
        .forEach((table, rows) -> counts.put(table.name(), rows));
    return counts;
  }

  /**
   * The other ids in these tables that stand for the same number, as {@code 007} does for 7. They
   * may be other members', so {@link #erase} leaves their rows.
   */
  public Set<String> lookalikes(String member) throws SQLException {
    return spellings(List.of(member)).others;
  }

  /** How many tables it searches. */
  public int searched() {
    return tables.size();
  }

  /**
   * Erases a member, in one transaction unless there are hundreds of tables. Cascades and triggers
   * run as for any delete.
   *
   * @param who takes the decision, for the audit
   * @param audit makes a record durable, or throws
   * @return the number of rows that went, by table
   * @throws IncompleteException if any may be left
   */
  @CanIgnoreReturnValue
  public Map<String, Long> erase(String member, String who, Consumer<AuditEvent> audit)
      throws SQLException {
    return erase(List.of(member), who, records -> records.forEach(audit), id -> {});
  }

  /**
   * The same for many members, at little more than the cost of one.
   *
   * @param audit makes some records durable, or throws
   * @param onLookalike is told of their {@link #lookalikes}
   */
  @CanIgnoreReturnValue
  public Map<String, Long> erase(
      Collection<String> members,
      String who,
      Consumer<List<AuditEvent>> audit,
      Consumer<String> onLookalike)
      throws SQLException {
    list(members.stream().mapToLong(Members::refusalKey).toArray(), new String[0]);
    List<String> written = ErasedKeys.awaitWriters(operator, listed.tables().keySet());
    Spellings ids = spellings(members);
    ids.others.forEach(onLookalike);
    Outcome outcome = eraseWithLateCopies(ids.own, who, audit);
    tables.keySet().stream()
        .filter(table -> written.contains(table.name()))
        .forEach(
            table ->
                outcome.left.putIfAbsent(
                    table, "an open transaction may hold them, so run the command again"));
    try {
      return finish(outcome, true);
    } catch (IncompleteException e) {
      // Guards would refuse the sound tables too, for as long as this one fails.
      if (policy.choices().hasErasures() && isBehind()) {
        var unused = sweep(who, audit);
      }
      throw e;
    }
  }

  /** A copy that began before the rows went may end afterwards, and be copied in its turn. */
  private Outcome eraseWithLateCopies(Set<String> ids, String who, Consumer<List<AuditEvent>> audit)
      throws SQLException {
    Outcome all = erase(ids, who, audit);
    for (int round = 0; round < ROUNDS; round++) {
      if (!ErasedKeys.awaitCopies(operator, tables.keySet(), listed.tables().keySet())) {
        break;
      }
      findCopies(tables.size() > ErasureGroups.TABLES_AT_ONCE);
      Set<String> failed = all.left.keySet().stream().map(Table::name).collect(Collectors.toSet());
      Set<Table> copies = Sets.difference(tables.keySet(), listed.tables().keySet());
      Set<Table> late = countApart(copies, ids).keySet();
      if (late.stream().map(Table::name).allMatch(failed::contains)) {
        Copies.prune(Access.on(operator));
        return all;
      }
      Outcome more = erase(ids, who, audit);
      more.erased.forEach((table, rows) -> all.erased.merge(table, rows, Long::sum));
      all.left.clear();
      all.left.putAll(more.left);
    }
    all.others.add("a transaction is still copying members' rows: run the command again");
    return all;
  }

  private Map<String, Long> finish(Outcome outcome, boolean mayBeNew) throws SQLException {
    if (registry != null && (mayBeNew || !outcome.erased.isEmpty())) {
      new RestoreToken(new Control(registry, () -> policy), schema.database())
          .cover(Access.on(operator));
    }
    List<String> problems = new ArrayList<>(unsearched());
    problems.addAll(outcome.others);
    outcome.left.forEach((table, why) -> problems.add(table.name() + " still has some: " + why));
    for (String table : ErasedKeys.remove(operator)) {
      problems.add(
          table
              + " keeps the erased rows' tombstones while a transaction uses it: run the command again");
    }
    if (!problems.isEmpty()) {
      throw new IncompleteException(problems, outcome.erased);
    }
    return outcome.erased;
  }

  /** Whether a table may lack earlier erasures, so that {@link #repeat} is due. */
  public boolean isBehind() throws SQLException {
    return !Queries.run(operator, BEHIND, ids(listed.tables()), columns()).isEmpty();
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
    return finish(sweep(who, records -> records.forEach(audit)), false);
  }

  private Outcome sweep(String who, Consumer<List<AuditEvent>> audit) throws SQLException {
    list(policy.choices().erased().toArray(), columns());
    return Sweeps.run(
        Access.on(operator),
        () -> eraseWithLateCopies(erasedIds(), who, audit),
        outcome -> Sets.difference(listed.tables().keySet(), outcome.left.keySet()));
  }

  /** Tells the database whose rows must not come back past the guard. */
  private void list(long[] keys, String[] columns) throws SQLException {
    Locks.briefly(
        operator,
        () -> Queries.run(operator, LIST, keys, policy.edition(), ids(listed.tables()), columns));
    for (int id : ids(listed.tables())) {
      Locks.briefly(
          operator, "SELECT pmesh.await_inserts(" + id + ", " + (columns.length > 0) + ")");
    }
  }

  private static int[] ids(Map<Table, Whose> some) {
    return ids(some.keySet());
  }

  private static int[] ids(Set<Table> some) {
    return some.stream().mapToInt(Table::id).toArray();
  }

  private String[] columns() {
    return listed.tables().values().stream().map(Whose::column).toArray(String[]::new);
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
      ids.addAll(asOperator(Set.of(table), () -> erasedAmong(query)));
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

  /** A transaction that some members' rows stop is tried again with each half of the members. */
  private Outcome erase(Set<String> ids, String who, Consumer<List<AuditEvent>> audit)
      throws SQLException {
    Schema now = new Schema(Installation.read(Access.on(operator)));
    List<Set<Table>> groups =
        ErasureGroups.of(operator, tables.keySet(), table -> written(now, table));
    Outcome all = new Outcome(new TreeMap<>(), new LinkedHashMap<>(), new ArrayList<>());
    int splits = 0;
    for (Set<Table> group : groups) {
      Deque<Set<String>> due = new ArrayDeque<>(List.of(ids));
      while (!due.isEmpty()) {
        Set<String> few = due.pop();
        try {
          Outcome some = erase(group, few, who, audit);
          some.erased.forEach((table, rows) -> all.erased.merge(table, rows, Long::sum));
          all.left.putAll(some.left);
        } catch (SQLException e) {
          if (!OF_SOME_ROWS.matcher(String.valueOf(e.getSQLState())).matches()) {
            if ((groups.size() == 1 && splits == 0) || operator.isClosed()) {
              throw e;
            }
            group.forEach(table -> all.left.putIfAbsent(table, "its transaction failed"));
            all.others.add(String.valueOf(e.getMessage()));
            due.clear();
          } else if (few.size() > 1 && splits++ < MOST_SPLITS) {
            Iterables.partition(few, (few.size() + 1) / 2)
                .forEach(half -> due.push(new TreeSet<>(half)));
          } else {
            countApart(group, few)
                .keySet()
                .forEach(table -> all.left.putIfAbsent(table, "its transaction failed"));
            String whose =
                few.size() == 1 ? Iterables.getOnlyElement(few) : few.size() + " members";
            all.others.add("the rows of " + whose + " cannot be deleted: " + e.getMessage());
          }
        }
      }
    }
    return all;
  }

  private Collection<Table> written(Schema in, Table emptied) throws SQLException {
    try {
      return effects(in, Set.of(emptied)).written().keySet();
    } catch (UntraceableException e) {
      // Then nothing is deleted from it.
      return Set.of();
    }
  }

  private Outcome erase(
      Set<Table> group, Set<String> ids, String who, Consumer<List<AuditEvent>> audit)
      throws SQLException {
    return asOperator(
        group,
        () -> {
          Queries.run(
              operator, "SELECT set_config('pmesh.erasing', ?::int[]::text, true)", ids(group));
          Outcome outcome = new Outcome(new TreeMap<>(), new LinkedHashMap<>(), new ArrayList<>());
          Map<Table, Long> counts = count(group, ids);
          Set<String> buried = Set.copyOf(Queries.run(operator, WITH_TOMBSTONES, ids(group)));
          for (int round = 0; round < ROUNDS; round++) {
            List<AuditEvent> records = new ArrayList<>();
            for (Table table : group) {
              boolean due =
                  counts.containsKey(table) || (round == 0 && buried.contains("" + table.id()));
              List<String> labels = due ? forget(table, ids) : List.of();
              if (!labels.isEmpty()) {
                records.add(record(table, labels, who, counts.getOrDefault(table, 1L)));
              }
            }
            if (!records.isEmpty()) {
              audit.accept(records);
            }
            // An earlier delete's triggers may have changed the stamp.
            Schema now = schemaWith(counts.keySet());
            for (Table table : counts.keySet()) {
              refusal(now, table).ifPresent(why -> outcome.left.put(table, why));
            }
            boolean spreads = setsOff(now, counts.keySet());
            Map<String, Long> gone =
                delete(now, Sets.difference(counts.keySet(), outcome.left.keySet()), ids);
            gone.forEach((table, rows) -> outcome.erased.merge(table, rows, Long::sum));
            Map<Table, Long> before = counts;
            // Only a trigger or a cascade brings rows to a table that had none.
            counts = count(spreads ? group : before.keySet(), ids);
            for (Table table : Sets.difference(before.keySet(), counts.keySet())) {
              // A trigger has deleted the others.
              outcome.erased.merge(
                  table.name(),
                  before.getOrDefault(table, 0L) - gone.getOrDefault(table.name(), 0L),
                  Long::sum);
            }
            if (counts.isEmpty() || (gone.isEmpty() && counts.equals(before))) {
              break;
            }
          }
          // A row that stays is read with its key's tombstone.
          Queries.run(
              operator,
              "DELETE FROM pmesh.erasing WHERE tbl = ANY (?)",
              counts.keySet().stream().mapToInt(Table::id).toArray());
          outcome.left.keySet().retainAll(counts.keySet());
          counts
              .keySet()
              .forEach(
                  table ->
                      outcome.left.putIfAbsent(
                          table, "a trigger keeps them, or they are being written"));
          return outcome;
        });
  }

  private AuditEvent record(Table table, List<String> labels, String who, long rows)
      throws SQLException {
    return new AuditEvent(
        AuditEvent.Kind.DECLASSIFY,
        StoredLabel.parse(String.join(",", labels)).label().withoutSubjects(),
        table.name(),
        "erasure",
        "erased a member's rows and tombstones",
        policy.version(),
        who,
        List.of(),
        rows);
  }

  /** Gives the number of rows that went, for each table that lost any. */
  private Map<String, Long> delete(Schema now, Set<Table> from, Set<String> ids)
      throws SQLException {
    if (from.isEmpty()) {
      return Map.of();
    }
    List<Table> emptied = List.copyOf(from);
    StringJoiner deletes = new StringJoiner(", ", "WITH ", " ");
    StringJoiner counts = new StringJoiner(" UNION ALL ");
    for (int i = 0; i < emptied.size(); i++) {
      deletes.add("d" + i + " AS (DELETE" + rowsOf(emptied.get(i)) + " RETURNING 1)");
      counts.add("SELECT " + i + ", count(*) FROM d" + i + " HAVING count(*) > 0");
    }
    declare(now, from);
    // As one statement, foreign keys between these rows need no order.
    List<Map.Entry<String, Long>> gone =
        Queries.list(
            operator,
            deletes + counts.toString(),
            row -> Map.entry(emptied.get(row.getInt(1)).name(), row.getLong(2)),
            emptied.stream().map(table -> fitting(table, ids)).toArray());
    Declarations.end(operator, Declarations.id(operator));
    return ImmutableMap.copyOf(gone);
  }

  /** In transactions of their own. */
  private Map<Table, Long> countApart(Set<Table> some, Set<String> ids) throws SQLException {
    Map<Table, Long> counts = new LinkedHashMap<>();
    for (Set<Table> few : apart(some)) {
      counts.putAll(asOperator(few, () -> count(few, ids)));
    }
    return counts;
  }

  private static List<Set<Table>> apart(Collection<Table> all) {
    return Lists.transform(
        Lists.partition(List.copyOf(all), ErasureGroups.TABLES_AT_ONCE), LinkedHashSet::new);
  }

  private Map<Table, Long> count(Set<Table> some, Set<String> ids) throws SQLException {
    Map<Table, Long> counts = new LinkedHashMap<>();
    for (Table table : some) {
      String query = "SELECT count(*)" + rowsOf(table) + " HAVING count(*) > 0";
      for (String rows : Queries.run(operator, query, fitting(table, ids))) {
        counts.put(table, Long.valueOf(rows));
      }
    }
    return counts;
  }

  /** Lists their tombstones for {@link ErasedKeys}. Gives the labels of those and of their rows. */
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
        """
        WITH theirs AS (SELECT * FROM pmesh.tombstones g WHERE tbl = %d AND %s),
          listed AS (INSERT INTO pmesh.erasing SELECT tbl, slot, key FROM theirs ON CONFLICT DO NOTHING)
        SELECT label FROM theirs UNION SELECT %s%s"""
            .formatted(table.id(), theirs, StoredLabel.COLUMN, rowsOf(table)),
        fitting(table, ids),
        fitting(table, ids));
  }

  /** Why a delete's effects cannot be labelled. */
  private Optional<String> refusal(Schema now, Table table) throws SQLException {
    try {
      var unused = effects(now, Set.of(table));
      return Optional.empty();
    } catch (UntraceableException e) {
      return Optional.of(String.valueOf(e.getMessage()));
    }
  }

  private boolean setsOff(Schema now, Set<Table> emptied) throws SQLException {
    for (Table table : emptied) {
      if (now.find(Access.on(operator), table.relation().schema(), table.relation().name())
          .map(Table::setsOff)
          .orElse(true)) {
        return true;
      }
    }
    return false;
  }

  private Schema schemaWith(Set<Table> wanted) throws SQLException {
    Access access = Access.on(operator);
    Schema now = new Schema(Installation.read(access));
    for (var some :
        Multimaps.index(wanted, table -> table.relation().schema()).asMap().entrySet()) {
      now.prefetch(
          access,
          some.getKey(),
          some.getValue().stream().map(table -> table.relation().name()).toList());
    }
    return now;
  }

  private Effects effects(Schema now, Set<Table> emptied) throws SQLException {
    Analyzer noViews = new Analyzer((in, name) -> Optional.empty());
    Effects effects = new Effects(now, Access.on(operator), noViews, table -> {}).pastRowSecurity();
    for (Table table : emptied) {
      if (table.relation().unwritable() != null) {
        throw UntraceableException.unsupported(
            "writing it (" + table.relation().unwritable() + ")");
      }
      effects.follow(new Change(table.relation(), Analysis.Kind.DELETE, List.of()), true);
    }
    return effects;
  }

  /** A trigger may copy what it deletes, so a table that one writes gets all that it could read. */
  private void declare(Schema now, Set<Table> emptied) throws SQLException {
    Effects effects = effects(now, emptied);
    Map<String, Label> labels = new TreeMap<>();
    emptied.forEach(table -> labels.put(table.name(), Label.PUBLIC));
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
    Whose whose = whose(table);
    if (fitted != ids) {
      fitted = ids;
      fitting.clear();
    }
    return fitting.computeIfAbsent(
        whose.type(), first -> ids.stream().filter(whose::isId).toArray(String[]::new));
  }

  private Whose whose(Table table) {
    return Objects.requireNonNull(tables.get(table));
  }

  /** The ids that have some members' keys, and the others in use that are the same numbers. */
  private record Spellings(Set<String> own, Set<String> others) {}

  private Spellings spellings(Collection<String> members) throws SQLException {
    Set<Long> keys =
        members.stream().filter(Members::isId).map(Members::key).collect(Collectors.toSet());
    Set<String> given = Set.copyOf(members);
    Predicate<String> isOwn =
        id -> given.contains(id) || (Members.isId(id) && keys.contains(Members.key(id)));
    Set<String> found = new TreeSet<>(members);
    List<String> plain = members.stream().map(Members::plain).distinct().toList();
    plain.stream().filter(isOwn).forEach(found::add);
    Set<String> unpadded = plain.stream().filter(isOwn.negate()).collect(Collectors.toSet());
    List<Matcher> spelt =
        plain.stream().map(IN_EACH_SPELLING::matcher).filter(Matcher::matches).toList();
    String common = spelt.size() == 1 ? spelt.get(0).group(1) : "";
    long[] wanted = spelt.stream().mapToLong(id -> Members.key(id.group())).toArray();
    Predicate<Table> hasTexts =
        table ->
            !spelt.isEmpty() && Set.of(KeyType.TEXT, KeyType.CHAR).contains(whose(table).type());
    for (Set<Table> few :
        apart(
            unpadded.isEmpty() ? Sets.filter(tables.keySet(), hasTexts::test) : tables.keySet())) {
      var unused =
          asOperator(
              few,
              () -> {
                for (Table table : few) {
                  String column = Sql.quote(whose(table).column());
                  if (hasTexts.test(table)) {
                    String query = SPELLINGS.formatted(column, table.relation().sqlName());
                    found.addAll(Queries.run(operator, query, common, wanted));
                  }
                  if (!unpadded.isEmpty()) {
                    String query = "SELECT DISTINCT r." + column + "::text" + rowsOf(table);
                    found.addAll(Queries.run(operator, query, fitting(table, unpadded)));
                  }
                }
                return found;
              });
    }
    return new Spellings(
        new TreeSet<>(Sets.filter(found, isOwn::test)),
        new TreeSet<>(Sets.filter(found, isOwn.negate()::test)));
  }

  /** In a transaction that sees every row of some tables, whatever row security they have. */
  private <T> T asOperator(Set<Table> seen, Queries.Work<T> work) throws SQLException {
    long[] oids = seen.stream().mapToLong(Table::oid).toArray();
    return Locks.briefly(
        operator,
        () -> {
          String veils = Queries.run(operator, UNVEIL, (Object) oids).get(0);
          T result = work.run();
          Queries.run(operator, "SET CONSTRAINTS ALL IMMEDIATE; SELECT pmesh.quietly(?)", veils);
          return result;
        });
  }
}
