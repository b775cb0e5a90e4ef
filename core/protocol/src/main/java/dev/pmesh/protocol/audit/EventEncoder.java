package dev.pmesh.protocol.audit;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import dev.pmesh.protocol.audit.wire.Events;
import dev.pmesh.protocol.audit.wire.Shape;

/** Packs events into the body of a batch. {@link EventColumns} reads it. */
public final class EventEncoder {
  private final Vocabulary vocabulary = new Vocabulary();
  private final Dictionary<AuditEvent, Shape> shapes =
      new Dictionary<>(this::shape, shape -> CodedOutputStream.computeMessageSize(1, shape));
  private final Events.Builder events = Events.newBuilder();
  private long columnBytes;

  /** Adds the next event. */
  public void add(AuditEvent event) {
    events.addShapeOf(shapes.positionOf(event.withReference("")));
    events.addReferences(event.reference());
    columnBytes += 8 + 3L * event.reference().length();
  }

  /** An upper bound on the size of the body so far. */
  public long bytes() {
    return columnBytes + shapes.bytes() + vocabulary.bytes();
  }

  /** Returns the body. Call it once. */
  public ByteString finish() {
    return events
        .addAllNames(vocabulary.names.encoded())
        .addAllLabels(vocabulary.labels.encoded())
        .addAllShapes(shapes.encoded())
        .build()
        .toByteString();
  }

  private Shape shape(AuditEvent event) {
    Shape.Builder shape =
        Shape.newBuilder()
            .setKind(event.kind().name())
            .setSource(vocabulary.names.positionOf(event.source()))
            .setDestination(vocabulary.names.positionOf(event.destination()))
            .setRule(vocabulary.names.positionOf(event.rule()))
            .setPolicyVersion(event.policyVersion())
            .setCount(event.count());
    if (event.label() != null) {
      shape.setLabel(vocabulary.labels.positionOf(event.label()));
    }
    if (event.meaning() != null) {
      shape.setMeaning(event.meaning());
    }
    for (AuditEvent.Entry entry : event.trail()) {
      shape.addTrailOrigins(vocabulary.names.positionOf(entry.origin()));
      shape.addTrailLabels(vocabulary.labels.positionOf(entry.label()));
    }
    return shape.build();
  }
}
