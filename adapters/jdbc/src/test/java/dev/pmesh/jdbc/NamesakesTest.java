package dev.pmesh.jdbc;

import java.sql.SQLException;
import org.junit.jupiter.api.Test;

/** A table goes by its own rules, and not by those of a topic or of another database's table. */
class NamesakesTest extends OnDatabase {
  @Test
  void onlyThisDatabasesSourceLabelsItsColumn() throws SQLException {
    site.write("INSERT INTO notes (id, body) VALUES (1, 'plain')");
    String others =
        Site.POLICY + "  'topic:notes': [religion]\n  'table:other/notes.body': [religion]\n";
    site.mesh.apply(others);
    site.ask("ads", "SELECT body FROM notes");

    site.mesh.apply(others + "  'table:" + site.database + "/notes.body': [religion]\n");
    assertBlocked(() -> site.ask("ads", "SELECT body FROM notes"));
    site.ask("ads", "SELECT id FROM notes");
  }

  @Test
  void onlyThisDatabasesEntryJudgesItsWrites() throws SQLException {
    site.mesh.apply(forAds("other"));
    site.write("INSERT INTO notes (id) VALUES (1)", "religion");

    site.mesh.apply(forAds(site.database));
    assertBlocked(() -> site.write("INSERT INTO notes (id) VALUES (2)", "religion"));
    assertBlocked(() -> site.write("CREATE TABLE t_made AS SELECT faith FROM members"));
    site.write("CREATE TABLE t_made AS SELECT id FROM members");
  }

  private static String forAds(String database) {
    String entries =
        """
          "table:%1$s/notes": {kind: table, purposes: [ads]}
          "table:%1$s/t_*": {kind: table, purposes: [ads]}
        sources:""";
    return Site.POLICY.replace("sources:", entries.formatted(database));
  }
}
