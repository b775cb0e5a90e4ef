package dev.pmesh.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A client with no enforcer may put into a write anything that it was ever sent. */
class PlainClientTest extends OnEngine {
  private static final String INSERT = "INSERT INTO t_clicks VALUES (%d, 'quaker')";
  private static final String LOOKUP = "SELECT page FROM t_clicks WHERE id = ";

  @Test
  void writesAndTheirFatesCarryWhatTheClientHasRead() throws SQLException {

    ask("model", INSERT.formatted(1));
    try (Connection kept = connect("model");
        Connection undone = connect("model")) {
      kept.setAutoCommit(false);
      undone.setAutoCommit(false);
      run(kept, INSERT.formatted(2));
      run(undone, INSERT.formatted(3));
      assertThat(ask("model", "SELECT faith FROM members WHERE id = 1")).containsExactly("quaker");
      kept.commit();
      undone.rollback();
    }
    ask("model", INSERT.formatted(4));
    ask("marketer", INSERT.formatted(5));

    for (int id : List.of(2, 3, 4)) {
      assertThatThrownBy(() -> ask("marketer", LOOKUP + id), "row " + id)
          .hasMessageContaining("blocked");
    }
    assertThat(ask("marketer", LOOKUP + 1)).hasSize(1);
    assertThat(ask("marketer", LOOKUP + 5)).hasSize(1);
    assertThat(ask("model", LOOKUP + 4)).hasSize(1);
  }
}
