package dev.pmesh.control.raft;

import com.google.common.collect.ImmutableList;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import dev.pmesh.control.ledger.Ledger;
import dev.pmesh.protocol.wire.ConsentState;
import dev.pmesh.protocol.wire.RootState;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * A {@link RootState} whose members' choices, if it is large, lie beside the message: in a mapped
 * file, or in a ledger's own memory. Protobuf would copy either to the heap.
 *
 * @param state without the two fields that the others hold
 */
public record StoredState(RootState state, List<ByteBuffer> choices, List<ByteBuffer> longClaims) {
  /** A smaller state is all in its message. */
  static final int LARGE_BYTES = 4 << 20;

  /** A tag and a number. */
  private static final int LONGEST_HEAD = 20;

  public static StoredState of(RootState whole) {
    if (whole.getSerializedSize() <= LARGE_BYTES || !whole.hasConsent()) {
      return new StoredState(whole, List.of(), List.of());
    }
    ConsentState consent = whole.getConsent();
    return new StoredState(
        rest(whole),
        consent.getChoices().asReadOnlyByteBufferList(),
        consent.getLongClaims().asReadOnlyByteBufferList());
  }

  private static RootState rest(RootState whole) {
    RootState.Builder rest = whole.toBuilder();
    rest.getConsentBuilder().clearChoices().clearLongClaims();
    return rest.build();
  }

  /** The same choices in a state that was made from this one, unless that begins anew. */
  public StoredState with(RootState next) {
    return next.getLineage() == state.getLineage()
        ? new StoredState(next, choices, longClaims)
        : of(next);
  }

  boolean isSplit() {
    return size(choices) + size(longClaims) > 0;
  }

  Ledger ledger() {
    return new Ledger(state, choices, longClaims);
  }

  /** A whole state's bytes, with no copy of its choices. */
  static ByteString body(RootState whole) {
    if (whole.getSerializedSize() <= LARGE_BYTES || !whole.hasConsent()) {
      return whole.toByteString();
    }
    ByteString choices = whole.getConsent().getChoices();
    ByteString claims = whole.getConsent().getLongClaims();
    List<ByteString> heads = heads(choices.size(), claims.size());
    return ByteString.copyFrom(
        List.of(rest(whole).toByteString(), heads.get(0), choices, heads.get(1), claims));
  }

  List<ByteBuffer> body() {
    var all = ImmutableList.<ByteBuffer>builder().add(ByteBuffer.wrap(state.toByteArray()));
    if (isSplit()) {
      List<ByteString> heads = heads(size(choices), size(longClaims));
      all.add(heads.get(0).asReadOnlyByteBuffer()).addAll(choices);
      all.add(heads.get(1).asReadOnlyByteBuffer()).addAll(longClaims);
    }
    return all.build();
  }

  /** What precedes the choices, and the claims. Protobuf merges a message that comes twice. */
  private static List<ByteString> heads(int choices, int claims) {
    ByteString first = head(ConsentState.CHOICES_FIELD_NUMBER, choices);
    ByteString second = head(ConsentState.LONG_CLAIMS_FIELD_NUMBER, claims);
    int both = first.size() + choices + second.size() + claims;
    return List.of(head(RootState.CONSENT_FIELD_NUMBER, both).concat(first), second);
  }

  private static ByteString head(int field, int length) {
    byte[] head = new byte[LONGEST_HEAD];
    CodedOutputStream out = CodedOutputStream.newInstance(head);
    try {
      out.writeTag(field, WireFormat.WIRETYPE_LENGTH_DELIMITED);
      out.writeUInt32NoTag(length);
    } catch (IOException e) {
      throw new AssertionError("the array has room", e);
    }
    return ByteString.copyFrom(head, 0, out.getTotalBytesWritten());
  }

  private static int size(List<ByteBuffer> buffers) {
    return buffers.stream().mapToInt(ByteBuffer::remaining).sum();
  }

  /** The choices stay in the body, which must have passed its checksum. */
  static StoredState parse(ByteBuffer body) throws IOException {
    RootState.Builder rest = RootState.newBuilder();
    List<ByteBuffer> choices = new ArrayList<>();
    List<ByteBuffer> claims = new ArrayList<>();
    for (Field field : fields(body)) {
      if (field.number != RootState.CONSENT_FIELD_NUMBER) {
        rest.mergeFrom(ByteString.copyFrom(field.whole));
        continue;
      }
      for (Field inner : fields(field.value)) {
        switch (inner.number) {
          case ConsentState.CHOICES_FIELD_NUMBER -> choices.add(inner.value);
          case ConsentState.LONG_CLAIMS_FIELD_NUMBER -> claims.add(inner.value);
          default -> rest.getConsentBuilder().mergeFrom(ByteString.copyFrom(inner.whole));
        }
      }
    }
    return new StoredState(rest.build(), choices, claims);
  }

  /** Only a field with a length has a value here. */
  private record Field(int number, ByteBuffer whole, ByteBuffer value) {}

  private static List<Field> fields(ByteBuffer message) throws IOException {
    List<Field> fields = new ArrayList<>();
    byte[] head = new byte[LONGEST_HEAD];
    for (int at = message.position(); at < message.limit(); ) {
      int known = Math.min(head.length, message.limit() - at);
      message.get(at, head, 0, known);
      CodedInputStream in = CodedInputStream.newInstance(head, 0, known);
      int tag = in.readTag();
      int length = 0;
      if (WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_LENGTH_DELIMITED) {
        length = in.readRawVarint32();
      } else {
        in.skipField(tag);
      }
      int start = at + in.getTotalBytesRead();
      if (length < 0 || length > message.limit() - start) {
        throw new IOException("a field of the state is cut short");
      }
      fields.add(
          new Field(
              WireFormat.getTagFieldNumber(tag),
              message.slice(at, start + length - at),
              message.slice(start, length)));
      at = start + length;
    }
    return fields;
  }
}
