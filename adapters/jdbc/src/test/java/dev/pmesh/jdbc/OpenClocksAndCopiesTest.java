package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.expected.ExpectedFailure;
import java.sql.Connection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;

/** Open bugs that come of what a server cannot know: the true time, and what its primary shows. */
class OpenClocksAndCopiesTest extends Recovery {
  @Test
  void aLateCommitFailsThoughTheServersClockHasSteppedBack() throws Exception {
    start(false);
    // The one place where the server judges a deadline. Guards go on reading the true clock.
    site.admin(
        site.admin("SELECT pg_get_functiondef('pmesh.before'::regproc)")
            .get(0)
            .replace("clock_timestamp()", "clock_timestamp() - interval '1 hour'"));
    site.write("INSERT INTO ads_picks VALUES (1, '')", "location");
    CompletableFuture<Boolean> thaw = new CompletableFuture<>();
    Future<?> write =
        site.frozenAtCommit(
            thaw, () -> site.write("INSERT INTO ads_picks VALUES (2, '')", "location"));
    try {
      // A write of one key has a second.
      String late =
          "SELECT 1 WHERE now() > timestamptz '%s' + interval '1 s'"
              .formatted(site.admin("SELECT now()").get(0));
      long version = site.mesh.policy().version();
      var unused = site.mesh.applyAsync(Site.TIGHTER);
      Site.patiently()
          .until(
              () ->
                  site.mesh.enforcer("app").gate().lastPolicy().version() > version
                      && !site.admin(late).isEmpty());
    } finally {
      thaw.complete(true);
    }
    Site.patiently().until(write::isDone);

    List<String> rows = site.admin("SELECT id FROM ads_picks");
    ExpectedFailure.of(
        "commit-deadline-by-wall-clock", () -> assertThat(rows).containsExactly("1"));
  }

  @Test
  void thePrimaryShowsWhatAStandbyHasShown() throws Exception {
    start(true);
    try (Connection reader = standby().getConnection()) {
      assertThat(read(reader).rows()).containsExactly("null");
      try (Connection writer = site.lock(RAISE)) {
        // As while the standby's confirmation is on its way.
        site.admin("ALTER SYSTEM SET synchronous_standby_names = 'slow'");
        site.awaitSynchronousStandbyWanted();
        var unused = site.inBackground(() -> Site.run(writer, "COMMIT"));
        Site.patiently().until(() -> read(reader).rows().contains("sikh"));

        List<String> later = read(site.connection("app")).rows();
        ExpectedFailure.of(
            "standby-read-goes-back", () -> assertThat(later).containsExactly("sikh"));
      } finally {
        site.admin("ALTER SYSTEM RESET synchronous_standby_names");
        site.admin("SELECT pg_reload_conf()");
      }
    }
  }
}
