package dev.pmesh.protocol.internal.will;

import com.google.common.base.Suppliers;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.pmesh.protocol.internal.lease.Drift;
import dev.pmesh.protocol.internal.lease.HeldReserve;
import dev.pmesh.protocol.wire.Filing;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An enforcer's or warden's part in telling the roots of deaths on its machine. One thread does it
 * for the whole process.
 */
public final class Wills implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Wills.class);

  /** For the whole machine, whose processes take turns. */
  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(200);

  private static final int MOST_TURNS = 50;
  private static final Duration WHILE_MOURNING = Duration.ofMillis(50);
  private static final Duration UNCLAIMED = Duration.ofMinutes(2);

  /** A commit that the dead process sent may take effect until its deadline. */
  private static final long MOURNING_NANOS = Drift.lengthen(HeldReserve.SLICE_NANOS);

  private static final Map<Wills, Long> LINEAGES =
      Collections.synchronizedMap(new LinkedHashMap<>());
  private static final Semaphore NUDGES = new Semaphore(0);
  private static final Supplier<Optional<WillFolder>> FOLDER = Suppliers.memoize(Wills::begin);

  private final Consumer<Filing> roots;
  private @Nullable Callable<Process> engage;
  private @Nullable Process undertaker;
  private volatile boolean relaxed;
  private boolean closed;

  /** {@code roots} blocks until they have the filing, and otherwise throws. */
  public Wills(Consumer<Filing> roots) {
    this.roots = roots;
  }

  /**
   * Has a holder's death with this process reported, and reports those of others.
   *
   * @param engage starts an {@link Undertaker}, once that falls to this process
   */
  public synchronized void make(long lineage, long holder, Callable<Process> engage) {
    this.engage = engage;
    join(lineage, List.of(holder));
  }

  /** Reports the deaths of this control plane's holders. */
  public void watch(long lineage) {
    join(lineage, List.of());
  }

  /** A fence passes the dead by their panels where this holder has one, so it looks seldom. */
  public void relax(boolean hasPanel) {
    relaxed = hasPanel;
  }

  /** Call when a fence has begun, which may be waiting for a neighbour that died. */
  public static void lookNow() {
    NUDGES.release();
  }

  private synchronized void join(long lineage, List<Long> holders) {
    WillFolder folder = FOLDER.get().orElse(null);
    if (closed || folder == null) {
      return;
    }
    try {
      folder.begin(lineage);
      for (long holder : holders) {
        folder.add(lineage, holder);
      }
      LINEAGES.put(this, lineage);
      lookNow();
    } catch (IOException e) {
      warn(e);
    }
  }

  private synchronized void engageUndertaker() {
    Callable<Process> once = engage;
    engage = null;
    try {
      undertaker = once == null || closed ? undertaker : once.call();
    } catch (Exception e) {
      warn(e);
    }
  }

  @Override
  public synchronized void close() {
    closed = true;
    LINEAGES.remove(this);
    if (undertaker != null) {
      undertaker.destroyForcibly();
    }
  }

  private static Optional<WillFolder> begin() {
    try {
      WillFolder folder = WillFolder.ofThisMachine();
      Thread thread = new Thread(() -> keepWatch(folder), "pmesh-wills");
      thread.setDaemon(true);
      thread.start();
      return Optional.of(folder);
    } catch (IOException | LinkageError e) {
      warn(e);
      return Optional.empty();
    }
  }

  private static void warn(Throwable cause) {
    LOG.warn(
        "A crash here cannot be proved, so a tightening after one waits for its reserve: {}",
        cause.toString());
  }

  private static void keepWatch(WillFolder folder) {
    Map<String, Long> foundDead = new HashMap<>();
    // Those of control planes that are gone would else stay until the machine restarts.
    Set<String> unclaimed = new HashSet<>(folder.list());
    unclaimed.removeIf(will -> folder.open(will).isEmpty());
    long began = System.nanoTime();
    while (true) {
      Map<Long, Wills> reporters = new HashMap<>();
      LINEAGES.forEach((wills, lineage) -> reporters.putIfAbsent(lineage, wills));
      Map<String, Long> earlier = Map.copyOf(foundDead);
      foundDead.clear();
      int turns = MOST_TURNS;
      for (var reporter : reporters.entrySet()) {
        int living = reporter.getValue().look(folder, reporter.getKey(), earlier, foundDead);
        turns = reporter.getValue().relaxed ? turns : Math.min(turns, Math.max(1, living));
      }
      if (System.nanoTime() - began > UNCLAIMED.toNanos()) {
        unclaimed.forEach(folder::delete);
        unclaimed.clear();
      }
      var unused =
          Uninterruptibles.tryAcquireUninterruptibly(
              NUDGES, foundDead.isEmpty() ? BETWEEN_LOOKS.multipliedBy(turns) : WHILE_MOURNING);
      NUDGES.drainPermits();
    }
  }

  /** Gives the number of living processes. */
  private int look(
      WillFolder folder, long lineage, Map<String, Long> earlier, Map<String, Long> foundDead) {
    Map<String, List<Long>> due = new HashMap<>();
    List<String> living = new ArrayList<>();
    for (String will : folder.list(lineage)) {
      Optional<List<Long>> holders = folder.open(will);
      if (holders.isEmpty()) {
        living.add(will);
      } else {
        long since = earlier.getOrDefault(will, System.nanoTime());
        foundDead.put(will, since);
        if (System.nanoTime() - since > MOURNING_NANOS) {
          due.put(will, holders.get());
        }
      }
    }
    if (folder.fallsToUs(living)) {
      engageUndertaker();
    }
    if (!due.isEmpty()) {
      Filing.Builder filing = Filing.newBuilder().setLineage(lineage);
      due.values().forEach(filing::addAllDeparted);
      try {
        roots.accept(filing.build());
        due.keySet().forEach(folder::delete);
      } catch (RuntimeException e) {
        LOG.debug("Cannot yet report a death", e);
        Uninterruptibles.sleepUninterruptibly(BETWEEN_LOOKS);
      }
    }
    return living.size();
  }
}
