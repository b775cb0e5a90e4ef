package dev.pmesh.sidecar;

import dev.pmesh.enforcer.adapter.Link;
import dev.pmesh.jdbc.Fixtures;
import dev.pmesh.jdbc.GuardedDataSource;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.Statement;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.util.PSQLException;

/** A transfer is a guarded write, and then a query by a stock driver behind a sidecar. */
class SidecarSqlContractTest extends ProgramContract {

  private final Map<String, String> urls = new HashMap<>();
  private GuardedDataSource writer;

  @TempDir Path dir;

  @Override
  protected boolean carriesMembers() {
    return false;
  }

  @Override
  protected String moreDestinations() {
    return "mail: {kind: table, carrier: true}";
  }

  @Override
  protected void start() throws Exception {
    Database database =
        rig.keep(new Database(dir, mesh, "CREATE TABLE mail (id serial PRIMARY KEY, body text)"));
    writer = rig.keep(database.guarded(SENDER));
    for (String name : RECEIVERS) {
      urls.put(name, "jdbc:" + database.behind(rig, name).get("DATABASE_URL"));
    }
  }

  @Override
  protected void transfer(String to, String payload) throws Exception {
    transferSlowly(to, payload, () -> {});
  }

  /** The payload is the second row of a result that is fetched one row at a time. */
  @Override
  protected void transferSlowly(String to, String payload, Step meanwhile) throws Exception {
    String ids;
    try (Connection guarded = writer.getConnection()) {
      ids =
          String.join(
              ",",
              Fixtures.run(
                  guarded, "INSERT INTO mail (body) VALUES (''), (?) RETURNING id", payload));
    }
    try (Connection program = DriverManager.getConnection(urls.get(to));
        Statement query = program.createStatement()) {
      program.setAutoCommit(false);
      query.setFetchSize(1);
      ResultSet rows =
          query.executeQuery("SELECT body FROM mail WHERE id IN (" + ids + ") ORDER BY id");
      rows.next();
      meanwhile.run();
      rows.next();
      arrived(to, rows.getString(1));
    } catch (PSQLException e) {
      String detail = e.getServerErrorMessage().getDetail();
      throw switch (e.getSQLState()) {
        case "42501" -> Link.outcome(detail, null);
        case "53000" -> Link.outcome(null, detail);
        default -> e;
      };
    }
  }
}
