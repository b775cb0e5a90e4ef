package dev.pmesh.trino.lake;

import dev.pmesh.enforcer.adapter.Boundary;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Subjects;
import dev.pmesh.trino.query.Source;
import dev.pmesh.trino.query.Taint;
import dev.pmesh.trino.query.Whose;
import io.trino.plugin.iceberg.TableType;
import io.trino.spi.type.Type;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One such as {@code orders$files}. Most hold bounds or sizes of every column, for all members. */
record MetadataTable(LakeTable table, TableType kind) implements Source {
  private static final Set<String> OF_COMMITS =
      Set.of("committed_at", "operation", "parent_id", "snapshot_id");

  @Override
  public String name() {
    return table.name();
  }

  @Override
  public @Nullable List<String> columns() {
    return null;
  }

  @Override
  public @Nullable Type type(String column) {
    return null;
  }

  @Override
  public Taint rows() {
    return switch (kind) {
      case HISTORY, REFS, SNAPSHOTS, PROPERTIES -> table.rows();
      default -> table.whole();
    };
  }

  @Override
  public Taint column(String column) {
    return kind == TableType.SNAPSHOTS && !OF_COMMITS.contains(column) ? table.whole() : Taint.NONE;
  }

  @Override
  public Taint whole() {
    return table.whole();
  }

  @Override
  public Whose whose(Policy policy, Label read) {
    Whose whose = table.whose(policy, read);
    return whose.column() == null ? whose : new Whose(null, Subjects.MIXED);
  }

  @Override
  public Set<String> unlisted(Policy policy) {
    return table.unlisted(policy);
  }

  @Override
  public void requireLabelled(Boundary boundary) {
    table.requireLabelled(boundary);
  }
}
