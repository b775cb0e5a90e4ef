package dev.pmesh.jdbc;

import static dev.pmesh.jdbc.Clients.READ;
import static dev.pmesh.jdbc.Clients.stateOf;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.jdbc.Site.Answer;
import dev.pmesh.pipeline.BatchWriter;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Pipelined writes on a server whose standby is away. */
@Timeout(100)
class UnconfirmedPipesTest {
  private static final String WAITING =
      " FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND query LIKE '%::int8%'";

  private final Server server = Server.single();
  private Site site;
  private Clients clients;

  private void loseTheStandby(Duration timeout, int maxWaiting) throws Exception {
    site = new Site(server);
    clients = new Clients(site);
    clients.use("app", clients.builder("app").timeout(timeout).maxWaiting(maxWaiting).poolSize(4));
    Site.patiently()
        .ignoreExceptions()
        .until(
            () ->
                clients.put(1, "cold").get() != null
                    && clients.put(1, "first").get() != null
                    && clients.ask("app", READ, 1L).get() != null);
    pick().get();
    sendTheStandbyAway();
  }

  private void sendTheStandbyAway() throws Exception {
    site.admin("ALTER SYSTEM SET synchronous_standby_names = 'away'");
    site.admin("SELECT pg_reload_conf()");
    // The checkpointer is what makes commits wait, and it reloads before its next checkpoint.
    Site.patiently().until(() -> site.admin("SHOW synchronous_standby_names").contains("away"));
    site.admin("CHECKPOINT");
  }

  private CompletableFuture<Answer> pick() {
    String sql = Clients.PUT.replace("notes", "ads_picks");
    return clients.in("app", List.of("location"), client -> client.update(sql, 1L, "Oslo"));
  }

  @AfterEach
  void close() throws Exception {
    clients.close();
    try (Server closing = server;
        Site open = site) {}
  }

  @Test
  void aCommitWhoseWaitIsCancelledIsOfUnknownOutcomeAndReadsGoOn() throws Exception {
    loseTheStandby(Duration.ofMinutes(1), 8);
    CompletableFuture<Answer> write = clients.put(2, "second");
    Site.patiently().until(() -> !site.admin("SELECT 1" + WAITING).isEmpty());
    assertThat(clients.ask("app", READ, 1L).get().rows()).containsExactly("[first]");
    site.admin("SELECT pg_cancel_backend(pid)" + WAITING);
    assertThat(stateOf(write)).isEqualTo("40003");
  }

  @Test
  void aWritersRowsWhoseCountIsWithheldAreWrittenOnceAndTheRestFollow() throws Exception {
    site = new Site(server);
    clients = new Clients(site);
    site.write("INSERT INTO notes (id) VALUES (1), (2)", "location");
    site.write("INSERT INTO notes (id) VALUES (3), (4)");
    BatchWriter counter = clients.of("ads").newWriter("UPDATE notes SET n = n + 1 WHERE id = ?");
    countUp(counter, 1, 2).get();
    countUp(counter, 3, 4).get();
    sendTheStandbyAway();

    CompletableFuture<Answer> batch = countUp(counter, 1, 2, 3, 4, 3, 4);
    String committing =
        "SELECT 1 FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND query ~ 'notes'";
    Site.patiently().until(() -> !site.admin(committing).isEmpty());
    var unused = site.mesh.applyAsync(Site.TIGHTER);
    Site.patiently()
        .until(
            () ->
                site.mesh.enforcer("ads").gate().policy().version()
                    == site.mesh.policy().version());
    site.admin("ALTER SYSTEM RESET synchronous_standby_names");
    site.admin("SELECT pg_reload_conf()");

    batch.get();
    assertThat(site.admin("SELECT n FROM notes ORDER BY id")).containsExactly("2", "2", "3", "3");
  }

  private CompletableFuture<Answer> countUp(BatchWriter counter, long... ids) {
    return clients.in(
        "ads",
        List.of(),
        client -> {
          BatchWriter.Batch batch = counter.newBatch();
          LongStream.of(ids).forEach(id -> batch.add(id));
          return batch.send();
        });
  }

  @Test
  void aWriteThatIsQueuedBehindThemNeitherHoldsUpATighteningNorOutlivesIt() throws Exception {
    loseTheStandby(Duration.ofMinutes(1), 100);
    var unused = LongStream.range(2, 60).mapToObj(id -> clients.put(id, "stuck")).toList();
    Site.patiently().until(() -> site.admin("SELECT 1" + WAITING).size() == 2);
    CompletableFuture<Answer> queued = pick();
    site.mesh.apply(Site.TIGHTER);
    assertThat(Clients.failureOf(queued)).isInstanceOf(BlockedException.class);
  }

  /** New connections would keep a server that is merely busy from ever catching up. */
  @Test
  void aLateWriteDoesNotCostItsConnection() throws Exception {
    loseTheStandby(Duration.ofSeconds(5), 8);
    assertThat(stateOf(clients.put(2, "late"))).isEqualTo("40003");
    String backend = site.admin("SELECT pid" + WAITING).get(0);
    site.admin("ALTER SYSTEM RESET synchronous_standby_names");
    site.admin("SELECT pg_reload_conf()");
    Site.patiently().until(() -> site.admin("SELECT 1" + WAITING).isEmpty());
    assertThat(clients.put(3, "quaker", "religion").get())
        .isEqualTo(new Answer(List.of("1"), List.of("religion")));
    assertThat(site.admin("SELECT pid FROM pg_stat_activity")).contains(backend);
  }

  @Test
  void writesEndInTimeAndOnlyThoseThatWereSentAreInDoubt() throws Exception {
    loseTheStandby(Duration.ofSeconds(5), 8);
    List<CompletableFuture<Answer>> writes =
        LongStream.range(2, 200).mapToObj(id -> clients.put(id, "late")).toList();
    List<String> states = writes.stream().map(Clients::stateOf).toList();
    assertThat(states).startsWith("40003").contains("53000").isSubsetOf("40003", "53000", "57014");
    assertThat(site.admin("SELECT id FROM notes"))
        .as("nothing was cancelled into view")
        .containsExactly("1");
    site.admin("ALTER SYSTEM RESET synchronous_standby_names");
    site.admin("SELECT pg_reload_conf()");
    Site.patiently().ignoreExceptions().until(() -> clients.put(1, "again").get() != null);
    for (String id : site.admin("SELECT id FROM notes WHERE id > 1")) {
      assertThat(states.get(Integer.parseInt(id) - 2)).isEqualTo("40003");
    }
  }
}
