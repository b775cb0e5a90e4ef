package dev.pmesh.trino.lake;

import com.google.common.base.CharMatcher;
import dev.pmesh.trino.query.Query;
import dev.pmesh.trino.query.Refusals;
import io.trino.plugin.iceberg.IcebergColumnHandle;
import io.trino.plugin.iceberg.IcebergTableHandle;
import io.trino.spi.connector.ConnectorSession;
import io.trino.spi.connector.ConnectorTableHandle;
import io.trino.spi.connector.ConnectorTransactionHandle;
import io.trino.spi.connector.SchemaTableName;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Finds the tables of one transaction for its queries. */
record Lookups(Lake lake, ConnectorTransactionHandle transaction) {
  Query query(ConnectorSession session) {
    return lake.engine().query(session);
  }

  LakeTable table(ConnectorSession session, SchemaTableName name) {
    requirePlain(name);
    return query(session)
        .source(
            lake.nameOf(name),
            LakeTable.class,
            () -> new LakeTable(lake, lake.nameOf(name), lake.load(transaction, session, name)));
  }

  LakeTable table(ConnectorSession session, ConnectorTableHandle handle) {
    if (!(handle instanceof IcebergTableHandle found)) {
      throw Refusals.untraceable("the table's metadata is damaged");
    }
    LakeTable table = table(session, found.getSchemaTableName());
    Long snapshot = found.getSnapshotId().isPresent() ? found.getSnapshotId().getAsLong() : null;
    if (!table.metadata().location().equals(found.getTableLocation())
        || (snapshot != null && table.metadata().snapshot(snapshot) == null)) {
      throw Refusals.forNow(found.getSchemaTableName() + " has changed meanwhile");
    }
    return table;
  }

  LakeTable beingMade(ConnectorSession session, SchemaTableName name) {
    return new LakeTable(lake, lake.nameOf(name), lake.beingMade(transaction, session));
  }

  /** In a policy, dots part a name, and a slash ends that of a database. */
  static void requirePlain(SchemaTableName name) {
    if (CharMatcher.anyOf("./*$").matchesAnyOf(name.getSchemaName() + name.getTableName())) {
      throw Refusals.untraceable(
          "no policy can name " + name + ", as its schema or name has one of . / * $");
    }
  }

  /** Trino's analysis has told which columns are read. This does not take its word for that. */
  void requireChecked(ConnectorSession session, IcebergTableHandle scan) {
    Query query = query(session);
    LakeTable table = table(session, scan);
    if (query.isOwn()
        || query
            .request()
            .rewritten()
            .filter(lake.nameOf(scan.getSchemaTableName())::equals)
            .isPresent()) {
      return;
    }
    Set<String> checked = query.selected(table);
    Stream<IcebergColumnHandle> read =
        Stream.concat(
            scan.getProjectedColumns().stream(),
            Stream.of(scan.getEnforcedPredicate(), scan.getUnenforcedPredicate())
                .flatMap(predicate -> predicate.getDomains().orElse(Map.of()).keySet().stream()));
    if (checked == null
        || !read.allMatch(
            column ->
                checked.contains(
                    column.getBaseColumnIdentity().getName().toLowerCase(Locale.ENGLISH)))) {
      throw Refusals.untraceable(
          "its plan reads more of " + scan.getSchemaTableName() + " than its analysis showed");
    }
  }
}
