package dev.pmesh.weaver.coroutines;

import static dev.pmesh.weaver.coroutines.Block.plain;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Sealed;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.internal.carry.Errand;
import dev.pmesh.weaver.MeshFixture;
import dev.pmesh.weaver.coroutines.Block.Line;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import kotlin.Unit;
import kotlin.coroutines.CoroutineContext;
import kotlin.coroutines.EmptyCoroutineContext;
import kotlinx.coroutines.BuildersKt;
import kotlinx.coroutines.CompletableDeferred;
import kotlinx.coroutines.CompletableDeferredKt;
import kotlinx.coroutines.CoroutineStart;
import kotlinx.coroutines.Deferred;
import kotlinx.coroutines.DelayKt;
import kotlinx.coroutines.Dispatchers;
import kotlinx.coroutines.ExecutorsKt;
import kotlinx.coroutines.GlobalScope;
import kotlinx.coroutines.Job;
import kotlinx.coroutines.channels.BufferOverflow;
import kotlinx.coroutines.channels.Channel;
import kotlinx.coroutines.channels.ChannelKt;
import kotlinx.coroutines.flow.FlowKt;
import kotlinx.coroutines.flow.MutableSharedFlow;
import kotlinx.coroutines.flow.MutableStateFlow;
import kotlinx.coroutines.flow.SharedFlowKt;
import kotlinx.coroutines.flow.StateFlowKt;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class CoroutinesTest extends MeshFixture {
  private static final Line DELAY = (before, rest) -> DelayKt.delay(1, rest);

  private final ExecutorService pool = Executors.newFixedThreadPool(2);
  private final List<CoroutineContext> dispatchers =
      List.of(
          Dispatchers.getIO(),
          Dispatchers.getDefault(),
          Dispatchers.getUnconfined(),
          ExecutorsKt.from(pool));

  /** A way from one coroutine to another. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Way(Consumer<Object> put, Line... take) {}

  @AfterEach
  void stopPool() {
    pool.shutdownNow();
  }

  private static void run(Line... lines) throws InterruptedException {
    BuildersKt.runBlocking(EmptyCoroutineContext.INSTANCE, Block.of(lines));
  }

  private static Line on(CoroutineContext dispatcher, Line... lines) {
    return (before, rest) -> BuildersKt.withContext(dispatcher, Block.of(lines), rest);
  }

  /** Returns once the coroutine has suspended or ended. */
  private static Deferred<Object> start(Line... lines) {
    return BuildersKt.async(
        GlobalScope.INSTANCE, Dispatchers.getUnconfined(), CoroutineStart.DEFAULT, Block.of(lines));
  }

  private void finish(Deferred<Object> job) throws Exception {
    request(() -> run((before, rest) -> job.await(rest)));
  }

  private static List<Way> ways() {
    Channel<Object> channel = ChannelKt.Channel(8, BufferOverflow.SUSPEND, null);
    Channel<Object> walked = ChannelKt.Channel(1, BufferOverflow.DROP_OLDEST, null);
    var items = walked.iterator();
    MutableSharedFlow<Object> shared = SharedFlowKt.MutableSharedFlow(1, 0, BufferOverflow.SUSPEND);
    MutableStateFlow<Object> state = StateFlowKt.MutableStateFlow(null);
    CompletableDeferred<Object> deferred = CompletableDeferredKt.CompletableDeferred((Job) null);
    return List.of(
        new Way(
            item -> start((before, rest) -> channel.send(item, rest)),
            (before, rest) -> channel.receive(rest)),
        new Way(
            item -> start((before, rest) -> walked.send(item, rest)),
            (before, rest) -> items.hasNext(rest),
            (before, rest) -> items.next()),
        new Way(shared::tryEmit, (before, rest) -> FlowKt.first(shared, rest)),
        new Way(state::setValue, (before, rest) -> FlowKt.first(FlowKt.filterNotNull(state), rest)),
        new Way(deferred::complete, (before, rest) -> deferred.await(rest)));
  }

  @Test
  void aCoroutineIsInItsRequestsZoneOnEveryDispatcher() throws Exception {
    for (CoroutineContext dispatcher : dispatchers) {
      assertRaises(
          () ->
              run(
                  on(
                      dispatcher,
                      DELAY,
                      plain(this::readReligion),
                      DELAY,
                      plain(this::assertHoldsReligion))));
      assertDoesNotRaise(() -> run(on(dispatcher, DELAY, plain(this::assertHoldsOnlyBasics))));
      run(on(dispatcher, DELAY, plain(this::assertHasNoZone)));
    }
  }

  @Test
  void aZoneThatACoroutineEntersGoesWithItAndLeavesTheThread() throws Exception {
    AtomicReference<Scope> entered = new AtomicReference<>();
    CompletableDeferred<Unit> go = CompletableDeferredKt.CompletableDeferred((Job) null);
    Deferred<Object> job =
        start(
            plain(() -> entered.set(enforcer.enter("home", religion))),
            (before, rest) -> go.await(rest),
            DELAY,
            on(Dispatchers.getIO(), plain(this::assertHoldsReligion)),
            plain(() -> entered.get().close()),
            plain(this::assertHasNoZone));
    assertHasNoZone();
    assertDoesNotRaise(() -> go.complete(Unit.INSTANCE));
    finish(job);
  }

  @Test
  void whoeverTakesAValueGainsItsLabelUnlessItIsSealed() throws Exception {
    for (Way way : ways()) {
      request(() -> way.put.accept(readReligion()));
      assertRaises(() -> run(way.take));
    }
    for (Way way : ways()) {
      request(() -> way.put.accept(Sealed.of(readReligion())));
      assertDoesNotRaise(() -> run(way.take));
    }
  }

  @Test
  void soDoesAWorkerInNoZoneThatWasWaitingForIt() throws Exception {
    for (boolean reads : List.of(true, false)) {
      for (Way way : ways()) {
        Runnable job =
            () -> {
              assertHasNoZone();
              assertThat(Custody.held().covers(religion)).isEqualTo(reads);
            };
        Deferred<Object> worker = start(ObjectArrays.concat(way.take, plain(job)));
        request(() -> way.put.accept(reads ? readReligion() : "weather"));
        finish(worker);
      }
    }
  }

  @Test
  void anInputWaitsForTheCoroutinesOfItsHandler() throws Exception {
    List<Errand> errands = new CopyOnWriteArrayList<>();
    Way way = ways().get(0);
    request(
        () -> {
          Zone.current().belongTo((Errand.Sender) errands::add);
          start(way.take);
        });
    assertThat(errands).hasSize(1).noneMatch(Errand::isOver);
    way.put.accept("weather");
    assertThat(errands).allMatch(Errand::isOver);
  }
}
