package dev.pmesh.jdbc.failover;

import com.google.common.base.Splitter;
import com.google.common.collect.MapMaker;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.pmesh.jdbc.internal.store.Queries;
import dev.pmesh.jdbc.internal.store.Queries.Work;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Knows which server is the primary. It asks the servers only while it has none, or while that one
 * leaves callers waiting, and then asks all at once, so that one which is frozen delays nothing.
 */
final class PrimaryFinder {
  private static final int TICK_MILLIS = 100;

  /** Keepers leave a silent primary its role for longer than this. */
  private static final int SILENT_TICKS = 3;

  private static final int SUSPECT_TICKS = 20;
  private static final Duration PATIENCE = Duration.ofSeconds(5);
  private static final int ASK_MILLIS = 50;

  /** A silence that lasts this long is more likely a long query, so it asks less often. */
  private static final long EAGER_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final int CALM_ASK_MILLIS = 500;

  /** A busy server is silent again and again, and connections are dear. */
  private static final long LINGER_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** Its term and origin: no row for a standby, and 0 for a primary without a keeper. */
  private static final String TERM =
      "SELECT coalesce(nullif(pg_catalog.current_setting('pmesh.term', true), ''), '0')"
          + " || concat(' ', pg_catalog.current_setting('pmesh.origin', true))"
          + " WHERE NOT pg_catalog.pg_is_in_recovery()";

  private static final ThreadFactory THREADS =
      new ThreadFactoryBuilder().setDaemon(true).setNameFormat("pmesh-primary-%d").build();
  private static final ScheduledExecutorService TIMER =
      Executors.newSingleThreadScheduledExecutor(THREADS);

  /** All of this process's, which share one wake-up. */
  private static final Set<PrimaryFinder> ALL =
      Collections.newSetFromMap(new MapMaker().weakKeys().makeMap());

  static {
    var unused =
        TIMER.scheduleWithFixedDelay(
            () -> ALL.forEach(PrimaryFinder::tick),
            TICK_MILLIS,
            TICK_MILLIS,
            TimeUnit.MILLISECONDS);
  }

  private final Map<String, Server> servers;
  private final Set<String> beingAsked = new HashSet<>();
  private final Map<String, SQLException> failures = new HashMap<>();
  private @Nullable String primary;
  private long term;
  private String origin = "";
  private int waiters;
  private int silentTicks;
  private int suspectTicks;
  private long searchingSince;

  /** A way to connect to a server whatever its role, and the connections made to it as primary. */
  record Server(Work<Connection> anyRole, WatchedSockets.Traffic traffic) {}

  /** Takes the servers by address. */
  PrimaryFinder(Map<String, Server> servers) {
    this.servers = servers;
    ALL.add(this);
  }

  /**
   * The primary's address. While a standby answers, it waits for one until the deadline.
   *
   * @throws SQLException at once if no server lets this client in
   */
  synchronized String await(long deadlineNanos) throws SQLException {
    if (primary != null) {
      return primary;
    }
    if (waiters++ == 0) {
      failures.clear();
      search();
    }
    try {
      while (primary == null) {
        long left = deadlineNanos - System.nanoTime();
        if (left <= 0 || failures.size() == servers.size()) {
          throw noPrimary();
        }
        TimeUnit.NANOSECONDS.timedWait(this, left);
      }
      return primary;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new SQLException("interrupted while looking for the primary", "08001", e);
    } finally {
      waiters--;
    }
  }

  /** That server has turned a connection away. */
  synchronized void doubt(String address) {
    if (address.equals(primary)) {
      primary = null;
    }
  }

  /** The primary answers, but may have been replaced. This counts as a silence of two seconds. */
  synchronized void suspect() {
    suspectTicks = SUSPECT_TICKS;
  }

  /** Null for an address that is none of the servers'. */
  @Nullable Server at(String address) {
    return servers.get(address);
  }

  /** Whether keepers choose the primary. */
  synchronized boolean hasTerm() {
    return term > 0;
  }

  /** A server's own reason, such as a missing role, says more than a refused connection. */
  private SQLException noPrimary() {
    return failures.values().stream()
        .filter(failure -> !ShardDataSource.isUnavailable(failure))
        .findAny()
        .map(cause -> new SQLException(cause.getMessage(), cause.getSQLState(), cause))
        .orElseGet(
            () ->
                new SQLException(
                    "none of " + servers.keySet() + " is the primary",
                    "08001",
                    failures.values().stream().findAny().orElse(null)));
  }

  private synchronized void tick() {
    boolean silent = suspectTicks > 0;
    suspectTicks = Math.max(0, suspectTicks - 1);
    for (Server server : servers.values()) {
      silent |= server.traffic.isSilent();
    }
    silentTicks = silent ? silentTicks + 1 : 0;
    if (silentTicks == SILENT_TICKS) {
      search();
    }
  }

  private void search() {
    searchingSince = System.nanoTime();
    notifyAll();
    servers.forEach(
        (address, server) -> {
          if (beingAsked.add(address)) {
            THREADS.newThread(() -> keepAsking(address, server)).start();
          }
        });
  }

  private void keepAsking(String address, Server server) {
    for (boolean wanted = awaitNeed(address); wanted; ) {
      if (askLookout(address, server)) {
        wanted = restAndAwaitNeed(address);
        continue;
      }
      try (Connection connection = server.anyRole.run()) {
        for (; wanted; wanted = restAndAwaitNeed(address)) {
          note(address, Queries.run(connection, TERM));
        }
      } catch (SQLException | RuntimeException e) {
        failed(address, e instanceof SQLException own ? own : new SQLException(e.getMessage(), e));
        wanted = wanted && restAndAwaitNeed(address);
      }
    }
  }

  /** Whether a connection that is open anyway has answered. */
  private boolean askLookout(String address, Server server) {
    for (ShardDataSource.Lookout lookout : server.traffic.lookouts) {
      try {
        Future<List<String>> answer = lookout.ask(TERM, PATIENCE);
        note(
            address, Objects.requireNonNull(Uninterruptibles.getUninterruptibly(answer, PATIENCE)));
        return true;
      } catch (ExecutionException | TimeoutException e) {
        // A connection of its own will tell why.
      }
    }
    return false;
  }

  /** Gives false, and counts the thread as ended, once nothing has needed it for a while. */
  private synchronized boolean awaitNeed(String address) {
    long end = System.nanoTime() + LINGER_NANOS;
    while (primary == null ? waiters == 0 : silentTicks < SILENT_TICKS || primary.equals(address)) {
      long left = end - System.nanoTime();
      try {
        if (left <= 0 && silentTicks < SILENT_TICKS) {
          beingAsked.remove(address);
          return false;
        }
        TimeUnit.NANOSECONDS.timedWait(this, left > 0 ? left : LINGER_NANOS);
      } catch (InterruptedException e) {
        end = System.nanoTime();
      }
    }
    return true;
  }

  private boolean restAndAwaitNeed(String address) {
    Uninterruptibles.sleepUninterruptibly(
        Duration.ofMillis(isEager() ? ASK_MILLIS : CALM_ASK_MILLIS));
    return awaitNeed(address);
  }

  private synchronized boolean isEager() {
    return System.nanoTime() - searchingSince < EAGER_NANOS;
  }

  private synchronized void note(String address, List<String> answer) {
    failures.remove(address);
    if (answer.isEmpty()) {
      return;
    }
    List<String> parts = Splitter.on(' ').splitToList(answer.get(0));
    long its = Long.parseLong(parts.get(0));
    // A restore forgets the terms before it, so those of two origins cannot be compared.
    boolean restored = its > 0 && !parts.get(1).equals(origin);
    if (its > term || (primary == null && (its == term || restored))) {
      if (its > term && term > 0) {
        // What waits for the old primary will never be committed.
        servers.entrySet().stream()
            .filter(other -> !other.getKey().equals(address))
            .forEach(other -> other.getValue().traffic.closeAll());
      }
      primary = address;
      term = its;
      origin = parts.get(1);
      notifyAll();
    }
  }

  private synchronized void failed(String address, SQLException cause) {
    failures.put(address, cause);
    notifyAll();
  }
}
