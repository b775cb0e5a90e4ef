package dev.pmesh.weaver.queues;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.google.common.collect.Iterables;
import com.google.common.collect.Queues;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Sealed;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.weaver.MeshFixture;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.net.URI;
import java.net.http.HttpRequest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.Spliterator;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.DelayQueue;
import java.util.concurrent.Delayed;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.LinkedTransferQueue;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TransferQueue;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Each method that a concurrent queue has on this JDK, and each way to get an item to one. */
@Timeout(120)
class QueueMethodsTest extends MeshFixture {
  private static final Item ITEM = new Item();

  private static final List<Supplier<Queue<Item>>> LINKED =
      List.of(
          LinkedBlockingQueue::new,
          LinkedBlockingDeque::new,
          LinkedTransferQueue::new,
          ConcurrentLinkedQueue::new,
          ConcurrentLinkedDeque::new);

  private static final Iterable<Supplier<Queue<Item>>> KINDS =
      Iterables.concat(
          LINKED,
          List.<Supplier<Queue<Item>>>of(
              () -> new ArrayBlockingQueue<>(4),
              PriorityBlockingQueue::new,
              DelayQueue::new,
              () -> Queues.synchronizedDeque(new ArrayDeque<>())));

  /** These show no item. The transfers need a taker, and have a test of their own. */
  private static final Set<String> LEFT_OUT =
      Set.of(
          "size",
          "isEmpty",
          "remainingCapacity",
          "clear",
          "equals",
          "hashCode",
          "hasWaitingConsumer",
          "getWaitingConsumerCount",
          "transfer",
          "tryTransfer");

  private static final Map<Class<?>, Supplier<Object>> ARGUMENTS =
      Map.of(
          Object.class, () -> ITEM,
          Object[].class, () -> new Object[0],
          int.class, () -> 1,
          long.class, () -> 1L,
          TimeUnit.class, () -> TimeUnit.SECONDS,
          Collection.class, () -> new ArrayList<>(List.of(ITEM)),
          Consumer.class, () -> (Consumer<?>) item -> {},
          Predicate.class, () -> (Predicate<?>) item -> true,
          IntFunction.class, () -> (IntFunction<?>) Object[]::new);

  private record Item() implements Delayed {
    @Override
    public long getDelay(TimeUnit unit) {
      return 0;
    }

    @Override
    public int compareTo(Delayed other) {
      return 0;
    }
  }

  private static List<Method> methods(Queue<?> queue) {
    return Stream.<Class<?>>of(
            Queue.class, Deque.class, BlockingQueue.class, BlockingDeque.class, TransferQueue.class)
        .filter(face -> face.isInstance(queue))
        .flatMap(face -> Arrays.stream(face.getMethods()))
        .filter(method -> !Modifier.isStatic(method.getModifiers()))
        .filter(method -> !LEFT_OUT.contains(method.getName()))
        .distinct()
        .toList();
  }

  /** Calls it, and takes the first item of any view that it gives. */
  private static void call(Method method, Queue<Item> queue) throws Exception {
    Object[] arguments =
        Arrays.stream(method.getParameterTypes()).map(type -> ARGUMENTS.get(type).get()).toArray();
    Object result;
    try {
      result = method.invoke(queue, arguments);
    } catch (InvocationTargetException e) {
      throw new AssertionError(method + " failed", e.getCause());
    }
    if (result instanceof Spliterator<?> parts) {
      assertThat(parts.tryAdvance(item -> {})).isTrue();
    } else if (result instanceof Stream<?> stream) {
      assertThat(stream.findFirst()).isPresent();
    } else if (result instanceof Iterator<?> items) {
      assertThat(items.next()).isSameAs(ITEM);
    } else if (result instanceof Deque<?> view) {
      assertThat(view.peek()).isSameAs(ITEM);
    }
  }

  @Test
  void everyMethodCarriesTheLabelInOrOut() {
    for (Supplier<Queue<Item>> kind : KINDS) {
      for (Method method : methods(kind.get())) {
        assertThatCode(() -> assertCarries(method, kind.get(), kind.get()))
            .as("%s of %s", method, kind.get().getClass())
            .doesNotThrowAnyException();
      }
    }
  }

  private void assertCarries(Method method, Queue<Item> open, Queue<Item> secret) throws Exception {
    if (method.getName().matches("(add|offer|put|push).*")) {
      request(() -> call(method, open));
      assertDoesNotRaise(() -> assertThat(open.poll()).isSameAs(ITEM));
      withReligion(() -> assertThatCode(() -> call(method, secret)).doesNotThrowAnyException());
      assertRaises(secret::poll);
    } else {
      request(() -> open.add(ITEM));
      assertDoesNotRaise(() -> call(method, open));
      withReligion(() -> secret.add(ITEM));
      assertRaises(() -> call(method, secret));
    }
  }

  /** As another request, also from inside one. */
  private void withReligion(Runnable step) {
    try (Scope other = gate.open(religion, "faith", null).bind()) {
      step.run();
    }
  }

  @Test
  void aTransferCarriesTheLabel() throws Exception {
    TransferQueue<String> queue = new LinkedTransferQueue<>();
    Thread giver =
        new Thread(
            newZone()
                .wrap(
                    () ->
                        assertThatCode(() -> queue.transfer(readReligion()))
                            .doesNotThrowAnyException()));
    giver.start();
    assertRaises(queue::take);
    giver.join();
  }

  @Test
  void anItemThatIsAddedDuringAWalkRaisesTheWalkerBeforeItIsSeen() throws Exception {
    List<BiConsumer<Queue<Item>, Consumer<Item>>> walks =
        List.of(
            (queue, visit) -> {
              for (Item item : queue) {
                visit.accept(item);
              }
            },
            (queue, visit) -> queue.forEach(visit),
            (queue, visit) -> queue.iterator().forEachRemaining(visit),
            (queue, visit) -> queue.stream().forEach(visit),
            (queue, visit) ->
                queue.removeIf(
                    item -> {
                      visit.accept(item);
                      return false;
                    }));
    // Blocking queues are walked 64 items at a time.
    int earlier = 200;
    for (Supplier<Queue<Item>> kind : LINKED) {
      for (var walk : walks) {
        Queue<Item> queue = kind.get();
        queue.addAll(Collections.nCopies(earlier, ITEM));
        List<Boolean> raised = new ArrayList<>();
        request(
            () ->
                walk.accept(
                    queue,
                    item -> {
                      raised.add(Zone.current().label().covers(religion));
                      if (raised.size() == 1) {
                        withReligion(() -> queue.add(ITEM));
                      }
                    }));
        assertThat(raised).hasSize(earlier + 1).startsWith(false).endsWith(true);
      }
    }
  }

  @Test
  void itemsThatMoveToAnotherQueueTakeTheLabelWithThem() throws Exception {
    List<BiConsumer<BlockingQueue<Item>, Queue<Item>>> moves =
        List.of(
            (from, to) -> from.drainTo(to),
            (from, to) -> to.addAll(from),
            (from, to) -> from.forEach(to::add),
            (from, to) -> Iterables.addAll(to, Iterables.limit(from, 1)));
    for (Supplier<Queue<Item>> kind : KINDS) {
      for (var move : moves) {
        BlockingQueue<Item> from = new LinkedBlockingQueue<>(List.of(ITEM));
        Queue<Item> to = kind.get();
        request(() -> move.accept(from, to));
        assertDoesNotRaise(() -> assertThat(to.poll()).isSameAs(ITEM));
        from.clear();
        withReligion(() -> from.add(ITEM));
        request(() -> move.accept(from, to));
        assertRaises(to::poll);
      }
    }
  }

  /** A library's helper may fill a queue, and so may its constructor. */
  @Test
  void aQueueIsLabelledHoweverTheApplicationFillsIt() throws Exception {
    Queue<Item> helped = new LinkedBlockingQueue<>();
    withReligion(() -> Collections.addAll(helped, ITEM));
    assertRaises(helped::poll);

    List<Supplier<Queue<Item>>> copies =
        List.of(
            () -> new ArrayBlockingQueue<>(1, false, List.of(ITEM)),
            () -> new LinkedBlockingQueue<>(List.of(ITEM)),
            () -> new PriorityBlockingQueue<>(List.of(ITEM)),
            () -> new ConcurrentLinkedQueue<>(List.of(ITEM)),
            () -> Queues.newConcurrentLinkedQueue(List.of(ITEM)),
            () -> Queues.newLinkedBlockingDeque(List.of(ITEM)));
    for (Supplier<Queue<Item>> copy : copies) {
      List<Queue<Item>> made = new ArrayList<>();
      request(() -> made.add(copy.get()));
      withReligion(() -> made.add(copy.get()));
      assertDoesNotRaise(made.get(0)::poll);
      assertRaises(made.get(1)::poll);
    }
  }

  @Test
  void aQueueThatALibraryFilledFirstIsStillLabelledByTheApplication() throws Exception {
    BlockingQueue<Runnable> shared = new LinkedBlockingQueue<>();
    var idle = new ThreadPoolExecutor(0, 1, 1, TimeUnit.SECONDS, shared, task -> null);
    withReligion(() -> assertThat(idle.submit(() -> {})).isNotDone());
    assertDoesNotRaise(shared::take);
    withReligion(() -> shared.add(() -> {}));
    assertRaises(shared::take);
  }

  @Test
  void anItemOfAClientsPrivateClassIsData() throws Exception {
    Queue<HttpRequest> outbox = new LinkedBlockingQueue<>();
    HttpRequest hook = HttpRequest.newBuilder(URI.create("http://localhost/hook")).build();
    request(() -> outbox.add(hook));
    assertDoesNotRaise(outbox::poll);
    withReligion(() -> outbox.add(hook));
    assertRaises(outbox::poll);
  }

  @Test
  void sealedItemsThatAreAddedTogetherLabelNoQueue() throws Exception {
    Queue<Sealed<String>> queue = new ConcurrentLinkedQueue<>();
    request(() -> queue.addAll(List.of(Sealed.of(readReligion()))));
    assertDoesNotRaise(() -> assertThat(List.copyOf(queue)).hasSize(1));
    assertRaises(() -> queue.remove().open());
  }
}
