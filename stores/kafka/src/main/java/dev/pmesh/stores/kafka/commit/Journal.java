package dev.pmesh.stores.kafka.commit;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.pmesh.stores.kafka.commit.Group.Segment;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Gathers entries into numbered groups, which are written and synced one at a time. While a group
 * is being synced the next one fills, so at most two are not yet durable.
 */
final class Journal implements Closeable {
  final Pace pace = new Pace(System.getProperty(Pace.FIXED));
  private final Waits waits = new Waits();
  private final JournalFiles files;
  private final Consumer<Throwable> onFailure;
  private final Thread writer = new Thread(this::writeGroups, "journal-write");
  private final ReentrantLock lock = new ReentrantLock();
  private final Condition work = lock.newCondition();
  private final Condition progress = lock.newCondition();

  private Group filling = new Group();

  /** Null while a thread writes. */
  private @Nullable Group spare = new Group();

  private long unaskedSyncNanos = System.nanoTime();
  private long fillingNumber = 1;
  private boolean hurried;
  private boolean closing;
  private volatile boolean failed;
  private volatile long lastUsed;
  private volatile long lastDurable;
  private volatile @Nullable Long writingSince;

  /**
   * @param onFailure is told when the disk fails. No later group becomes durable, since after a
   *     failed sync another may succeed without having written the data.
   */
  Journal(JournalFiles files, Consumer<Throwable> onFailure) {
    this.files = files;
    this.onFailure = onFailure;
    writer.setDaemon(true);
    writer.start();
  }

  /**
   * Notes bytes that the segment's file has been given already.
   *
   * @return the group to await
   */
  long add(Segment segment, int position, ByteBuffer bytes) {
    lock.lock();
    try {
      int at = position;
      do {
        while (closing || !filling.hasRoomFor(segment)) {
          hurry();
          progress.awaitUninterruptibly();
        }
        if (filling.entries() == 0) {
          lastUsed = fillingNumber;
          int millis = pace.millisToUnaskedSync(System.currentTimeMillis());
          if (dev.pmesh.stores.kafka.X.on("lazy"))
          unaskedSyncNanos = System.nanoTime() + MILLISECONDS.toNanos(millis);
          work.signal();
        }
        at += filling.add(segment, at, bytes);
      } while (bytes.hasRemaining());
      return fillingNumber;
    } finally {
      lock.unlock();
    }
  }

  /** Returns once no replay will touch the segment for the entries so far. */
  void voidEntries(Segment segment) {
    awaitNow(add(segment, Group.VOID, ByteBuffer.allocate(0)));
  }

  /**
   * Returns once all that was added before the call is durable. The caller syncs that itself, which
   * saves two wake-ups. So nothing may interrupt it, as that would close the file.
   */
  void syncAll() {
    long group = lastUsed;
    if (!dev.pmesh.stores.kafka.X.on("self")) { awaitNow(group); return; }
    if (group <= lastDurable) {
      return;
    }
    lock.lock();
    try {
      while (group > lastDurable) {
        if (spare == null) {
          progress.awaitUninterruptibly();
        } else {
          writeFilling(spare);
        }
      }
    } finally {
      lock.unlock();
    }
  }

  /** Has the group synced as soon as the disk is free. */
  void awaitNow(long group) {
    if (group <= lastDurable) {
      return;
    }
    lock.lock();
    try {
      if (group == fillingNumber) {
        hurry();
      }
      while (group > lastDurable) {
        progress.awaitUninterruptibly();
      }
    } finally {
      lock.unlock();
    }
  }

  /** How long the disk has had the group that is being written. */
  Duration diskWait() {
    Long since = writingSince;
    return since == null ? Duration.ZERO : Duration.ofNanos(System.nanoTime() - since);
  }

  private void hurry() {
    hurried = true;
    work.signal();
  }

  private void writeGroups() {
    lock.lock();
    try {
      while (!closing || spare == null || filling.entries() > 0) {
        if (failed) {
          return;
        }
        long left = unaskedSyncNanos - System.nanoTime();
        if (spare == null || filling.entries() == 0) {
          work.await();
        } else if (left > 0 && !hurried) {
          var unused = work.awaitNanos(left);
        } else {
          writeFilling(spare);
        }
      }
      files.close();
    } catch (IOException | InterruptedException | RuntimeException | Error e) {
      onFailure.accept(e);
    } finally {
      lock.unlock();
    }
  }

  /** Lets go of the lock meanwhile. After a failure the spare never comes back. */
  private void writeFilling(Group empty) {
    Group full = filling;
    filling = empty;
    spare = null;
    hurried = false;
    long number = fillingNumber++;
    long now = System.currentTimeMillis();
    pace.appended(full.entries(), now);
    long began = System.nanoTime();
    if (!dev.pmesh.stores.kafka.X.on("lazy")) unaskedSyncNanos = began + MILLISECONDS.toNanos(pace.millisToUnaskedSync(now));
    writingSince = began;
    lock.unlock();
    try {
      files.write(full);
      Waits.SYNCS.add(began, System.nanoTime());
      waits.logIfDue(began);
    } catch (IOException | RuntimeException | Error e) {
      failed = true;
      onFailure.accept(e);
      return;
    } finally {
      lock.lock();
    }
    writingSince = null;
    spare = full;
    lastDurable = number;
    progress.signalAll();
    if (closing || filling.entries() > 0) {
      work.signal();
    }
  }

  /** Syncs the partitions and empties the journal. Kafka must have stopped appending. */
  @Override
  public void close() {
    lock.lock();
    try {
      closing = true;
      work.signal();
    } finally {
      lock.unlock();
    }
    Uninterruptibles.joinUninterruptibly(writer);
  }
}
