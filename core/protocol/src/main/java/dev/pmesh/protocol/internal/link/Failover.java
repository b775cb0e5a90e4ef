package dev.pmesh.protocol.internal.link;

import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ListenableFuture;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.Empty;
import dev.pmesh.protocol.wire.Directory;
import dev.pmesh.protocol.wire.LeasesGrpc;
import io.grpc.Channel;
import io.grpc.Context;
import io.grpc.Deadline;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Tries a repeatable call on one node after another, starting with the one that last answered. */
public final class Failover {
  private static final Duration PAUSE = Duration.ofMillis(50);
  private static final Duration HEDGE = Duration.ofMillis(300);
  private static final Duration BETWEEN_PROBES = Duration.ofMillis(400);
  private static final Duration SILENCE = Duration.ofMillis(500);
  private static final Duration PROBE = Duration.ofSeconds(2);
  private static final Duration PING = Duration.ofSeconds(3);

  /** Longer than a collection or a busy moment, and shorter than another root's cold compiler. */
  private static final Duration LOYALTY = Duration.ofMillis(300);

  /** The last three are how a call ends when its node stops or its connection breaks midway. */
  private static final Set<Status.Code> TRY_ANOTHER =
      EnumSet.of(
          Status.Code.UNAVAILABLE,
          Status.Code.DEADLINE_EXCEEDED,
          Status.Code.UNIMPLEMENTED,
          Status.Code.CANCELLED,
          Status.Code.UNKNOWN,
          Status.Code.INTERNAL);

  record Answer<T>(int node, T value) {}

  private final Channels channels;
  private final Supplier<List<String>> addresses;
  private volatile int preferred;
  private volatile boolean served;

  public Failover(Channels channels, Supplier<List<String>> addresses) {
    this.channels = channels;
    this.addresses = addresses;
  }

  /**
   * The first answer.
   *
   * @param each how long one node may take
   * @param patience after this, no further attempt starts
   * @throws StatusRuntimeException a node's rejection, or UNAVAILABLE if none answered in time
   */
  public <T> T call(Duration each, Duration patience, BiFunction<Channel, Deadline, T> call) {
    return inTurn(
        patience,
        (known, next) -> {
          int index = next.getAsInt();
          return new Answer<>(index, call.apply(channels.to(known.get(index)), after(each)));
        });
  }

  /**
   * As {@link #call}, for a call that is quick on a sound node and may be made twice at once. If a
   * node is slow the next one is asked as well, so a frozen node costs no timeout.
   */
  public <T> T callHedged(
      Duration each, Duration patience, BiFunction<Channel, Deadline, ListenableFuture<T>> call) {
    return inTurn(
        patience,
        (known, next) -> {
          Deadline deadline = after(each);
          try (Race<T> race =
              new Race<>(node -> call.apply(channels.to(known.get(node)), deadline))) {
            race.enter(next.getAsInt());
            if (known.size() > 1 && !race.isOverWithin(HEDGE)) {
              race.enter(next.getAsInt());
            }
            return race.winner();
          }
        });
  }

  /** As {@link #callHedged}, but if the first node is slow or fails, all the others are asked. */
  public <T> T callAny(
      Duration each, Duration patience, BiFunction<Channel, Deadline, ListenableFuture<T>> call) {
    return inTurn(
        patience,
        (known, next) -> {
          Deadline deadline = after(each);
          try (Race<T> race =
              new Race<>(node -> call.apply(channels.to(known.get(node)), deadline))) {
            int first = next.getAsInt();
            race.enter(first);
            if (!race.isOverWithin(HEDGE) || !race.firstHasAnswered()) {
              IntStream.range(0, known.size()).filter(node -> node != first).forEach(race::enter);
            }
            return race.winner();
          }
        });
  }

  /**
   * As {@link #call}, for a call that may be slow on a sound node, and is dear to make twice. While
   * it waits, its node must answer a quick probe. If another node answers and that one does not,
   * the other is asked as well, and watched in its place.
   */
  public <T, P> T callWatched(
      Duration each,
      Duration patience,
      BiFunction<Channel, Deadline, ListenableFuture<T>> call,
      BiFunction<Channel, Deadline, ListenableFuture<P>> probe) {
    return inTurn(
        patience,
        (known, next) -> {
          Deadline deadline = after(each);
          try (Race<T> race =
              new Race<>(node -> call.apply(channels.to(known.get(node)), deadline))) {
            int watched = next.getAsInt();
            Set<Integer> asked = new HashSet<>(Set.of(watched));
            race.enter(watched);
            while (!race.isDecidedWithin(BETWEEN_PROBES)) {
              int sound = soundNode(known, watched, probe);
              if (!race.isDecidedWithin(Duration.ZERO) && asked.add(sound)) {
                watched = sound;
                race.enter(watched);
              }
            }
            return race.decision();
          }
        });
  }

  /** The given one, unless it is silent and another answers. */
  private <P> int soundNode(
      List<String> known, int given, BiFunction<Channel, Deadline, ListenableFuture<P>> probe) {
    try (Race<P> race =
        new Race<>(node -> probe.apply(channels.to(known.get(node)), after(PROBE)))) {
      race.enter(given);
      if (!race.isOverWithin(SILENCE) || !race.firstHasAnswered()) {
        IntStream.range(0, known.size()).filter(node -> node != given).forEach(race::enter);
      }
      return race.winner().node;
    } catch (StatusRuntimeException noneAnswers) {
      return given;
    }
  }

  /** The directory of each node that answers a ping. */
  public List<Directory> discoverAll() {
    return discover(Integer.MAX_VALUE);
  }

  /** The same, but it waits for no more than so many answers. */
  public List<Directory> discover(int enough) {
    List<Directory> heard = new ArrayList<>();
    for (var ping : Futures.inCompletionOrder(addresses.get().stream().map(this::ping).toList())) {
      var unused = Futures.getUnchecked(Futures.successfulAsList(List.of(ping)));
      if (succeeded(ping)) {
        heard.add(Futures.getUnchecked(ping));
      }
      if (heard.size() == enough) {
        break;
      }
    }
    return heard;
  }

  private ListenableFuture<Directory> ping(String address) {
    return LeasesGrpc.newFutureStub(channels.to(address))
        .withDeadline(after(PING))
        .discover(Empty.getDefaultInstance());
  }

  /** An attempt draws the nodes that it asks, so the next attempt and call begin after them. */
  private <T> T inTurn(
      Duration patience, BiFunction<List<String>, IntSupplier, Answer<T>> attempt) {
    Deadline end = after(patience);
    Status last = Status.UNAVAILABLE.withDescription("no node is known yet");
    int first = preferred;
    AtomicInteger turn = new AtomicInteger(first);
    do {
      List<String> known = addresses.get();
      if (!known.isEmpty()) {
        int began = turn.get();
        String address = known.get(began % known.size());
        try {
          Answer<T> answer = attempt.apply(known, () -> turn.getAndIncrement() % known.size());
          preferred = answer.node;
          served = true;
          return answer.value;
        } catch (StatusRuntimeException e) {
          if (!mayPass(e)) {
            throw e;
          }
          channels.failed(address, e);
          if (preferred % known.size() == began % known.size()) {
            preferred = turn.get() % known.size();
          }
          // A node's own words say more than a connection error does.
          boolean answered = e.getCause() == null && e.getStatus().getCode() == last.getCode();
          if (answered || last.getCause() != null || began == first) {
            last =
                Status.UNAVAILABLE.withDescription(address + ": " + why(e)).withCause(e.getCause());
          }
        }
      }
      Uninterruptibles.sleepUninterruptibly(PAUSE);
    } while (!end.isExpired() && !Context.current().isCancelled());
    throw last.asRuntimeException();
  }

  /**
   * Pings all nodes, so that a frozen one costs no timeout. It keeps to its node if that answers
   * promptly, since a root compiles faster what it has seen before, and otherwise prefers the first
   * to answer. Each answer is a directory, which {@code onAnswer} is given.
   *
   * @return whether any node answered
   */
  public boolean preferQuickest(Consumer<Directory> onAnswer) {
    List<String> known = addresses.get();
    BlockingQueue<Integer> answers = new LinkedBlockingQueue<>();
    CompletableFuture<Boolean> kept = new CompletableFuture<>();
    int before = preferred;
    Duration patience = served ? LOYALTY : PAUSE;
    for (int i = 0; i < known.size(); i++) {
      int index = i;
      var ping = ping(known.get(i));
      ping.addListener(
          () -> {
            boolean answered = succeeded(ping);
            if (answered) {
              onAnswer.accept(Futures.getUnchecked(ping));
            }
            if (index == before) {
              kept.complete(answered);
            }
            answers.add(answered ? index : -1);
          },
          Runnable::run);
    }
    Optional<Integer> quickest =
        Stream.generate(() -> Uninterruptibles.takeUninterruptibly(answers))
            .limit(known.size())
            .filter(index -> index >= 0)
            .findFirst();
    quickest
        .filter(
            index ->
                !kept.completeOnTimeout(false, patience.toMillis(), TimeUnit.MILLISECONDS).join())
        .ifPresent(index -> preferred = index);
    return quickest.isPresent();
  }

  /** Whether another node may well answer. */
  static boolean mayPass(StatusRuntimeException failure) {
    return TRY_ANOTHER.contains(failure.getStatus().getCode())
        && !Thread.currentThread().isInterrupted();
  }

  static boolean succeeded(Future<?> done) {
    try {
      Futures.getDone(done);
      return true;
    } catch (ExecutionException e) {
      return false;
    }
  }

  private static String why(StatusRuntimeException e) {
    Throwable cause = e.getCause();
    return cause == null ? String.valueOf(e.getStatus().getDescription()) : cause.toString();
  }

  private static Deadline after(Duration duration) {
    return Deadline.after(duration.toNanos(), TimeUnit.NANOSECONDS);
  }
}
