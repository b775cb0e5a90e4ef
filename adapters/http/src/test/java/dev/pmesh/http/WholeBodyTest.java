package dev.pmesh.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Flow;
import org.junit.jupiter.api.Test;

class WholeBodyTest {
  private final WholeBody body = new WholeBody();

  private static class Taker implements Flow.Subscriber<ByteBuffer> {
    final List<String> got = new ArrayList<>();
    Flow.Subscription subscription;

    @Override
    public void onSubscribe(Flow.Subscription given) {
      subscription = given;
    }

    @Override
    public void onNext(ByteBuffer piece) {
      got.add(UTF_8.decode(piece).toString());
    }

    @Override
    public void onError(Throwable failure) {
      got.add("error");
    }

    @Override
    public void onComplete() {
      got.add("end");
    }
  }

  private Taker subscribe() {
    Taker taker = new Taker();
    body.subscribe(taker);
    return taker;
  }

  @Test
  void eachSubscriberGetsAllThatItAsksFor() {
    body.onNext(List.of(UTF_8.encode("a"), UTF_8.encode("bc")));
    Taker slow = subscribe();
    Taker greedy = subscribe();
    Taker gone = subscribe();
    Taker faulty = subscribe();

    slow.subscription.request(1);
    greedy.subscription.request(Long.MAX_VALUE);
    greedy.subscription.request(Long.MAX_VALUE);
    gone.subscription.cancel();
    gone.subscription.request(1);
    faulty.subscription.request(0);

    assertThat(body.length()).isEqualTo(3);
    assertThat(slow.got).containsExactly("a");
    assertThat(greedy.got).containsExactly("a", "bc", "end");
    assertThat(gone.got).isEmpty();
    assertThat(faulty.got).containsExactly("error");
  }

  @Test
  void askingFromInsideADeliveryDoesNotGrowTheStack() {
    for (int i = 0; i < 100_000; i++) {
      body.onNext(List.of(UTF_8.encode("a")));
    }
    Taker oneByOne =
        new Taker() {
          @Override
          public void onNext(ByteBuffer piece) {
            super.onNext(piece);
            subscription.request(1);
          }
        };
    body.subscribe(oneByOne);
    oneByOne.subscription.request(1);
    assertThat(oneByOne.got).hasSize(100_001).endsWith("a", "end");
  }
}
