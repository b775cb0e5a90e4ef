package dev.pmesh.audit.store;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The thread that writes. All that arrives during one sync shares the next. */
public final class GroupCommit implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(GroupCommit.class);
  private static final int MAX_QUEUED_BYTES = 16 << 20;
  private static final int CALL_OVERHEAD_BYTES = 1024;

  private record Job(List<CheckedBatch> batches, long queuedNanos, CompletableFuture<Void> done) {}

  private final BatchStore store;
  private final Thread thread = new Thread(this::run, "pmesh-audit-commit");

  private List<Job> queue = new ArrayList<>();
  private @Nullable Job oldestWriting;
  private long queuedBytes;
  private boolean closed;
  private volatile boolean failing;

  private GroupCommit(BatchStore store) {
    this.store = store;
  }

  /** Starts the thread. */
  public static GroupCommit start(BatchStore store) {
    GroupCommit commit = new GroupCommit(store);
    commit.thread.setDaemon(true);
    commit.thread.start();
    return commit;
  }

  /** Never blocks. Completes once the batches are durable, and fails at once in overload. */
  public synchronized CompletableFuture<Void> submit(List<CheckedBatch> batches) {
    if (closed || queuedBytes > MAX_QUEUED_BYTES) {
      return CompletableFuture.failedFuture(
          new IOException("the audit store is " + (closed ? "closed" : "overloaded")));
    }
    queuedBytes +=
        CALL_OVERHEAD_BYTES + batches.stream().mapToLong(c -> c.batch().getSerializedSize()).sum();
    Job job = new Job(batches, System.nanoTime(), new CompletableFuture<>());
    queue.add(job);
    notifyAll();
    return job.done;
  }

  /** How long the oldest batch that is not durable yet has waited. */
  public synchronized long lagNanos() {
    Job oldest = oldestWriting != null || queue.isEmpty() ? oldestWriting : queue.get(0);
    return oldest == null ? 0 : System.nanoTime() - oldest.queuedNanos;
  }

  /** Whether the last commit failed. */
  public boolean failing() {
    return failing;
  }

  private void run() {
    for (List<Job> jobs = take(); !jobs.isEmpty(); jobs = take()) {
      try {
        store.commit(jobs.stream().flatMap(job -> job.batches.stream()).toList());
        failing = false;
        jobs.forEach(job -> job.done.complete(null));
      } catch (IOException | RuntimeException e) {
        if (!failing) {
          LOG.error("Cannot store audit records: {}", e.toString());
        }
        failing = true;
        jobs.forEach(job -> job.done.completeExceptionally(e));
      }
    }
  }

  /** Empty only when closed. */
  private synchronized List<Job> take() {
    oldestWriting = null;
    while (queue.isEmpty() && !closed) {
      try {
        wait();
      } catch (InterruptedException e) {
        closed = true;
      }
    }
    List<Job> jobs = queue;
    queue = new ArrayList<>();
    queuedBytes = 0;
    oldestWriting = jobs.isEmpty() ? null : jobs.get(0);
    return jobs;
  }

  /** Finishes what is queued. */
  @Override
  public void close() {
    synchronized (this) {
      closed = true;
      notifyAll();
    }
    Uninterruptibles.joinUninterruptibly(thread);
  }
}
