package dev.pmesh.query;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ShowTest extends OnEngine {
  @Test
  void theVersionIsTheDatabases() throws Exception {
    String number = direct("SHOW server_version_num").get(0);
    assertThat(
            psql("marketer", "\\echo :SERVER_VERSION_NUM\nRESET ALL; SHOW server_version_num;")
                .lines())
        .containsExactly(number, "RESET", number);
  }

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

  @Test
  void transactionKeepsItsIsolationAndASavepointItsModes() throws Exception {
    String script =
        """
        BEGIN; SET default_transaction_isolation = 'serializable'; SHOW transaction_isolation;
        SAVEPOINT a; SET TRANSACTION READ ONLY; SHOW transaction_read_only;
        ROLLBACK TO a; SHOW transaction_read_only;
        COMMIT; SHOW transaction_isolation;
        """;
    assertThat(psql("marketer", script).lines().filter(line -> !line.matches("[A-Z]+")))
        .containsExactly("read committed", "on", "off", "serializable");
  }
}
