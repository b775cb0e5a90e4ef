package dev.pmesh.jdbc.internal.guard.plan;

import com.google.common.base.Suppliers;
import dev.pmesh.enforcer.PerVersion;
import dev.pmesh.jdbc.StoredLabel;
import dev.pmesh.jdbc.internal.store.Schema;
import dev.pmesh.jdbc.internal.store.Table;
import dev.pmesh.policy.Consent;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Subjects;
import dev.pmesh.protocol.audit.AuditEvent;
import dev.pmesh.sql.KeyRange;
import dev.pmesh.sql.Limits;
import dev.pmesh.sql.Sql;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** All that can influence a result, and how to ask the database for the labels of those rows. */
public final class Footprint extends PerVersion<Footprint.Sources, SQLException> {
  private static final int FEW = 4;

  private final List<Input> inputs;
  private final List<Table> views;
  private final List<Table> relations;
  private final String check;
  private final String origin;
  private final KeyRange.Parameter[] keys;
  private final Supplier<Sql> probe;
  private final Supplier<Sql> highWaterProbe;
  private volatile @Nullable Pair lastPair;

  private record Pair(Sql statement, Sql withProbe) {}

  /**
   * Kept here for the checks that count its flows. A weak map cost each statement 3 microseconds.
   */
  public volatile @Nullable Object origins;

  /**
   * What one version of the policy says about a footprint.
   *
   * @param fixed for each input, the label that it has whichever rows are read
   * @param sourced for each input, whether its table has a source
   * @param views the label of the views that are read through
   * @param columns the label of the columns that are read
   * @param all the join of these. Under a policy that asks for consent, the last two are nobody's.
   * @param whose under such a policy, the columns that name members
   * @param impersonal and the tables that hold no member's data
   * @param aggregates and those whose rows are each made of many members' data
   * @param unnamed and those whose entry gives no column that can name a member
   */
  public record Sources(
      List<Label> fixed,
      List<Boolean> sourced,
      Label views,
      Label columns,
      Label all,
      Map<Table, Whose> whose,
      Set<Table> impersonal,
      Set<Table> aggregates,
      Set<Table> unnamed) {

    /** Whether none of its tables can have an erased member's rows from a restore. */
    public boolean areSwept() {
      for (Table table : whose.keySet()) {
        if (!table.isSwept()) {
          return false;
        }
      }
      return true;
    }

    /** Whether a stored label says all about an input's rows, with the table's source. */
    public boolean isWhole(StoredLabel stored, int input) {
      return !stored.damaged() && (!stored.predates() || sourced.get(input));
    }

    /** An input's label, with the members that the policy and the statement give it. */
    public Label about(Table table, Attribution attribution, Label stored) {
      Subjects kept = kept(table, attribution, stored.subjects());
      Subjects all = whose.containsKey(table) ? attribution.of(table).join(kept) : kept;
      return all.equals(stored.subjects()) ? stored : stored.apartFromConsent().about(all);
    }

    /** The members of an input's stored label, beyond those that its rows' column names. */
    Subjects kept(Table table, Attribution attribution, Subjects stored) {
      if (impersonal.contains(table)) {
        return Subjects.NOBODY;
      } else if (whose.containsKey(table)) {
        return stored.equals(Subjects.STRANGERS) ? attribution.ofUnnamed(table) : Subjects.NOBODY;
      } else if (unnamed.contains(table)) {
        return attribution.ofUnnamed(table);
      } else if (aggregates.contains(table)) {
        return stored.asAggregate();
      }
      return stored.isUnscreened()
          ? Subjects.UNKNOWN.join(attribution.ofUnnamed(table))
          : stored.asBatch();
    }
  }

  /** For a probe that is sent to the primary. */
  public Footprint(List<Input> inputs, List<Table> views, Schema schema) {
    this(
        inputs,
        views,
        relations(inputs, views),
        schema.fingerprints().check(schema.stamp(), relations(inputs, views)));
  }

  public Footprint(List<Input> inputs, List<Table> views, List<Table> relations, String check) {
    this.check = check;
    this.relations = relations;
    this.inputs = List.copyOf(inputs);
    this.views = List.copyOf(views);
    List<String> names = inputs.stream().map(input -> input.table().name()).distinct().toList();
    this.origin = describe(names);
    this.keys =
        inputs.stream()
            .flatMap(input -> Stream.ofNullable(input.range()))
            .flatMap(range -> range.parameters().stream())
            .distinct()
            .toArray(KeyRange.Parameter[]::new);
    this.probe =
        Suppliers.memoize(
            () -> {
              Sql labels = labelList(check, inputs.stream().map(Input::label).toList());
              return Sql.builder().add("SELECT ").add(labels).build();
            });
    this.highWaterProbe =
        Suppliers.memoize(
            () ->
                Sql.of(
                    "SELECT id, high_water FROM pmesh.tables WHERE id IN (%s) AND %s IS NULL"
                        .formatted(
                            inputs.stream()
                                .map(input -> "" + input.table().id())
                                .collect(Collectors.joining(", ")),
                            check)));
  }

  private static String describe(List<String> tables) {
    if (tables.size() > FEW) {
      return describe(tables.subList(0, FEW)) + " + " + (tables.size() - FEW) + " more";
    }
    return tables.isEmpty() ? "no table" : String.join(" + ", tables);
  }

  /**
   * An expression that is null, and fails if the schema or the server has changed. Each statement,
   * or the probe after it, must carry it.
   */
  public String check() {
    return check;
  }

  /** Its tables and views, and all that it writes or sets off. */
  public List<Table> relations() {
    return relations;
  }

  public static List<Table> relations(List<Input> inputs, List<Table> views) {
    return Stream.concat(inputs.stream().map(Input::table), views.stream()).toList();
  }

  /** An expression that lists one label for each input, as {@link RowLabels} reads it. */
  private static Sql labelList(String check, List<Sql> labels) {
    Sql.Builder list = Sql.builder().add("coalesce(" + check + ", ");
    // Concatenation is cheaper for a few, but its cost grows with the square.
    if (!labels.isEmpty() && labels.size() <= FEW) {
      return list.join(" || ';' || ", labels).add(", '')").build();
    }
    return list.add("array_to_string(ARRAY[")
        .join(", ", labels)
        .add("]::text[], ';', ''))")
        .build();
  }

  public List<Input> inputs() {
    return inputs;
  }

  /** Whether the inputs' ranges hold for these values, and fit into a probe. */
  public boolean rangesHold(Parameters parameters) {
    if (keys.length > 0 && probe().parameters().size() > Limits.PARAMETERS) {
      return false;
    }
    for (KeyRange.Parameter key : keys) {
      if (!parameters.fits(key)) {
        return false;
      }
    }
    return true;
  }

  public List<Table> views() {
    return views;
  }

  /** Its tables in a few words, for the audit. */
  public String origin() {
    return origin;
  }

  /** Names a label for each input, and a last one for the views, for the record of a block. */
  public List<AuditEvent.Entry> parts(List<Label> labels) {
    List<AuditEvent.Entry> parts = new ArrayList<>();
    for (int i = 0; i < inputs.size(); i++) {
      parts.add(new AuditEvent.Entry(inputs.get(i).table().name(), labels.get(i)));
    }
    if (!views.isEmpty()) {
      String names = describe(views.stream().map(Table::name).toList());
      parts.add(new AuditEvent.Entry(names, labels.get(inputs.size())));
    }
    return parts.stream().distinct().toList();
  }

  /** A query for the labels of all rows that matter. Run it after the statement. */
  public Sql probe() {
    return probe.get();
  }

  /** A statement and then the probe, in a text that is kept, since the driver hashes it. */
  public Sql after(Sql statement) {
    Pair pair = lastPair;
    if (pair == null || !pair.statement.equals(statement)) {
      pair = new Pair(statement, Sql.concat(statement, "; ", probe()));
      lastPair = pair;
    }
    return pair.withProbe;
  }

  /** A query for each table's id and high-water label, whatever the ranges. */
  public Sql highWaterProbe() {
    return highWaterProbe.get();
  }

  public Sources sources(Policy policy) throws SQLException {
    return under(policy);
  }

  @Override
  protected Sources lookUp(Policy policy) throws SQLException {
    List<Label> fixed = new ArrayList<>();
    List<Boolean> sourced = new ArrayList<>();
    Label columns = Label.PUBLIC;
    for (Input input : inputs) {
      Table table = input.table();
      Optional<Label> source = table.source(policy);
      Label read = table.source(policy, input.columns());
      fixed.add(read.join(source.orElse(Label.PUBLIC)).join(table.floor().label()));
      sourced.add(source.isPresent());
      columns = columns.join(read);
    }
    Label ofViews = Label.PUBLIC;
    for (Table view : views) {
      ofViews = ofViews.join(view.source(policy).orElse(Label.PUBLIC));
      ofViews = ofViews.join(view.source(policy, view.relation().columnNames()));
    }
    Map<Table, Whose> whose = new HashMap<>();
    Set<Table> impersonal = new HashSet<>();
    Set<Table> aggregates = new HashSet<>();
    Set<Table> unnamed = new HashSet<>();
    for (Table table : policy.consent().isUsed() ? relations : List.<Table>of()) {
      Whose column = Whose.of(policy, table);
      String by = table.subject(policy).orElse("");
      if (column != null) {
        whose.put(table, column);
      } else if (by.equals(Consent.AGGREGATES)) {
        aggregates.add(table);
      } else if (by.equals(Consent.NONE)) {
        impersonal.add(table);
      } else if (!by.isEmpty()) {
        unnamed.add(table);
      }
    }
    // A view's data is that of the members in its tables, so its own entry needs theirs.
    if (!inputs.isEmpty()) {
      ofViews = Whose.nobodys(policy, ofViews);
    }
    if (views.stream().anyMatch(view -> whose.containsKey(view) || unnamed.contains(view))
        && inputs.stream().anyMatch(input -> input.table().subject(policy).isEmpty())) {
      ofViews = ofViews.about(Subjects.UNKNOWN);
    }
    return new Sources(
        fixed,
        sourced,
        ofViews,
        Whose.nobodys(policy, columns),
        Whose.nobodys(policy, Label.joinAll(fixed).join(ofViews)),
        Map.copyOf(whose),
        Set.copyOf(impersonal),
        Set.copyOf(aggregates),
        Set.copyOf(unnamed));
  }
}
