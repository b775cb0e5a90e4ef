package dev.pmesh.audit.store;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Commits on one thread. All that arrives during one sync shares the next. */
public final class GroupCommit implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(GroupCommit.class);
  private static final int MAX_QUEUED_BYTES = 16 << 20;
  private static final int CALL_OVERHEAD_BYTES = 1024;
  private static final long STALL_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** While commits keep failing, they say more of the disk than a trial does. */
  private static final long QUIET_NANOS = TimeUnit.SECONDS.toNanos(2);

  private record Job(List<CheckedBatch> batches, long queuedNanos, CompletableFuture<Void> done) {}

  private final BatchStore store;
  private final ScheduledExecutorService thread;

  private List<Job> queue = new ArrayList<>();
  private @Nullable Job oldestWriting;
  private long queuedBytes;
  private boolean due;
  private boolean closed;
  private volatile boolean failing;
  private volatile boolean full;
  private volatile long failedNanos;

  /** The thread may also read sockets. All that it finds in one round then shares a sync. */
  public GroupCommit(BatchStore store, ScheduledExecutorService thread) {
    this.store = store;
    this.thread = thread;
  }

  /** Never blocks. Completes once the batches are durable, and fails at once in overload. */
  public synchronized CompletableFuture<Void> submit(List<CheckedBatch> batches) {
    if (closed || queuedBytes > MAX_QUEUED_BYTES) {
      return CompletableFuture.failedFuture(
          new IOException("the audit store is " + (closed ? "closed" : "overloaded")));
    }
    queuedBytes += CALL_OVERHEAD_BYTES;
    for (CheckedBatch checked : batches) {
      queuedBytes += checked.batch().getSerializedSize();
    }
    Job job = new Job(batches, System.nanoTime(), new CompletableFuture<>());
    queue.add(job);
    if (!due) {
      due = true;
      thread.execute(this::commitQueued);
    }
    return job.done;
  }

  /** How long the oldest batch that is not durable yet has waited. */
  public synchronized long lagNanos() {
    Job oldest = oldestWriting != null || queue.isEmpty() ? oldestWriting : queue.get(0);
    return oldest == null ? 0 : System.nanoTime() - oldest.queuedNanos;
  }

  /** Whether the disk is full, fails writes or has stopped answering. */
  public boolean failing() {
    return failing || full || lagNanos() > STALL_NANOS;
  }

  /** Keeps {@link #failing} true to the disk while nothing is committed. */
  public void checkDisk() throws IOException {
    full = !store.hasRoom();
    if (failing && !full && System.nanoTime() - failedNanos > QUIET_NANOS) {
      store.tryWriting();
      failing = false;
    }
  }

  private void commitQueued() {
    List<Job> jobs = take();
    try {
      List<CheckedBatch> batches = new ArrayList<>();
      jobs.forEach(job -> batches.addAll(job.batches));
      store.commit(batches);
      failing = false;
      jobs.forEach(job -> job.done.complete(null));
    } catch (IOException | RuntimeException e) {
      if (!failing) {
        LOG.error("Cannot store audit records: {}", e.toString());
      }
      failedNanos = System.nanoTime();
      failing = true;
      jobs.forEach(job -> job.done.completeExceptionally(e));
    } finally {
      finish();
    }
  }

  private synchronized List<Job> take() {
    List<Job> jobs = queue;
    queue = new ArrayList<>();
    queuedBytes = 0;
    oldestWriting = jobs.isEmpty() ? null : jobs.get(0);
    return jobs;
  }

  private synchronized void finish() {
    oldestWriting = null;
    due = !queue.isEmpty();
    if (due) {
      // As a timer, so that the thread looks at its sockets first, however busy others keep it.
      var unused = thread.schedule(this::commitQueued, 0, TimeUnit.NANOSECONDS);
    }
  }

  /** Finishes what is queued. */
  @Override
  public void close() {
    synchronized (this) {
      if (closed) {
        return;
      }
      closed = true;
    }
    CompletableFuture.runAsync(this::commitQueued, thread).join();
  }
}
