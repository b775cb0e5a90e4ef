package dev.pmesh.sidecar.kafka;

import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.adapter.Boundary;
import dev.pmesh.enforcer.adapter.Item;
import dev.pmesh.enforcer.adapter.ReadBatch;
import dev.pmesh.kafka.internal.label.LabelHeader;
import dev.pmesh.kafka.internal.label.RecordItem;
import dev.pmesh.kafka.internal.label.Topic;
import dev.pmesh.policy.Label;
import dev.pmesh.sidecar.program.Program;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/** Labels and checks what a program leaves with a group's coordinator, as if that were a record. */
final class Notes {
  private final Program program;
  private final Boundary boundary;
  private final Topic topic;

  Notes(KafkaProxy proxy) {
    this.program = proxy.program;
    this.boundary = proxy.guard.boundary();
    this.topic = proxy.guard.topic("__consumer_offsets");
  }

  /** The label header for a note of the program's, or null once its block is in the audit. */
  byte @Nullable [] seal(byte[] note) {
    try {
      Zone zone = Program.received(program.peer(), topic.name);
      return topic.store.sealUnchecked(zone.label(), Item.of(null, note));
    } catch (BlockedException audited) {
      return null;
    }
  }

  /** Whether the program may have a note. If so, the zone of the answer gains its label. */
  boolean open(byte[] header, byte[] note, Zone zone, String what) {
    var record = new ConsumerRecord<byte[], byte[]>(topic.name, 0, 0, null, note);
    record.headers().add(LabelHeader.NAME, header);
    ReadBatch reads = boundary.newReadBatch();
    reads.refresh();
    Label label = LabelHeader.take(new RecordItem.Read(record), topic);
    if (label == null) {
      return false;
    }
    try {
      topic.store.admit(label, what).orThrow();
      Label both = zone.label().join(label);
      Label clash = reads.fits(both) || boundary.observes() ? program.clash(both) : both;
      if (clash != null) {
        topic.store.admit(clash, what).orThrow();
      }
      zone.join(label, topic.name);
      return true;
    } catch (BlockedException audited) {
      return false;
    }
  }
}
