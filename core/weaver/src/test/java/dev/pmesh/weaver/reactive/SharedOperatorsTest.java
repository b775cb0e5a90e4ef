package dev.pmesh.weaver.reactive;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.weaver.MeshFixture;
import io.reactivex.rxjava3.core.Completable;
import io.reactivex.rxjava3.core.Flowable;
import io.reactivex.rxjava3.core.Maybe;
import io.reactivex.rxjava3.core.Observable;
import io.reactivex.rxjava3.core.Single;
import io.smallrye.mutiny.Multi;
import io.smallrye.mutiny.Uni;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import reactor.core.publisher.Flux;
import reactor.core.publisher.Mono;

/** Two requests wait for one token, and the first fetches it. The test has no barriers. */
@Timeout(60)
@SuppressWarnings({"CheckReturnValue", "ReturnValueIgnored"})
class SharedOperatorsTest extends MeshFixture {
  /** It is given the means to deliver, when the shared stream subscribes to it. */
  interface Fetch extends Consumer<Consumer<String>> {}

  /** Zips a text with the token, and passes both on. */
  interface Shared extends BiConsumer<String, Consumer<String>> {}

  @SuppressWarnings("ImmutableEnumChecker") // The functions capture nothing.
  enum Operator {
    MONO_CACHE(fetch -> zip(mono(fetch).cache().flux())),
    MONO_SHARE(fetch -> zip(mono(fetch).share().flux())),
    FLUX_CACHE(fetch -> zip(mono(fetch).flux().cache())),
    FLUX_SHARE(fetch -> zip(mono(fetch).flux().share())),
    SINGLE_CACHE(fetch -> zip(single(fetch).cache().toObservable())),
    MAYBE_CACHE(fetch -> zip(single(fetch).toMaybe().cache().toObservable())),
    COMPLETABLE_CACHE(
        fetch -> zip(single(fetch).ignoreElement().cache().andThen(Observable.just("token")))),
    OBSERVABLE_CACHE(fetch -> zip(single(fetch).toObservable().cache())),
    OBSERVABLE_SHARE(fetch -> zip(single(fetch).toObservable().share())),
    OBSERVABLE_REPLAY(fetch -> zip(single(fetch).toObservable().replay().autoConnect())),
    FLOWABLE_CACHE(fetch -> zip(single(fetch).toFlowable().cache())),
    FLOWABLE_SHARE(fetch -> zip(single(fetch).toFlowable().share())),
    FLOWABLE_REPLAY(fetch -> zip(single(fetch).toFlowable().replay(1).refCount())),
    UNI_MEMOIZE(fetch -> zip(uni(fetch).memoize().indefinitely().toMulti())),
    MULTI_CACHE(fetch -> zip(uni(fetch).toMulti().cache())),
    MULTI_BROADCAST(fetch -> zip(uni(fetch).toMulti().broadcast().toAllSubscribers())),
    MULTI_REPLAY(fetch -> zip(Multi.createBy().replaying().ofMulti(uni(fetch).toMulti())));

    final Function<Fetch, Shared> share;

    Operator(Function<Fetch, Shared> share) {
      this.share = share;
    }

    boolean keepsItsItems() {
      return name()
          .matches("(?!COMPLETABLE).*(CACHE|MEMOIZE)|(OBSERVABLE|MULTI)_REPLAY|MONO_SHARE");
    }
  }

  private static Mono<String> mono(Fetch fetch) {
    return Mono.create(sink -> fetch.accept(sink::success));
  }

  private static Single<String> single(Fetch fetch) {
    return Single.create(emitter -> fetch.accept(emitter::onSuccess));
  }

  private static Uni<String> uni(Fetch fetch) {
    return Uni.createFrom().emitter(emitter -> fetch.accept(emitter::complete));
  }

  private static Shared zip(Flux<String> token) {
    return (text, then) -> Flux.just(text).zipWith(token, String::concat).subscribe(then);
  }

  private static Shared zip(Observable<String> token) {
    return (text, then) ->
        Observable.just(text).zipWith(token, String::concat).subscribe(then::accept);
  }

  private static Shared zip(Flowable<String> token) {
    return (text, then) ->
        Flowable.just(text).zipWith(token, String::concat).subscribe(then::accept);
  }

  private static Shared zip(Multi<String> token) {
    return (text, then) ->
        Multi.createBy()
            .combining()
            .streams(Multi.createFrom().item(text), token)
            .using(String::concat)
            .subscribe()
            .with(then);
  }

  private final List<Consumer<String>> deliveries = new ArrayList<>();
  private final List<String> sent = new ArrayList<>();

  private void send(String text) {
    sent.add(text + " " + sendTo("ranker"));
  }

  private static void in(Zone zone, Runnable step) {
    try (Scope scope = zone.attach()) {
      step.run();
    }
  }

  @ParameterizedTest
  @EnumSource
  void eachRequestGoesOnWithItsOwnLabel(Operator operator) {
    Shared shared = operator.share.apply(deliveries::add);
    Zone first = newZone();
    in(first, () -> shared.accept("tea, ", this::send));
    in(newZone(), () -> shared.accept(readReligion() + ", ", this::send));
    in(newZone(), () -> shared.accept("rain, ", this::send));
    in(first, () -> deliveries.get(0).accept("token"));
    assertThat(sent)
        .containsExactlyInAnyOrder(
            "tea, token [basics]", "a faith, token [basics, religion]", "rain, token [basics]");
    in(first, this::assertHoldsOnlyBasics);
  }

  @Test
  void thatACachedStreamIsEmptyHasALabelToo() throws Exception {
    List<Function<Runnable, Runnable>> caches =
        List.of(
            load -> Mono.fromRunnable(load).hide().cache()::block,
            load -> Maybe.fromRunnable(load).cache()::blockingGet,
            load -> Completable.fromRunnable(load).cache()::blockingAwait);
    for (Function<Runnable, Runnable> cache : caches) {
      Runnable weather = cache.apply(() -> {});
      Runnable faith = cache.apply(this::readReligion);
      request(weather::run);
      request(faith::run);
      assertDoesNotRaise(weather::run);
      assertRaises(faith::run);
    }
  }

  @Test
  void aRequestThatHasStoppedWaitingIsNotSignalled() throws Exception {
    Uni<String> token = uni(deliveries::add).memoize().indefinitely();
    request(() -> token.subscribe().with(text -> sent.add("cancelled")).cancel());
    request(
        () -> {
          token.subscribe().with(this::send);
          deliveries.get(0).accept("token");
        });
    assertThat(sent).containsExactly("token [basics]");
  }

  @ParameterizedTest
  @EnumSource
  void eachRequestGainsTheLabelOfTheToken(Operator operator) {
    Shared shared = operator.share.apply(deliveries::add);
    Zone first = newZone();
    Zone second = newZone();
    in(first, () -> shared.accept("tea, ", text -> {}));
    in(second, () -> shared.accept("rain, ", this::send));
    in(first, () -> deliveries.get(0).accept(readReligion()));
    assertThat(sent).singleElement().asString().endsWith("[basics, religion]");
    in(second, this::assertHoldsReligion);
    if (operator.keepsItsItems()) {
      in(newZone(), () -> shared.accept("snow, ", this::send));
      assertThat(sent).contains("snow, a faith [basics, religion]");
    }
  }
}
