package dev.pmesh.weaver.futures;

import static com.google.common.util.concurrent.MoreExecutors.directExecutor;
import static java.util.concurrent.CompletableFuture.allOf;
import static java.util.concurrent.CompletableFuture.anyOf;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Suppliers;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ListenableFuture;
import com.google.common.util.concurrent.SettableFuture;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.weaver.MeshFixture;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledForJreRange;

/** Plain futures and memoized values that one request fills and another reads. */
@Timeout(60)
public class SharedFuturesTest extends MeshFixture {
  private static final List<Function<CompletableFuture<String>, CompletableFuture<?>>> DERIVED =
      List.of(
          f -> f,
          f -> f.copy(),
          f -> f.thenApply(String::length),
          f -> f.thenApplyAsync(String::length),
          f -> f.handle((value, failure) -> value),
          f -> f.whenComplete((value, failure) -> {}),
          f -> f.exceptionally(failure -> "none"),
          f -> f.exceptionallyCompose(failure -> f).copy(),
          f -> f.minimalCompletionStage().toCompletableFuture(),
          f -> completedFuture(1).thenCompose(one -> f),
          f -> completedFuture(1).thenComposeAsync(one -> f.minimalCompletionStage()),
          f -> completedFuture("").thenCombine(f, String::concat),
          f -> completedFuture("").runAfterBoth(f, () -> {}),
          f -> new CompletableFuture<String>().applyToEither(f, String::length),
          f -> allOf(completedFuture(1), f, completedFuture(2)),
          f -> anyOf(new CompletableFuture<>(), f));

  private static final List<UnaryOperator<ListenableFuture<String>>> LISTENING =
      List.of(
          f -> f,
          f -> Futures.transform(f, String::trim, directExecutor()),
          f -> Futures.transformAsync(Futures.immediateFuture(1), one -> f, directExecutor()),
          f -> Futures.catching(f, Exception.class, failure -> "none", directExecutor()),
          Futures::nonCancellationPropagating,
          f ->
              Futures.transform(
                  Futures.allAsList(f, Futures.immediateFuture("")),
                  List::toString,
                  directExecutor()));

  private static void take(Future<?> future) throws Exception {
    try {
      future.get();
    } catch (ExecutionException expected) {
      assertThat(expected).hasMessageContaining("a faith");
    }
  }

  @Test
  void everyStageHasTheLabelOfTheFutureThatItCameFrom() throws Exception {
    for (var derive : DERIVED) {
      List<CompletableFuture<String>> sources =
          List.of(new CompletableFuture<>(), new CompletableFuture<>(), new CompletableFuture<>());
      List<CompletableFuture<?>> early = new ArrayList<>();
      sources.forEach(source -> early.add(derive.apply(source)));
      request(() -> sources.get(0).complete("weather"));
      request(() -> sources.get(1).complete(readReligion()));
      request(() -> sources.get(2).completeExceptionally(new Exception(readReligion())));

      assertDoesNotRaise(() -> take(early.get(0)));
      assertDoesNotRaise(() -> take(derive.apply(sources.get(0))));
      for (int i : List.of(1, 2)) {
        assertRaises(() -> take(early.get(i)));
        assertRaises(() -> take(derive.apply(sources.get(i))));
      }
    }
  }

  @Test
  void guavasFuturesHaveTheLabelOfTheFutureThatTheyCameFrom() throws Exception {
    for (var derive : LISTENING) {
      List<SettableFuture<String>> sources =
          List.of(SettableFuture.create(), SettableFuture.create(), SettableFuture.create());
      List<ListenableFuture<String>> early = sources.stream().map(derive).toList();
      request(() -> sources.get(0).set("weather"));
      request(() -> sources.get(1).setFuture(Futures.immediateFuture(readReligion())));
      request(() -> sources.get(2).setException(new Exception(readReligion())));

      assertDoesNotRaise(() -> take(early.get(0)));
      for (int i : List.of(1, 2)) {
        assertRaises(() -> take(early.get(i)));
        assertRaises(() -> take(derive.apply(sources.get(i))));
      }
    }
  }

  @Test
  void aCallbackRunsInTheZoneThatRegisteredItOrInNone() throws Exception {
    CompletableFuture<String> plain = new CompletableFuture<>();
    SettableFuture<String> guava = SettableFuture.create();
    List<Future<?>> checks = new ArrayList<>();
    for (boolean inZone : List.of(true, false)) {
      Runnable check = inZone ? this::assertHoldsReligion : this::assertHasNoZone;
      FutureTask<?> listener = new FutureTask<>(check, null);
      try (Scope request = inZone ? enforcer.enter("home", religion) : null) {
        checks.add(plain.thenRun(check));
        guava.addListener(listener, directExecutor());
        checks.add(listener);
      }
    }
    assertDoesNotRaise(
        () -> assertThat(plain.complete("weather") && guava.set("weather")).isTrue());
    for (Future<?> check : checks) {
      check.get();
    }
  }

  @Test
  void howAFutureEndedHasItsLabelAndThatItIsPendingHasNone() throws Exception {
    CompletableFuture<String> future = new CompletableFuture<>();
    assertDoesNotRaise(
        () -> {
          assertThat(future.isDone()).isFalse();
          assertThat(future.getNow("none")).isEqualTo("none");
          assertThatThrownBy(() -> future.get(1, MILLISECONDS))
              .isInstanceOf(TimeoutException.class);
        });
    request(() -> future.completeExceptionally(new Exception(readReligion())));
    assertRaises(future::isDone);
    assertRaises(future::isCompletedExceptionally);
    assertRaises(() -> assertThat(future.toString()).contains("exceptionally"));
    assertRaises(() -> assertThatThrownBy(() -> future.getNow("")).hasMessageContaining("a faith"));
  }

  @Test
  @EnabledForJreRange(minVersion = 21)
  void theNewerWaysToTakeAnOutcomeRaiseToo() throws Exception {
    List<Future<?>> futures = new ArrayList<>();
    request(() -> futures.add(completedFuture(readReligion())));
    request(() -> futures.add(CompletableFuture.failedFuture(new Exception(readReligion()))));
    assertRaises(() -> Future.class.getMethod("resultNow").invoke(futures.get(0)));
    assertRaises(() -> Future.class.getMethod("exceptionNow").invoke(futures.get(1)));
  }

  @Test
  void aFutureHasTheLabelOfTheMomentThatItWasCompleted() throws Exception {
    CompletableFuture<String> future = new CompletableFuture<>();
    FutureTask<String> lazy = new FutureTask<>(this::readReligion);
    request(
        () -> {
          future.complete("weather");
          lazy.run();
          assertThat(future.cancel(true)).isFalse();
        });
    assertDoesNotRaise(future::join);
    assertRaises(lazy::get);
  }

  @Test
  void aLongChainOfStagesPassesAFailureOn() throws Exception {
    CompletableFuture<String> first = new CompletableFuture<>();
    CompletableFuture<String> chain = first;
    for (int i = 0; i < 100_000; i++) {
      chain = chain.thenApply(String::trim);
    }
    CompletableFuture<String> last = chain;
    request(() -> first.completeExceptionally(new Exception(readReligion())));
    assertRaises(() -> take(last));
  }

  @Test
  void aFutureThatNeverCompletesIsCollected() throws Exception {
    List<WeakReference<?>> futures = new ArrayList<>();
    request(
        () -> {
          CompletableFuture<String> never = new CompletableFuture<>();
          futures.add(new WeakReference<>(never));
          futures.add(new WeakReference<>(allOf(never.thenApply(String::trim), never)));
        });
    Awaitility.await()
        .until(
            () -> {
              System.gc();
              return futures.stream().allMatch(future -> future.get() == null);
            });
  }

  @Test
  void aRunningAllOfLetsGoOfFinishedJobsAndKeepsTheirLabel() throws Exception {
    CompletableFuture<Void> outstanding = new CompletableFuture<>();
    CompletableFuture<?> running = outstanding;
    for (int i = 0; i < 100; i++) {
      CompletableFuture<?> earlier = running;
      running = new CompletableFuture<>();
      outstanding = CompletableFuture.allOf(outstanding, running);
      boolean secret = i == 1;
      request(() -> List.of(secret ? readReligion() : "weather", earlier.complete(null)));
    }
    assertThat(Upstream.count(outstanding)).isEqualTo(2);
    running.complete(null);
    assertRaises(outstanding::join);
  }

  @Test
  void aConstantTakesNoLabelFromTheRequestThatLoadsItsClass() throws Exception {
    List<Supplier<?>> constants = new ArrayList<>();
    request(
        () -> {
          readReligion();
          constants.add(
              new Supplier<Object>() {
                static final CompletableFuture<String> DONE = completedFuture(null);
                static final Supplier<String> NAME = Suppliers.memoize(() -> "name");

                @Override
                public Object get() {
                  return NAME.get() + DONE.join();
                }
              });
          assertThat(constants.get(0).get()).isEqualTo("namenull");
        });
    assertDoesNotRaise(() -> assertThat(constants.get(0).get()).isEqualTo("namenull"));
  }
}
