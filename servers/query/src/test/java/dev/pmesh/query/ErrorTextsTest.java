package dev.pmesh.query;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.enforcer.exits.Exits;
import org.junit.jupiter.api.Test;

/** By itself, since a JVM whose exits were once guarded stays so. */
class ErrorTextsTest extends OnEngine {
  @Test
  void clientThatHoldsLabelledDataGetsTheTextOfItsOwnError() throws Exception {
    assertThat(ask("model", "SELECT faith FROM members")).isNotEmpty();
    // As in a query node. From then on, a failure's message has its zone's label.
    Exits.guard(mesh.enforcer("query").gate()).close();
    assertThat(psql("model", "INSERT INTO t_notes (misspelt) VALUES ('a')")).contains("misspelt");
    assertThat(psql("model", "COPY t_clicks FROM STDIN;\n1\n\\.\n")).contains("for 2 columns");
  }
}
