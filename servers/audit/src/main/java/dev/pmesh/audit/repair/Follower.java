package dev.pmesh.audit.repair;

import dev.pmesh.audit.store.Holdings;
import dev.pmesh.audit.store.Wanted;
import dev.pmesh.protocol.audit.wire.FetchReply;
import dev.pmesh.protocol.audit.wire.FetchRequest;
import dev.pmesh.protocol.audit.wire.ListHeldReply;
import dev.pmesh.protocol.audit.wire.ListHeldRequest;
import org.jspecify.annotations.Nullable;

/**
 * Decides what to ask one peer next, so as to hold all that it holds. A sweep lists the peer's
 * incarnations that changed since the sweep before, page by page, and fetches what is missing.
 * Nothing of this is kept on disk, so an old or empty disk on either side cannot mislead it.
 */
final class Follower {
  private final Holdings own;
  private final Wanted wanted = new Wanted();

  private ListHeldRequest listing = ListHeldRequest.getDefaultInstance();
  private long changesAtSweepStart;
  private boolean listedAll;

  Follower(Holdings own) {
    this.own = own;
  }

  /** False once the store has found damage and started a new epoch. */
  boolean follows(Holdings holdings) {
    return own.equals(holdings);
  }

  /** The next fetch, or null if all that was listed so far is held. */
  @Nullable FetchRequest nextFetch(long keepFromMillis) {
    wanted.dropHeld(own);
    return wanted.isEmpty() ? null : wanted.request(keepFromMillis);
  }

  /** Call only after the reply's batches are durable. */
  void stored(FetchReply reply) {
    wanted.received(reply);
  }

  /** True once for each sweep, when all that the peer held at its start is held here. */
  boolean finishSweep() {
    boolean finished = listedAll && wanted.isEmpty();
    listedAll &= !finished;
    return finished;
  }

  ListHeldRequest nextListing() {
    return listing;
  }

  void listed(ListHeldReply reply) {
    ListHeldRequest.Builder next = listing.toBuilder();
    if (reply.getEpoch() != listing.getEpoch()) {
      next.clear().setEpoch(reply.getEpoch());
    }
    if (!next.hasAfterIncarnation()) {
      changesAtSweepStart = reply.getChanges();
    }
    reply.getRunsList().forEach(wanted::add);
    listedAll = !reply.getMore();
    if (listedAll) {
      next.clearAfterIncarnation().setChangedAfter(changesAtSweepStart);
    } else {
      next.setAfterIncarnation(reply.getRuns(reply.getRunsCount() - 1).getIncarnation());
    }
    listing = next.build();
  }
}
