package dev.pmesh.trino.lake;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pmesh.policy.Choices;
import dev.pmesh.policy.Consent;
import dev.pmesh.policy.Members;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Qualifier;
import dev.pmesh.policy.Subjects;
import dev.pmesh.trino.query.Engine;
import dev.pmesh.trino.query.MemberFilter;
import dev.pmesh.trino.query.Query;
import dev.pmesh.trino.query.Tables;
import dev.pmesh.trino.query.Whose;
import io.trino.spi.TrinoException;
import io.trino.spi.connector.CatalogSchemaTableName;
import io.trino.spi.connector.SchemaTableName;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds members' rows in every table of the lake, and removes them from its files and old
 * snapshots.
 */
public final class LakeErasure {
  /** Runs one of the engine's own statements to its end. */
  public interface Runner {
    List<JsonNode> run(Engine engine, Query query, String sql, String sessionProperties)
        throws IOException;
  }

  /**
   * What a search has found.
   *
   * @param problems one for each table that may have more
   */
  public record Receipt(int tables, Map<String, Long> rows, List<String> problems) {}

  private final Engine engine;
  private final Lake lake;
  private final Runner runner;

  public LakeErasure(Engine engine, Lake lake, Runner runner) {
    this.engine = engine;
    this.lake = lake;
    this.runner = runner;
  }

  /** Removes the rows of all who are erased. */
  public Receipt erase() throws IOException {
    Choices choices = engine.boundary().policy().choices();
    return engine
        .commits()
        .exclude(
            () ->
                search(
                    requireNonNull(engine.screens().ofErased(choices).filter()),
                    choices.hasErasures()));
  }

  public Receipt count(String member) throws IOException {
    return search(new MemberFilter(false, new long[] {Members.refusalKey(member)}), false);
  }

  private Receipt search(MemberFilter theirs, boolean erase) throws IOException {
    List<JsonNode> tables =
        run(
            "SELECT table_schema, table_name FROM %s.information_schema.tables WHERE table_type = 'BASE TABLE' AND table_schema <> 'information_schema' AND (table_schema, table_name) <> ('system', 'iceberg_tables')"
                .formatted(Tables.quoted(lake.catalog())),
            null);
    Receipt receipt = new Receipt(tables.size(), new TreeMap<>(), new ArrayList<>());
    List<String> folders = new ArrayList<>();
    for (JsonNode row : tables) {
      CatalogSchemaTableName name =
          lake.nameOf(new SchemaTableName(row.get(0).asText(), row.get(1).asText()));
      String listed = Qualifier.bare(Tables.policyName(name));
      try {
        folders.add(search(name, listed, theirs, erase, receipt).metadata().location());
      } catch (IOException | TrinoException e) {
        receipt.problems.add(listed + ": " + e.getMessage());
      }
    }
    if (erase && folders.size() == tables.size()) {
      lake.unfinished().sweep(Set.copyOf(folders));
    }
    return receipt;
  }

  private LakeTable search(
      CatalogSchemaTableName name,
      String listed,
      MemberFilter theirs,
      boolean erase,
      Receipt receipt)
      throws IOException {
    String sql = "SELECT count(*) FROM " + quoted(name, "");
    Query counting = Query.own(engine, sql, theirs);
    long rows = runner.run(engine, counting, sql, "").get(0).get(0).asLong();
    LakeTable table = (LakeTable) requireNonNull(counting.find(name));
    Policy policy = engine.boundary().policy();
    Whose whose = table.whose(policy, table.whole().under(policy));
    if (!whose.others().equals(Subjects.NOBODY)
        && policy.consent().subject(table.name()).filter(Consent.AGGREGATES::equals).isEmpty()
        && (whose.others().hasMembers() || whose.others().isUnscreened())) {
      receipt.problems.add(
          listed
              + (whose.column() == null
                  ? " may have members' data, and no column names them. List it under subjects, or drop it and make it anew"
                  : " has rows with other members' data. Drop it, and make it anew"));
    }
    if (counting.filteredBy(table) == null) {
      return table;
    }
    if (erase) {
      rows = rows == 0 ? 0 : run("DELETE FROM " + quoted(name, ""), theirs).get(0).get(0).asLong();
      purge(name);
    }
    if (rows > 0) {
      receipt.rows.put(listed, rows);
    }
    return table;
  }

  /**
   * Deleted rows stay in their files, and their bounds in manifests, until those are written anew.
   */
  private void purge(CatalogSchemaTableName name) throws IOException {
    String alter = "ALTER TABLE " + quoted(name, "") + " EXECUTE ";
    if (run("SELECT count(*) FROM " + quoted(name, "$files") + " WHERE content <> 0", null)
            .get(0)
            .get(0)
            .asLong()
        > 0) {
      run(alter + "optimize(file_size_threshold => '1PB')", null);
    }
    run(alter + "optimize_manifests", null);
    run(alter + "expire_snapshots(retention_threshold => '0s')", null);
    run(alter + "remove_orphan_files(retention_threshold => '0s')", null);
  }

  @CanIgnoreReturnValue
  private List<JsonNode> run(String sql, @Nullable MemberFilter only) throws IOException {
    return runner.run(
        engine,
        Query.own(engine, sql, only),
        sql,
        "%1$s.expire_snapshots_min_retention=0s,%1$s.remove_orphan_files_min_retention=0s"
            .formatted(lake.catalog()));
  }

  private static String quoted(CatalogSchemaTableName name, String suffix) {
    SchemaTableName table = name.getSchemaTableName();
    return Stream.of(name.getCatalogName(), table.getSchemaName(), table.getTableName() + suffix)
        .map(Tables::quoted)
        .collect(Collectors.joining("."));
  }
}
