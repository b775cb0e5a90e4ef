package dev.pmesh.trino.query;

import com.google.common.base.Ascii;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimap;
import com.google.common.collect.SetMultimap;
import dev.pmesh.policy.Policy;
import dev.pmesh.trino.query.Tracer.Read;
import dev.pmesh.trino.query.Tracer.Value;
import io.trino.spi.type.Type;
import io.trino.sql.tree.TableExecute;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What a write's values and rows depend on. Whatever the {@link Tracer} cannot place goes to the
 * rows, and so to every read of the table.
 */
public final class Lineage {
  private final Query query;
  private final Set<Read> rows = new HashSet<>();
  private final SetMultimap<String, Read> columns = HashMultimap.create();
  private final Set<Read> placed = new HashSet<>();
  private final Set<String> memberColumns = new LinkedHashSet<>();
  private final Set<String> assigned = new HashSet<>();
  private boolean mixed = true;
  private boolean adopts;

  /** The target's columns come in order, each with whether a value can be unfit for it. */
  public record Slot(String name, Type type, boolean nullable) {}

  public Lineage(Query query, List<Slot> target) {
    this.query = query;
    Tracer tracer = new Tracer(query);
    try {
      Multimap<String, Value> written = tracer.write(target.stream().map(Slot::name).toList());
      for (Slot slot : target) {
        Collection<Value> values = written.get(slot.name);
        values.forEach(
            value ->
                (tracer.mayBeUnfit(value, slot) ? rows : columns.get(slot.name))
                    .addAll(value.reads()));
        if (!values.isEmpty()) {
          assigned.add(slot.name);
          if (values.stream().allMatch(Value::isMember)) {
            memberColumns.add(slot.name);
          }
        }
      }
      rows.addAll(tracer.deciding());
      placed.addAll(tracer.met());
      mixed = tracer.mixesMembers();
      adopts = tracer.adopts();
    } catch (Tracer.Opaque | StackOverflowError e) {
      target.forEach(slot -> assigned.add(slot.name));
      memberColumns.clear();
    }
  }

  /** Of which rows are written. Compacting all of a table puts nothing of the client's into it. */
  public Taint rows() {
    boolean compacts =
        query.request().statement() instanceof TableExecute execute
            && execute.getWhere().isEmpty()
            && Ascii.equalsIgnoreCase(execute.getProcedureName().getValue(), "optimize");
    return compacts ? Taint.NONE : read().join(Taint.of(query.input()));
  }

  /** The part of that which comes from tables. */
  public Taint read() {
    List<Taint> all = new ArrayList<>();
    rows.forEach(read -> all.add(read.taint()));
    query
        .selected()
        .forEach(
            (source, names) -> {
              all.add(source.rows());
              names.stream()
                  .map(name -> new Read(source, name))
                  .filter(read -> !placed.contains(read))
                  .forEach(read -> all.add(read.taint()));
            });
    return Taint.joinAll(all);
  }

  public Taint column(String name) {
    return Taint.joinAll(columns.get(name).stream().map(Read::taint).toList());
  }

  public boolean assigns(String column) {
    return assigned.contains(column);
  }

  /** The columns that name the one member of whose data each written row is made. */
  public Set<String> memberColumns() {
    return mixed ? Set.of() : memberColumns;
  }

  /** Whether a column may get a value that no table of members has as an id. */
  public boolean mayPutOtherIds(String column) {
    return assigns(column) && (adopts || !memberColumns.contains(column));
  }

  /** Whether a written row may have the data of two members. */
  public boolean mixesMembers() {
    return mixed;
  }

  /** Whose each table is that it reads. */
  public Map<Source, Whose> inputs(Policy policy) {
    return Maps.toMap(query.selected().keySet(), source -> query.whose(policy, source));
  }
}
