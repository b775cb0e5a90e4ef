package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.enforcer.Scope;
import java.sql.Connection;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;

/** Things that happen between a statement and the guard's look at its labels. */
class LabelsReadApartTest extends OnDatabase {
  private final CompletableFuture<Boolean> thaw = new CompletableFuture<>();

  @Test
  void aConflictHasALabelThatRoseJustBeforeTheLock() throws Exception {
    site.create(
        "CREATE TABLE t_jobs (id int PRIMARY KEY); CREATE TABLE t_other (id int PRIMARY KEY)");
    site.write("INSERT INTO t_jobs VALUES (1), (2)");
    site.write("INSERT INTO t_other VALUES (1)");
    site.write("INSERT INTO notes (id, n) VALUES (1, 0)");
    String locking =
        "SELECT id FROM t_jobs WHERE EXISTS (SELECT FROM notes WHERE id = 1 AND n = 1) ORDER BY id FOR UPDATE";
    Future<?> holder =
        site.frozenAt(
            text -> text.matches("(?is).*t_jobs.*for update.*"), thaw, () -> site.write(locking));
    try (Connection second =
        site.lock("SELECT FROM t_jobs WHERE id = 2 FOR UPDATE; SELECT FROM t_other FOR UPDATE")) {
      try (Scope zone = site.enter("matcher", "religion")) {
        Site.run(site.connection("matcher"), "UPDATE notes SET n = 1 WHERE id = 1");
      }
      var unused = site.waiting(() -> thaw.complete(true));

      try (Scope zone = site.enter("ads")) {
        Connection ads = site.connection("ads");
        assertFails(
            "55P03", () -> Site.run(ads, "SELECT id FROM t_other WHERE id = 1 FOR UPDATE NOWAIT"));
        assertWithheld(() -> Site.run(ads, "SELECT id FROM t_jobs WHERE id = 1 FOR UPDATE NOWAIT"));
      }
    } finally {
      thaw.complete(true);
    }
    holder.get();
  }

  @Test
  void anErasureDoesNotTakeALabelFromAQueryThatHasReadTheRow() throws Exception {
    site.mesh.apply(
        "consent: {ads: opt_out}\nsubjects: {members: none, notes: id}\n" + Site.POLICY);
    site.write("INSERT INTO notes VALUES (1, 'quaker')", "religion");
    site.write("INSERT INTO notes VALUES (2, 'hello')");
    String query = "SELECT body FROM notes WHERE id IN (1, 2, 3)";
    Future<Site.Answer> read =
        site.frozenAt(
            text -> text.startsWith("SELECT coalesce(") && text.contains("string_agg(DISTINCT l,"),
            thaw,
            () -> site.write(query));
    site.mesh.erase(1);
    try (Connection operator = site.operator()) {
      new Erasure(operator, site.mesh.enforcer("app").gate().policy())
          .erase("1", "ops", record -> {});
    } finally {
      thaw.complete(true);
    }

    assertThat(read.get().rows()).containsExactly("hello");
    assertThat(read.get().label()).doesNotContain("religion");
  }
}
