package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.enforcer.Scope;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

/** A write closes no rows that it never touched. */
class UntouchedRowsTest extends OnDatabase {
  @Test
  void labelOfAWholeTableLeavesItsEarlierRowsReadable() throws SQLException {
    site.mesh.apply("combinations:\n  - {all_of: [clicks, location], deny: [ads]}\n" + Site.POLICY);
    site.create("CREATE TABLE ads_log (id serial PRIMARY KEY, what text)");
    site.write("INSERT INTO ads_log (what) VALUES ('Oslo')", "location");
    String read = "SELECT what FROM ads_log WHERE id = 1";
    assertThat(site.ask("ads", read).rows()).containsExactly("Oslo");

    String click = "WITH w AS (INSERT INTO ads_log (what) VALUES ('a click')) SELECT 1";
    assertBlocked(() -> site.write(click, "clicks"));
    site.write("INSERT INTO notes (id, body) VALUES (1, 'x')", "clicks");
    assertBlocked(() -> site.write("DELETE FROM ads_log WHERE what IN (SELECT body FROM notes)"));
    try (Scope scope = site.enter("app")) {
      Connection connection = site.connection("app");
      connection.setAutoCommit(false);
      Site.run(connection, click);
      Site.run(connection, "SELECT body FROM notes");
      assertBlocked(connection::commit);
      connection.setAutoCommit(true);
    }
    assertThat(site.ask("ads", read).rows()).containsExactly("Oslo");

    site.write(click, "profile");
    assertThat(site.ask("ads", read).label()).containsExactlyInAnyOrder("location", "profile");
  }

  @Test
  void commitLabelsOnlyThePartitionThatWasWritten() throws SQLException {
    site.create(
        """
        CREATE TABLE t_posts (region int) PARTITION BY LIST (region);
        CREATE TABLE t_posts_first PARTITION OF t_posts FOR VALUES IN (1);
        CREATE TABLE t_posts_rest PARTITION OF t_posts DEFAULT""");
    site.write("INSERT INTO t_posts VALUES (2)");
    String label = "SELECT pmesh_label FROM t_posts WHERE region = 2";
    var before = site.admin(label);

    try (Scope scope = site.enter("app")) {
      Connection connection = site.connection("app");
      connection.setAutoCommit(false);
      Site.run(connection, "INSERT INTO t_posts VALUES (1)");
      Site.run(connection, "SELECT faith FROM members");
      connection.commit();
    }
    var after = site.admin(label);
    assertThat(after).isEqualTo(before);
    assertThat(site.admin(label.replace("= 2", "= 1")).get(0))
        .contains(StoredLabel.text(site.mesh.label("profile", "religion")));
  }
}
