package dev.pmesh.trino.lake;

import static com.google.common.collect.ImmutableSet.toImmutableSet;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.pmesh.enforcer.adapter.Boundary;
import dev.pmesh.enforcer.link.StoreNames;
import dev.pmesh.policy.Consent;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Qualifier;
import dev.pmesh.policy.Subjects;
import dev.pmesh.trino.query.Source;
import dev.pmesh.trino.query.Tables;
import dev.pmesh.trino.query.Taint;
import dev.pmesh.trino.query.Whose;
import io.trino.spi.connector.CatalogSchemaTableName;
import io.trino.spi.type.Type;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.types.Types.NestedField;
import org.jspecify.annotations.Nullable;

/** An Iceberg table as one query has found it. */
final class LakeTable implements Source {
  private final String name;
  private final Lake lake;
  private final TableMetadata metadata;
  private volatile Supplier<Optional<TableLabels>> labels;

  /** The present schema, and those of the earlier snapshots that the query reads. */
  private final Set<Schema> schemas = new CopyOnWriteArraySet<>();

  LakeTable(Lake lake, CatalogSchemaTableName name, BaseTable table) {
    this.lake = lake;
    this.name = Tables.policyName(name);
    this.metadata = table.operations().current();
    this.labels = lake.ledger().read(metadata.uuid(), this.name + metadata.metadataFileLocation());
    schemas.add(metadata.schema());
  }

  TableMetadata metadata() {
    return metadata;
  }

  void readsWith(Schema earlier) {
    if (!earlier.sameSchema(metadata.schema())) {
      schemas.add(earlier);
    }
  }

  TableLabels labels() {
    return labels.get().orElse(TableLabels.NONE);
  }

  void raise(TableLabels more) {
    Optional<TableLabels> raised = Optional.of(lake.ledger().raise(metadata.uuid(), more));
    labels = () -> raised;
  }

  /** Tells the roots its names, so that a policy's sources may have them. */
  void register(String under, List<String> newColumns) {
    StoreNames.addTable(
        lake.engine().boundary().registry(),
        Qualifier.bare(under),
        Stream.concat(
                metadata.schema().columns().stream().map(LakeTable::nameOf), newColumns.stream())
            .collect(toImmutableSet()));
  }

  @Override
  public void requireLabelled(Boundary boundary) {
    if (labels.get().isEmpty() && boundary.policy().source(name).isEmpty()) {
      throw boundary
          .link(name)
          .reject("the engine did not write the table, and it has no source", "")
          .await();
    }
  }

  @Override
  public String name() {
    return name;
  }

  @Override
  public @Nullable List<String> columns() {
    return schemas.size() > 1
        ? null
        : metadata.schema().columns().stream().map(LakeTable::nameOf).toList();
  }

  static String nameOf(NestedField field) {
    return field.name().toLowerCase(Locale.ENGLISH);
  }

  private List<NestedField> fields(String column) {
    return schemas.stream()
        .flatMap(schema -> schema.columns().stream())
        .filter(field -> nameOf(field).equals(column))
        .toList();
  }

  @Override
  public @Nullable Type type(String column) {
    return fields(column).stream().findFirst().map(lake::typeOf).orElse(null);
  }

  @Override
  public Taint rows() {
    return Taint.joinAll(
        Lists.asList(
            labels().rows(),
            Taint.ofSource(name),
            layout().stream().map(this::field).toArray(Taint[]::new)));
  }

  /**
   * The columns by which rows were ever grouped into files or sorted, and so come in some order.
   */
  Set<Integer> layout() {
    Set<Integer> nested = new HashSet<>();
    metadata.specs().forEach(spec -> spec.fields().forEach(field -> nested.add(field.sourceId())));
    metadata
        .sortOrders()
        .forEach(order -> order.fields().forEach(field -> nested.add(field.sourceId())));
    return nested.isEmpty()
        ? nested
        : everyField()
            .filter(
                column -> nested.stream().anyMatch(id -> new Schema(column).findField(id) != null))
            .map(NestedField::fieldId)
            .collect(toImmutableSet());
  }

  private Stream<NestedField> everyField() {
    return metadata.schemas().stream().flatMap(schema -> schema.columns().stream());
  }

  @Override
  public Taint column(String column) {
    List<NestedField> found = fields(column);
    return found.isEmpty()
        ? whole()
        : Taint.joinAll(found.stream().map(field -> field(field.fieldId())).toList());
  }

  /** A column has the sources of all names that it has had. */
  Taint field(int id) {
    ImmutableSet.Builder<String> names = ImmutableSet.builder();
    everyField()
        .filter(field -> field.fieldId() == id)
        .map(field -> name + "." + nameOf(field))
        .forEach(
            source -> {
              names.add(source);
              if (source.contains("/")) {
                // With a qualifier, the slash would be taken for the end of a database's name.
                names.add(source.substring(Qualifier.TABLE.text().length()));
              }
            });
    return labels().column(id).join(new Taint(Label.PUBLIC, names.build()));
  }

  Map<Integer, Taint> everyColumn() {
    return Maps.toMap(everyField().map(NestedField::fieldId).iterator(), this::field);
  }

  @Override
  public Taint whole() {
    return Taint.joinAll(
        Iterables.concat(List.of(rows()), labels().columns().values(), everyColumn().values()));
  }

  /** The field that names the member: as it was noted, or else as the policy names it now. */
  @Nullable NestedField member(Policy policy) {
    int noted = labels().member();
    NestedField listed = listed(policy);
    if (noted < 0) {
      return listed != null && listed.fieldId() == -noted ? listed : null;
    }
    return noted > 0 ? metadata.schema().findField(noted) : listed;
  }

  private @Nullable NestedField listed(Policy policy) {
    return Whose.listedColumn(policy, name)
        .map(metadata.schema()::caseInsensitiveFindField)
        .orElse(null);
  }

  @Override
  public Whose whose(Policy policy, Label read) {
    TableLabels kept = labels();
    String entry = policy.consent().subject(name).orElse(null);
    NestedField member = member(policy);
    NestedField listed = listed(policy);
    String column = member == null ? null : nameOf(member);
    if (Consent.NONE.equals(entry)) {
      return new Whose(column, Subjects.NOBODY);
    } else if (Consent.AGGREGATES.equals(entry)) {
      return new Whose(column, kept.others().asAggregate());
    } else if (member == null
        ? entry != null || kept.member() != 0
        : !MemberRows.canName(lake.typeOf(member))
            || (listed != null && listed.fieldId() != member.fieldId())) {
      return new Whose(null, Subjects.MIXED);
    } else if (entry == null
        && kept.unlisted().stream()
            .anyMatch(table -> Whose.listedColumn(policy, table).isPresent())) {
      return new Whose(column, Subjects.MIXED);
    }
    // No write has said whose a category is that only sources give.
    Label written =
        kept.columns().values().stream().map(Taint::fixed).reduce(kept.rows().fixed(), Label::join);
    boolean unknown = member == null && !written.covers(read) && !read.categoryIds().isEmpty();
    return new Whose(column, unknown ? kept.others().join(Subjects.UNKNOWN) : kept.others());
  }

  @Override
  public Set<String> unlisted(Policy policy) {
    if (policy.consent().subject(name).isPresent()) {
      return Set.of();
    }
    return labels().member() != 0
        ? labels().unlisted()
        : Sets.union(labels().unlisted(), Set.of(name));
  }
}
