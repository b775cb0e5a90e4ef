package dev.pmesh.weaver.zones;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pmesh.enforcer.RefusedException.Reason;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.Zones;
import dev.pmesh.weaver.MeshFixture;
import io.grpc.Context;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledForJreRange;

class ThreadHopsTest extends MeshFixture {
  private final ScheduledExecutorService bare = Executors.newSingleThreadScheduledExecutor();
  private final ScheduledExecutorService pool = Zones.scheduler(bare);

  @AfterEach
  void stopPool() {
    bare.shutdownNow();
  }

  @Test
  void queuedAndScheduledTasksKeepTheLabel() throws Exception {
    try (Scope request = enforcer.enter("home")) {
      readReligion();
      pool.submit(this::assertHoldsReligion).get();
      pool.schedule(this::assertHoldsReligion, 1, MILLISECONDS).get();
      CompletableFuture.runAsync(this::assertHoldsReligion, Zones.executor(bare)).get();
    }
  }

  @Test
  @EnabledForJreRange(minVersion = 21)
  void virtualThreadsKeepTheLabel() throws Exception {
    var virtual =
        (ExecutorService) Executors.class.getMethod("newVirtualThreadPerTaskExecutor").invoke(null);
    try (Scope request = enforcer.enter("home")) {
      Zones.executorService(virtual).submit(this::readReligion).get();
      Zones.executorService(virtual).submit(this::assertHoldsReligion).get();
      virtual.submit(this::assertHoldsReligion).get();
    } finally {
      virtual.shutdown();
    }
  }

  @Test
  void theZoneRidesInGrpcContextToAnExecutorThatTheAgentDoesNotKnow() throws Exception {
    try (Scope request = enforcer.enter("home")) {
      readReligion();
      onForeignThread(Context.current().wrap(this::assertHoldsReligion));
      onForeignThread(this::assertHasNoZone);
    }
  }

  @Test
  void whoeverTakesATasksResultGainsItsLabel() throws Exception {
    Future<String> shared;
    try (Scope parent = enforcer.enter("home")) {
      shared = pool.submit(this::readReligion);
      shared.get();
      assertHoldsReligion();
    }
    try (Scope other = enforcer.enter("home")) {
      shared.get();
      assertHoldsReligion();
    }
  }

  @Test
  void aCallbackRunsInItsOwnZoneWhoeverCompletesTheFuture() {
    CompletableFuture<String> io = new CompletableFuture<>();
    CompletableFuture<String> inner = new CompletableFuture<>();
    CompletableFuture<Void> done;
    try (Scope request = enforcer.enter("home")) {
      readReligion();
      done =
          request
              .zone()
              .adopt(io)
              .thenRun(this::assertHoldsReligion)
              .thenCompose(nothing -> inner)
              .thenRun(this::assertHoldsReligion)
              .thenRunAsync(this::assertHoldsReligion);
    }
    try (Scope other = enforcer.enter("home")) {
      io.complete("reply");
      inner.complete("reply");
      assertThat(sendTo("ads")).containsExactly("basics");
    }
    done.join();
  }

  @Test
  void aFutureSharedBetweenRequestsTaintsEachOneThatUsesIt() {
    CompletableFuture<Integer> shared;
    try (Scope first = enforcer.enter("home")) {
      shared = Zones.supplyAsync(() -> Integer.parseInt(readReligion()), bare);
    }
    try (Scope second = enforcer.enter("home")) {
      assertThatThrownBy(shared.thenApply(n -> n + 1)::join).hasMessageContaining("a faith");
      assertHoldsReligion();
    }
    try (Scope third = enforcer.enter("home")) {
      third
          .zone()
          .adopt(CompletableFuture.completedFuture(0))
          .thenCompose(zero -> shared)
          .handle((value, failure) -> failure)
          .thenRun(this::assertHoldsReligion)
          .join();
    }
  }

  @Test
  void aPlainFutureThatComposesOrCombinesWithASharedOneTaintsItsRequest() {
    Zone loader = newZone();
    CompletableFuture<String> shared = loader.adopt(new CompletableFuture<>());
    CompletableFuture<String> plain = CompletableFuture.completedFuture("key");
    List<CompletableFuture<Void>> readers = new ArrayList<>();
    try (Scope second = enforcer.enter("home")) {
      readers.add(plain.thenCompose(key -> shared).thenRun(this::assertHoldsReligion));
    }
    try (Scope third = enforcer.enter("home")) {
      readers.add(plain.thenAcceptBoth(shared, (key, faith) -> assertHoldsReligion()));
    }

    try (Scope fourth = enforcer.enter("home")) {
      shared.toCompletableFuture().completeAsync(this::readReligion, bare);
    }

    readers.forEach(CompletableFuture::join);
    try (Scope fifth = enforcer.enter("home")) {
      assertThat(plain.thenCompose(key -> shared).join()).isEqualTo("a faith");
      assertHoldsReligion();
    }
  }

  @Test
  void aRequestThatComposesOnASharedFutureDoesNotTaintItsOwner() {
    Zone loader = newZone();
    CompletableFuture<String> shared = loader.adopt(new CompletableFuture<>());
    CompletableFuture<String> composed;
    try (Scope second = enforcer.enter("home")) {
      composed = shared.thenCompose(key -> Zones.supplyAsync(this::readReligion, Runnable::run));
    }
    shared.complete("key");
    assertThat(composed.join()).isEqualTo("a faith");
    assertThat(loader.label()).isEqualTo(mesh.label("basics"));
  }

  @Test
  void aScopeLeftOpenDoesNotTaintTheNextRequestOrOutliveIt() throws Exception {
    bare.submit(() -> enforcer.enter("home", religion)).get();
    Future<List<String>> next =
        bare.submit(
            () -> {
              try (Scope request = enforcer.enter("home")) {
                return sendTo("ads");
              }
            });
    assertThat(next.get()).containsExactly("basics");
    bare.submit(() -> assertRefused(Reason.NO_ZONE, () -> sendTo("ranker"))).get();
  }

  @Test
  void aPublicScopeLeftOpenLendsItsLabelToNobody() throws Exception {
    Zone finished = newZone();
    bare.submit(finished::attach).get();

    pool.submit(() -> assertRefused(Reason.NO_ZONE, () -> sendTo("ads"))).get();
    try (Scope request = enforcer.enter("home", religion)) {
      pool.submit(this::assertHoldsReligion).get();
    }
    finished.end();
    bare.submit(() -> assertRefused(Reason.NO_ZONE, () -> sendTo("ads"))).get();
  }

  @Test
  void aScopeClosedOnAnotherThreadIsCaught() throws Exception {
    Scope stray = bare.submit(() -> enforcer.enter("home")).get();
    assertThatThrownBy(stray::close).hasMessageContaining("another thread");
    bare.submit(() -> assertRefused(Reason.NO_ZONE, () -> sendTo("ads"))).get();
  }

  @Test
  void whoeverCompletesAnAdoptedFutureHandsOverItsLabel() {
    CompletableFuture<String> plain = new CompletableFuture<>();
    Zone waiting = newZone();
    Zone promised = newZone();
    CompletableFuture<String> relayed = waiting.adopt(plain);
    CompletableFuture<String> direct = promised.adopt(new CompletableFuture<>());
    try (Scope loader = enforcer.enter("home")) {
      plain.complete(readReligion());
      direct.completeExceptionally(new IllegalStateException(readReligion()));
    }
    for (CompletableFuture<String> future : List.of(relayed, direct)) {
      try (Scope reader = enforcer.enter("home")) {
        future.exceptionally(Throwable::getMessage).join();
        assertHoldsReligion();
      }
    }
  }

  @Test
  void aCallbackOnAllOfRunsInTheZoneOfItsFutures() {
    CompletableFuture<String> io = new CompletableFuture<>();
    CompletableFuture<Void> done;
    try (Scope request = enforcer.enter("home")) {
      readReligion();
      done = CompletableFuture.allOf(request.zone().adopt(io)).thenRun(this::assertHoldsReligion);
    }
    try (Scope other = enforcer.enter("home")) {
      io.complete("reply");
    }
    done.join();
  }
}
