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
 * Gathers entries into numbered groups, which one thread writes and syncs in order. While a group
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
  private long fillingNumber = 1;
  private boolean hurried;
  private boolean closing;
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

  /** Returns once all that was added before the call is durable. */
  void awaitAll() {
    awaitNow(lastUsed);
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
    try {
      Group group = exchange(new Group(), System.nanoTime());
      while (group.entries() > 0) {
        long now = System.currentTimeMillis();
        pace.appended(group.entries(), now);
        long next = System.nanoTime() + MILLISECONDS.toNanos(pace.millisToUnaskedSync(now));
        long began = System.nanoTime();
        writingSince = began;
        files.write(group);
        writingSince = null;
        markDurable();
        Waits.SYNCS.add(began, System.nanoTime());
        waits.logIfDue(began);
        group = exchange(group, next);
      }
      files.close();
    } catch (IOException | InterruptedException | RuntimeException | Error e) {
      onFailure.accept(e);
    }
  }

  /** Takes the next group when it is due. An empty one means that the journal is closing. */
  private Group exchange(Group empty, long notBefore) throws InterruptedException {
    lock.lock();
    try {
      while (filling.entries() == 0 && !closing) {
        work.await();
      }
      for (long left = notBefore - System.nanoTime(); left > 0 && !hurried; ) {
        left = work.awaitNanos(left);
      }
      hurried = false;
      Group full = filling;
      filling = empty;
      fillingNumber++;
      return full;
    } finally {
      lock.unlock();
    }
  }

  private void markDurable() {
    lock.lock();
    try {
      lastDurable = fillingNumber - 1;
      progress.signalAll();
    } finally {
      lock.unlock();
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
