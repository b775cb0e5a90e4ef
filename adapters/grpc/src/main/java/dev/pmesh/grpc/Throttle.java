package dev.pmesh.grpc;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.NameResolver;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a channel from sending much that {@link Admission} would refuse, since ten refusals cost a
 * server more than one answer. Of the methods that were lately refused, it sends twice as many
 * calls as get in. Times are nanoseconds.
 */
final class Throttle implements ClientInterceptor {
  /** How the channel's balancer finds it. */
  static final NameResolver.Args.Key<Throttle> OF_CHANNEL =
      NameResolver.Args.Key.create("pmesh-throttle");

  private static final long LATELY = MILLISECONDS.toNanos(1000);
  private static final double MEMORY = MILLISECONDS.toNanos(150);

  /** A caller that wakes from a pause has learnt nothing in it, and has most to send. */
  private static final long LONGEST_STEP = MILLISECONDS.toNanos(20);

  private static final double ALWAYS = 8;

  private final Map<String, Long> lastRefusals = new ConcurrentHashMap<>();
  private double asked;

  /** The calls that got in. One that is still open counts as a half. */
  private double taken;

  private long lastAsked;

  @Override
  public <Q, R> ClientCall<Q, R> interceptCall(
      MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
    return lastRefusals.isEmpty()
            || lets(
                method.getFullMethodName(),
                System.nanoTime(),
                ThreadLocalRandom.current().nextDouble())
        ? next.newCall(method, options)
        : new Unsent<>();
  }

  private static final class Unsent<Q, R> extends ClientCall<Q, R> {
    @Override
    public void start(Listener<R> listener, Metadata headers) {
      listener.onClose(Admission.REFUSAL, new Metadata());
    }

    @Override
    public void request(int count) {}

    @Override
    public void cancel(@Nullable String message, @Nullable Throwable cause) {}

    @Override
    public void halfClose() {}

    @Override
    public void sendMessage(Q message) {}
  }

  /** The draw is from 0 to 1. */
  boolean lets(String method, long now, double draw) {
    Long refused = lastRefusals.get(method);
    if (refused != null && now - refused > LATELY) {
      lastRefusals.remove(method, refused);
    }
    return refused == null || count(now, draw);
  }

  private synchronized boolean count(long now, double draw) {
    double kept = Math.exp(-Math.min(LONGEST_STEP, Math.abs(now - lastAsked)) / MEMORY);
    lastAsked = now;
    asked = asked * kept + 1;
    taken *= kept;
    boolean sent = draw * asked < 2 * taken + ALWAYS;
    taken += sent ? 0.5 : 0;
    return sent;
  }

  synchronized void noteRefusal(String method, long now) {
    if (lastRefusals.isEmpty()) {
      asked = 0;
      taken = 0;
    }
    lastRefusals.put(method, now);
  }

  void noteEnd(String method, boolean served) {
    if (lastRefusals.containsKey(method)) {
      synchronized (this) {
        taken = Math.max(0, taken + (served ? 0.5 : -0.5));
      }
    }
  }
}
