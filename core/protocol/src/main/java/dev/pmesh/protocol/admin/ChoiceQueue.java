package dev.pmesh.protocol.admin;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.pmesh.policy.Choice;
import dev.pmesh.protocol.internal.link.StampedChoices;
import dev.pmesh.protocol.wire.Edition;
import io.grpc.Context;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ForkJoinPool;

/**
 * Carries changes that nobody waits for. Those that come together share a request, and one thread
 * follows all their fences, so a stall costs memory and no threads.
 */
final class ChoiceQueue {
  /** Enough for a request to be on its way every {@link #PACE} while each waits for an edition. */
  private static final int BRISK_SENDERS = 6;

  /** The others follow ever more slowly, so that some are left when editions are a second apart. */
  private static final int MOST_SENDERS = 12;

  private static final Duration PACE = Duration.ofMillis(40);
  private static final int MOST_CHOICES = 500_000;

  private static final Executor THREADS =
      Context.ROOT.fixedContextExecutor(
          Executors.newCachedThreadPool(
              new ThreadFactoryBuilder()
                  .setDaemon(true)
                  .setNameFormat("pmesh-choices-%d")
                  .build()));

  /** Its choices are all last words. */
  record Change(List<Choice> choices, Outset outset, CompletableFuture<Void> done) {}

  private record Committed(Change change, Edition edition) {}

  private final ConsentClient client;
  private final Queue<Change> unsent = new ArrayDeque<>();
  private final Queue<Committed> unfenced = new ArrayDeque<>();
  private long choices;
  private int senders;
  private boolean fencing;
  private long nextSending = System.nanoTime();

  ChoiceQueue(ConsentClient client) {
    this.client = client;
  }

  synchronized CompletableFuture<Void> add(List<Choice> lastWords, Outset outset) {
    if (choices > MOST_CHOICES) {
      throw Status.RESOURCE_EXHAUSTED
          .withDescription("over " + MOST_CHOICES + " choices wait in this process; none was added")
          .asRuntimeException();
    }
    Change change = new Change(lastWords, outset, new CompletableFuture<>());
    choices += lastWords.size();
    unsent.add(change);
    if (unsent.size() == 1) {
      callSender();
    }
    return change.done;
  }

  private synchronized void callSender() {
    if (!unsent.isEmpty() && senders < MOST_SENDERS) {
      senders++;
      long wait = Math.max(0, nextSending - System.nanoTime());
      nextSending =
          System.nanoTime() + wait + PACE.toNanos() * Math.max(1, senders - BRISK_SENDERS);
      THREADS.execute(() -> sendAfter(Duration.ofNanos(wait)));
    }
  }

  private void sendAfter(Duration wait) {
    Uninterruptibles.sleepUninterruptibly(wait);
    try {
      send(take());
    } finally {
      synchronized (this) {
        senders--;
        callSender();
      }
    }
  }

  private synchronized List<Change> take() {
    List<Change> some = new ArrayList<>();
    int room = StampedChoices.LARGEST_BATCH;
    while (!unsent.isEmpty() && (some.isEmpty() || unsent.element().choices.size() <= room)) {
      room -= unsent.element().choices.size();
      some.add(unsent.remove());
    }
    callSender();
    return some;
  }

  private void send(List<Change> some) {
    if (some.isEmpty()) {
      return;
    }
    try {
      List<Edition> editions = client.sendSideBySide(some);
      for (int i = 0; i < some.size(); i++) {
        awaitFence(some.get(i), editions.get(i));
      }
    } catch (RuntimeException e) {
      if (some.size() > 1 && Status.fromThrowable(e).getCode() == Status.Code.INVALID_ARGUMENT) {
        // The others must not suffer for one that names a wrong purpose.
        send(some.subList(0, some.size() / 2));
        send(some.subList(some.size() / 2, some.size()));
      } else {
        some.forEach(change -> fail(change, e));
      }
    }
  }

  private synchronized void awaitFence(Change change, Edition edition) {
    try {
      unfenced.add(new Committed(change, ConsentClient.whole(edition, change.outset)));
    } catch (StatusRuntimeException e) {
      fail(change, e);
      return;
    }
    if (!fencing) {
      fencing = true;
      THREADS.execute(this::followFences);
    }
  }

  private void followFences() {
    while (true) {
      Edition oldest;
      synchronized (this) {
        if (unfenced.isEmpty()) {
          fencing = false;
          return;
        }
        oldest = unfenced.element().edition;
      }
      try {
        acknowledge(oldest.getStretch(), client.fence(oldest, progress -> {}));
      } catch (RuntimeException e) {
        failAllOf(oldest.getStretch(), e);
      }
    }
  }

  private synchronized void acknowledge(long stretch, long fenced) {
    while (!unfenced.isEmpty()
        && unfenced.element().edition.getStretch() == stretch
        && unfenced.element().edition.getNumber() <= fenced) {
      Change change = unfenced.remove().change;
      end(change, () -> change.done.complete(null));
    }
  }

  /** The later ones wait for the same, and would each wait as long again. */
  private synchronized void failAllOf(long stretch, RuntimeException why) {
    while (!unfenced.isEmpty() && unfenced.element().edition.getStretch() == stretch) {
      fail(unfenced.remove().change, why);
    }
  }

  private void fail(Change change, RuntimeException why) {
    end(change, () -> change.done.completeExceptionally(why));
  }

  /** On another thread, since a caller's next step may block. */
  private synchronized void end(Change change, Runnable answer) {
    choices -= change.choices.size();
    ForkJoinPool.commonPool().execute(answer);
  }
}
