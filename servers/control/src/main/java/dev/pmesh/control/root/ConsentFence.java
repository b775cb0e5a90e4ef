package dev.pmesh.control.root;

import dev.pmesh.control.ledger.Ledger;
import dev.pmesh.protocol.internal.link.Channels;
import dev.pmesh.protocol.internal.link.FenceTurns;
import dev.pmesh.protocol.wire.FenceProgress;
import io.grpc.Context;
import java.io.IOException;

/** Follows the fences of editions for all callers at once. */
final class ConsentFence {
  private final Consensus consensus;
  private final Survey survey;
  private final Channels channels;
  private final FenceTurns turns = new FenceTurns();
  private volatile FenceProgress latest = FenceProgress.getDefaultInstance();

  ConsentFence(Consensus consensus, Survey survey, Channels channels) {
    this.consensus = consensus;
    this.survey = survey;
    this.channels = channels;
  }

  /** Returns once the edition is fenced, or after a second or two with whom it waits for. */
  FenceProgress await(long edition) throws IOException {
    Ledger ledger = consensus.having(edition);
    if (ledger.inForce().edition() < edition) {
      throw new IOException("the roots have no edition " + edition);
    }
    return turns.await(edition, oldest -> watch(ledger, oldest))
        ? FenceProgress.newBuilder().setFenced(true).build()
        : latest;
  }

  private long watch(Ledger ledger, long edition) {
    // Apart from this caller's deadline, which is not that of the others.
    Context callers = Context.ROOT.attach();
    try {
      FenceWatch watch = new FenceWatch(edition, ledger, survey, channels);
      if (watch.follow(progress -> latest = progress).isEmpty()) {
        return 0;
      }
      latest = FenceProgress.getDefaultInstance();
      return watch.reached();
    } finally {
      Context.ROOT.detach(callers);
    }
  }
}
