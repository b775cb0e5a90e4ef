package dev.pmesh.redis.internal;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.primitives.Bytes;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Where a key keeps its seal. A string has it before its value, so that GET and SET need no script.
 * A collection has it in a note, which is a second key. The script knows the same formats.
 */
public final class Stored {
  static final byte UNLABELLED = '?';

  private static final byte MAGIC = (byte) 0xF5;
  private static final byte FORMAT = 1;
  private static final int HEAD = 12;
  private static final int NOTE_HEAD = 6;
  private static final byte[] NOTE = "\0pmesh".getBytes(US_ASCII);

  private Stored() {}

  /**
   * The magic byte, the format, the sizes of seal and value, the value's CRC-32C, and those two.
   */
  static byte[] wrap(byte[] seal, byte[] value) {
    return ByteBuffer.allocate(HEAD + seal.length + value.length)
        .put(MAGIC)
        .put(FORMAT)
        .putShort((short) seal.length)
        .putInt(value.length)
        .putInt(checksum(value, 0))
        .put(seal)
        .put(value)
        .array();
  }

  /** Where a string's value starts. That is 0 if it has no seal, or was changed past the guard. */
  static int valueAt(byte[] stored) {
    if (stored.length < HEAD || !claimsSeal(stored) || stored[1] != FORMAT) {
      return 0;
    }
    ByteBuffer head = ByteBuffer.wrap(stored);
    int start = HEAD + Short.toUnsignedInt(head.getShort(2));
    // The script leaves 0 in a long value that it has changed.
    int sum = head.getInt(8);
    return start <= stored.length
            && head.getInt(4) == stored.length - start
            && (sum == 0 || sum == checksum(stored, start))
        ? start
        : 0;
  }

  /** Null if it has none, and empty if it is damaged. */
  static byte @Nullable [] seal(byte[] stored, int valueAt) {
    return valueAt > 0
        ? Arrays.copyOfRange(stored, HEAD, valueAt)
        : claimsSeal(stored) ? new byte[0] : null;
  }

  /** The same from a key's state, as the script gives it for one that is there. */
  public static byte @Nullable [] sealOfState(byte[] state) {
    return state[0] == UNLABELLED ? null : Arrays.copyOfRange(state, 1, state.length);
  }

  private static boolean claimsSeal(byte[] stored) {
    return stored.length > 0 && stored[0] == MAGIC;
  }

  private static int checksum(byte[] bytes, int from) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, from, bytes.length - from);
    return (int) crc.getValue();
  }

  public static boolean isNote(byte[] key) {
    return key.length >= NOTE.length
        && Arrays.equals(key, key.length - NOTE.length, key.length, NOTE, 0, NOTE.length);
  }

  static byte[] noteOf(byte[] key) {
    return Bytes.concat(key, NOTE);
  }

  /** A collection's state as the script would give it, from the reply to a GET of its note. */
  static byte[] stateOf(Object note, char type, long size) {
    if (size == 0) {
      return Key.NOTHING;
    }
    if (!(note instanceof byte[] bytes)) {
      return new byte[] {UNLABELLED};
    }
    byte[] head =
        ByteBuffer.allocate(NOTE_HEAD).put(FORMAT).put((byte) type).putInt((int) size).array();
    if (bytes.length < NOTE_HEAD || !Arrays.equals(bytes, 0, NOTE_HEAD, head, 0, NOTE_HEAD)) {
      return new byte[] {'!'};
    }
    byte[] state = Arrays.copyOfRange(bytes, NOTE_HEAD - 1, bytes.length);
    state[0] = '=';
    return state;
  }

  /** The key that a note belongs to. */
  public static byte[] ownerOf(byte[] note) {
    return Arrays.copyOf(note, note.length - NOTE.length);
  }
}
