package dev.pmesh.kafka.internal.client;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.common.Node;

/**
 * Which brokers keep one producer waiting much longer than others do. Its sender's thread tells.
 */
public final class BrokerLags {
  /** More than a pause for garbage, which holds up every broker that waits for that copy. */
  private static final int SLACK_MILLIS = 50;

  /** A broker that got nothing for so long is tried again. Each try that fails doubles that. */
  private static final int MEMORY_MILLIS = 5000;

  private static final int LONGEST_MEMORY_MILLIS = 40_000;

  private static final class Lag {
    double millis;
    long measuredAt;
    long waitingMillis;
    int memoryMillis = MEMORY_MILLIS;
  }

  private final Map<Integer, Lag> lags = new HashMap<>();
  private final Set<Integer> slow = ConcurrentHashMap.newKeySet();

  /** What is expected of a broker that has not been tried lately. */
  private double usualMillis = Double.NaN;

  public void answered(int broker, long tookMillis, long now) {
    Lag lag = of(broker);
    if (isKnown(lag, now)) {
      lag.millis += (tookMillis - lag.millis) / 4;
    } else {
      lag.millis = tookMillis;
      lag.memoryMillis = Math.min(2 * lag.memoryMillis, LONGEST_MEMORY_MILLIS);
    }
    if (!isSlow((double) tookMillis, usualMillis)) {
      lag.memoryMillis = MEMORY_MILLIS;
    }
    lag.measuredAt = now;
    // It falls fast, since a client's first answers take long.
    usualMillis =
        Double.isNaN(usualMillis)
            ? tookMillis
            : usualMillis + (tookMillis - usualMillis) / (tookMillis < usualMillis ? 2 : 32);
  }

  /** For how long the client has now heard nothing of a broker that it waits for. */
  public void waiting(int broker, long millis) {
    of(broker).waitingMillis = millis;
  }

  public void judge(List<Node> brokers, long now) {
    double best = Double.MAX_VALUE;
    for (Node broker : brokers) {
      best = Math.min(best, expected(broker, now));
    }
    for (Node broker : brokers) {
      if (isSlow(expected(broker, now), best)) {
        slow.add(broker.id());
      } else if (!slow.isEmpty()) {
        slow.remove(broker.id());
      }
    }
  }

  /** For any thread. */
  boolean isSlow(Node broker) {
    return !slow.isEmpty() && slow.contains(broker.id());
  }

  private static boolean isSlow(double millis, double others) {
    return millis > 2 * others + SLACK_MILLIS;
  }

  private double expected(Node broker, long now) {
    Lag lag = of(broker.id());
    return Math.max((double) lag.waitingMillis, isKnown(lag, now) ? lag.millis : usualMillis);
  }

  private static boolean isKnown(Lag lag, long now) {
    return Math.abs(now - lag.measuredAt) < lag.memoryMillis;
  }

  private Lag of(int broker) {
    return lags.computeIfAbsent(broker, first -> new Lag());
  }
}
