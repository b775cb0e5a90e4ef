package dev.pmesh.stores.health;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps syncing one byte, so that an idle node knows its disk too. It counts its looks and not the
 * time, in which this process may have stood still.
 */
public final class DiskProbe {
  private static final Logger log = LoggerFactory.getLogger(DiskProbe.class);
  private static final int LOOK_MILLIS = 175;
  private static final int LOAD_MILLIS = 250;

  private final ScheduledExecutorService threads =
      Executors.newScheduledThreadPool(
          2, new ThreadFactoryBuilder().setDaemon(true).setNameFormat("disk-probe-%d").build());
  private final Path file;
  private final Health health;
  private final Strain strain = new Strain();
  private Future<?> sync = CompletableFuture.completedFuture(null);
  private boolean slow;

  private DiskProbe(Path file, Health health) {
    this.file = file;
    this.health = health;
  }

  /** Goes on for as long as the process lives. */
  public static void start(Path folder, Health health) {
    DiskProbe probe = startAmongEquals(folder, health);
    var unused =
        probe.threads.scheduleWithFixedDelay(probe::weighLoad, 0, LOAD_MILLIS, MILLISECONDS);
  }

  /** For a node whose peers bear the same load, which is then no excuse for being slower. */
  @CanIgnoreReturnValue
  public static DiskProbe startAmongEquals(Path folder, Health health) {
    DiskProbe probe = new DiskProbe(folder.resolve("probe"), health);
    var unused = probe.threads.scheduleWithFixedDelay(probe::look, 0, LOOK_MILLIS, MILLISECONDS);
    return probe;
  }

  private void weighLoad() {
    try {
      if (strain.showsIn(Strain.Counts.now())) {
        health.strained();
      }
    } catch (IOException unknown) {
      health.strained();
    }
  }

  private void look() {
    if (!sync.isDone()) {
      slow = true;
      health.waitedForDisk(LOOK_MILLIS);
      return;
    }
    if (!slow) {
      health.syncedQuickly();
    }
    slow = false;
    sync = threads.submit(this::write);
  }

  private void write() {
    try (FileChannel channel = FileChannel.open(file, CREATE, WRITE)) {
      channel.write(ByteBuffer.allocate(1));
      channel.force(false);
    } catch (IOException e) {
      log.debug("A disk that fails is for the store itself to report", e);
    }
  }
}
