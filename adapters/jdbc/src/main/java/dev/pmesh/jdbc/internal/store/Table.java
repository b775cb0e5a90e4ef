package dev.pmesh.jdbc.internal.store;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import dev.pmesh.jdbc.StoredLabel;
import dev.pmesh.policy.Consent;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Qualifier;
import dev.pmesh.protocol.internal.link.OpenTable;
import dev.pmesh.sql.Column;
import dev.pmesh.sql.Relation;
import java.sql.Array;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A table or a view, as one schema has it. */
public final class Table {
  /** The code of the error about a column that the policy has yet to classify. */
  public static final String UNCLASSIFIED = "55000";

  /** That of the error about a column with a type from an extension. */
  public static final String EXTENDED = "42000";

  // These three are completed before the table is shared.
  private Relation relation;
  private Dependencies.Reach reach = Dependencies.Reach.NONE;
  private List<OwedSearches.Owed> owed = List.of();

  private final Qualifier database;

  /** This one, and then those from which dumps have brought it. */
  private final List<Qualifier> databases;

  private final List<Fingerprints.Print> prints;
  private final ChangeCapture capture;
  private final boolean changed;
  private final boolean plain;
  private final @Nullable String openTo;
  private final String displayName;
  private final int id;
  private final String key;
  private final List<String> names;
  private final StoredLabel floor;
  private final @Nullable StoredLabel doubt;
  private final AtomicReference<Label> highWater;
  private final AtomicBoolean listed = new AtomicBoolean();
  private volatile boolean swept;
  private final Slot slot;
  private final List<String> enrolledColumns;
  private final List<String> untraced;
  private final List<String> uniqueColumns;
  private final List<List<String>> uniqueKeys;
  private final List<String> sequenced;
  private final List<String> nullable;
  private final List<List<String>> formerNames;
  private final List<List<String>> neighbours;
  private final List<Call> fills;
  private final List<List<String>> borrowed;
  private final boolean computes;
  private final boolean defers;
  private final boolean setsOff;
  private final boolean listsDeletes;
  private final boolean labelIsLast;

  /** From a row of {@code relation.sql}. */
  Table(
      String enrolledAs,
      Qualifier database,
      ChangeCapture capture,
      String schema,
      String name,
      ResultSet row)
      throws SQLException {
    this.capture = capture;
    this.database = database;
    databases =
        Stream.concat(
                Stream.of(database),
                strings(row.getArray("databases")).stream().map(Qualifier::database))
            .distinct()
            .toList();
    List<String> columnNames = strings(row.getArray("columns"));
    List<String> types = strings(row.getArray("types"));
    List<String> exact = strings(row.getArray("exact"));
    List<String> enumerated = strings(row.getArray("enumerated"));
    List<List<String>> derivations = pairs(row.getArray("derivations"));
    List<Column> columns =
        Streams.zip(
                columnNames.stream(),
                types.stream(),
                (column, type) ->
                    new Column(
                        column,
                        type,
                        exact.contains(column),
                        enumerated.contains(column),
                        pairedWith(column, derivations).toList()))
            .toList();
    uniqueColumns = strings(row.getArray("unique_columns"));
    uniqueKeys = pairs(row.getArray("unique_keys"));
    sequenced = strings(row.getArray("sequenced"));
    nullable = strings(row.getArray("nullable"));
    prints =
        pairs(row.getArray("prints")).stream()
            .map(p -> new Fingerprints.Print(Long.parseLong(p.get(0)), Long.parseLong(p.get(1))))
            .toList();
    changed = row.getBoolean("changed");
    plain = row.getBoolean("plain");
    List<String> primaryKey = strings(row.getArray("primary_key"));
    String definition = row.getString("definition");
    relation =
        definition != null
            ? Relation.view(schema, name, columns, definition)
            : new Relation(
                schema,
                name,
                columns,
                primaryKey,
                uniqueColumns,
                pairs(row.getArray("key_defaults")).stream()
                    .collect(
                        Collectors.toMap(
                            each -> each.get(0),
                            each -> new Relation.Default(each.get(1), each.get(2).equals("true")))),
                null,
                row.getString("unreadable"),
                row.getString("unwritable"));
    displayName = relation.displayName();
    openTo = row.getBoolean("open") ? OpenTable.sinkOf(enrolledAs, displayName) : null;
    id = row.getInt("id");
    boolean enrolled = !row.wasNull();
    key = enrolled ? row.getString("key") : "";
    names = enrolled ? strings(row.getArray("names")) : List.of(relation.displayName());
    floor = StoredLabel.parse(Objects.requireNonNullElse(row.getString("floor"), "-"));
    String doubted = Objects.requireNonNullElse(row.getString("doubt"), "-");
    doubt = doubted.equals("-") ? null : StoredLabel.parse(doubted);
    highWater =
        new AtomicReference<>(
            enrolled ? StoredLabel.parse(row.getString("high_water")).label() : Label.PUBLIC);
    int first = primaryKey.isEmpty() ? -1 : columnNames.indexOf(primaryKey.get(0));
    slot = first >= 0 && columns.get(first).exact() ? Slot.of(types.get(first)) : Slot.SHARED;
    enrolledColumns = strings(row.getArray("enrolled_columns"));
    untraced = strings(row.getArray("untraced"));
    formerNames = pairs(row.getArray("former_names"));
    neighbours = pairs(row.getArray("neighbours"));
    fills = pairs(row.getArray("fills")).stream().flatMap(this::fill).toList();
    borrowed = pairs(row.getArray("borrowed"));
    computes = row.getBoolean("computes");
    defers = row.getBoolean("defers");
    setsOff = row.getBoolean("sets_off");
    listsDeletes = row.getBoolean("lists_deletes");
    labelIsLast = row.getBoolean("label_is_last");
  }

  /**
   * From a column, the schema and name of a function that filled it, if that is built in, if it did
   * so before enrolment, and its record.
   */
  private Stream<Call> fill(List<String> noted) {
    String column = noted.get(0);
    String function = Relation.displayName(noted.get(1), noted.get(2));
    boolean early = Boolean.parseBoolean(noted.get(4));
    String caller =
        (early
                ? "the default that filled column %s of %s before enrolment (for which you can list the sources of all that it read)"
                : "the migration that filled column %s of %s (which you can drop, and fill anew through the guard)")
            .formatted(column, displayName);
    Call.Past past =
        new Call.Past(noted.get(5), early ? database.name(displayName + "." + column) : null);
    return Boolean.parseBoolean(noted.get(3)) && Dependencies.isListed(function)
        ? Stream.empty()
        : Stream.of(new Call(function, caller, column, past));
  }

  public long oid() {
    return prints.get(0).relation();
  }

  /** Its own, and then those of its partitions. */
  List<Fingerprints.Print> prints() {
    return prints;
  }

  /** Whether the database's records of it are from before a migration. */
  boolean isChanged() {
    return changed;
  }

  /** Whether it has a column of a type that can gain a check. */
  public boolean hasOwnTypes() {
    return relation.columns().stream()
        .anyMatch(column -> !column.enumerated() && reach.typed().contains(column.name()));
  }

  /** Whether it has only built-in types and no expression, so that it depends on nothing. */
  boolean isPlain() {
    return plain;
  }

  void resolve(Dependencies.Reach found) {
    reach = found;
    relation = relation.withInexact(found.extended());
  }

  /** What a statement that writes it may have the server run, or meet the results of. */
  public List<Call> calls() {
    return Stream.concat(reach.calls().stream(), fills.stream()).toList();
  }

  /** Those of them that bear on a statement which only reads some columns. */
  public List<Call> calls(Collection<String> read) {
    return calls().stream()
        .filter(c -> c.defaultOf() == null || read.contains(c.defaultOf()))
        .toList();
  }

  /** The columns that cannot be used, as their types come from an extension. */
  public Set<String> extendedColumns() {
    return reach.extended();
  }

  public Relation relation() {
    return relation;
  }

  public String name() {
    return displayName;
  }

  /** Tells it from a topic, and from another database's table of that name. */
  public String qualifiedName() {
    return database.name(displayName);
  }

  /** The sink of the clients with no guard that may use it, or null if it is closed. */
  public @Nullable String openTo() {
    return openTo;
  }

  /** False only if logical replication is known not to stream its changes. It never waits. */
  public boolean mayBeCaptured() {
    return !capture.isCurrent() || capture.columns(this).isPresent();
  }

  /** That of its whole database. */
  public ChangeCapture capture() {
    return capture;
  }

  /** Names it in the database's own records. */
  public int id() {
    return id;
  }

  /** Names it in the control plane. */
  public String key() {
    return key;
  }

  /** What joins every read of it. */
  public StoredLabel floor() {
    return floor;
  }

  /** Whether it has been through a crash that nothing witnessed and nobody has vouched for. */
  public boolean isInDoubt() {
    return doubt != null;
  }

  /** What any of its rows may have had before such a crash. */
  public StoredLabel doubt() {
    return doubt == null ? StoredLabel.EMPTY : doubt;
  }

  /** A label that the high-water label is known to cover. */
  public Label highWater() {
    return Objects.requireNonNull(highWater.get());
  }

  /** Notes a label that the high-water label covers. */
  public void covered(Label label) {
    if (!highWater().covers(label)) {
      highWater.accumulateAndGet(label, Label::join);
    }
  }

  /** Whether {@link Sweeps#admit} has let it pass. A restore ends its schema. */
  public boolean isSwept() {
    return swept;
  }

  void noteSwept() {
    swept = true;
  }

  public Slot slot() {
    return slot;
  }

  /** The schema and name of each table that a foreign key ties it to. */
  public List<List<String>> neighbours() {
    return neighbours;
  }

  /** Whether it has a generated column, a check, or an index with an expression or a condition. */
  public boolean computes() {
    return computes;
  }

  /** Whether a write to it may leave a constraint for the commit to check. */
  public boolean defers() {
    return defers;
  }

  /** Whether new values in some columns can clash with other rows, apart from the primary key. */
  public boolean mayClashIn(Collection<String> columns) {
    return !uniqueColumns.isEmpty() && (computes || !Collections.disjoint(uniqueColumns, columns));
  }

  /** The columns of each plain unique index, apart from the primary key's. */
  public List<List<String>> uniqueKeys() {
    return uniqueKeys.stream()
        .map(pair -> pairedWith(pair.get(0), uniqueKeys).toList())
        .distinct()
        .toList();
  }

  /** Whether an insert that gives only these columns takes a value from a sequence. */
  public boolean advancesSequence(Collection<String> given) {
    return !given.containsAll(sequenced);
  }

  public boolean isNullable(String column) {
    return nullable.contains(column);
  }

  /** Whether it has triggers of its own, or a foreign key cascades from it. */
  public boolean setsOff() {
    return setsOff;
  }

  /** Whether {@code pmesh.on_cascade} sees its deletes. */
  boolean listsDeletes() {
    return listsDeletes;
  }

  boolean labelIsLast() {
    return labelIsLast;
  }

  /** The policy's label for the table, under every name that it has had. */
  public Optional<Label> source(Policy policy) {
    return names.stream().flatMap(name -> sourcesOf(policy, name)).reduce(Label::join);
  }

  /** The policy's labels for one of its {@link #sourceNames}, in every database that has had it. */
  public Stream<Label> sourcesOf(Policy policy, String name) {
    return databases.stream().flatMap(in -> policy.source(in, name).stream());
  }

  /** Every qualified name under which a source would label it or one of its columns. */
  public List<String> qualifiedSourceNames() {
    return Stream.concat(Stream.of(displayName), sourceNames(relation.columnNames()).stream())
        .flatMap(name -> databases.stream().map(in -> in.name(name)))
        .toList();
  }

  /**
   * Its entry under {@code subjects}, by any name that it has had. An entry with one of its columns
   * goes before the others, and gives that column's present name.
   */
  public Optional<String> subject(Policy policy) {
    List<String> entries =
        Stream.concat(Stream.of(displayName), Lists.reverse(names).stream())
            .flatMap(name -> databases.stream().map(in -> in.name(name)))
            .flatMap(name -> policy.rules().subjectOf(name).stream())
            .map(entry -> presentName(entry.by()))
            .toList();
    List<String> columns =
        entries.stream()
            .filter(by -> !by.equals(Consent.NONE) && !by.equals(Consent.AGGREGATES))
            .toList();
    return Streams.concat(
            columns.stream().filter(relation.columnNames()::contains), entries.stream())
        .findFirst();
  }

  /** The present name of the column that had a name, unless two may have had it. */
  public Optional<String> columnOnceCalled(String name) {
    List<String> namesakes =
        relation.columnNames().stream()
            .filter(column -> column.equals(name) || formerNamesOf(column).anyMatch(name::equals))
            .toList();
    // One that a migration has added may stand where another was dropped.
    return namesakes.size() == 1 && (enrolledColumns.contains(name) || !namesakes.contains(name))
        ? Optional.of(namesakes.get(0))
        : Optional.empty();
  }

  private String presentName(String column) {
    return relation.columnNames().contains(column)
        ? column
        : formerNames.stream()
            .filter(pair -> pair.get(1).equals(column))
            .map(pair -> pair.get(0))
            .findFirst()
            .orElse(column);
  }

  /**
   * The policy's label for some columns, under every name that they have had.
   *
   * @throws SQLException if one was added or renamed after enrolment, and the policy has no word on
   *     it
   */
  public Label source(Policy policy, Collection<String> columns) throws SQLException {
    requireSearched(policy, columns);
    List<Label> labels = new ArrayList<>();
    for (String column : columns) {
      // Its operators are out of reach, and a cast to a built-in type would quietly stand in.
      if (reach.extended().contains(column)) {
        throw new SQLException(name() + "." + column + " has a type from an extension", EXTENDED);
      }
      if (untraced.contains(column)) {
        throw new SQLException(untraced(name() + "." + column), UNCLASSIFIED);
      }
      List<Label> own = sources(policy, column);
      if (own.isEmpty() && relation.definition() == null && !enrolledColumns.contains(column)) {
        throw new SQLException(
            name()
                + "."
                + column
                + " is new or renamed, or came with another source's values: list it in the policy's sources",
            UNCLASSIFIED);
      }
      labels.addAll(own);
      formerNamesOf(column).forEach(former -> labels.addAll(sources(policy, former)));
      pairedWith(column, borrowed).flatMap(name -> sourcesOf(policy, name)).forEach(labels::add);
    }
    return Label.joinAll(labels);
  }

  private void requireSearched(Policy policy, Collection<String> columns) throws SQLException {
    for (OwedSearches.Owed search : owed) {
      // Also if it is of the whole table, or of a column that has lost that name too.
      if (columns.contains(search.column()) || !relation.columnNames().contains(search.column())) {
        Optional<String> problem = search.problem(policy);
        if (problem.isPresent()) {
          throw new SQLException(problem.get(), UNCLASSIFIED);
        }
      }
    }
  }

  /** Why a column is refused that was filled with no event trigger looking on. */
  public static String untraced(String column) {
    return "a migration that nothing traced has filled %1$s: if its sources in the policy cover all that this read, run 'pmesh sql vouch --column %1$s'"
        .formatted(column);
  }

  /** Every name but its own under which a policy's sources would label a read of these columns. */
  public List<String> sourceNames(Collection<String> columns) {
    List<String> all = new ArrayList<>(names);
    all.remove(displayName);
    columns.stream()
        .flatMap(column -> Stream.concat(Stream.of(column), formerNamesOf(column)))
        .forEach(column -> names.forEach(name -> all.add((name + "." + column).intern())));
    columns.forEach(column -> pairedWith(column, borrowed).forEach(all::add));
    return all;
  }

  /** The {@link #sourceNames} of all columns that can be read with no source, when first asked. */
  public Optional<List<String>> listOnce() {
    return listed.compareAndSet(false, true)
        ? Optional.of(sourceNames(enrolledColumns))
        : Optional.empty();
  }

  /** The source names of it and its columns that were once others, each with those others. */
  public Map<String, List<String>> renamings() {
    List<String> former = sourceNames(List.of());
    Map<String, List<String>> renamings = new HashMap<>(Map.of(displayName, former));
    for (String column : relation.columnNames()) {
      String now = displayName + "." + column;
      List<String> others = sourceNames(List.of(column));
      others.removeIf(name -> name.equals(now) || former.contains(name));
      pairedWith(column, borrowed).forEach(others::remove);
      renamings.put(now, others);
    }
    renamings.values().removeIf(List::isEmpty);
    return renamings;
  }

  /** Tells of its names if anything was renamed, and learns which searches that has left owed. */
  void introduce(Function<Naming, List<OwedSearches.Owed>> roots) {
    List<Renamings.Alias> all = new ArrayList<>();
    if (names.size() > 1) {
      names.forEach(name -> all.add(new Renamings.Alias(key, "", name)));
    }
    formerNames.stream()
        .filter(pair -> formerNamesOf(pair.get(0)).anyMatch(name -> !name.equals(pair.get(0))))
        .forEach(pair -> all.add(new Renamings.Alias(key, pair.get(0), pair.get(1))));
    if (!all.isEmpty()) {
      owed = roots.apply(new Naming(key, displayName, relation.columnNames(), all));
    }
  }

  private Stream<String> formerNamesOf(String column) {
    return pairedWith(column, formerNames);
  }

  private static Stream<String> pairedWith(String column, List<List<String>> pairs) {
    return pairs.stream().filter(pair -> pair.get(0).equals(column)).map(pair -> pair.get(1));
  }

  private List<Label> sources(Policy policy, String column) {
    return names.stream().flatMap(name -> sourcesOf(policy, name + "." + column)).toList();
  }

  static List<String> strings(Array array) throws SQLException {
    return List.copyOf(Arrays.stream((String[]) array.getArray()).map(String::intern).toList());
  }

  static List<List<String>> pairs(Array array) throws SQLException {
    return array.getArray() instanceof String[][] pairs
        ? Arrays.stream(pairs).map(List::of).toList()
        : List.of();
  }
}
