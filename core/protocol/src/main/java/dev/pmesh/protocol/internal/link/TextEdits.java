package dev.pmesh.protocol.internal.link;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.wire.TextEdit;
import java.util.Arrays;
import java.util.Optional;
import java.util.zip.CRC32C;

/** A policy's text as an edit of an earlier one, both in UTF-8. */
public final class TextEdits {
  /** So many bytes from the middle of a changed span are looked for in the earlier text. */
  private static final int ANCHOR = 256;

  private static final int MOST_SPLITS = 6;

  /** No text that a policy may have is longer. */
  private static final long MOST_BYTES = 3L * Policy.MAX_TEXT_LENGTH;

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Span(byte[] bytes, int from, int to) {
    int length() {
      return to - from;
    }

    Span upTo(int end) {
      return new Span(bytes, from, end);
    }

    Span from(int start) {
      return new Span(bytes, start, to);
    }

    byte[] copy() {
      return Arrays.copyOfRange(bytes, from, to);
    }
  }

  private TextEdits() {}

  /** Empty unless the edit is much shorter than the text. */
  public static Optional<TextEdit> between(byte[] earlier, byte[] text) {
    TextEdit.Builder edit = TextEdit.newBuilder().setChecksum(checksum(text));
    addChanges(new Span(earlier, 0, earlier.length), new Span(text, 0, text.length), 0, edit);
    return Optional.of(edit.build()).filter(it -> it.getSerializedSize() < text.length / 64);
  }

  private static void addChanges(Span old, Span now, int splits, TextEdit.Builder edit) {
    int same = Arrays.mismatch(old.bytes, old.from, old.to, now.bytes, now.from, now.to);
    if (same < 0) {
      return;
    }
    int ending = sameEnding(old.from(old.from + same), now.from(now.from + same));
    Span gone = new Span(old.bytes, old.from + same, old.to - ending);
    Span come = new Span(now.bytes, now.from + same, now.to - ending);
    int middle = come.from + come.length() / 2;
    int found =
        splits < MOST_SPLITS && come.length() > 2 * ANCHOR
            ? Bytes.indexOf(gone.copy(), come.from(middle).upTo(middle + ANCHOR).copy())
            : -1;
    if (found < 0) {
      edit.addSplicesBuilder()
          .setFrom(gone.from)
          .setTo(gone.to)
          .setText(ByteString.copyFrom(come.bytes, come.from, come.length()));
    } else {
      addChanges(gone.upTo(gone.from + found), come.upTo(middle), splits + 1, edit);
      addChanges(gone.from(gone.from + found), come.from(middle), splits + 1, edit);
    }
  }

  private static int sameEnding(Span one, Span other) {
    int most = Math.min(one.length(), other.length());
    int same = 0;
    for (int step = 4_096; step > 0; step /= 16) {
      while (same + step <= most
          && Arrays.equals(
              one.bytes,
              one.to - same - step,
              one.to - same,
              other.bytes,
              other.to - same - step,
              other.to - same)) {
        same += step;
      }
    }
    return same;
  }

  /** Empty if the edit was made from another text, or is damaged. */
  public static Optional<byte[]> apply(byte[] earlier, TextEdit edit) {
    long length = earlier.length;
    int read = 0;
    for (TextEdit.Splice splice : edit.getSplicesList()) {
      if (splice.getFrom() < read || splice.getTo() < splice.getFrom()) {
        return Optional.empty();
      }
      read = splice.getTo();
      length += splice.getText().size() - (splice.getTo() - splice.getFrom());
    }
    if (read > earlier.length || length > MOST_BYTES) {
      return Optional.empty();
    }
    byte[] text = new byte[(int) length];
    int written = 0;
    read = 0;
    for (TextEdit.Splice splice : edit.getSplicesList()) {
      System.arraycopy(earlier, read, text, written, splice.getFrom() - read);
      written += splice.getFrom() - read;
      splice.getText().copyTo(text, written);
      written += splice.getText().size();
      read = splice.getTo();
    }
    System.arraycopy(earlier, read, text, written, earlier.length - read);
    return Optional.of(text).filter(all -> checksum(all) == edit.getChecksum());
  }

  private static int checksum(byte[] text) {
    CRC32C sum = new CRC32C();
    sum.update(text);
    return (int) sum.getValue();
  }
}
