package dev.pmesh.examples.jdbc;

import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.jdbc.Postgres;
import dev.pmesh.pipeline.SqlClient;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletionStage;

/** A service's access to a table, with no thread that waits. */
public final class Bios implements AutoCloseable {
  private final SqlClient sql;

  public Bios(Enforcer enforcer, List<String> servers) {
    sql =
        SqlClient.newBuilder(Postgres.dataSource(servers, enforcer.credentials())).build(enforcer);
  }

  /** The row gets the label that the current zone has now. */
  public CompletionStage<Long> save(long member, String bio) {
    return sql.update(
        "INSERT INTO bios VALUES (?, ?) ON CONFLICT (id) DO UPDATE SET bio = excluded.bio",
        member,
        bio);
  }

  /** Completes in this zone, raised by the row's label. Fails if this service may not have it. */
  public CompletionStage<Optional<String>> find(long member) {
    return sql.query("SELECT bio FROM bios WHERE id = ?", member)
        .thenApply(rows -> rows.stream().findAny().map(row -> row.get("bio", String.class)));
  }

  @Override
  public void close() {
    sql.close();
  }
}
