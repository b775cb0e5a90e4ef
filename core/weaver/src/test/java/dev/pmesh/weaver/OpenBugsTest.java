package dev.pmesh.weaver;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.expected.ExpectedFailure;
import dev.pmesh.testkit.contract.TransferContract.Step;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.util.AttributeKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.ListIterator;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.springframework.context.PayloadApplicationEvent;
import org.springframework.context.event.SimpleApplicationEventMulticaster;
import org.springframework.context.support.GenericApplicationContext;
import org.springframework.core.env.StandardEnvironment;

/** Values that reach another request with too low a label, or too high a one. */
@Timeout(60)
class OpenBugsTest extends MeshFixture {
  private static final String FAITH = "a faith";

  private boolean raises(Step read) throws Exception {
    try (Scope request = enforcer.enter("home")) {
      read.run();
      return request.zone().label().covers(religion);
    }
  }

  @Test
  void aVariableThatOutlivesItsScope() throws Exception {
    String faith;
    try (Scope first = enforcer.enter("home")) {
      faith = readReligion();
    }
    assertRaises(() -> assertThat(faith).isEqualTo(FAITH));
  }

  @Test
  void aLibrarysStoreThatIsNotCalledOne() throws Exception {
    StandardEnvironment settings = new StandardEnvironment();
    request(() -> settings.addActiveProfile(readReligion()));
    assertRaises(() -> assertThat(settings.getActiveProfiles()).contains(FAITH));
  }

  @Test
  void aChangeAfterTheReaderHasTakenTheValue() throws Exception {
    Cache<String, List<String>> cache = Caffeine.newBuilder().build();
    request(() -> cache.put("ann", new ArrayList<>()));
    assertRaises(
        () -> {
          List<String> cart = cache.getIfPresent("ann");
          onForeignThread(
              () -> {
                try (Scope other = enforcer.enter("home")) {
                  cache.getIfPresent("ann").add(readReligion());
                }
              });
          assertThat(cart).contains(FAITH);
        });
  }

  @Test
  void aFutureThatIsMadeAndCompletedInNoZone() throws Exception {
    CompletableFuture<String> reply = new CompletableFuture<>();
    request(
        () -> {
          String faith = readReligion();
          onForeignThread(() -> reply.complete(faith));
        });
    assertRaises(() -> assertThat(reply.join()).isEqualTo(FAITH));
  }

  @Test
  void aCountOfEventsThatASecretChose() throws Exception {
    Counter believers = new SimpleMeterRegistry().counter("believers");
    request(
        () -> {
          if (readReligion().equals(FAITH)) {
            believers.increment();
          }
        });
    assertRaises(() -> assertThat(believers.count()).isEqualTo(1));
  }

  @Test
  void aValueInAPlainMap() throws Exception {
    Map<String, String> faiths = new HashMap<>();
    request(() -> faiths.put("ann", readReligion()));
    assertRaises(() -> assertThat(faiths.get("ann")).isEqualTo(FAITH));
  }

  @Test
  void aPublicItemOfAQueueThatOnceHeldASecret() throws Exception {
    Queue<String> queue = new ConcurrentLinkedQueue<>();
    request(() -> queue.add(readReligion()));
    assertRaises(queue::poll);
    request(() -> queue.add("weather"));
    boolean raised = raises(() -> assertThat(queue.poll()).isEqualTo("weather"));
    ExpectedFailure.of("queue-label-sticks", () -> assertThat(raised).isFalse());
  }

  @Test
  void aValueInABufferOfNettys() throws Exception {
    ByteBuf shared = Unpooled.directBuffer();
    request(() -> shared.writeCharSequence(readReligion(), UTF_8));
    assertRaises(() -> assertThat(shared.toString(UTF_8)).isEqualTo(FAITH));
  }

  @Test
  void theLengthOfAQueue() throws Exception {
    Queue<String> queue = new ConcurrentLinkedQueue<>();
    request(() -> queue.add(readReligion()));
    assertRaises(() -> assertThat(queue.size()).isOne());
    assertRaises(() -> assertThat(queue.isEmpty()).isFalse());
    Queue<String> open = new ConcurrentLinkedQueue<>(List.of("weather"));
    assertDoesNotRaise(() -> assertThat(open.size()).isOne());
  }

  /** A buffer stands for the library's own state. */
  @Test
  void aFutureThatALibraryCompletesInNoZone() throws Exception {
    CompletableFuture<String> reply = new CompletableFuture<>();
    ByteBuf ofTheLibrary = Unpooled.directBuffer();
    request(() -> ofTheLibrary.writeCharSequence(readReligion(), UTF_8));
    onForeignThread(() -> reply.complete(ofTheLibrary.toString(UTF_8)));
    assertRaises(() -> assertThat(reply.join()).isEqualTo(FAITH));
  }

  @Test
  void aSecretThatEqualsAThreadLocalsPublicValue() throws Exception {
    ThreadLocal<String> local = new ThreadLocal<>();
    local.set(FAITH);
    request(() -> local.set("weather"));
    request(() -> local.set(readReligion()));
    assertRaises(() -> assertThat(local.get()).isEqualTo(FAITH));
  }

  @Test
  void aCacheThatAClientsCodeWritesFirst() throws Exception {
    Cache<String, String> cache = Caffeine.newBuilder().build();
    assertThat(
            Stream.of(Map.entry("bob", "weather")).collect(Utils.entriesToMap(cache::asMap)).size())
        .isOne();
    request(() -> cache.put("ann", readReligion()));
    assertRaises(() -> assertThat(cache.getIfPresent("ann")).isEqualTo(FAITH));
    assertDoesNotRaise(() -> assertThat(cache.getIfPresent("bob")).isEqualTo("weather"));
  }

  @Test
  void aFrameworksStateBehindAQuestion() throws Exception {
    request(() -> AttributeKey.valueOf(readReligion()));
    boolean raised = raises(() -> assertThat(AttributeKey.exists(FAITH)).isTrue());
    ExpectedFailure.of("unseen-places", () -> assertThat(raised).isTrue());
  }

  @Test
  void aFrameworksStateThatAnotherObjectHandsOut() throws Exception {
    try (var context = new GenericApplicationContext()) {
      context.refresh();
      request(() -> context.getBeanFactory().registerSingleton("name", "ann"));
      assertDoesNotRaise(() -> assertThat(context.getBean("name")).isEqualTo("ann"));
      request(() -> context.getBeanFactory().registerSingleton("faith", readReligion()));
      assertRaises(() -> assertThat(context.getBean("faith")).isEqualTo(FAITH));
    }
  }

  @Test
  void whatIsPutUnderAStreamThatIsKept() throws Exception {
    List<String> texts = new ArrayList<>();
    Stream<String> later = texts.stream();
    request(() -> texts.add(readReligion()));
    assertRaises(() -> assertThat(texts.stream().toList()).containsExactly(FAITH));
    boolean raised = raises(() -> assertThat(later.toList()).containsExactly(FAITH));
    ExpectedFailure.of("unseen-places", () -> assertThat(raised).isTrue());
  }

  @Test
  void thePositionOfASharedIterator() throws Exception {
    ListIterator<String> cursor = List.of("tea", FAITH).listIterator();
    request(
        () -> {
          String faith = readReligion();
          while (!cursor.next().equals(faith)) {}
        });
    boolean raised = raises(() -> assertThat(cursor.previous()).isEqualTo(FAITH));
    ExpectedFailure.of("unseen-places", () -> assertThat(raised).isTrue());
  }

  @Test
  void aThreadThatOnceReadInNoZone() throws Exception {
    List<String> shared = new ArrayList<>();
    request(() -> shared.add(readReligion()));
    try (Scope thread = Custody.NONE.resume(Custody.Tenure.CALLBACK)) {
      assertThat(shared.size()).isOne();
      boolean raised = raises(() -> {});
      ExpectedFailure.of("label-sticks-to-process", () -> assertThat(raised).isFalse());
    }
  }

  @Test
  void aFrameworksVoidMethodThatKeepsNothing() throws Exception {
    var events = new SimpleApplicationEventMulticaster();
    request(() -> events.multicastEvent(new PayloadApplicationEvent<>("app", readReligion())));
    boolean raised =
        raises(() -> events.multicastEvent(new PayloadApplicationEvent<>("app", "weather")));
    ExpectedFailure.of("firing-an-event-raises-caller", () -> assertThat(raised).isFalse());
  }

  @Test
  void aLambdaThatCapturesInALabelledZone() throws Exception {
    request(
        () -> {
          String faith = readReligion();
          Supplier<String> lambda = () -> faith;
          boolean hidden = lambda.getClass().isHidden();
          ExpectedFailure.of("weaving-shows-through", () -> assertThat(hidden).isTrue());
        });
  }
}
