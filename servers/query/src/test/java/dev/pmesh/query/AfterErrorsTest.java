package dev.pmesh.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Any error fails its transaction and its cursor. */
class AfterErrorsTest extends OnEngine {
  private static final String DROP = "DROP TABLE IF EXISTS own_marketer_a";
  private static final String CREATE = "CREATE TABLE own_marketer_a (n int)";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO own_marketer_a VALUES ('x')",
        "SELECT 1 / 0",
        "SET TimeZone TO",
        "SHOW nothing",
        "DROP TABLE members",
        "FETCH 1 FROM nothing",
        "SAVEPOINT outside"
      })
  void tableOutlivesADropThatAnErrorFollows(String failing) throws Exception {
    mesh.apply(
        POLICY.replace("sources:", "  \"own_marketer_*\": {kind: table, carrier: true}\nsources:"));
    try (RawClient client = new RawClient("marketer")) {
      assertThat(message(client, DROP, CREATE)).isEqualTo("CCZ");
      assertThat(message(client, "INSERT INTO own_marketer_a VALUES (7)")).isEqualTo("CZ");

      assertThat(message(client, DROP, CREATE, failing)).endsWith("EZ");
      assertThat(direct("SELECT n FROM public.own_marketer_a")).containsExactly("7");
      assertThat(pipeline(client, DROP, CREATE, failing)).endsWith("EZ");
      assertThat(direct("SELECT n FROM public.own_marketer_a")).containsExactly("7");

      assertThat(pipeline(client, CREATE)).as("a commit that fails").endsWith("EZ");
      assertThat(pipeline(client, DROP, CREATE)).isEqualTo("12C12CZ");
      assertThat(direct("SELECT n FROM public.own_marketer_a")).isEmpty();
    }
  }

  @Test
  void cursorGivesNoMoreRowsOnceAFetchHasFailed() throws SQLException {
    try (Connection client = connect("marketer")) {
      client.setAutoCommit(false);
      for (String name : List.of("hit", "spared")) {
        run(client, "DECLARE " + name + " CURSOR FOR SELECT n FROM generate_series(1, 9) n");
        assertThat(run(client, "FETCH 1 FROM " + name)).containsExactly("1");
      }
      Savepoint savepoint = client.setSavepoint();
      mesh.dropLeases();
      assertThatThrownBy(() -> run(client, "FETCH 2 FROM hit"))
          .hasFieldOrPropertyWithValue("SQLState", "53000");
      mesh.restoreLeases();
      assertThatThrownBy(() -> run(client, "FETCH 2 FROM spared"))
          .hasFieldOrPropertyWithValue("SQLState", "25P02");
      client.rollback(savepoint);

      assertThat(run(client, "FETCH 2 FROM spared")).containsExactly("2", "3");
      assertThatThrownBy(() -> run(client, "FETCH 2 FROM hit"))
          .hasFieldOrPropertyWithValue("SQLState", "55000");
    }
  }

  private static String message(RawClient client, String... statements) throws IOException {
    client.query(String.join("; ", statements));
    return client.types();
  }

  private static String pipeline(RawClient client, String... statements) throws IOException {
    for (String statement : statements) {
      client.send('P', "", statement, (short) 0);
      client.send('B', "", "", (short) 0, (short) 0, (short) 0);
      client.send('E', "", 0);
    }
    client.send('S');
    return client.types();
  }
}
