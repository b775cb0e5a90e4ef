package dev.pmesh.weaver.reactive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.EvictingQueue;
import com.google.common.collect.Queues;
import com.lmax.disruptor.dsl.Disruptor;
import com.lmax.disruptor.util.DaemonThreadFactory;
import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Sealed;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.weaver.MeshFixture;
import io.grpc.Status;
import io.reactivex.rxjava3.core.Flowable;
import io.reactivex.rxjava3.core.Maybe;
import io.reactivex.rxjava3.core.Observable;
import io.reactivex.rxjava3.core.Single;
import io.reactivex.rxjava3.processors.BehaviorProcessor;
import io.reactivex.rxjava3.processors.MulticastProcessor;
import io.reactivex.rxjava3.processors.PublishProcessor;
import io.reactivex.rxjava3.subjects.BehaviorSubject;
import io.reactivex.rxjava3.subjects.PublishSubject;
import io.reactivex.rxjava3.subjects.ReplaySubject;
import io.reactivex.rxjava3.subjects.SingleSubject;
import java.io.PipedReader;
import java.io.PipedWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Exchanger;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.LinkedTransferQueue;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.SubmissionPublisher;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jctools.queues.MpscArrayQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import reactor.core.publisher.Flux;
import reactor.core.publisher.Mono;
import reactor.core.publisher.Sinks;

/** Items that go from one request to other work through queues and reactive streams. */
@Timeout(60)
class SharedStreamsTest extends MeshFixture {
  private final BlockingQueue<Zone> jobs = new LinkedBlockingQueue<>();

  /** What a worker does with each item. */
  private void job(Object item) {
    try (Scope job = enforcer.enter("home")) {
      if (item instanceof Sealed<?> sealed) {
        sealed.open();
      }
      jobs.add(job.zone());
    }
  }

  private void assertJobsGetTheLabel(Consumer<String> handIn) throws Exception {
    request(() -> handIn.accept("weather"));
    assertThat(jobs.take().label()).isEqualTo(mesh.label("basics"));
    request(() -> handIn.accept(readReligion()));
    assertThat(jobs.take().label()).isEqualTo(mesh.label("basics", "religion"));
  }

  @Test
  void aRequestThatReadsAQueueGainsWhatWasPutInIt() throws Exception {
    List<Supplier<Queue<String>>> kinds =
        List.of(
            () -> new ArrayBlockingQueue<>(4),
            LinkedBlockingQueue::new,
            LinkedBlockingDeque::new,
            LinkedTransferQueue::new,
            PriorityBlockingQueue::new,
            ConcurrentLinkedQueue::new,
            ConcurrentLinkedDeque::new);
    List<Function<Queue<String>, Object>> reads =
        List.of(
            Queue::poll,
            Queue::remove,
            Queue::peek,
            ArrayList::new,
            Object::toString,
            queue -> {
              List<String> seen = new ArrayList<>();
              queue.removeIf(seen::add);
              return seen;
            },
            queue -> queue.stream().toList());
    for (Supplier<Queue<String>> kind : kinds) {
      for (Function<Queue<String>, Object> read : reads) {
        Queue<String> queue = kind.get();
        request(() -> queue.add("weather"));
        request(
            () -> {
              assertThat(read.apply(queue).toString()).contains("weather");
              assertThat(sendTo("ads")).containsExactly("basics");
            });
        request(queue::clear);
        request(() -> queue.addAll(List.of(readReligion())));
        assertRaises(() -> assertThat(read.apply(queue).toString()).contains("a faith"));
      }
    }
  }

  @Test
  void aWorkerThatEntersForEachItemHasItsLabel() throws Exception {
    BlockingQueue<String> queue = new LinkedBlockingQueue<>();
    work(queue, 2);
    assertJobsGetTheLabel(queue::add);

    try (var publisher = new SubmissionPublisher<String>()) {
      Future<?> unused = publisher.consume(this::job);
      assertJobsGetTheLabel(publisher::submit);
    }

    var disruptor = new Disruptor<>(() -> new String[1], 8, DaemonThreadFactory.INSTANCE);
    disruptor.handleEventsWith((slot, sequence, last) -> job(slot[0]));
    disruptor.start();
    assertJobsGetTheLabel(item -> disruptor.publishEvent((slot, sequence) -> slot[0] = item));
    disruptor.halt();
  }

  @Test
  void anItemOfAGuardedClientsClassIsDataToo() throws Exception {
    BlockingQueue<Status> queue = new LinkedBlockingQueue<>();
    request(() -> queue.add(Status.NOT_FOUND.withDescription(readReligion())));
    assertRaises(queue::take);
  }

  @Test
  void aLibrarysQueueAPipeAndAnExchangerKeepLabelsToo() throws Exception {
    Queue<String> queue = new MpscArrayQueue<>(4);
    PipedReader in = new PipedReader();
    PipedWriter out = new PipedWriter(in);
    request(() -> queue.offer("weather"));
    request(() -> out.write("w"));
    assertDoesNotRaise(() -> assertThat(queue.poll()).startsWith(Character.toString(in.read())));
    request(() -> queue.offer(readReligion()));
    request(() -> out.write(readReligion()));
    assertRaises(queue::poll);
    assertRaises(in::read);

    Exchanger<String> exchanger = new Exchanger<>();
    Callable<String> give = () -> exchanger.exchange(readReligion());
    new Thread(new FutureTask<>(newZone().wrap(give))).start();
    assertRaises(() -> exchanger.exchange("weather"));
  }

  @Test
  void guavasSynchronizedQueueKeepsLabels() throws Exception {
    Queue<String> recent = Queues.synchronizedQueue(EvictingQueue.create(2));
    request(() -> recent.add("weather"));
    assertDoesNotRaise(recent::peek);
    request(() -> recent.add(readReligion()));
    assertRaises(() -> List.copyOf(recent));
    assertRaises(recent::poll);
  }

  @Test
  void sealedItemsKeepAWorkersJobsApart() throws Exception {
    BlockingQueue<Sealed<String>> queue = new LinkedBlockingQueue<>();
    work(queue, 2);
    request(() -> queue.add(Sealed.of(readReligion())));
    request(() -> queue.add(Sealed.of("weather")));
    assertThat(jobs.take().label()).isEqualTo(mesh.label("basics", "religion"));
    assertThat(jobs.take().label()).isEqualTo(mesh.label("basics"));
  }

  private void work(BlockingQueue<?> queue, int items) {
    Callable<Void> loop =
        () -> {
          for (int i = 0; i < items; i++) {
            job(queue.take());
          }
          return null;
        };
    new Thread(new FutureTask<>(loop)).start();
  }

  @Test
  void aSinkOrSubjectTakesLabelledDataOnlyIfItIsSealed() throws Exception {
    Sinks.Many<Object> unicast = Sinks.many().unicast().onBackpressureBuffer();
    Sinks.Many<Object> replay = Sinks.unsafe().many().replay().all();
    Sinks.One<Object> one = Sinks.one();
    unicast
        .asFlux()
        .buffer(1)
        .delayElements(Duration.ofMillis(1))
        .subscribe(batch -> job(batch.get(0)));
    replay.asFlux().subscribe(this::job);
    one.asMono().subscribe(this::job);
    var publish = PublishSubject.create().toSerialized();
    var behavior = BehaviorSubject.create();
    var processor = PublishProcessor.create();
    var single = SingleSubject.create();
    var offered = BehaviorProcessor.create();
    var multicast = MulticastProcessor.create();
    multicast.start();
    var unused =
        List.of(
            publish.subscribe(this::job),
            behavior.subscribe(this::job),
            processor.subscribe(this::job),
            single.subscribe(this::job),
            offered.subscribe(this::job),
            multicast.subscribe(this::job));
    List<Consumer<Object>> sinks =
        List.of(
            item -> unicast.emitNext(item, Sinks.EmitFailureHandler.FAIL_FAST),
            replay::tryEmitNext,
            one::tryEmitValue,
            publish::onNext,
            behavior::onNext,
            processor::onNext,
            single::onSuccess,
            item -> assertThat(offered.offer(item)).isTrue(),
            item -> assertThat(multicast.offer(item)).isTrue(),
            item -> job(BehaviorSubject.createDefault(item).getValue()));
    for (Consumer<Object> sink : sinks) {
      request(
          () -> {
            String faith = readReligion();
            assertThatThrownBy(() -> sink.accept(faith))
                .isInstanceOf(RefusedException.class)
                .hasMessageContaining("Sealed.of");
            assertThat(jobs).isEmpty();
            sink.accept(Sealed.of(faith));
          });
      assertThat(jobs.take().label().covers(religion)).isTrue();
    }
  }

  @Test
  void aSubjectThatIsSubscribedToAStreamTakesLabelledDataOnlyIfItIsSealed() throws Exception {
    var subject = ReplaySubject.create();
    request(
        () -> {
          String faith = readReligion();
          assertThatThrownBy(() -> Observable.<Object>just(faith).subscribe(subject))
              .hasStackTraceContaining("Sealed.of");
          Observable.<Object>just(Sealed.of(faith)).subscribe(subject);
        });
    assertThat(subject.getValues()).singleElement().isInstanceOf(Sealed.class);
  }

  @Test
  void aSubscriberLearnsWhatACallbackInNoZoneEmits() throws Exception {
    Flux<Object> faiths =
        Flux.create(
            sink -> {
              try (Scope callback = Custody.of(religion).resume(Custody.Tenure.CALLBACK)) {
                sink.next("a faith");
              }
            });
    request(
        () -> {
          Zone.current().joinHeld(religion, "its own write");
          assertThat(Zone.current().learnt().covers(religion)).isFalse();
          var unused = faiths.subscribe();
          assertThat(Zone.current().learnt().covers(religion)).isTrue();
        });
  }

  @Test
  void aKeptEmitterTakesBareDataOnlyFromTheRequestThatSubscribed() throws Exception {
    List<Consumer<Object>> emitters = new ArrayList<>();
    List<Object> got = new ArrayList<>();
    Runnable subscribe =
        () -> {
          var unused =
              List.of(
                  Flux.create(sink -> emitters.add(sink::next)).subscribe(got::add),
                  Flux.push(sink -> emitters.add(sink::next)).subscribe(got::add),
                  Mono.create(sink -> emitters.add(sink::success)).subscribe(got::add),
                  Observable.create(out -> emitters.add(out::onNext)).subscribe(got::add));
        };
    request(subscribe::run);
    request(
        () -> {
          String faith = readReligion();
          for (Consumer<Object> kept : emitters) {
            assertRefused(RefusedException.Reason.UNTRACEABLE, () -> kept.accept(faith));
            kept.accept(Sealed.of(faith));
          }
          assertThat(got).hasSize(4).hasOnlyElementsOfType(Sealed.class);
          emitters.clear();
          got.clear();
          subscribe.run();
          emitters.forEach(own -> own.accept(faith));
          assertThat(got).hasSize(4).containsOnly(faith);
        });
  }

  @Test
  void anOperatorsOwnSinksWorkInARequest() throws Exception {
    request(
        () -> {
          assertThat(Flux.just(readReligion()).window(1).flatMap(window -> window).blockLast())
              .isEqualTo("a faith");
          assertThat(Observable.just("a").window(1).flatMap(window -> window).blockingLast())
              .isEqualTo("a");
        });
  }

  @Test
  void aCachedStreamRaisesEachRequestThatSubscribes() throws Exception {
    List<Function<Callable<String>, Supplier<String>>> caches =
        List.of(
            load -> Mono.fromCallable(load).hide().cache(Duration.ofHours(1))::block,
            load -> Mono.fromCallable(load).cacheInvalidateIf(value -> false)::block,
            load -> Mono.fromCallable(load).cacheInvalidateWhen(value -> Mono.never())::block,
            load -> Mono.fromCallable(load).hide().share()::block,
            load -> Mono.fromCallable(load).flux().cache()::blockLast,
            load -> Single.fromCallable(load).cache()::blockingGet,
            load -> Maybe.fromCallable(load).cache()::blockingGet,
            load -> Observable.fromCallable(load).cache()::blockingLast,
            load -> Flowable.fromCallable(load).cache()::blockingLast,
            load -> Observable.fromCallable(load).replay().autoConnect()::blockingLast,
            load -> Flowable.fromCallable(load).replay().autoConnect()::blockingLast);
    for (Function<Callable<String>, Supplier<String>> cache : caches) {
      Supplier<String> weather = cache.apply(() -> "weather");
      request(() -> assertThat(weather.get()).isEqualTo("weather"));
      request(
          () -> {
            assertThat(weather.get()).isEqualTo("weather");
            assertThat(sendTo("ads")).containsExactly("basics");
          });
      Supplier<String> faith = cache.apply(this::readReligion);
      request(() -> assertThat(faith.get()).isEqualTo("a faith"));
      assertRaises(() -> assertThat(faith.get()).isEqualTo("a faith"));
    }
  }

  @Test
  void aSharedStreamRaisesTheRequestsThatWaitForIt() throws Exception {
    CompletableFuture<Void> start = new CompletableFuture<>();
    Flux<String> reactor = Mono.fromFuture(start.thenApply(go -> "a faith")).flux().share();
    Observable<String> rx =
        Observable.fromCompletionStage(start.thenApply(go -> "a faith")).share();
    List<String> seen = new ArrayList<>();
    List<Zone> waiting = List.of(newZone(), newZone(), newZone(), newZone());
    for (int i = 0; i < waiting.size(); i++) {
      try (Scope scope = waiting.get(i).attach()) {
        Object unused = i < 2 ? reactor.subscribe(seen::add) : rx.subscribe(seen::add);
      }
    }
    request(
        () -> {
          readReligion();
          start.complete(null);
        });
    assertThat(seen).hasSize(4);
    assertThat(waiting).allMatch(zone -> zone.label().covers(religion));
  }
}
