package dev.pmesh.traffic;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.grpc.ClientStreamTracer;
import io.grpc.LoadBalancer.PickResult;
import io.grpc.LoadBalancer.Subchannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor.MethodType;
import io.grpc.Status;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** One connection of a channel, and what its calls tell of the instance at the other end. */
final class Instance {
  /** A new JVM loads classes and interprets, and is many times slower until it has compiled. */
  private static final double RAMP_NANOS = SECONDS.toNanos(30);

  /** Instances that connect this soon after the first were there all along. */
  private static final long TOGETHER_NANOS = SECONDS.toNanos(5);

  /** Enough to warm an instance, and to learn that one is well again. */
  private static final double LEAST_WILLINGNESS = 0.03;

  private static final long SHUNNED_NANOS = MILLISECONDS.toNanos(500);

  /** An instance with this many unary calls open that answers none for so long may be frozen. */
  private static final int SILENT_CALLS = 4;

  private static final long SILENT_NANOS = MILLISECONDS.toNanos(250);

  /** Lets spares divide among them what the others pass on. */
  private static final double LEAST_SHARE = 1e-9;

  /** Or an instance that is to have nearly all calls would never count as behind its spares. */
  private static final double MOST_RATIO = 16;

  /** An instance that takes this many times as long as the fastest begins to pass turns on. */
  private static final double SLOW = Math.log(1.4);

  /** At twice as long it takes a quarter of its turns. */
  private static final double STEEPNESS = 4;

  /** So often a spare gets a call, which shows whether it would be faster. */
  private static final long TRIED_EVERY_NANOS = SECONDS.toNanos(5);

  /** One that stalls gets a call so often, which shows when it is well again. */
  private static final long PROBED_EVERY_NANOS = MILLISECONDS.toNanos(500);

  /** How long the calls to all of a channel's instances take. */
  record Usual(Pace pace, Tail tail) {
    Usual() {
      this(new Pace(), new Tail());
    }
  }

  private final Usual usual;
  private final Suspicion suspicion;

  private final PickResult forUnary;
  private final PickResult forStream;
  private final Pace pace = new Pace();
  private final double share;
  private final LongSupplier clock;
  private final long readyNanos;
  private final AtomicInteger open = new AtomicInteger();
  private volatile long heardNanos;
  private volatile long refusedNanos;

  /** What any call tells. A stream may rightly be open and quiet for hours, so it tells no more. */
  private class Answers extends ClientStreamTracer {
    @Override
    public void inboundMessage(int number) {
      hear();
    }

    @Override
    public void streamClosed(Status status) {
      switch (status.getCode()) {
        case UNAVAILABLE -> refusedNanos = clock.getAsLong();
        case DEADLINE_EXCEEDED, CANCELLED -> {}
        default -> hear();
      }
    }
  }

  /** It is open once it is sent. gRPC reports no end of one that only waited for credentials. */
  private final class UnaryCall extends Answers {
    private long sentNanos;
    private boolean counted;
    private boolean sample;
    private boolean closed;

    @Override
    public void inboundTrailers(Metadata trailers) {
      // Removed, or a handler that passes the error on would say that it is full itself.
      if (trailers.removeAll(Admission.FULL) != null) {
        refusedNanos = clock.getAsLong();
      }
    }

    @Override
    public synchronized void outboundHeaders() {
      counted = !closed;
      sentNanos = clock.getAsLong();
      sample = counted && suspicion.begin(sentNanos);
      if (counted && open.getAndIncrement() == 0) {
        heardNanos = sentNanos;
      }
    }

    @Override
    public synchronized void streamClosed(Status status) {
      closed = true;
      super.streamClosed(status);
      if (counted) {
        open.decrementAndGet();
        boolean late = time(sentNanos, status.isOk());
        if (sample) {
          suspicion.end(late, clock.getAsLong());
        }
      }
    }
  }

  Instance(Subchannel subchannel, Usual usual, double share, LongSupplier clock) {
    this.usual = usual;
    this.forUnary = traced(subchannel, UnaryCall::new);
    this.forStream = traced(subchannel, Answers::new);
    this.share = Math.max(LEAST_SHARE, share);
    this.clock = clock;
    this.readyNanos = clock.getAsLong();
    this.heardNanos = readyNanos;
    this.suspicion = new Suspicion(readyNanos);
    this.refusedNanos = readyNanos - SHUNNED_NANOS;
  }

  private void hear() {
    long now = clock.getAsLong();
    suspicion.silentFor(now - heardNanos, open.get());
    heardNanos = now;
  }

  /** Notes how long a call took, and says whether that was late. */
  private boolean time(long sentNanos, boolean succeeded) {
    long now = clock.getAsLong();
    double level = Pace.levelOf(now - sentNanos);
    if (succeeded) {
      usual.pace.note(level, level, sentNanos, now);
    }
    double presumed = usual.pace.level();
    // An instance that fails at once must not draw the others' calls.
    pace.note(succeeded ? level : Math.max(level, presumed), presumed, sentNanos, now);
    return succeeded && usual.tail.isLate(level, presumed, now);
  }

  private static PickResult traced(Subchannel subchannel, Supplier<ClientStreamTracer> tracers) {
    return PickResult.withSubchannel(
        subchannel,
        new ClientStreamTracer.Factory() {
          @Override
          public ClientStreamTracer newClientStreamTracer(
              ClientStreamTracer.StreamInfo info, Metadata headers) {
            return tracers.get();
          }
        });
  }

  PickResult pick(MethodType type) {
    return type == MethodType.UNARY ? forUnary : forStream;
  }

  boolean isUntried(long now) {
    return open.get() == 0 && now - Math.max(heardNanos, refusedNanos) > TRIED_EVERY_NANOS;
  }

  /** Its {@link Pace}, or infinity if it is unknown or could not take another's calls. */
  double offer(long now) {
    double level = pace.level();
    return Double.isNaN(level) || isSilent(now) || now - refusedNanos < SHUNNED_NANOS
        ? Double.POSITIVE_INFINITY
        : level;
  }

  int suspicion() {
    return suspicion.weight();
  }

  private boolean isSilent(long now) {
    return open.get() >= SILENT_CALLS && now - heardNanos > SILENT_NANOS;
  }

  double share() {
    return share;
  }

  long readyNanos() {
    return readyNanos;
  }

  /** Whether it has over twice as many calls open as the others, for its share. */
  @SuppressWarnings("ReferenceEquality")
  boolean isBehind(List<Instance> all) {
    int own = open.get();
    if (own < 2) {
      return false;
    }
    int othersOpen = 0;
    double othersShare = 0;
    for (Instance other : all) {
      if (other != this) {
        othersOpen += other.open.get();
        othersShare += other.share;
      }
    }
    double ratio = Math.max(1.0 / all.size(), Math.min(MOST_RATIO, share / othersShare));
    return own > 2 * ratio * (othersOpen + 1) + 1;
  }

  /** The chance that it takes its turn. Youth counts only beside an older instance. */
  double willingness(long now, long oldestNanos, double bestOffer, int leastSuspicion) {
    if (isSilent(now)) {
      return 0;
    }
    if (now - refusedNanos < SHUNNED_NANOS) {
      return LEAST_WILLINGNESS;
    }
    double grown =
        readyNanos - oldestNanos < TOGETHER_NANOS
            ? 1
            : warmth(now - readyNanos) / warmth(now - oldestNanos);
    int suspected = suspicion() - leastSuspicion;
    if (suspected > 0 && (open.get() > 0 || now - heardNanos < PROBED_EVERY_NANOS)) {
      grown = Math.min(grown, Math.exp(-suspected));
    } else if (suspected > 0) {
      return grown;
    }
    double excess = pace.level() - bestOffer - SLOW;
    return excess > 0 && pace.isSettled()
        ? Math.min(grown, Math.max(2 * LEAST_WILLINGNESS, Math.exp(-STEEPNESS * excess)))
        : grown;
  }

  private static double warmth(long ageNanos) {
    return Math.min(1, LEAST_WILLINGNESS + ageNanos / RAMP_NANOS);
  }
}
