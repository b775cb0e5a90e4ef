package dev.pmesh.sidecar.kafka;

import com.google.common.base.Strings;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import dev.pmesh.enforcer.Zone;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.function.BiFunction;
import org.apache.kafka.common.message.ConsumerProtocolAssignment;
import org.apache.kafka.common.message.ConsumerProtocolSubscription;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.protocol.Readable;
import org.jspecify.annotations.Nullable;

/**
 * What a group's members tell each other in a rebalance. A message with more than topics and
 * partitions is followed by a record's label header, that header's length, and a mark. Clients and
 * brokers ignore what follows a message, so a group may have members with no sidecar. One that may
 * not pass keeps only its topics and partitions.
 */
final class GroupMessages {
  private static final byte[] MARK = "pmesh/1".getBytes(StandardCharsets.US_ASCII);
  private static final int TRAILER_BYTES = Integer.BYTES + MARK.length;

  /** Kafka's own assignors make their data of partitions and offsets, and Streams needs it. */
  private static final Set<String> STOCK = Set.of("sticky", "cooperative-sticky", "stream");

  private final Notes notes;

  /** Those of this request. One that only comes back tells the program nothing new. */
  private final Set<ByteBuffer> own = new HashSet<>();

  /** The two kinds of message in the protocol that consumers share. */
  private enum Kind {
    SUBSCRIPTION(
        (in, version) -> {
          var message = new ConsumerProtocolSubscription(in, version);
          return message.setUserData(emptied(message.userData()));
        }),
    ASSIGNMENT(
        (in, version) -> {
          var message = new ConsumerProtocolAssignment(in, version);
          return message.setUserData(emptied(message.userData()));
        });

    @SuppressWarnings("ImmutableEnumChecker") // Each captures nothing.
    private final BiFunction<Readable, Short, ApiMessage> reader;

    Kind(BiFunction<Readable, Short, ApiMessage> reader) {
      this.reader = reader;
    }

    private static @Nullable ByteBuffer emptied(@Nullable ByteBuffer data) {
      return data == null || data.hasRemaining() ? null : data;
    }

    /** A message without its assignor's own data. Nothing is left of another protocol's. */
    byte[] bare(byte[] message) {
      try {
        ByteBuffer in = ByteBuffer.wrap(message);
        short version =
            (short) Math.min(in.getShort(), ConsumerProtocolSubscription.HIGHEST_SUPPORTED_VERSION);
        return MessageUtil.toVersionPrefixedBytes(
            version, reader.apply(new ByteBufferAccessor(in), version));
      } catch (RuntimeException anotherProtocol) {
        return new byte[0];
      }
    }
  }

  GroupMessages(KafkaProxy proxy) {
    this.notes = new Notes(proxy);
  }

  /** Labels the messages of a JoinGroup or SyncGroup request. */
  void seal(ApiMessage request) {
    if (request instanceof JoinGroupRequestData join) {
      join.protocols().stream()
          .filter(each -> !STOCK.contains(each.name()))
          .forEach(each -> each.setMetadata(sealed(Kind.SUBSCRIPTION, each.metadata())));
    } else if (request instanceof SyncGroupRequestData sync
        && !STOCK.contains(Strings.nullToEmpty(sync.protocolName()))) {
      sync.assignments()
          .forEach(each -> each.setAssignment(sealed(Kind.ASSIGNMENT, each.assignment())));
    }
  }

  /** Checks the messages of an answer, and joins their labels to its zone. */
  void open(ApiMessage response, Zone zone) {
    if (response instanceof JoinGroupResponseData join) {
      join.members()
          .forEach(each -> each.setMetadata(opened(Kind.SUBSCRIPTION, each.metadata(), zone)));
    } else if (response instanceof SyncGroupResponseData sync) {
      sync.setAssignment(opened(Kind.ASSIGNMENT, sync.assignment(), zone));
    }
  }

  private byte[] sealed(Kind kind, byte[] message) {
    byte[] bare = kind.bare(message);
    byte[] header = Arrays.equals(bare, message) ? null : notes.seal(message);
    if (header == null) {
      return bare;
    }
    byte[] sealed = Bytes.concat(message, header, Ints.toByteArray(header.length), MARK);
    own.add(ByteBuffer.wrap(sealed));
    return sealed;
  }

  private byte[] opened(Kind kind, byte[] stored, Zone zone) {
    int end = stored.length - TRAILER_BYTES;
    if (end < 0
        || !Arrays.equals(stored, end + Integer.BYTES, stored.length, MARK, 0, MARK.length)) {
      return stored;
    }
    int length = ByteBuffer.wrap(stored).getInt(end);
    if (length < 0 || length > end) {
      return kind.bare(stored);
    }
    byte[] message = Arrays.copyOf(stored, end - length);
    byte[] header = Arrays.copyOfRange(stored, end - length, end);
    return own.contains(ByteBuffer.wrap(stored))
            || notes.open(header, message, zone, "a message of a group's member")
        ? message
        : kind.bare(message);
  }
}
