package dev.pmesh.sidecar.kafka;

import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.kafka.internal.label.LabelHeader;
import dev.pmesh.kafka.internal.label.Topic;
import dev.pmesh.policy.Label;
import dev.pmesh.sidecar.program.Program;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.jspecify.annotations.Nullable;

/** Labels and checks what a program leaves with a group's coordinator, as if that were a record. */
final class Notes {
  private final Program program;
  private final Gate gate;
  private final Topic topic;

  Notes(KafkaProxy proxy) {
    this.program = proxy.program;
    this.gate = program.gate();
    this.topic = proxy.guard.topic("__consumer_offsets");
  }

  /** The label header for a note of the program's, or null once its block is in the audit. */
  byte @Nullable [] seal(byte[] note) {
    try {
      Zone zone = Program.received(program.peer(), topic.name);
      RecordHeaders headers = new RecordHeaders();
      LabelHeader.add(headers, null, note, topic, zone.label(), gate.policy());
      return headers.lastHeader(LabelHeader.NAME).value();
    } catch (BlockedException audited) {
      return null;
    }
  }

  /** Whether the program may have a note. If so, the zone of the answer gains its label. */
  boolean open(byte[] header, byte[] note, Zone zone, String what) {
    var record = new ConsumerRecord<byte[], byte[]>(topic.name, 0, 0, null, note);
    record.headers().add(LabelHeader.NAME, header);
    Label label = LabelHeader.take(record, topic, gate, gate.policy());
    if (label == null) {
      return false;
    }
    try {
      gate.check(label, gate.self(), topic.qualified, what);
      Label both = zone.label().join(label);
      Label clash = gate.self().under(gate.policy()).letsThrough(both) ? program.clash(both) : both;
      if (clash != null) {
        gate.check(clash, gate.self(), topic.qualified, what);
      }
      zone.join(label, topic.name);
      return true;
    } catch (BlockedException audited) {
      return false;
    }
  }
}
