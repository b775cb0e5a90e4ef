package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.pmesh.enforcer.Scope;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes to the registry that stall across a restore of the control plane. */
class StalledRecoveryTest extends Recovery {
  @Test
  void aRiseThatStalledAcrossARestoreOfTheControlPlaneIsNotForgotten() throws Exception {
    start(false);
    a.backup(backup);
    site.mesh.backUpControl();
    CompletableFuture<Boolean> thaw = new CompletableFuture<>();
    Future<Site.Answer> write =
        site.frozenAt(
            text -> text.contains("pmesh.raise(") && text.contains("pmesh.at("),
            thaw,
            () -> site.write(RAISE, "religion"));
    try {
      site.mesh.restoreControl(Site.POLICY);
      site.vouch();
    } finally {
      thaw.complete(true);
    }
    assertThat(write.get().rows()).containsExactly("1");
    assertThat(site.mesh.registry().labels("sql/pmesh/tables/"))
        .containsEntry("sql/pmesh/tables/notes", site.mesh.label("religion"));
    site.reconnect();
    onA.kill();
    a.restore(backup);
    server.start(a);
    assertThat(site.labelOf("notes", 1)).contains("religion");
    assertThat(site.ask("ads", "SELECT name FROM members WHERE id = 1").rows()).hasSize(1);
  }

  @Test
  void aRenewalThatStalledAcrossARestoreOfTheControlPlaneDoesNotStandInForAVouch()
      throws Exception {
    start(false);
    a.backup(backup);
    CompletableFuture<Boolean> thaw = new CompletableFuture<>();
    Future<Throwable> renewal =
        site.frozenAt(
            lookAfterAToken(2), thaw, () -> catchThrowable(site.source("app")::renewRestoreToken));
    try {
      site.mesh.backUpControl();
      raiseAsMatcher();
      site.mesh.restoreControl(Site.POLICY);
    } finally {
      thaw.complete(true);
    }
    assertThatOnlyAVouchOpensIt(renewal.get());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norDoesAFirstTokenThatStalled(boolean foundedAnew) throws Exception {
    a.create();
    onA = server.start(a);
    site = new Site(server, "pmesh", PATIENCE);
    site.mesh.backUpControl();
    CompletableFuture<Boolean> thaw = new CompletableFuture<>();
    Future<Throwable> firstUse =
        site.frozenAt(
            lookAfterAToken(1), thaw, () -> catchThrowable(() -> site.labelOf("notes", 1)));
    try {
      site.ask("matcher", "INSERT INTO notes (id) VALUES (1)");
      a.backup(backup);
      raiseAsMatcher();
      if (foundedAnew) {
        site.mesh.foundAnew(Site.POLICY);
      } else {
        site.mesh.restoreControl(Site.POLICY);
      }
    } finally {
      thaw.complete(true);
    }
    assertThatOnlyAVouchOpensIt(firstUse.get());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aVouchThatStalledAcrossASecondRestoreMustRunAgain(boolean foundedAnew) throws Exception {
    start(false);
    a.backup(backup);
    site.mesh.backUpControl();
    raiseAsMatcher();
    Runnable loss =
        foundedAnew
            ? () -> site.mesh.foundAnew(Site.POLICY)
            : () -> site.mesh.restoreControl(Site.POLICY);
    loss.run();
    Throwable refusal;
    try (Connection operator = site.operator()) {
      Connection stalling =
          Site.watched(
              operator,
              text -> {
                if (text.contains("pmesh.new_token(")) {
                  loss.run();
                }
              });
      refusal =
          catchThrowable(
              () ->
                  Vouching.vouch(
                      stalling, site.mesh.registry(), site.mesh.policy(), "ops", record -> {}));
    }
    assertThatOnlyAVouchOpensIt(refusal);
  }

  /** Counts for each thread, so that the guard's timer stands still at the same step. */
  private static Predicate<String> lookAfterAToken(int look) {
    Map<Thread, Integer> looks = new ConcurrentHashMap<>();
    return text -> {
      if (text.contains("pmesh.new_token(")) {
        looks.put(Thread.currentThread(), 0);
      }
      return text.contains("pmesh.place(")
          && Objects.equals(looks.computeIfPresent(Thread.currentThread(), (t, n) -> n + 1), look);
    };
  }

  private void raiseAsMatcher() throws SQLException {
    try (Scope zone = site.enter("matcher", "religion")) {
      Site.run(site.connection("matcher"), RAISE);
    }
  }

  private void assertThatOnlyAVouchOpensIt(Throwable refusal) throws SQLException {
    site.vouch();
    site.reconnect();
    onA.kill();
    a.restore(backup);
    server.start(a);
    assertThat(site.labelOf("notes", 1)).contains("religion");
    assertThat(site.ask("ads", "SELECT name FROM members WHERE id = 1").rows()).hasSize(1);
    assertThat(refusal).hasMessageContaining("pmesh sql vouch");
  }
}
