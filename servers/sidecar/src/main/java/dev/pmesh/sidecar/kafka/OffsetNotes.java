package dev.pmesh.sidecar.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Strings;
import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.kafka.internal.label.LabelHeader;
import dev.pmesh.kafka.internal.label.Topic;
import dev.pmesh.policy.Label;
import dev.pmesh.sidecar.program.Program;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.jspecify.annotations.Nullable;

/**
 * The metadata of committed offsets, where Kafka Streams keeps its time. A note is stored after a
 * record's label header in Base64 and a colon. One that may not pass is empty, and its offset
 * stands.
 */
final class OffsetNotes {
  private static final Pattern SEALED =
      Pattern.compile("((?:[\\w-]{4})*+(?:[\\w-]{2,3})?):(.*)", Pattern.DOTALL);

  private final Program program;
  private final Gate gate;
  private final Topic topic;

  OffsetNotes(KafkaProxy proxy) {
    this.program = proxy.program;
    this.gate = program.gate();
    this.topic = proxy.guard.topic("__consumer_offsets");
  }

  /** Labels the notes of a request, if it commits offsets. */
  void seal(ApiMessage request) {
    if (request instanceof OffsetCommitRequestData commit) {
      commit.topics().stream()
          .flatMap(each -> each.partitions().stream())
          .forEach(offset -> offset.setCommittedMetadata(sealed(offset.committedMetadata())));
    } else if (request instanceof TxnOffsetCommitRequestData commit) {
      commit.topics().stream()
          .flatMap(each -> each.partitions().stream())
          .forEach(offset -> offset.setCommittedMetadata(sealed(offset.committedMetadata())));
    }
  }

  /** Checks the notes of an answer, and joins their labels to its zone. */
  void open(OffsetFetchResponseData response, Zone zone) {
    response.topics().stream()
        .flatMap(each -> each.partitions().stream())
        .forEach(offset -> offset.setMetadata(opened(offset.metadata(), zone)));
    response.groups().stream()
        .flatMap(group -> group.topics().stream())
        .flatMap(each -> each.partitions().stream())
        .forEach(offset -> offset.setMetadata(opened(offset.metadata(), zone)));
  }

  private String sealed(@Nullable String note) {
    if (note == null || note.isEmpty()) {
      return "";
    }
    try {
      Zone zone = Program.received(program.peer(), topic.name);
      RecordHeaders headers = new RecordHeaders();
      LabelHeader.add(headers, null, note.getBytes(UTF_8), topic, zone.label(), gate.policy());
      return Base64.getUrlEncoder()
              .withoutPadding()
              .encodeToString(headers.lastHeader(LabelHeader.NAME).value())
          + ":"
          + note;
    } catch (BlockedException audited) {
      return "";
    }
  }

  private String opened(@Nullable String stored, Zone zone) {
    Matcher parts = SEALED.matcher(Strings.nullToEmpty(stored));
    if (!parts.matches()) {
      return "";
    }
    var record =
        new ConsumerRecord<byte[], byte[]>(topic.name, 0, 0, null, parts.group(2).getBytes(UTF_8));
    record.headers().add(LabelHeader.NAME, Base64.getUrlDecoder().decode(parts.group(1)));
    Label label = LabelHeader.take(record, topic, gate, gate.policy());
    if (label == null) {
      return "";
    }
    try {
      gate.check(label, gate.self(), topic.qualified, "an offset's metadata");
      zone.join(label, topic.name);
      return parts.group(2);
    } catch (BlockedException audited) {
      return "";
    }
  }
}
