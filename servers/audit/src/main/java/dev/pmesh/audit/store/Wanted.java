package dev.pmesh.audit.store;

import com.google.common.collect.Iterables;
import dev.pmesh.protocol.audit.wire.FetchReply;
import dev.pmesh.protocol.audit.wire.FetchRequest;
import dev.pmesh.protocol.audit.wire.Run;

/** The ids still to be asked of one warden, which answers in pieces. */
public final class Wanted {
  private static final int RUNS_PER_REQUEST = 2048;

  private final IdSet ids = new IdSet();

  public void add(Run run) {
    ids.add(run);
  }

  /** Stops wanting what a store already holds, among the ids that come next. */
  public void dropHeld(Holdings holdings) {
    for (boolean dropped = true; dropped; ) {
      dropped = false;
      for (Run run : request(0).getRunsList()) {
        for (Run held : holdings.within(run)) {
          ids.remove(held);
          dropped = true;
        }
      }
    }
  }

  public boolean isEmpty() {
    return ids.isEmpty();
  }

  /** Asks for the next piece. */
  public FetchRequest request(long keepFromMillis) {
    return FetchRequest.newBuilder()
        .addAllRuns(Iterables.limit(ids.runs(), RUNS_PER_REQUEST))
        .setKeepFromMillis(keepFromMillis)
        .build();
  }

  /** Stops wanting what a reply brought, or showed the warden not to have. */
  public void received(FetchReply reply) {
    reply.getBatchesList().forEach(batch -> ids.remove(IdSet.run(batch)));
    reply.getSearchedList().forEach(ids::remove);
  }
}
