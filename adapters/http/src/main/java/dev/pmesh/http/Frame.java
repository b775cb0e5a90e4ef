package dev.pmesh.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Preconditions;
import com.google.common.primitives.Bytes;
import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.FlowException;
import dev.pmesh.enforcer.Seal;
import dev.pmesh.enforcer.adapter.Link;
import dev.pmesh.policy.Label;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A piece of a streamed body between two enforcers, with a label of its own, since a zone can rise
 * after the headers have gone. On the wire: a kind byte, the length of the {@link Seal} in two
 * bytes and of the payload in four, the seal, and the payload.
 */
final class Frame {
  static final int MAX_PAYLOAD = 64 * 1024;

  /** A piece of the body. */
  private static final byte DATA = 1;

  /** The body is complete. Its length tells something too, so this has a label. */
  private static final byte END = 2;

  /** The body ends early. The payload is an audit id, or a refusal's reason. */
  private static final byte BLOCKED = 3;

  private static final byte REFUSED = 4;
  private static final int FIXED_BYTES = 7;
  private static final int MAX_SEAL = 0xFFFF;

  private final byte kind;
  private final byte[] seal;
  private final byte[] payload;

  private Frame(byte kind, byte[] seal, byte[] payload) {
    this.kind = kind;
    this.seal = seal;
    this.payload = payload;
  }

  /** The bytes of as many frames as the data needs. */
  static byte[] data(Label label, ByteBuffer data) {
    byte[][] frames = new byte[(data.remaining() + MAX_PAYLOAD - 1) / MAX_PAYLOAD][];
    for (int i = 0; i < frames.length; i++) {
      byte[] payload = new byte[Math.min(MAX_PAYLOAD, data.remaining())];
      data.get(payload);
      frames[i] = encode(DATA, label, payload);
    }
    return frames.length == 1 ? frames[0] : Bytes.concat(frames);
  }

  static byte[] end(Label label) {
    return encode(END, label, new byte[0]);
  }

  static byte[] stop(FlowException outcome) {
    byte kind = outcome instanceof BlockedException ? BLOCKED : REFUSED;
    return encode(kind, Label.PUBLIC, Link.token(outcome).getBytes(UTF_8));
  }

  private static byte[] encode(byte kind, Label label, byte[] payload) {
    byte[] seal = Seal.seal(label, new byte[] {kind}, payload);
    Preconditions.checkArgument(seal.length <= MAX_SEAL, "the label is over 64 KB long");
    return ByteBuffer.allocate(FIXED_BYTES + seal.length + payload.length)
        .put(kind)
        .putShort((short) seal.length)
        .putInt(payload.length)
        .put(seal)
        .put(payload)
        .array();
  }

  /**
   * The frame's label.
   *
   * @throws LabelFormatException if the frame is damaged
   */
  Label label() {
    return Seal.open(seal, new byte[] {kind}, payload);
  }

  /** The outcome with which the sender gave up, if this frame says that it did. */
  @Nullable FlowException outcome() {
    if (kind != BLOCKED && kind != REFUSED) {
      return null;
    }
    String token = new String(payload, UTF_8);
    return kind == BLOCKED ? Link.outcome(token, null) : Link.outcome(null, token);
  }

  boolean last() {
    return kind != DATA;
  }

  byte[] payload() {
    return payload;
  }

  /** Puts frames together from bytes that arrive in any pieces. It holds at most one frame. */
  static final class Reader {
    private final ByteBuffer fixed = ByteBuffer.allocate(FIXED_BYTES);
    private ByteBuffer seal = ByteBuffer.allocate(0);
    private @Nullable ByteBuffer payload;

    /**
     * Consumes bytes up to the end of the next frame, and gives null if they run out first. Bytes
     * that cannot start a frame give one whose label is damaged.
     */
    @Nullable Frame next(ByteBuffer bytes) {
      if (!fill(fixed, bytes)) {
        return null;
      }
      byte kind = fixed.get(0);
      if (payload == null) {
        int length = fixed.getInt(3);
        if (kind < DATA || kind > REFUSED || length < 0 || length > MAX_PAYLOAD) {
          return new Frame(END, new byte[0], new byte[0]);
        }
        seal = ByteBuffer.allocate(Short.toUnsignedInt(fixed.getShort(1)));
        payload = ByteBuffer.allocate(length);
      }
      if (!fill(seal, bytes) || !fill(payload, bytes)) {
        return null;
      }
      Frame frame = new Frame(kind, seal.array(), payload.array());
      fixed.clear();
      payload = null;
      return frame;
    }

    private static boolean fill(ByteBuffer part, ByteBuffer bytes) {
      int count = Math.min(part.remaining(), bytes.remaining());
      part.put(bytes.slice(bytes.position(), count));
      bytes.position(bytes.position() + count);
      return !part.hasRemaining();
    }
  }
}
