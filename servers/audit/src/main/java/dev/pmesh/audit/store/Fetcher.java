package dev.pmesh.audit.store;

import com.google.common.collect.ImmutableList;
import dev.pmesh.protocol.audit.wire.Batch;
import dev.pmesh.protocol.audit.wire.FetchReply;
import dev.pmesh.protocol.audit.wire.FetchRequest;
import dev.pmesh.protocol.audit.wire.Run;
import java.util.Iterator;
import java.util.List;

/** Looks batches up by id for one reply, in bounded time and memory. */
final class Fetcher {
  private static final int MAX_BYTES = 2 << 20;
  private static final int MAX_PROBES = 20_000;

  private final List<Segment> segments;
  private final Holdings holdings;
  private final FetchReply.Builder reply = FetchReply.newBuilder();
  private final IdSet sent = new IdSet();
  private int bytes;
  private int probes;

  Fetcher(List<Segment> segments, Holdings holdings) {
    this.segments = segments;
    this.holdings = holdings;
  }

  FetchReply fetch(FetchRequest request) {
    for (Run run : request.getRunsList()) {
      if (probes >= MAX_PROBES || !collect(run, request.getKeepFromMillis())) {
        break;
      }
      reply.addSearched(run);
    }
    return reply.build();
  }

  /** False if the reply filled up first. */
  private boolean collect(Run run, long keepFromMillis) {
    IdSet left = IdSet.of(holdings.within(run));
    sent.within(run).forEach(left::remove);
    Key from = Key.before(run.getIncarnation(), run.getFrom() + 1);
    Key to = Key.before(run.getIncarnation(), Long.MAX_VALUE);
    // Listed after the holdings were read, so no segment with a held batch is missing.
    List<Segment> newestFirst = ImmutableList.copyOf(segments).reverse();
    for (Iterator<Segment> rest = newestFirst.iterator(); rest.hasNext() && !left.isEmpty(); ) {
      Segment segment = rest.next();
      probes++;
      for (Iterator<Key> keys = segment.index().range(Index.Table.IDS, from, to, false);
          keys.hasNext(); ) {
        Key key = keys.next();
        Run ids = IdSet.run(key.major(), key.minor() - key.count(), key.minor());
        if (ids.getFrom() >= run.getTo()) {
          break;
        }
        if (bytes >= MAX_BYTES) {
          return false;
        }
        if (!sent.contains(ids)) {
          add(segment.read(key), keepFromMillis);
          sent.add(ids);
        }
        left.remove(ids);
      }
    }
    return true;
  }

  private void add(Batch batch, long keepFromMillis) {
    if (BatchStore.agesFromMillis(batch) >= keepFromMillis) {
      reply.addBatches(batch);
      bytes += batch.getSerializedSize();
    }
  }
}
