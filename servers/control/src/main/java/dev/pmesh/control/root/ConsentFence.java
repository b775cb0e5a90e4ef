package dev.pmesh.control.root;

import dev.pmesh.control.ledger.Ledger;
import dev.pmesh.protocol.internal.lease.Histories;
import dev.pmesh.protocol.internal.link.Channels;
import dev.pmesh.protocol.internal.link.FenceTurns;
import dev.pmesh.protocol.wire.Edition;
import dev.pmesh.protocol.wire.FenceProgress;
import dev.pmesh.protocol.wire.Stretches;
import io.grpc.Context;
import io.grpc.Status;
import java.io.IOException;

/** Follows the fences of editions for all callers at once. */
final class ConsentFence {
  private final Consensus consensus;
  private final OpenTableFence openTables;
  private final Survey survey;
  private final Channels channels;
  private final FenceTurns.ByStretch turns = new FenceTurns.ByStretch();
  private volatile FenceProgress latest = FenceProgress.getDefaultInstance();

  ConsentFence(Consensus consensus, Survey survey, Channels channels) {
    this.consensus = consensus;
    this.openTables = new OpenTableFence(consensus);
    this.survey = survey;
    this.channels = channels;
  }

  /** Returns once the edition is fenced, or after a second or two with whom it waits for. */
  FenceProgress await(Edition wanted) throws IOException {
    long edition = wanted.getNumber();
    Ledger ledger = consensus.having(edition);
    Stretches history = ledger.view().stretches();
    if (wanted.hasStretch()
        && !Histories.contains(history, Histories.at(wanted.getStretch(), edition))) {
      // Fails if this root is left over from before a cold start, and the caller then tries
      // another.
      consensus.read();
      throw Status.FAILED_PRECONDITION
          .withDescription("the roots went back in time after they took the change")
          .asRuntimeException();
    }
    if (ledger.inForce().edition() < edition) {
      throw new IOException("the roots have no edition " + edition);
    }
    FenceTurns current = turns.of(history.getCurrent());
    if (!current.await(edition, oldest -> watch(ledger, oldest))) {
      return latest;
    }
    openTables.requireForChoices(ledger);
    // The later editions of a stretch that has ended may be lost.
    boolean sameStretch = wanted.getStretch() == history.getCurrent();
    return FenceProgress.newBuilder()
        .setFenced(true)
        .setReached(sameStretch ? current.fenced() : edition)
        .build();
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
