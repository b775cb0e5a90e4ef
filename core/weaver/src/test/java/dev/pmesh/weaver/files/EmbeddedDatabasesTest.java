package dev.pmesh.weaver.files;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.exits.Exits;
import dev.pmesh.weaver.MeshFixture;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import org.junit.jupiter.api.Test;

class EmbeddedDatabasesTest extends MeshFixture {
  @Test
  void aZoneThatHoldsDataMayReadButNotWrite() throws Exception {
    try (Connection database = DriverManager.getConnection("jdbc:h2:mem:");
        Statement statement = database.createStatement();
        Exits exits = Exits.guard(gate)) {
      statement.execute("CREATE TABLE words AS SELECT 'rain' AS word");
      request(
          () -> {
            String insert = "INSERT INTO words VALUES ('" + readReligion() + "')";
            assertRefused(RefusedException.Reason.UNTRACEABLE, () -> statement.execute(insert));
            assertRefused(
                RefusedException.Reason.UNTRACEABLE,
                database.prepareStatement(insert)::executeUpdate);
            var rows = statement.executeQuery("SELECT count(*) FROM words");
            assertThat(rows.next() && rows.getInt(1) == 1).isTrue();
          });
    }
  }
}
