package dev.pmesh.jdbc;

import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import dev.pmesh.jdbc.internal.guard.OwnTables;
import dev.pmesh.jdbc.internal.guard.plan.Whose;
import dev.pmesh.jdbc.internal.store.Access;
import dev.pmesh.jdbc.internal.store.Copies;
import dev.pmesh.jdbc.internal.store.Copies.Entry;
import dev.pmesh.jdbc.internal.store.Copies.Kind;
import dev.pmesh.jdbc.internal.store.Copies.Link;
import dev.pmesh.jdbc.internal.store.Copies.Tie;
import dev.pmesh.jdbc.internal.store.Schema;
import dev.pmesh.jdbc.internal.store.Table;
import dev.pmesh.policy.Consent;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Qualifier;
import dev.pmesh.policy.Rule;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The members' data in a database that the policy's {@code subjects} do not account for. It follows
 * the guards' record of {@link Copies} from the listed tables, to any depth and through dropped
 * tables, and finds the column that names the member in each copy. See
 * journal/erasure-follows-copies.md.
 */
final class CopiedTables {
  private static final String ENROLLED =
      """
      SELECT id, nspname, relname, high_water || ',' || floor
      FROM pmesh.tables JOIN pg_class c ON c.oid = rel JOIN pg_namespace n ON n.oid = relnamespace""";

  private static final int TABLES_AT_ONCE = 500;

  private static final String LIST_IT =
      "list it under subjects with its member's column, none or aggregates";

  private record Enrolled(int id, String schema, String name, StoredLabel held) {}

  /** A table, present or dropped, and what is known of the members' data in it. */
  private static final class Node {
    final @Nullable Table table;
    final String name;

    /** Its entry under {@code subjects}, or empty. */
    final String entry;

    /** All that it holds or has held. */
    StoredLabel held = StoredLabel.EMPTY;

    boolean personal;

    /** The column that names the member of each row, by its present name. */
    @Nullable String column;

    /** Why deleting by that may leave some of a member's data. */
    @Nullable String gap;

    Node(@Nullable Table table, String name, String entry) {
      this.table = table;
      this.name = name;
      this.entry = entry;
      personal = !entry.isEmpty() && !isNobodys();
      column = personal ? entry : null;
    }

    boolean isNobodys() {
      return entry.equals(Consent.NONE) || entry.equals(Consent.AGGREGATES);
    }

    /** The present name of a column, or empty if that is gone or cannot be told. */
    String present(String recorded) {
      return table == null ? recorded : table.columnOnceCalled(recorded).orElse("");
    }

    boolean namesMemberIn(String recorded) {
      return present(recorded).equals(column);
    }
  }

  private final Access access;
  private final Policy policy;
  private final Map<Integer, Node> nodes = new TreeMap<>();
  private final ListMultimap<Integer, Entry> entries;

  CopiedTables(Access access, Schema schema, Policy policy) throws SQLException {
    this.access = access;
    this.policy = policy;
    // First, so that each copy in the list has its entries.
    addPresent(schema);
    entries = Multimaps.index(Copies.all(access), Entry::table);
    Qualifier database = Qualifier.database(schema.database());
    for (Entry entry : entries.values()) {
      for (Link link : entry.links()) {
        if (link.tie() != Tie.SET && !nodes.containsKey(link.source())) {
          Optional<String> by =
              policy.rules().subjectOf(database.name(link.sourceName())).map(Rule.Subject::by);
          nodes.put(link.source(), new Node(null, link.sourceName(), by.orElse("")));
        }
      }
    }
    settle(this::spreadMembers);
    findUndeclared();
    settle(this::spreadMembers);
    settle(this::spreadColumns);
    nodes.forEach(this::findGap);
    settle(this::spreadGaps);
  }

  /** Whether a policy says whose any data is. If not, nothing is known to be a member's. */
  static boolean knowsMembers(Policy policy) {
    return policy.consent().isUsed() || !policy.rules().subjects().names().isEmpty();
  }

  private void addPresent(Schema schema) throws SQLException {
    List<Enrolled> all =
        access.list(
            ENROLLED,
            row ->
                new Enrolled(
                    row.getInt(1),
                    row.getString(2),
                    row.getString(3),
                    StoredLabel.parse(row.getString(4))));
    for (var some : Multimaps.asMap(Multimaps.index(all, Enrolled::schema)).entrySet()) {
      for (List<Enrolled> part : Lists.partition(some.getValue(), TABLES_AT_ONCE)) {
        schema.prefetch(access, some.getKey(), Lists.transform(part, Enrolled::name));
        for (Enrolled each : part) {
          Table table = schema.find(access, each.schema, each.name).orElse(null);
          if (table != null && table.id() != each.id) {
            // It was made anew since the schema met it.
            table = Iterables.getFirst(schema.fetch(access, each.schema, List.of(each.name)), null);
          }
          if (table != null) {
            Node node = new Node(table, table.name(), table.subject(policy).orElse(""));
            node.held = each.held;
            nodes.put(each.id, node);
          }
        }
      }
    }
  }

  private static void settle(BooleanSupplier step) {
    boolean changed;
    do {
      changed = step.getAsBoolean();
    } while (changed);
  }

  private Node source(Link link) {
    return Objects.requireNonNull(nodes.get(link.source()));
  }

  private static Stream<Link> reads(Entry entry) {
    return entry.links().stream().filter(link -> link.tie() == Tie.READ);
  }

  private Stream<Node> sources(int table) {
    return entries.get(table).stream().flatMap(CopiedTables::reads).map(this::source);
  }

  private boolean spreadMembers() {
    boolean changed = false;
    for (Map.Entry<Integer, Node> each : nodes.entrySet()) {
      Node node = each.getValue();
      if (node.entry.isEmpty()
          && !node.personal
          && sources(each.getKey()).anyMatch(source -> source.personal)) {
        node.personal = true;
        changed = true;
      }
    }
    return changed;
  }

  /** Data with a category has unknown members, unless a table that is nobody's accounts for it. */
  private void findUndeclared() {
    Map<Node, String> found = new HashMap<>();
    nodes.forEach(
        (id, node) -> {
          if (node.table == null || node.personal || !node.entry.isEmpty()) {
            return;
          }
          if (node.held.damaged()
              || (node.held.predates() && node.table.source(policy).isEmpty())) {
            found.put(node, "it has rows with no label: give it a source, and " + LIST_IT);
          } else if (!Label.joinAll(sources(id).map(this::categories).toList())
              .covers(categories(node))) {
            found.put(node, "it has data with a category, of unknown members: " + LIST_IT);
          }
        });
    found.forEach(
        (node, gap) -> {
          node.personal = true;
          node.gap = gap;
        });
  }

  private Label categories(Node node) {
    Table table = node.table;
    if (table == null) {
      return Label.PUBLIC;
    }
    return Stream.concat(
            Stream.of(table.name()), table.sourceNames(table.relation().columnNames()).stream())
        .flatMap(name -> table.sourcesOf(policy, name))
        .reduce(node.held.label(), Label::join)
        .withoutSubjects();
  }

  private boolean spreadColumns() {
    boolean changed = false;
    for (Map.Entry<Integer, Node> each : nodes.entrySet()) {
      Node node = each.getValue();
      if (node.personal && node.column == null) {
        node.column = column(node, entries.get(each.getKey()));
        changed |= node.column != null;
      }
    }
    return changed;
  }

  /**
   * The column by which rows may be deleted. One that has other things' ids in some rows will not
   * do, so all copies into the table must agree, and a client must have made it.
   */
  private @Nullable String column(Node node, List<Entry> writes) {
    boolean own = node.name.startsWith(OwnTables.PREFIX) && !node.held.predates();
    if (!own && writes.stream().noneMatch(it -> it.kind() == Kind.CREATE)) {
      return null;
    }
    List<List<String>> candidates =
        writes.stream()
            .filter(it -> it.kind() != Kind.UPDATE)
            .map(it -> memberColumns(node, it))
            .toList();
    return candidates.stream()
        .flatMap(List::stream)
        .filter(column -> candidates.stream().allMatch(some -> some.contains(column)))
        .filter(column -> writes.stream().noneMatch(it -> sets(node, it, column)))
        .filter(column -> node.table == null || Whose.of(node.table, column) != null)
        .findFirst()
        .orElse(null);
  }

  /** Those in which a write puts members' ids, and in a set operation no others. */
  private List<String> memberColumns(Node node, Entry write) {
    Predicate<Link> ofMember =
        link ->
            source(link).equals(node)
                ? link.sourceColumn().equals(link.column())
                : source(link).namesMemberIn(link.sourceColumn());
    return write.links().stream()
        .filter(link -> link.tie() != Tie.READ && link.tie() != Tie.SET)
        .filter(ofMember)
        .map(Link::column)
        .filter(
            column -> {
              List<Link> arms =
                  write.links().stream()
                      .filter(it -> it.tie() == Tie.COPIED || it.tie() == Tie.MIXED)
                      .filter(it -> it.column().equals(column))
                      .toList();
              return arms.stream().map(Link::scan).distinct().count() < 2
                  || arms.stream().allMatch(ofMember);
            })
        .map(node::present)
        .filter(column -> !column.isEmpty())
        .toList();
  }

  private static boolean sets(Node node, Entry write, String column) {
    return write.links().stream()
        .anyMatch(link -> link.tie() == Tie.SET && node.present(link.column()).equals(column));
  }

  /** The entry of a listed table speaks for all that was written to it since its making. */
  private Stream<Entry> unvouched(int id, Node node) {
    return entries.get(id).stream().filter(it -> node.entry.isEmpty() || it.kind() == Kind.CREATE);
  }

  private void findGap(int id, Node node) {
    if (!node.personal || node.gap != null) {
      return;
    }
    for (Entry write : unvouched(id, node).toList()) {
      for (Link read : reads(write).filter(link -> source(link).personal).toList()) {
        if (node.column == null) {
          node.gap =
              "it has data from %s, and no column is known to name its members: drop it, or %s"
                  .formatted(read.sourceName(), LIST_IT);
        } else if (source(read).column != null && !isTied(node, write, read)) {
          node.gap = mixed(read.sourceName());
        }
      }
    }
  }

  private boolean isTied(Node node, Entry write, Link read) {
    return write.links().stream()
        .filter(link -> link.scan() == read.scan())
        .filter(link -> link.tie() == Tie.COPIED || link.tie() == Tie.JOINED)
        .anyMatch(
            link ->
                source(link).namesMemberIn(link.sourceColumn())
                    && node.namesMemberIn(link.column()));
  }

  private static String mixed(String source) {
    return "its rows may have other members' values from %s: drop it, run the command again, and then make it anew"
        .formatted(source);
  }

  private boolean spreadGaps() {
    boolean changed = false;
    for (Map.Entry<Integer, Node> each : nodes.entrySet()) {
      Node node = each.getValue();
      if (node.personal && node.gap == null) {
        node.gap =
            unvouched(each.getKey(), node)
                .flatMap(CopiedTables::reads)
                .map(this::source)
                .filter(source -> source.gap != null)
                .map(source -> mixed(source.name))
                .findFirst()
                .orElse(null);
        changed |= node.gap != null;
      }
    }
    return changed;
  }

  /** The tables, listed or not, whose members' rows can be found. */
  Map<Table, Whose> searchable() {
    Map<Table, Whose> found = new LinkedHashMap<>();
    for (Node node : nodes.values()) {
      Whose whose =
          node.table == null || node.column == null ? null : Whose.of(node.table, node.column);
      if (node.table != null && whose != null) {
        found.put(node.table, whose);
      }
    }
    return found;
  }

  /** The tables that may have a member's data in other rows than hers, each with a sentence. */
  Map<Table, String> gaps() {
    Map<Table, String> gaps = new LinkedHashMap<>();
    for (Node node : nodes.values()) {
      if (node.table != null && node.gap != null) {
        gaps.put(node.table, node.name + " cannot be searched in full, as " + node.gap);
      }
    }
    return gaps;
  }
}
