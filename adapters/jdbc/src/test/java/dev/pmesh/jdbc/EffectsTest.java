package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pmesh.enforcer.Scope;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a write sets off, through foreign keys and triggers. */
class EffectsTest extends OnDatabase {
  private static final String CHILDREN =
      """
      CREATE TABLE t_posts (id int PRIMARY KEY, member bigint REFERENCES members ON DELETE CASCADE);
      CREATE TABLE t_tags (id int PRIMARY KEY, post int REFERENCES t_posts ON DELETE SET NULL)""";

  @Test
  void aCascadeFromAKeyLeavesTombstonesAndTheOtherRowsOpen() throws SQLException {
    site.create(CHILDREN);
    site.write("INSERT INTO t_posts VALUES (1, 1), (3, 3)");
    site.write("INSERT INTO t_posts VALUES (2, 2)", "location");
    site.write("INSERT INTO t_tags VALUES (1, 2)");

    assertThat(site.write("DELETE FROM members WHERE id = 2").label()).containsExactly("profile");
    assertThat(site.ask("ads", "TABLE t_tags"))
        .isEqualTo(new Site.Answer(List.of("1|null"), List.of("location", "profile")));
    site.write("DELETE FROM members WHERE id = 1", "religion");

    assertThat(site.admin("SELECT id FROM t_posts")).containsExactly("3");
    assertThat(site.labelOf("t_posts", 1)).contains("religion").doesNotContain("location");
    assertThat(site.labelOf("t_posts", 2)).contains("location").doesNotContain("religion");
    assertThat(site.labelOf("t_posts", 3)).isEmpty();
  }

  @Test
  void whatACascadeLeavesOrARollbackBringsBackHasTheLabelOfThatChoice() throws SQLException {
    site.create(CHILDREN);
    site.write("INSERT INTO t_posts VALUES (1, 1), (2, 2)");
    inOneZone("BEGIN", "DELETE FROM members WHERE id = 2", "SELECT faith FROM members", "ROLLBACK");
    assertThat(site.labelOf("t_posts", 2)).contains("religion");
    assertThat(site.labelOf("t_posts", 1)).isEmpty();

    site.write("BEGIN");
    site.write("DELETE FROM members WHERE faith <> 'quaker'");
    assertThat(site.labelOf("t_posts", 1)).contains("religion");
    site.write("COMMIT");
    assertThat(site.labelOf("t_posts", 1)).contains("religion");
  }

  @Test
  void aTriggerThatStampsItsRowCostsNoRoundTripAndFiresForNoLabel() throws SQLException {
    site.write("INSERT INTO notes (id) VALUES (1), (2)");
    site.unseen(trigger("BEFORE UPDATE", "NEW.n := OLD.n + 1; RETURN NEW"));
    String update = "UPDATE notes SET body = 'x' WHERE id = 1";
    site.write(update, "location");
    try (Traffic traffic = new Traffic()) {
      site.write(update, "location");
      assertThat(traffic.statements()).isOne();
    }
    assertThat(site.labelOf("notes", 2)).isEmpty();

    inOneZone("BEGIN", update, "SELECT faith FROM members", "COMMIT");
    assertThat(site.labelOf("notes", 1)).contains("religion");
    site.write("DELETE FROM notes WHERE id = 2", "religion");
    site.write("INSERT INTO notes (id) VALUES (2)");
    assertThat(site.admin("SELECT n FROM notes ORDER BY id")).containsExactly("3", "0");

    String shown =
        "SELECT pg_get_triggerdef(oid) FROM pg_trigger WHERE tgrelid = 'notes'::regclass";
    site.admin(
        "CREATE TRIGGER w AFTER UPDATE ON notes FOR EACH ROW WHEN (NEW.n > 1 OR NEW.n < 0) EXECUTE FUNCTION f()");
    site.admin("SELECT pmesh.release('notes')");
    assertThat(site.admin(shown + " ORDER BY tgname"))
        .containsExactly(
            "CREATE TRIGGER t BEFORE UPDATE ON public.notes FOR EACH ROW EXECUTE FUNCTION f()",
            "CREATE TRIGGER w AFTER UPDATE ON public.notes FOR EACH ROW WHEN (((new.n > 1) OR (new.n < 0))) EXECUTE FUNCTION f()");
  }

  @Test
  void aRowHasTheLabelOfWhatItsTriggerReadHoweverThatIsSpelt() throws SQLException {
    site.create(
        "CREATE VIEW beliefs AS SELECT faith AS x FROM members; GRANT SELECT ON beliefs TO PUBLIC; CREATE FUNCTION g() RETURNS text LANGUAGE sql AS 'SELECT max(faith) FROM members'");
    site.admin(
        trigger(
            "BEFORE INSERT",
            "SELECT m.city INTO NEW.body FROM members m WHERE m.id = 1; RETURN NEW"));
    assertThat(site.ask("ads", "INSERT INTO notes (id) VALUES (0) RETURNING body").rows())
        .containsExactly("Oslo");
    int id = 0;
    for (String value :
        List.of(
            "(SELECT max(faith) FROM members)",
            "(SELECT max(m::text) FROM public.members m)",
            "(SELECT max(members.row_to_json::text) FROM members)",
            "(SELECT max(d) FROM members AS m (a, b, c, d))",
            "(SELECT max(q::text) FROM (SELECT * FROM members) q)",
            "(SELECT max(q::text) FROM (TABLE members) q)",
            "(SELECT max(j::text) FROM (members CROSS JOIN (SELECT) o) j)",
            "''; DECLARE r record; BEGIN SELECT INTO r * FROM members; NEW.body := r.faith; END",
            "(SELECT max(x) FROM beliefs)",
            "g()")) {
      site.unseen(trigger("BEFORE INSERT", "NEW.body := " + value + "; RETURN NEW"));
      site.ask("app", "INSERT INTO notes (id) VALUES (?)", ++id);
      assertThat(site.labelOf("notes", id)).as(value).contains("religion");
    }
    assertThat(site.labelOf("notes", 0)).containsExactly("profile");
  }

  @Test
  void aTableThatATriggerWritesTakesTheLabelAndTheWritersOwnStaysAsItWas() throws SQLException {
    site.create(
        "CREATE TABLE t_log (id serial PRIMARY KEY, body text);"
            + trigger(
                "AFTER INSERT OR UPDATE",
                "INSERT INTO t_log (body) VALUES (NEW.body); RETURN NULL"));
    assertThat(site.batch("ads", "INSERT INTO notes (id, body) VALUES (?, 'chess')", List.of(1, 2)))
        .containsExactly(1, 1);
    assertThat(site.ask("ads", "SELECT count(body) FROM t_log").rows()).containsExactly("2");

    site.write("UPDATE notes SET body = 'prayer' WHERE id = 1", "religion");
    assertBlocked(() -> site.ask("ads", "SELECT body FROM t_log WHERE id = 3"));
    assertThat(site.ask("ads", "UPDATE notes SET n = 1 WHERE id = 2").rows()).containsExactly("1");
    assertThat(site.labelOf("notes", 2)).isEmpty();

    site.admin(
        trigger("AFTER UPDATE", "INSERT INTO ads_picks VALUES (NEW.id, NEW.body); RETURN NULL"));
    assertBlocked(() -> site.write("UPDATE notes SET n = 2 WHERE id = 1"));
    site.write("UPDATE notes SET n = 2 WHERE id = 2");
    assertThat(site.ask("ads", "TABLE ads_picks").rows()).containsExactly("2|chess");
  }

  @Test
  void aTriggersErrorAndTheColumnsThatItCopiesHaveTheirLabels() throws SQLException {
    site.create(trigger("AFTER INSERT", "RAISE '%', (SELECT max(faith) FROM members)"));
    assertBlocked(() -> site.ask("ads", "INSERT INTO notes (id) VALUES (1)"));
    assertFails("P0001", () -> site.ask("matcher", "INSERT INTO notes (id) VALUES (1)"));

    site.create(
        trigger("BEFORE UPDATE OF name", "NEW.city = NEW.faith; RETURN NEW")
            .replace("notes", "members"));
    site.write("UPDATE members SET city = 'Bergen' WHERE id = 2");
    site.write("UPDATE members SET name = 'Al' WHERE id = 1");
    assertThat(site.labelOf("members", 1)).contains("religion");
    assertThat(site.labelOf("members", 2)).containsExactly("profile");

    site.admin(
        trigger("BEFORE INSERT", "SELECT max(faith) INTO NEW.body FROM members; RETURN NEW"));
    assertBlocked(
        () -> site.ask("ads", "WITH w AS (INSERT INTO notes VALUES (1) RETURNING body) TABLE w"));
  }

  @Test
  void whatCannotBeFollowedStopsOnlyTheWritesThatFireIt() throws SQLException {
    for (String body :
        List.of(
            "EXECUTE 'SELECT 1'",
            "PERFORM pg_notify('a', NEW.body)",
            "PERFORM set_config('a.b', NEW.body, false)",
            "NEW.pmesh_label := '-'",
            "INSERT INTO ads_picks SELECT NEW.*, 1",
            "BEGIN INSERT INTO ads_picks (id) VALUES (1); EXCEPTION WHEN others THEN NEW.n := 2; END",
            "BEGIN PERFORM FROM members FOR SHARE NOWAIT; EXCEPTION WHEN others THEN NEW.n := 2; END",
            "SELECT id INTO NEW.n FROM members FOR UPDATE SKIP LOCKED",
            "PERFORM FROM pg_stat_activity")) {
      site.admin(trigger("BEFORE UPDATE", body + "; RETURN NEW"));
      assertThatThrownBy(() -> site.write("UPDATE notes SET n = 1"), body)
          .hasMessageContaining("cannot be traced");
    }
    assertThat(site.write("INSERT INTO notes (id) VALUES (1)").rows()).containsExactly("1");
  }

  @Test
  void aTriggerThatOnlyComputesMayCatchErrors() throws SQLException {
    site.admin(
        trigger(
            "BEFORE INSERT",
            "NEW.n := NEW.body; RETURN NEW; EXCEPTION WHEN others THEN RETURN NEW"));
    assertThat(site.ask("ads", "INSERT INTO notes VALUES (1, '7'), (2, 'x') RETURNING n").rows())
        .containsExactly("7", "0");
  }

  @Test
  void aCopyOfAWholeRowPutsItsLabelInNoOtherColumn() throws SQLException {
    site.create(
        "CREATE TABLE t_log (op text, id bigint, body text, n int);"
            + "CREATE TABLE t_wide (id bigint, body text, n int, remark text);"
            + trigger(
                "AFTER INSERT", "INSERT INTO t_log SELECT left(TG_OP, 1), NEW.*; RETURN NULL"));
    site.write("INSERT INTO notes VALUES (1, 'a')");
    assertThat(site.ask("ads", "TABLE t_log").rows()).containsExactly("I|1|a|0");

    for (String row : List.of("VALUES (NEW.*)", "SELECT NEW.*", "SELECT (NEW).*")) {
      site.admin(trigger("AFTER INSERT", "INSERT INTO t_wide " + row + "; RETURN NULL"));
      assertThatThrownBy(() -> site.write("INSERT INTO notes VALUES (2, 'b')"), row)
          .hasMessageContaining("name the columns");
    }
  }

  @Test
  void norDoesACopyOfAnyOtherRow() throws SQLException {
    site.create("CREATE TABLE t_wide (id bigint, body text, n int, remark text)");
    for (String rows :
        List.of(
            "SELECT * FROM notes",
            "SELECT o.* FROM notes o",
            "SELECT (o).* FROM notes o",
            "SELECT * FROM (SELECT NEW.*) o",
            "TABLE notes")) {
      site.admin(trigger("AFTER INSERT", "INSERT INTO t_wide " + rows + "; RETURN NULL"));
      assertThatThrownBy(() -> site.write("INSERT INTO notes VALUES (2, 'b')"), rows)
          .hasMessageContaining("name the columns");
    }

    site.admin(
        trigger("AFTER INSERT", "INSERT INTO t_wide SELECT 2 * count(*) FROM notes; RETURN NULL"));
    site.write("INSERT INTO notes VALUES (2, 'b')");
    assertThat(site.admin("SELECT id, remark FROM t_wide")).containsExactly("2|null");
  }

  @Test
  void aStarUnderExistsCopiesNothing() throws SQLException {
    site.create("CREATE TABLE t_wide (id bigint, body text, n int, remark text)");
    String insert =
        "INSERT INTO t_wide SELECT %s WHERE NOT EXISTS (SELECT * FROM ads_picks); RETURN NULL";
    site.admin(trigger("AFTER INSERT", insert.formatted("NEW.id, NEW.body")));
    site.write("INSERT INTO notes VALUES (2, 'b')");
    assertThat(site.admin("SELECT id, body, remark FROM t_wide")).containsExactly("2|b|null");

    for (String row : List.of("NEW.*", "* FROM notes")) {
      site.admin(trigger("AFTER INSERT", insert.formatted(row)));
      assertThatThrownBy(() -> site.write("INSERT INTO notes VALUES (3, 'c')"), row)
          .hasMessageContaining("name the columns");
    }
  }

  private static String trigger(String when, String body) {
    return """
        CREATE OR REPLACE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN %s; END $$;
        CREATE OR REPLACE TRIGGER t %s ON notes FOR EACH ROW EXECUTE FUNCTION f()"""
        .formatted(body, when);
  }

  private void inOneZone(String... statements) throws SQLException {
    Connection app = site.connection("app");
    try (Scope zone = site.enter("app")) {
      for (String sql : statements) {
        Site.run(app, sql);
      }
    }
  }
}
