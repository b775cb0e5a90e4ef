package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.internal.carry.Errand;
import dev.pmesh.jdbc.Site.Answer;
import dev.pmesh.pipeline.BatchWriter;
import dev.pmesh.pipeline.SqlClient;
import dev.pmesh.policy.Choice;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.audit.AuditEvent;
import dev.pmesh.protocol.tls.Role;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.ds.PGSimpleDataSource;

/** Batches that wait for a database go together, and each fares as it would have alone. */
class BatchWriterTest extends OnDatabase {
  private static final String PICK = Clients.PUT.replace("notes", "ads_picks");

  private Clients clients;
  private BatchWriter notes;

  @BeforeEach
  void connect() {
    clients = new Clients(site);
    notes = clients.of("app").newWriter(Clients.PUT);
  }

  @AfterEach
  void disconnect() {
    clients.close();
  }

  private CompletableFuture<Answer> send(
      BatchWriter writer, List<String> label, Object body, long... ids) {
    return clients.in(
        "app",
        label,
        client -> {
          BatchWriter.Batch batch = writer.newBatch();
          LongStream.of(ids).forEach(id -> batch.add(id, body));
          return batch.send();
        });
  }

  /** Holds the pool, with both of the writer's statements waiting for it. */
  private AutoCloseable stall(BatchWriter writer) {
    AutoCloseable held = clients.holdPool("app");
    var unused = List.of(send(writer, List.of(), "-", -1), send(writer, List.of(), "-", -2));
    return held;
  }

  @Test
  void waitingBatchesShareACommitAndAKeysRowsKeepTheirOrder() throws Exception {
    site.create("CREATE TABLE t_counts (id bigint PRIMARY KEY, body text)");
    BatchWriter appends =
        clients
            .of("app")
            .newWriter(
                "INSERT INTO t_counts VALUES (?, ?)"
                    + " ON CONFLICT (id) DO UPDATE SET body = t_counts.body || excluded.body");
    List<CompletableFuture<Answer>> all = new ArrayList<>();
    try (AutoCloseable stalled = stall(appends)) {
      for (int n = 0; n < 40; n++) {
        all.add(send(appends, List.of(), "", 100 + n, 200 + n));
      }
      all.add(send(appends, List.of(), "a", 1, 2));
      all.add(send(appends, List.of("clicks"), "b", 1, 1));
      all.add(send(appends, List.of(), "c", 2, 1));
    }
    all.forEach(CompletableFuture::join);

    assertThat(site.admin("SELECT body FROM t_counts WHERE id IN (1, 2) ORDER BY id"))
        .containsExactly("abbc", "ac");
    assertThat(
            site.admin(
                "SELECT count(*) || ' in ' || count(DISTINCT xmin::text) FROM t_counts WHERE id >= 100"))
        .containsExactly("80 in 1");
  }

  @Test
  void aWriterWithAPeriodGathersBatchesAlthoughItsDatabaseIsIdle() throws Exception {
    BatchWriter paced = clients.of("app").newWriter(Clients.PUT, Duration.ofSeconds(2), 1);
    CompletableFuture<Answer> faith = send(paced, List.of("religion"), "quaker", 99);
    List<CompletableFuture<Answer>> all = new ArrayList<>();
    long began = System.nanoTime();
    for (int id = 100; id < 120; id++) {
      all.add(send(paced, List.of(), "rain", id));
      Thread.sleep(20);
    }
    long beats = 2 + Duration.ofNanos(System.nanoTime() - began).toSeconds() / 2;

    assertThat(all).allSatisfy(sent -> assertThat(sent.get().label()).isEmpty());
    assertThat(faith.get().label()).containsExactly("religion");
    assertThat(site.admin("SELECT DISTINCT xmin::text FROM notes WHERE id >= 100"))
        .hasSizeBetween(1, (int) beats);
    assertBlocked(() -> site.ask("ads", "SELECT body FROM notes WHERE id = 99"));
    assertThat(site.ask("ads", "SELECT body FROM notes WHERE id = 119").rows())
        .containsExactly("rain");
  }

  @Test
  void oneOfManyWritersLocksFewRowsAtOnce() throws Exception {
    BatchWriter oneOfMany = clients.of("app").newWriter(Clients.PUT, Duration.ZERO, 80);
    long[] keys = LongStream.range(0, 1000).toArray();
    String commits = "SELECT count(*) || ' in ' || count(DISTINCT xmin::text) FROM notes";

    send(oneOfMany, List.of(), "rain", keys).get();
    assertThat(site.admin(commits + " WHERE body = 'rain'")).containsExactly("1000 in 10");
    send(notes, List.of(), "snow", keys).get();
    assertThat(site.admin(commits + " WHERE body = 'snow'")).containsExactly("1000 in 1");
  }

  @Test
  void aBatchGivesItsCategoriesToNoOthersRowsOrSender() throws Exception {
    CompletableFuture<Answer> faith;
    CompletableFuture<Answer> weather;
    try (AutoCloseable stalled = stall(notes)) {
      faith = send(notes, List.of("religion"), "quaker", 1, 2);
      weather = send(notes, List.of(), "rain", 3, 4);
    }
    assertThat(faith.get().label()).containsExactly("religion");
    assertThat(weather.get().label()).isEmpty();
    assertBlocked(() -> site.ask("ads", "SELECT body FROM notes WHERE id = 2"));
    assertThat(site.ask("ads", "SELECT body FROM notes WHERE id = 3").rows())
        .containsExactly("rain");
    assertThat(site.admin("SELECT DISTINCT xmin::text FROM notes WHERE id > 0")).hasSize(1);
  }

  /** In a table that has purposes. No array can hold a value that is a text or else a number. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void eachRowOfASharedStatementIsLabelledAsItWouldBeAlone(boolean inArrays) throws Exception {
    List<List<String>> labels =
        List.of(List.of(), List.of("clicks"), List.of("location"), List.of("clicks", "profile"));
    BatchWriter picks = clients.of("app").newWriter(PICK);
    site.write("INSERT INTO ads_picks (id) VALUES (10), (11), (12), (13)", "profile");
    List<CompletableFuture<Answer>> all = new ArrayList<>();
    try (AutoCloseable stalled = stall(picks)) {
      for (int i = 0; i < labels.size(); i++) {
        all.add(send(picks, labels.get(i), inArrays || i > 0 ? "new" : 7, i, 10 + i));
      }
    }
    for (int i = 0; i < labels.size(); i++) {
      assertThat(all.get(i).get().label()).hasSameElementsAs(labels.get(i));
      assertThat(site.labelOf("ads_picks", i)).containsExactlyInAnyOrderElementsOf(labels.get(i));
      assertThat(site.labelOf("ads_picks", 10 + i))
          .hasSameElementsAs(Iterables.concat(labels.get(i), List.of("profile")));
    }
  }

  @Test
  void sendersWhoMayNotMeetAreNotBlockedAndOneWhoIsForbiddenIsAlone() throws Exception {
    site.mesh.apply("combinations:\n  - {all_of: [clicks, location], deny: [ads]}\n" + Site.POLICY);
    BatchWriter picks = clients.of("app").newWriter(PICK);
    List<CompletableFuture<Answer>> all;
    try (AutoCloseable stalled = stall(picks)) {
      all =
          List.of(
              send(picks, List.of("clicks"), "a", 1),
              send(picks, List.of("location"), "b", 2),
              send(picks, List.of("religion"), "c", 3),
              send(picks, List.of("clicks"), "d", 4));
    }
    assertThat(all.get(0).get().label()).containsExactly("clicks");
    assertThat(all.get(1).get().label()).containsExactly("location");
    assertThat(Clients.failureOf(all.get(2))).isInstanceOf(BlockedException.class);
    all.get(3).get();

    assertThat(
            site.admin(
                "SELECT string_agg(body, '' ORDER BY id) FROM ads_picks WHERE id > 0"
                    + " GROUP BY xmin::text ORDER BY 1"))
        .containsExactly("ad", "b");
    assertThat(site.mesh.audit()).filteredOn(it -> it.kind() == AuditEvent.Kind.BLOCK).hasSize(1);
  }

  @Test
  void aSenderGainsTheSourceOfTheColumnThatItFills() throws Exception {
    BatchWriter faiths =
        clients.of("app").newWriter("INSERT INTO members (id, faith) VALUES (?, ?)");
    assertThat(send(faiths, List.of(), "sikh", 10).get().label()).contains("religion");
    List<CompletableFuture<Answer>> all;
    try (AutoCloseable stalled = stall(faiths)) {
      all = List.of(send(faiths, List.of("clicks"), "a", 11), send(faiths, List.of(), "b", 12));
    }
    assertThat(all.get(0).get().label()).containsOnly("profile", "religion", "clicks");
    assertThat(all.get(1).get().label()).containsOnly("profile", "religion");
  }

  @Test
  void aBadRowFailsItsOwnBatchAlone() throws Exception {
    site.create("CREATE TABLE t_short (id bigint PRIMARY KEY, body varchar(4))");
    BatchWriter inserts = clients.of("app").newWriter("INSERT INTO t_short VALUES (?, ?)");
    List<CompletableFuture<Answer>> all;
    try (AutoCloseable stalled = stall(inserts)) {
      all =
          List.of(
              send(inserts, List.of(), "one", 1, 2),
              send(inserts, List.of(), "too long", 3, 4),
              send(inserts, List.of(), "two", 4, 5));
    }
    all.get(0).get();
    assertThat(Clients.stateOf(all.get(1))).isEqualTo("22001");
    all.get(2).get();
    assertThat(site.admin("SELECT id || body FROM t_short WHERE id > 0 ORDER BY id"))
        .containsExactly("1one", "2one", "4two", "5two");
  }

  @Test
  void aLostConnectionFailsWhatWaitsAndTheWriterGoesOn() throws Exception {
    send(notes, List.of(), "first", 1).get();
    List<CompletableFuture<Answer>> lost;
    try (AutoCloseable held = clients.holdPool("app")) {
      lost = List.of(send(notes, List.of(), "lost", 1), send(notes, List.of(), "behind", 1));
      site.admin(
          "SELECT pg_terminate_backend(pid, 10000) FROM pg_stat_activity"
              + " WHERE datname = current_database() AND usename <> session_user");
    }
    // The pool may notice the loss itself. Either way no later row overtakes an earlier one.
    boolean both = lost.get(0).handle((ok, failure) -> failure == null).get();
    assertThat(lost.get(1).handle((ok, failure) -> failure == null).get()).isEqualTo(both);
    send(notes, List.of(), "again", 1).get();
    assertThat(site.admin("SELECT body FROM notes WHERE id = 1")).containsExactly("again");
  }

  /** Has {@code app} write over connections that the result cuts, unnoticed by their server. */
  private Executable cuttable() throws Exception {
    List<Connection> all = new CopyOnWriteArrayList<>();
    PGSimpleDataSource noted =
        new PGSimpleDataSource() {
          @Override
          public Connection getConnection(String user, String password) throws SQLException {
            Connection connection = super.getConnection(user, password);
            all.add(connection);
            return connection;
          }
        };
    noted.initializeFrom(site.plain(Role.SERVICE, "app"));
    clients.close();
    clients.use("app", SqlClient.newBuilder(noted).timeout(Duration.ofMinutes(1)));
    return () -> {
      for (Connection connection : all) {
        connection.abort(Runnable::run);
      }
    };
  }

  private void awaitALock() {
    Site.patiently()
        .pollInterval(Duration.ofMillis(5))
        .until(() -> !site.admin("SELECT 1 FROM pg_locks WHERE NOT granted").isEmpty());
  }

  /** Cuts the connection of a batch that waits for a lock, and gives the time just before. */
  private long lose(BatchWriter writer, Executable cut) throws Throwable {
    CompletableFuture<Answer> lost = send(writer, List.of(), "older", 1, 2);
    awaitALock();
    long before = System.nanoTime();
    cut.execute();
    assertThat(Clients.stateOf(lost)).isEqualTo("40003");
    return before;
  }

  @Test
  void aStatementWhoseConnectionIsLostDoesNotOverwriteALaterBatch() throws Throwable {
    Executable cut = cuttable();
    BatchWriter writer = clients.of("app").newWriter(Clients.PUT);
    send(writer, List.of(), "first", 1, 2, 3).get();
    try (Connection holder = site.lock("SELECT FROM notes WHERE id = 1 FOR UPDATE")) {
      var unused = lose(writer, cut);
      send(writer, List.of(), "newer", 2, 3).get();
    }
    Site.patiently()
        .until(
            () ->
                site.admin("SELECT 1 FROM pg_locks WHERE relation = 'notes'::regclass").isEmpty());
    assertThat(site.admin("SELECT body FROM notes WHERE id = 2")).containsExactly("newer");
  }

  @Test
  void oneOfManyWritersRestsAfterAnOutageAndThenKeepsItsOrder() throws Throwable {
    Executable cut = cuttable();
    BatchWriter writer = clients.of("app").newWriter(Clients.PUT, Duration.ZERO, 1000);
    send(writer, List.of(), "first", 1, 2).get();
    long before;
    try (Connection holder = site.lock("SELECT FROM notes WHERE id = 1 FOR UPDATE")) {
      before = lose(writer, cut);
    }
    CompletableFuture<Answer> faith = send(writer, List.of("religion"), "quaker", 3, 4);
    CompletableFuture<Answer> weather = send(writer, List.of(), "rain", 4, 5);

    assertThat(faith.get().label()).containsExactly("religion");
    assertThat(Duration.ofNanos(System.nanoTime() - before))
        .isGreaterThanOrEqualTo(Duration.ofMillis(1250));
    assertThat(weather.get().label()).isEmpty();
    assertThat(site.admin("SELECT body FROM notes WHERE id > 2 ORDER BY id"))
        .containsExactly("quaker", "rain", "rain");
    assertThat(site.labelOf("notes", 5)).isEmpty();
  }

  @Test
  void sendersWhomTheirOwnServiceMayNotJoinAreWrittenOnce() throws Exception {
    site.create("CREATE TABLE t_counts (id bigint PRIMARY KEY, n int)");
    site.mesh.apply("combinations:\n  - {all_of: [clicks, location], deny: [ads]}\n" + Site.POLICY);
    BatchWriter counts =
        clients
            .of("ads")
            .newWriter(
                "INSERT INTO t_counts VALUES (?, 1) ON CONFLICT (id) DO UPDATE SET n = t_counts.n + 1");
    List<String> labels = List.of("profile", "profile", "clicks", "location");
    List<CompletableFuture<Answer>> all = new ArrayList<>();
    try (AutoCloseable held = clients.holdPool("ads")) {
      for (String label : labels) {
        long id = all.size();
        all.add(
            clients.in(
                "ads",
                List.of(label),
                client -> {
                  BatchWriter.Batch batch = counts.newBatch();
                  batch.add(id);
                  return batch.send();
                }));
      }
    }
    for (int id = 0; id < labels.size(); id++) {
      assertThat(all.get(id).get().label()).containsExactly(labels.get(id));
      assertThat(site.labelOf("t_counts", id)).containsExactly(labels.get(id));
    }
    assertThat(site.admin("SELECT DISTINCT n FROM t_counts")).containsExactly("1");
    assertThat(site.mesh.audit()).noneMatch(it -> it.kind() == AuditEvent.Kind.BLOCK);
  }

  @Test
  void anErasureOrATighteningWhileTheyWaitBlocksOnlyItsOwnBatch() throws Exception {
    String policy = "consent: {product: opt_out}\nsubjects: {ads_picks: id}\n" + Site.POLICY;
    site.mesh.apply(policy);
    BatchWriter picks = clients.of("app").newWriter(PICK);
    List<CompletableFuture<Answer>> all;
    try (AutoCloseable stalled = stall(picks)) {
      all =
          List.of(
              send(picks, List.of("clicks"), "erased", 1),
              send(picks, List.of("location"), "forbidden", 2),
              send(picks, List.of("clicks"), "kept", 3));
      site.mesh.chooseAsync(List.of(Choice.erase("1"))).join();
      site.mesh.apply(Site.tighter(policy));
    }
    assertThat(Clients.failureOf(all.get(0))).isInstanceOf(BlockedException.class);
    assertThat(Clients.failureOf(all.get(1))).isInstanceOf(BlockedException.class);
    assertThat(all.get(2).get().label()).containsExactly("clicks");
    assertThat(site.admin("SELECT body FROM ads_picks WHERE id > 0")).containsExactly("kept");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLargeBatchThatWaitsForALockLeavesNoRowAfterAnErasureOrATightening(boolean erases)
      throws Exception {
    String policy =
        "consent: {product: opt_out}\nsubjects: {ads_picks: id, members: id}\n" + Site.POLICY;
    site.mesh.apply(policy);
    BatchWriter picks = clients.of("app").newWriter(PICK);
    send(picks, List.of("location"), "first", 1, 2).get();
    CompletableFuture<Answer> batch;
    Future<?> erasure = CompletableFuture.completedFuture(null);
    try (Connection operator = site.operator()) {
      try (Connection holder = site.lock("SELECT FROM ads_picks WHERE id = 1 FOR UPDATE")) {
        batch = send(picks, List.of("location"), "late", LongStream.range(1, 1000).toArray());
        awaitALock();
        if (erases) {
          site.mesh.erase(7);
          Policy now = site.mesh.enforcer("app").gate().policy();
          erasure = site.inBackground(() -> new Erasure(operator, now).erase("7", "ops", it -> {}));
        } else {
          site.mesh.apply(Site.tighter(policy));
        }
      }
      erasure.get();
    }
    if (erases) {
      var unused = batch.exceptionally(failure -> new Answer(List.of(), List.of())).get();
    } else {
      assertThat(Clients.failureOf(batch)).isInstanceOf(BlockedException.class);
    }
    assertThat(site.admin("SELECT id FROM ads_picks WHERE id = 7")).isEmpty();
  }

  @Test
  void aMarkAndACategoryEachStayInTheirOwnRow() throws Exception {
    site.mesh.apply("consent: {ads: opt_out}\nsubjects: {notes: id}\n" + Site.POLICY);
    List<CompletableFuture<Answer>> all;
    try (AutoCloseable stalled = stall(notes)) {
      all =
          List.of(
              sendOfMembers(notes, own(3), new long[] {4, 1}),
              send(notes, List.of(), "rain", 5),
              send(notes, List.of("religion"), "quaker", 6));
    }
    assertThat(all.get(1).get().label()).isEmpty();
    all.forEach(CompletableFuture::join);
    site.mesh.withdraw(1, "ads");

    assertThat(
            site.ask("ads", "SELECT body FROM notes WHERE id BETWEEN 3 AND 5 ORDER BY id").rows())
        .containsExactly("of 3", "rain");
    assertThat(site.labelOf("notes", 4)).containsExactly("clicks");
    assertThat(site.labelOf("notes", 6)).containsExactly("religion");
  }

  private CompletableFuture<Answer> sendOfMembers(BatchWriter writer, long[]... keyAndMember) {
    Enforcer app = site.mesh.enforcer("app");
    return clients.in(
        "app",
        List.of(),
        client -> {
          BatchWriter.Batch batch = writer.newBatch();
          for (long[] row : keyAndMember) {
            long key = row[0];
            long member = row[1];
            var unused =
                app.subZone(
                    () -> {
                      Zone.current()
                          .join(
                              site.mesh.label("clicks").about(app.consent().of(member).subjects()),
                              "her event");
                      batch.add(key, "of " + member);
                      return true;
                    });
          }
          return batch.send();
        });
  }

  private static long[] own(long member) {
    return new long[] {member, member};
  }

  @Test
  void eachRowKeepsItsOwnMember() throws Exception {
    site.mesh.apply("consent: {ads: opt_out}\nsubjects: {notes: id}\n" + Site.POLICY);
    List<CompletableFuture<Answer>> all;
    try (AutoCloseable stalled = stall(notes)) {
      all =
          List.of(
              sendOfMembers(notes, own(1), own(2)),
              sendOfMembers(notes, own(3), new long[] {4, 1}));
    }
    all.forEach(CompletableFuture::join);
    site.mesh.withdraw(1, "ads");

    assertThat(site.ask("ads", "SELECT body FROM notes WHERE id > 0 ORDER BY id").rows())
        .containsExactly("of 2", "of 3");
  }

  @Test
  void aWithdrawalWhileTheyWaitBlocksOnlyHerBatch() throws Exception {
    site.mesh.apply("consent: {ads: opt_out}\nsubjects: {ads_picks: id}\n" + Site.POLICY);
    BatchWriter picks = clients.of("app").newWriter(PICK);
    CompletableFuture<Answer> hers;
    CompletableFuture<Answer> others;
    try (AutoCloseable stalled = stall(picks)) {
      hers = sendOfMembers(picks, own(1), own(2));
      others = sendOfMembers(picks, own(3), own(4));
      site.mesh.withdraw(2, "ads");
    }
    assertThat(Clients.failureOf(hers)).isInstanceOf(BlockedException.class);
    others.get();
    assertThat(site.admin("SELECT id FROM ads_picks WHERE id > 0 ORDER BY 1"))
        .containsExactly("3", "4");
  }

  @Test
  void aStatementThatReadsGivesNoBatchAnothersMember() throws Exception {
    site.mesh.apply(
        "consent: {ads: opt_out}\nsubjects: {notes: id, t_words: none}\n" + Site.POLICY);
    site.create("CREATE TABLE t_words (id int PRIMARY KEY, word text)");
    site.write("INSERT INTO t_words VALUES (1, 'a note ')");
    BatchWriter reading =
        clients
            .of("app")
            .newWriter(
                "INSERT INTO notes (id, body) VALUES (?, (SELECT word FROM t_words WHERE id = 1) || ?)");
    List<CompletableFuture<Answer>> all;
    try (AutoCloseable stalled = stall(reading)) {
      all = List.of(sendOfMembers(reading, own(1)), sendOfMembers(reading, own(2)));
    }
    all.forEach(CompletableFuture::join);
    site.mesh.withdraw(1, "ads");

    assertThat(site.ask("ads", "SELECT body FROM notes WHERE id > 0").rows())
        .containsExactly("a note of 2");
  }

  @Test
  void aRowThatLacksAValueDoesNotGetTheOneBeforeIts() throws Exception {
    CompletableFuture<Answer> hers;
    CompletableFuture<Answer> his;
    try (AutoCloseable stalled = stall(notes)) {
      hers = send(notes, List.of(), "hers", 1);
      his =
          clients.in(
              "app",
              List.of(),
              client -> {
                BatchWriter.Batch batch = notes.newBatch();
                batch.add(2L);
                return batch.send();
              });
    }
    hers.get();
    var unused = his.exceptionally(failure -> new Answer(List.of(), List.of())).get();
    assertThat(site.admin("SELECT id || body FROM notes WHERE id > 0")).containsExactly("1hers");
    assertThat(Clients.failureOf(his)).isInstanceOf(SQLException.class);
  }

  /** Stands for a consumer's call, whose partition may go to another instance. */
  private record Input(List<Errand> errands, AtomicBoolean givenUp) implements Errand.Sender {
    Input() {
      this(new CopyOnWriteArrayList<>(), new AtomicBoolean());
    }

    @Override
    public void sentOn(Errand errand) {
      errands.add(errand);
    }

    @Override
    public boolean hasGivenUp() {
      return givenUp.get();
    }
  }

  private CompletableFuture<Answer> sendFor(Input input, long id) {
    return clients.in(
        "app",
        List.of(),
        client -> {
          Zone.current().belongTo(input);
          BatchWriter.Batch batch = notes.newBatch();
          batch.add(id, "older");
          return batch.send();
        });
  }

  @Test
  void aBatchWhoseInputHasGoneToAnotherDoesNotOverwriteThatOnesRows() throws Exception {
    Input moved = new Input();
    Input kept = new Input();
    List<CompletableFuture<Answer>> all;
    try (AutoCloseable stalled = stall(notes)) {
      all = List.of(sendFor(moved, 1), sendFor(kept, 2));
      moved.givenUp().set(true);
      site.write("INSERT INTO notes (id, body) VALUES (1, 'newer')");
    }
    all.get(1).get();
    var unused = all.get(0).exceptionally(failure -> new Answer(List.of(), List.of())).get();

    assertThat(site.admin("SELECT id || body FROM notes WHERE id > 0 ORDER BY id"))
        .containsExactly("1newer", "2older");
    assertThat(Clients.stateOf(all.get(0))).isEqualTo("57014");
    // So the consumer commits none of it, even if its handler has not returned the stage.
    assertThat(moved.errands()).anyMatch(Errand::wasDropped);
    assertThat(kept.errands()).noneMatch(Errand::wasDropped);
  }

  @Test
  void anUpdateGivesNoSenderTheLabelOfAnothersRow() throws Exception {
    site.write("INSERT INTO notes (id) VALUES (1)", "religion");
    site.write("INSERT INTO notes (id) VALUES (2)");
    BatchWriter updates =
        clients
            .of("app")
            .newWriter("UPDATE notes SET n = n + 1 WHERE id = ? AND body IS DISTINCT FROM ?");
    List<CompletableFuture<Answer>> all;
    try (AutoCloseable stalled = stall(updates)) {
      all = List.of(send(updates, List.of(), "a", 1), send(updates, List.of(), "b", 2));
    }
    assertThat(all.get(0).get().label()).containsExactly("religion");
    assertThat(all.get(1).get().label()).isEmpty();
    assertThat(site.admin("SELECT n FROM notes")).containsExactly("1", "1");
  }

  @Test
  void aRowNeedsAZoneAndAKey() {
    assertThatThrownBy(() -> notes.newBatch().add(1L, "x")).isInstanceOf(RefusedException.class);
    try (var zone = site.enter("app")) {
      assertThatThrownBy(() -> notes.newBatch().add(1.5, "x")).hasMessageContaining("key");
      assertThatThrownBy(() -> notes.newBatch().add(1L, new Object()))
          .isInstanceOf(IllegalArgumentException.class);
    }
  }
}
