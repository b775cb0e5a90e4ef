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

  /** A broker that got nothing for so long is tried again. */
  private static final int MEMORY_MILLIS = 5000;

  private static final class Lag {
    double millis;
    long measuredAt;
    long waitingMillis;
  }

  private final Map<Integer, Lag> lags = new HashMap<>();
  private final Set<Integer> slow = ConcurrentHashMap.newKeySet();

  /** What is expected of a broker that has not been tried lately. */
  private double usualMillis = Double.NaN;

  public void answered(int broker, long tookMillis, long now) {
    Lag lag = of(broker);
    lag.millis = isKnown(lag, now) ? lag.millis + (tookMillis - lag.millis) / 4 : tookMillis;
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
      if (expected(broker, now) > 2 * best + SLACK_MILLIS) {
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

  private double expected(Node broker, long now) {
    Lag lag = of(broker.id());
    return Math.max(lag.waitingMillis, isKnown(lag, now) ? lag.millis : usualMillis);
  }

  private static boolean isKnown(Lag lag, long now) {
    return Math.abs(now - lag.measuredAt) < MEMORY_MILLIS;
  }

  private Lag of(int broker) {
    return lags.computeIfAbsent(broker, first -> new Lag());
  }
}
