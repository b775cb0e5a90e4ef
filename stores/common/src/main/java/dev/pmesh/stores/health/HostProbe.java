package dev.pmesh.stores.health;

import com.google.common.base.Splitter;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Measures the time that is withheld from this process: what the kernel counts as stolen, or in
 * which a thread that should have woken was not even waiting for a core. A queue for the cores is
 * left out, and so are pauses for garbage, because a peer that took over the load would have them
 * too.
 */
public final class HostProbe {
  private static final Logger LOG = LoggerFactory.getLogger(HostProbe.class);
  private static final Duration NAP = Duration.ofMillis(5);
  private static final Duration WINDOW = Duration.ofMillis(500);

  private final Starvation starvation;
  private volatile int busyPercent;

  public HostProbe(Starvation starvation) {
    this.starvation = starvation;
  }

  /** How much of this machine has lately not been idle. */
  public int busyPercent() {
    return busyPercent;
  }

  /** Goes on for as long as the process lives. */
  public void start() {
    Thread thread = new Thread(this::keepMeasuring, "host-probe");
    thread.setDaemon(true);
    thread.start();
  }

  private void keepMeasuring() {
    while (true) {
      try {
        Strain.Counts before = Strain.Counts.now();
        long paused = pausedPercent();
        Strain.Counts after = Strain.Counts.now();
        long ticks = Math.max(1, after.ticks() - before.ticks());
        long stolen = 100 * (after.stolen() - before.stolen()) / ticks;
        busyPercent = (int) (busyPercent + 100 - 100 * (after.idle() - before.idle()) / ticks) / 2;
        starvation.measured((int) Math.min(100, Math.max(0, Math.max(paused, stolen))));
      } catch (IOException e) {
        LOG.debug("The kernel does not say what is withheld", e);
        Uninterruptibles.sleepUninterruptibly(WINDOW);
      }
    }
  }

  private static long pausedPercent() throws IOException {
    long explained = -ownDelayNanos();
    long began = System.nanoTime();
    while (System.nanoTime() - began < WINDOW.toNanos()) {
      Uninterruptibles.sleepUninterruptibly(NAP);
      explained += NAP.toNanos();
    }
    long passed = System.nanoTime() - began;
    return 100 * (passed - explained - ownDelayNanos()) / passed;
  }

  private static long ownDelayNanos() throws IOException {
    String counts = Files.readString(Path.of("/proc/thread-self/schedstat"));
    long queued = Long.parseLong(Splitter.on(' ').splitToList(counts).get(1));
    long collecting =
        ManagementFactory.getGarbageCollectorMXBeans().stream()
            .mapToLong(GarbageCollectorMXBean::getCollectionTime)
            .sum();
    return queued + Duration.ofMillis(collecting).toNanos();
  }
}
