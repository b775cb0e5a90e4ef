package dev.pmesh.control.root;

import com.google.common.collect.TreeMultiset;
import dev.pmesh.control.ledger.Ledger;
import dev.pmesh.protocol.internal.link.Channels;
import dev.pmesh.protocol.wire.FenceProgress;
import io.grpc.Context;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.concurrent.TimeUnit;

/**
 * Lets many callers wait for editions to be fenced. One of them at a time watches the oldest that
 * anybody waits for, so a stalled fence costs no more probes than one caller's.
 */
final class ConsentFence {
  private static final long SPELL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Consensus consensus;
  private final Survey survey;
  private final Channels channels;
  private final TreeMultiset<Long> awaited = TreeMultiset.create();
  private volatile FenceProgress latest = FenceProgress.getDefaultInstance();
  private long fenced;
  private boolean watched;

  ConsentFence(Consensus consensus, Survey survey, Channels channels) {
    this.consensus = consensus;
    this.survey = survey;
    this.channels = channels;
  }

  /** Returns once the edition is fenced, or after a second or two with whom it waits for. */
  FenceProgress await(long edition) throws IOException {
    if (consensus.having(edition).inForce().edition() < edition) {
      throw new IOException("the roots have no edition " + edition);
    }
    long end = System.nanoTime() + SPELL_NANOS;
    for (long oldest = takeTurn(edition, end); oldest != 0; oldest = takeTurn(edition, end)) {
      watch(oldest);
    }
    synchronized (this) {
      return fenced >= edition ? FenceProgress.newBuilder().setFenced(true).build() : latest;
    }
  }

  /** The edition that the caller is to watch, or zero if its wait is over. */
  private synchronized long takeTurn(long edition, long end) throws IOException {
    awaited.add(edition);
    try {
      while (fenced < edition && end - System.nanoTime() > 0) {
        if (!watched) {
          watched = true;
          return awaited.elementSet().tailSet(fenced, false).first();
        }
        TimeUnit.NANOSECONDS.timedWait(this, end - System.nanoTime());
      }
      return 0;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    } finally {
      awaited.remove(edition);
    }
  }

  private void watch(long edition) throws IOException {
    long reached = 0;
    // Apart from this caller's deadline, which is not that of the others.
    Context callers = Context.ROOT.attach();
    try {
      Ledger ledger = consensus.having(edition);
      FenceWatch watch = new FenceWatch(edition, ledger, survey, channels);
      if (watch.follow(progress -> latest = progress).isPresent()) {
        reached = watch.reached();
        latest = FenceProgress.getDefaultInstance();
      }
    } finally {
      Context.ROOT.detach(callers);
      endTurn(reached);
    }
  }

  private synchronized void endTurn(long reached) {
    fenced = Math.max(fenced, reached);
    watched = false;
    notifyAll();
  }
}
