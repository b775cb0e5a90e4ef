package dev.pmesh.query;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ShowTest extends OnEngine {
  @Test
  void showsWhatIsInForceAsPostgresPrintsIt() throws Exception {
    String script =
        """
        SET statement_timeout = 5000; SHOW statement_timeout;
        SET default_transaction_isolation = 'REPEATABLE READ';
        BEGIN ISOLATION LEVEL SERIALIZABLE, READ ONLY;
        SHOW transaction_isolation; SHOW transaction_read_only; SHOW default_transaction_isolation;
        COMMIT;
        SHOW TRANSACTION ISOLATION LEVEL; SHOW transaction_read_only;
        """;
    assertThat(psql("marketer", script).lines().filter(line -> !line.matches("[A-Z]+")))
        .containsExactly("5s", "serializable", "on", "repeatable read", "repeatable read", "off");
  }
}
