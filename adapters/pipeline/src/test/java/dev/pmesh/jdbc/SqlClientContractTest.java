package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Throwables;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.pipeline.Row;
import dev.pmesh.pipeline.SqlClient;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ExecutionException;

/** A transfer is a write through the sender's client, and then a lookup through the receiver's. */
class SqlClientContractTest extends JdbcContractTest {
  private static final String READ = "SELECT body FROM mail WHERE id = ?";

  private final Map<String, SqlClient> clients = new HashMap<>();

  /** A statement's first runs take the pool, whose connections the other suite tests. */
  @Override
  protected void start() throws SQLException {
    super.start();
    for (String name : List.of(SENDER, MATCHMAKING, RANKER, ADS)) {
      SqlClient client =
          SqlClient.newBuilder(plain(name)).timeout(PATIENCE).build(mesh.enforcer(name));
      clients.put(name, client);
      for (int run = 0; run < 2; run++) {
        try (Scope zone = mesh.enforcer(name).enter("entry")) {
          List<Row> rows =
              await(name.equals(SENDER) ? client.query(INSERT, "") : client.query(READ, 1));
          assertThat(rows).hasSize(1);
        }
      }
    }
  }

  @Override
  protected void stop() {
    clients.values().forEach(SqlClient::close);
    super.stop();
  }

  @Override
  protected void transferSlowly(String to, String payload, Step meanwhile) throws Exception {
    Row written = await(clients.get(SENDER).query(INSERT, payload)).get(0);
    receive(to, String.valueOf(written.get("id", Integer.class)), meanwhile);
  }

  /** The client hands over all rows at once, so nothing can come between their check and that. */
  @Override
  void receive(String to, String id, Step meanwhile) throws Exception {
    meanwhile.run();
    try (Scope scope = mesh.enforcer(to).gate().open(sender.label(), "entry", null).attach()) {
      await(
          clients
              .get(to)
              .query(READ, Integer.valueOf(id))
              .thenAccept(rows -> arrived(to, rows.get(0).get("body", String.class))));
    }
  }

  private static <T> T await(CompletionStage<T> stage) {
    try {
      return stage.toCompletableFuture().get();
    } catch (ExecutionException | InterruptedException e) {
      Throwables.throwIfUnchecked(e.getCause());
      throw new IllegalStateException(e);
    }
  }
}
