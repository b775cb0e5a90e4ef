package dev.pmesh.audit.query;

import dev.pmesh.audit.store.BatchStore;
import dev.pmesh.audit.store.Term;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Names;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.audit.AuditEvent;
import dev.pmesh.protocol.audit.EventColumns;
import dev.pmesh.protocol.audit.EventEncoder;
import dev.pmesh.protocol.audit.OffsetSets;
import dev.pmesh.protocol.audit.wire.Batch;
import dev.pmesh.protocol.audit.wire.RecordsReply;
import dev.pmesh.protocol.audit.wire.SearchRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One page of a search on one warden. */
public final class RecordScan {
  private static final int MAX_LIMIT = 100_000;
  private static final int MAX_BYTES = 8 << 20;

  private final SearchRequest request;
  private final List<Label> coveringAny;
  private final @Nullable Policy names;
  private final List<RecordsReply> replies = new ArrayList<>();
  private int records;
  private int bytes;

  /** Prepares the search. */
  public RecordScan(SearchRequest request) {
    this.request = request;
    names = request.hasNames() ? Policy.decode(request.getNames().toByteArray()) : null;
    coveringAny =
        request.getCoveringAnyList().stream().map(l -> Label.decode(l.toByteArray())).toList();
  }

  /** Runs it, once, as far as a page's size and time allow. */
  public List<RecordsReply> run(BatchStore store, Duration budget) {
    Term term = request.hasDestination() ? Term.destination(request.getDestination()) : Term.EVENTS;
    Pager.visit(
            store.scan(
                term, request.getFromMillis(), request.getToMillis(), request.getNewestFirst()),
            budget,
            () -> records >= Math.min(request.getLimit(), MAX_LIMIT) || bytes >= MAX_BYTES,
            this::collect)
        .ifPresent(at -> replies.add(RecordsReply.newBuilder().setStoppedAtMillis(at).build()));
    return replies;
  }

  private void collect(Batch batch) {
    if (!batch.hasEvents()
        || (request.hasService() && !request.getService().equals(batch.getWriter()))) {
      return;
    }
    EventColumns events = EventColumns.parse(batch.getEvents());
    List<Boolean> matching = events.shapes().stream().map(this::matches).toList();
    RecordsReply.Builder reply = RecordsReply.newBuilder();
    EventEncoder found = new EventEncoder();
    for (int i = 0; i < events.size(); i++) {
      if (matching.get(events.shapeOf(i))
          && (!request.hasReference()
              || OffsetSets.covers(events.reference(i), request.getReference()))) {
        reply.addPositions(i);
        found.add(events.get(i));
      }
    }
    if (reply.getPositionsCount() > 0) {
      RecordsReply done = reply.setBatch(batch.toBuilder().setEvents(found.finish())).build();
      replies.add(done);
      records += done.getPositionsCount();
      bytes += done.getSerializedSize();
    }
  }

  private boolean matches(AuditEvent shape) {
    Label label = shape.label();
    return (!request.hasDestination() || request.getDestination().equals(shape.destination()))
        && (!request.hasSource() || shape.isFrom(request.getSource()))
        && (!request.hasKind() || request.getKind().equals(shape.kind().name()))
        && (coveringAny.isEmpty()
            || (label != null && coveringAny.stream().anyMatch(label::covers))
            || (names != null && !shape.canBeNamedBy(names))
            || (request.hasOrWaiving()
                && shape.waived().stream()
                    .anyMatch(name -> Names.within(name, request.getOrWaiving()))));
  }
}
