package dev.pmesh.audit.store;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.pmesh.protocol.audit.AuditEvent;
import dev.pmesh.protocol.audit.BatchLimits;
import dev.pmesh.protocol.audit.EventColumns;
import dev.pmesh.protocol.audit.Tally;
import dev.pmesh.protocol.audit.TallyCodec;
import dev.pmesh.protocol.audit.wire.Afterlife;
import dev.pmesh.protocol.audit.wire.Batch;
import dev.pmesh.protocol.audit.wire.Counts;
import dev.pmesh.protocol.audit.wire.LastReport;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** A batch that is known to decode, so that storing it cannot break later queries. */
public final class CheckedBatch {
  private static final long MAX_NUMBER = 1L << 62;

  private final Batch batch;
  private final Set<Term> terms = new HashSet<>();
  private final Set<AuditEvent.Kind> kinds = EnumSet.noneOf(AuditEvent.Kind.class);
  private Map<String, Long> refusals = Map.of();
  private Optional<LastReport> report = Optional.empty();

  /**
   * Checks a batch.
   *
   * @throws IllegalArgumentException if it is malformed or past a limit
   */
  public CheckedBatch(Batch batch) {
    this.batch = batch;
    checkArgument(
        batch.getEvents().size() + batch.getTally().size() <= BatchLimits.MAX_BYTES,
        "the batch is over 1 MiB");
    checkArgument(
        batch.getFirstSequence() >= 0 && batch.getFirstSequence() < MAX_NUMBER,
        "the sequence is out of range");
    checkArgument(
        batch.getTimeMillis() >= 0 && batch.getTimeMillis() < MAX_NUMBER,
        "the time is out of range");
    if (batch.hasTally()) {
      checkArgument(batch.getCount() == 1, "a tally has one id");
      Counts counts = counts(batch);
      Tally tally = TallyCodec.decode(counts);
      checkArgument(tally.fromMillis() >= 0, "the tally's span is out of range");
      terms.add(Term.TALLIES);
      refusals = tally.refusals();
      report =
          Optional.of(
              LastReport.newBuilder()
                  .setService(batch.getWriter())
                  .setIncarnation(batch.getIncarnation())
                  .setToMillis(counts.getToMillis())
                  .setEnded(counts.getLast() || counts.getAfterlife() == Afterlife.AFTERLIFE_OVER)
                  .build());
    } else {
      checkEvents(EventColumns.parse(batch.getEvents()));
    }
  }

  private void checkEvents(EventColumns events) {
    checkArgument(
        events.size() == batch.getCount()
            && events.size() > 0
            && events.size() <= BatchLimits.MAX_EVENTS,
        "a batch has 1 to %s events, and an id for each",
        BatchLimits.MAX_EVENTS);
    terms.add(Term.EVENTS);
    for (AuditEvent shape : events.shapes()) {
      terms.add(Term.destination(shape.destination()));
      kinds.add(shape.kind());
    }
  }

  /** The body of a tally's batch. */
  public static Counts counts(Batch batch) {
    try {
      return Counts.parseFrom(batch.getTally());
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalArgumentException("malformed tally: " + e.getMessage(), e);
    }
  }

  public Batch batch() {
    return batch;
  }

  /** The kinds of its events. A tally has none. */
  public Set<AuditEvent.Kind> kinds() {
    return kinds;
  }

  /** The refusals that a tally reports. */
  public Map<String, Long> refusals() {
    return refusals;
  }

  Optional<LastReport> report() {
    return report;
  }

  Set<Term> terms() {
    return terms;
  }
}
