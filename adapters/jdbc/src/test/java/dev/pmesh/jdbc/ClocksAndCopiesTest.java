package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pmesh.expected.ExpectedFailure;
import java.sql.Connection;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;

/** What a server cannot know by itself: the true time, and what its primary shows. */
class ClocksAndCopiesTest extends Recovery {
  private static final String PICK = "INSERT INTO ads_picks VALUES (2, '')";

  @Test
  void aLateCommitFailsThoughTheServersClockHasSteppedBack() throws Exception {
    start(false);
    assertThat(afterASecondAndAStepBack(site)).containsExactly("1");
  }

  @Test
  void alsoWithNoSuperuser() throws Exception {
    try (Server managed = Server.single(new Server(true));
        Site owned = new Site(managed)) {
      List<String> rows = afterASecondAndAStepBack(owned);
      ExpectedFailure.of(
          "commit-deadline-by-wall-clock", () -> assertThat(rows).containsExactly("1"));
    }
  }

  /** A transaction has its whole lease, which passes here only for the server's uptime. */
  @Test
  void alsoATransactions() throws Exception {
    start(false);
    site.admin("CREATE SEQUENCE pmesh.skipped");
    site.admin(
        site.admin("SELECT pg_get_functiondef('pmesh.uptime'::regproc)")
            .get(0)
            .replace(
                "RETURN split_part",
                "RETURN coalesce(pg_sequence_last_value('pmesh.skipped'), 0) + split_part"));
    String later = "SELECT setval('pmesh.skipped', 3600)";
    assertThat(afterALateCommit(site, PICK + ", (3, '')", () -> site.admin(later)))
        .containsExactly("1");
  }

  private static List<String> afterASecondAndAStepBack(Site at) throws Exception {
    // The one place where the server judges by its wall clock. Guards go on reading the true one.
    at.admin(
        at.admin("SELECT pg_get_functiondef('pmesh.before'::regproc)")
            .get(0)
            .replace("clock_timestamp()", "clock_timestamp() - interval '1 hour'"));
    // A write of one key has a second.
    return afterALateCommit(at, PICK, () -> at.admin("SELECT pg_sleep(1)"));
  }

  private static List<String> afterALateCommit(Site at, String insert, Callable<?> timePasses)
      throws Exception {
    at.write("INSERT INTO ads_picks VALUES (1, '')", "location");
    CompletableFuture<Boolean> thaw = new CompletableFuture<>();
    Future<?> write = at.frozenAtCommit(thaw, () -> at.write(insert, "location"));
    try {
      timePasses.call();
      long version = at.mesh.policy().version();
      var unused = at.mesh.applyAsync(Site.TIGHTER);
      Site.patiently().until(() -> at.mesh.enforcer("app").gate().lastPolicy().version() > version);
    } finally {
      thaw.complete(true);
    }
    Site.patiently().until(write::isDone);
    at.mesh.apply(Site.POLICY);
    return at.ask("ads", "SELECT id FROM ads_picks").rows();
  }

  @Test
  void thePrimaryShowsWhatAStandbyHasShown() throws Exception {
    start(true);
    try (Connection reader = standby().getConnection()) {
      assertThat(read(reader).rows()).containsExactly("null");
      Future<Site.Answer> early;
      try (Connection writer = site.lock(RAISE);
          Connection onStandby = b.admin()) {
        try {
          // As while the standby's confirmation is on its way.
          site.admin("ALTER SYSTEM SET synchronous_standby_names = 'slow'");
          site.awaitSynchronousStandbyWanted();
          var unused = site.inBackground(() -> Site.run(writer, "COMMIT"));
          Site.patiently()
              .until(() -> Site.run(onStandby, "SELECT body FROM public.notes").contains("sikh"));
          assertThat(read(site.connection("app")).rows()).containsExactly("null");

          assertThatThrownBy(() -> read(reader))
              .hasMessageContaining("still wait for a confirmation");
          early = site.inBackground(() -> read(reader));
        } finally {
          site.admin("ALTER SYSTEM RESET synchronous_standby_names");
          site.admin("SELECT pg_reload_conf()");
        }
        assertThat(early.get().rows()).containsExactly("sikh");
        assertThat(read(site.connection("app")).rows()).containsExactly("sikh");
      }
    }
  }
}
