package dev.pmesh.trino.database;

import dev.pmesh.enforcer.Zone;
import io.trino.spi.Page;
import io.trino.spi.PageBuilder;
import io.trino.spi.connector.ConnectorPageSource;
import io.trino.spi.connector.SourcePage;
import io.trino.spi.type.TypeUtils;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One scan of a database's table. Each page leaves only once the query has its label. */
final class GuardedRows implements ConnectorPageSource {
  private static final int FETCHED_ROWS = 4096;

  private final DatabaseTable table;
  private final Scan scan;
  private final List<Column> columns;
  private final Zone zone;
  private final PageBuilder page;
  private @Nullable Connection connection;
  private @Nullable ResultSet rows;
  private volatile boolean finished;
  private long bytes;

  GuardedRows(DatabaseTable table, Scan scan, List<Column> columns) {
    this.table = table;
    this.scan = scan;
    this.columns = columns;
    this.zone = table.newZone();
    this.page = new PageBuilder(columns.stream().map(Column::type).toList());
  }

  @Override
  public synchronized @Nullable SourcePage getNextSourcePage() {
    if (finished) {
      return null;
    }
    Page next;
    try {
      next = table.query().checking(() -> Database.in(zone, this::read));
    } finally {
      table.learn(zone.label());
    }
    bytes += next.getSizeInBytes();
    return SourcePage.create(next);
  }

  private Page read() throws SQLException {
    if (rows == null) {
      connection = table.connect();
      connection.setAutoCommit(false);
      PreparedStatement statement = table.prepare(connection, scan, columns, "");
      statement.setFetchSize(FETCHED_ROWS);
      rows = statement.executeQuery();
      if (statement.getWarnings() != null) {
        table.query().warn(table.name() + ": " + statement.getWarnings().getMessage());
      }
      if (table.query().request().target().isPresent()) {
        // A row may have gained a label that one column has anyway.
        table.probe(connection, scan);
      }
    }
    page.reset();
    while (!finished && !page.isFull() && page.getPositionCount() < FETCHED_ROWS) {
      finished = !rows.next();
      if (!finished) {
        page.declarePosition();
        for (int i = 0; i < columns.size(); i++) {
          TypeUtils.writeNativeValue(
              columns.get(i).type(), page.getBlockBuilder(i), columns.get(i).read(rows, i + 1));
        }
      }
    }
    return page.build();
  }

  @Override
  public boolean isFinished() {
    return finished;
  }

  @Override
  public long getCompletedBytes() {
    return bytes;
  }

  @Override
  public long getReadTimeNanos() {
    return 0;
  }

  @Override
  public synchronized void close() {
    finished = true;
    try {
      Database.in(
          zone,
          () -> {
            if (connection != null) {
              connection.close();
            }
            return true;
          });
    } finally {
      zone.end();
    }
  }
}
