package dev.pmesh.sidecar.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Strings;
import dev.pmesh.enforcer.Zone;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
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

  private final Notes notes;

  OffsetNotes(KafkaProxy proxy) {
    this.notes = new Notes(proxy);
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
    byte[] header = notes.seal(note.getBytes(UTF_8));
    return header == null
        ? ""
        : Base64.getUrlEncoder().withoutPadding().encodeToString(header) + ":" + note;
  }

  private String opened(@Nullable String stored, Zone zone) {
    Matcher parts = SEALED.matcher(Strings.nullToEmpty(stored));
    return parts.matches()
            && notes.open(
                Base64.getUrlDecoder().decode(parts.group(1)),
                parts.group(2).getBytes(UTF_8),
                zone,
                "an offset's metadata")
        ? parts.group(2)
        : "";
  }
}
