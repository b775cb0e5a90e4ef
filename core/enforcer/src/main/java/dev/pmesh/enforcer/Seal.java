package dev.pmesh.enforcer;

import dev.pmesh.policy.Label;
import dev.pmesh.policy.LabelFormatException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A label's bytes followed by a CRC-32C over them and the data. A label that was cut, or copied
 * onto other data, reads as damaged. It guards against mistakes; TLS guards against strangers.
 */
public final class Seal {
  public static final int CHECKSUM_BYTES = Integer.BYTES;

  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

  private Seal() {}

  /** Seals a label to the parts of a message. A null part differs from an empty one. */
  public static byte[] seal(Label label, byte[] @Nullable ... parts) {
    return seal(0, label, parts);
  }

  /** As {@link #seal(Label, byte[][])}, after so many bytes that are left for the caller. */
  public static byte[] seal(int start, Label label, byte[] @Nullable ... parts) {
    byte[] bytes = label.encode();
    int end = start + bytes.length;
    byte[] sealed = new byte[end + CHECKSUM_BYTES];
    System.arraycopy(bytes, 0, sealed, start, bytes.length);
    INT.set(sealed, end, checksum(sealed, start, end, parts));
    return sealed;
  }

  /**
   * The label of a seal.
   *
   * @throws LabelFormatException if the seal is damaged or belongs to other parts
   */
  public static Label open(byte[] sealed, byte[] @Nullable ... parts) {
    verify(0, sealed, parts);
    return Label.decode(sealed, 0, sealed.length - CHECKSUM_BYTES);
  }

  /**
   * Checks a seal that fills an array from an offset on, without decoding its label.
   *
   * @throws LabelFormatException if the seal is damaged or belongs to other parts
   */
  public static void verify(int start, byte[] sealed, byte[] @Nullable ... parts) {
    int end = sealed.length - CHECKSUM_BYTES;
    if (end <= start || (int) INT.get(sealed, end) != checksum(sealed, start, end, parts)) {
      throw new LabelFormatException("the label's checksum does not match the data");
    }
  }

  private static int checksum(byte[] label, int start, int end, byte[] @Nullable [] parts) {
    CRC32C crc = new CRC32C();
    crc.update(label, start, end - start);
    byte[] length = new byte[Integer.BYTES];
    for (byte[] part : parts) {
      INT.set(length, 0, part == null ? -1 : part.length);
      crc.update(length, 0, length.length);
      if (part != null) {
        crc.update(part, 0, part.length);
      }
    }
    return (int) crc.getValue();
  }
}
