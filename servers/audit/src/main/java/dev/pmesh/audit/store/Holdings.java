package dev.pmesh.audit.store;

import dev.pmesh.protocol.audit.wire.ListHeldReply;
import dev.pmesh.protocol.audit.wire.ListHeldRequest;
import dev.pmesh.protocol.audit.wire.Run;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The ids that are durable in a store, and which incarnations changed when. Change numbers mean
 * something only within an epoch, which ends with the process or when damage is found.
 */
public final class Holdings {
  private static final int PAGE_RUNS = 8192;

  private final long epoch;
  private final IdSet ids = new IdSet();
  private final NavigableMap<Long, Long> changedAt = new TreeMap<>();
  private long changes;

  Holdings(long epoch) {
    this.epoch = epoch;
  }

  synchronized void add(Run run) {
    ids.add(run);
    changedAt.put(run.getIncarnation(), ++changes);
  }

  /** Whether that was the last of its incarnation. */
  synchronized boolean remove(Run run) {
    ids.remove(run);
    return runsOf(run.getIncarnation()).isEmpty() && changedAt.remove(run.getIncarnation()) != null;
  }

  public long epoch() {
    return epoch;
  }

  public synchronized boolean contains(Run run) {
    return ids.contains(run);
  }

  /** The parts of a run that are held. */
  public synchronized List<Run> within(Run run) {
    return ids.within(run);
  }

  /** One page of the incarnations that changed since the asker last looked, each in full. */
  public synchronized ListHeldReply list(ListHeldRequest request) {
    ListHeldRequest place =
        request.getEpoch() == epoch ? request : ListHeldRequest.getDefaultInstance();
    Map<Long, Long> rest =
        place.hasAfterIncarnation()
            ? changedAt.tailMap(place.getAfterIncarnation(), false)
            : changedAt;
    ListHeldReply.Builder reply = ListHeldReply.newBuilder().setEpoch(epoch).setChanges(changes);
    for (Map.Entry<Long, Long> entry : rest.entrySet()) {
      if (reply.getRunsCount() >= PAGE_RUNS) {
        return reply.setMore(true).build();
      }
      if (entry.getValue() > place.getChangedAfter()) {
        reply.addAllRuns(runsOf(entry.getKey()));
      }
    }
    return reply.build();
  }

  private List<Run> runsOf(long incarnation) {
    return ids.within(IdSet.run(incarnation, 0, Long.MAX_VALUE));
  }
}
