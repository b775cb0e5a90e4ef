package dev.pmesh.trino.lake;

import dev.pmesh.enforcer.adapter.Boundary;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Subjects;
import dev.pmesh.trino.query.Lineage;
import dev.pmesh.trino.query.Query;
import dev.pmesh.trino.query.Source;
import dev.pmesh.trino.query.Taint;
import dev.pmesh.trino.query.Whose;
import io.trino.sql.tree.CreateTable;
import io.trino.sql.tree.Delete;
import io.trino.sql.tree.Statement;
import io.trino.sql.tree.TableExecute;
import io.trino.sql.tree.TruncateTable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.iceberg.types.Types.NestedField;
import org.jspecify.annotations.Nullable;

/** One statement's write to a table: its check, and the labels that it leaves there. */
final class LakeWrite implements Query.Writing {
  private final Boundary boundary;
  private final Query query;
  private final LakeTable table;
  private final Lineage lineage;
  private final boolean hadRows;
  private @Nullable TableLabels raised;

  LakeWrite(Lake lake, Query query, LakeTable table) {
    this.boundary = query.zone().boundary();
    this.query = query;
    this.table = table;
    this.hadRows =
        table.labels().written()
            || table.metadata().snapshots().stream()
                .anyMatch(snapshot -> !"0".equals(snapshot.summary().get("total-records")));
    this.lineage =
        new Lineage(
            query,
            columns().stream()
                .map(
                    field ->
                        new Lineage.Slot(
                            LakeTable.nameOf(field), lake.typeOf(field), field.isOptional()))
                .toList());
  }

  private List<NestedField> columns() {
    return table.metadata().schema().columns();
  }

  @Override
  public void raise() {
    Policy policy = boundary.policy();
    TableLabels more = labels(policy);
    Label written =
        more.columns().values().stream()
            .map(Taint::fixed)
            .reduce(more.rows().fixed(), Label::join)
            .join(table.whole().under(policy));
    // The rows that it has already are filtered at each read.
    Subjects whose = more.others().join(query.subjectsBesides(policy, table));
    boundary
        .link(table.name())
        .send(query.zone(), policy.consent().isUsed() ? written.about(whose) : written)
        .orThrow();
    if (!more.equals(raised)) {
      table.raise(more);
      raised = more;
    }
  }

  private TableLabels labels(Policy policy) {
    Statement statement = query.request().statement();
    Map<Integer, Taint> columns = new HashMap<>();
    columns()
        .forEach(
            field ->
                columns.put(
                    field.fieldId(), lineage.column(LakeTable.nameOf(field)).settled(policy)));
    List<Taint> rows = new ArrayList<>(List.of(lineage.rows()));
    for (int field : table.layout()) {
      rows.add(table.field(field).join(columns.getOrDefault(field, Taint.NONE)));
    }

    Map<Source, Whose> inputs = lineage.inputs(policy);
    NestedField member = table.member(policy);
    if (member == null && !hadRows && policy.consent().subject(table.name()).isEmpty()) {
      member =
          columns().stream()
              .filter(field -> lineage.memberColumns().contains(LakeTable.nameOf(field)))
              .findFirst()
              .orElse(null);
    }
    Subjects others = Subjects.NOBODY;
    Set<String> unlisted = new HashSet<>();
    for (Map.Entry<Source, Whose> input : inputs.entrySet()) {
      if (!input.getKey().equals(table)) {
        others = others.join(input.getValue().others());
        unlisted.addAll(input.getKey().unlisted(policy));
      }
    }
    boolean addsValues =
        !(statement instanceof Delete
            || statement instanceof TableExecute
            || statement instanceof TruncateTable
            || statement instanceof CreateTable);
    if (addsValues
        && inputs.values().stream().anyMatch(input -> input.column() != null)
        && !keepsMembersApart(member)) {
      others =
          others.join(
              policy.consent().isUsed()
                  ? query.label(policy).subjects().asBatch()
                  : Subjects.MIXED);
    }
    if (member == null) {
      others = others.join(query.input().subjects());
    }
    int noted = member == null ? 0 : member.fieldId();
    if (member != null
        && Whose.listedColumn(policy, table.name()).isEmpty()
        && lineage.mayPutOtherIds(LakeTable.nameOf(member))) {
      noted = -noted;
    }
    return new TableLabels(
        Taint.joinAll(rows).settled(policy), columns, noted, others, unlisted, addsValues);
  }

  /** Whether each row gets only the data of the member whom it names. */
  private boolean keepsMembersApart(@Nullable NestedField member) {
    if (member == null || lineage.mixesMembers()) {
      return false;
    }
    String column = LakeTable.nameOf(member);
    return lineage.assigns(column)
        ? lineage.memberColumns().contains(column)
        : query.request().rewritten().isPresent();
  }

  @Override
  public Taint count() {
    return lineage.read();
  }

  @Override
  public Taint failure() {
    return table.rows();
  }
}
