package dev.pmesh.protocol.audit;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.LabelFormatException;
import dev.pmesh.protocol.audit.wire.Events;
import dev.pmesh.protocol.audit.wire.Shape;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** The events of one batch, decoded so far that a filter can judge each distinct shape once. */
public final class EventColumns {
  private final Events events;
  private final List<AuditEvent> shapes;

  private EventColumns(Events events) {
    this.events = events;
    List<Label> labels = Vocabulary.decode(events.getLabelsList());
    shapes = events.getShapesList().stream().map(shape -> decode(shape, events, labels)).toList();
    Objects.checkFromToIndex(0, events.getShapeOfCount(), events.getReferencesCount());
    for (int i = 0; i < size(); i++) {
      Objects.checkIndex(shapeOf(i), shapes.size());
    }
  }

  /**
   * Reads and checks what {@link EventEncoder} wrote.
   *
   * @throws IllegalArgumentException if the body is malformed
   */
  public static EventColumns parse(ByteString body) {
    try {
      return new EventColumns(Events.parseFrom(body));
    } catch (InvalidProtocolBufferException | IndexOutOfBoundsException | LabelFormatException e) {
      throw new IllegalArgumentException("malformed audit events: " + e.getMessage(), e);
    }
  }

  /** The number of events. */
  public int size() {
    return events.getShapeOfCount();
  }

  /** The distinct events, without their references. */
  public List<AuditEvent> shapes() {
    return shapes;
  }

  /** The place in {@link #shapes} of the event at a position. */
  public int shapeOf(int position) {
    return events.getShapeOf(position);
  }

  /** The reference of the event at a position. */
  public String reference(int position) {
    return events.getReferences(position);
  }

  /** The whole event at a position. */
  public AuditEvent get(int position) {
    return shapes.get(shapeOf(position)).withReference(reference(position));
  }

  private static AuditEvent decode(Shape shape, Events events, List<Label> labels) {
    List<AuditEvent.Entry> trail = new ArrayList<>();
    for (int i = 0; i < shape.getTrailOriginsCount(); i++) {
      trail.add(
          new AuditEvent.Entry(
              events.getNames(shape.getTrailOrigins(i)), labels.get(shape.getTrailLabels(i))));
    }
    return new AuditEvent(
        AuditEvent.Kind.valueOf(shape.getKind()),
        shape.hasLabel() ? labels.get(shape.getLabel()) : null,
        events.getNames(shape.getSource()),
        events.getNames(shape.getDestination()),
        events.getNames(shape.getRule()),
        shape.getPolicyVersion(),
        "",
        trail,
        shape.getCount(),
        shape.hasMeaning() ? shape.getMeaning() : null);
  }
}
