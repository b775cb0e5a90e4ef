package dev.pmesh.policy;

import java.util.Arrays;

/** Turns a label into its bytes. */
final class LabelWriter {
  private static final int MAX_NUMBER_BYTES = 3;

  private final byte[] out;
  private int size;

  private LabelWriter(int capacity) {
    out = new byte[capacity];
  }

  static byte[] write(Label label) {
    int count = LabelFormat.count(label.categories);
    boolean bitmap = LabelFormat.usesBitmap(count, label.limit);
    int bitmapBytes = LabelFormat.bitmapBytes(label.limit);
    Declared declared = label.declared;
    Subjects subjects = label.subjects;
    int numbers = 2 + (bitmap ? 0 : count) + (declared == null ? 0 : numbersIn(declared));
    var writer =
        new LabelWriter(
            numbers * MAX_NUMBER_BYTES
                + (bitmap ? bitmapBytes : 0)
                + (subjects == null ? 0 : bytesIn(subjects)));

    writer.number(
        (LabelFormat.VERSION << 4)
            | (bitmap ? LabelFormat.BITMAP : 0)
            | (subjects == null ? 0 : LabelFormat.HAS_SUBJECTS)
            | (declared == null ? 0 : LabelFormat.HAS_PURPOSES));
    if (bitmap) {
      writer.bitmap(label.categories, bitmapBytes);
    } else {
      writer.list(label.categories, count);
    }
    if (declared != null) {
      writer.purposes(declared);
    }
    if (subjects != null) {
      writer.subjects(subjects);
    }
    return Arrays.copyOf(writer.out, writer.size);
  }

  private static int bytesIn(Subjects subjects) {
    int named = subjects.named == null ? 0 : subjects.named.length;
    return 1
        + named * Long.BYTES
        + MAX_NUMBER_BYTES
        + (subjects.screened.length + 2) * Integer.BYTES;
  }

  private void subjects(Subjects subjects) {
    if (subjects.named == null || subjects.isUnknown()) {
      number(LabelFormat.TOO_MANY);
    } else {
      number(subjects.named.length | (subjects.crowd ? LabelFormat.CROWD : 0));
      for (long member : subjects.named) {
        fixed(member, Long.BYTES);
      }
    }
    int[] tags =
        subjects.isUnscreened() && subjects.hasMembers()
            ? new int[] {LabelFormat.NO_PURPOSE}
            : subjects.screened;
    number(tags.length);
    for (int tag : tags) {
      fixed(tag, Integer.BYTES);
    }
    if (tags.length > 0) {
      fixed(subjects.sinceSeconds, Integer.BYTES);
    }
  }

  private void fixed(long value, int bytes) {
    for (int i = bytes - 1; i >= 0; i--) {
      out[size++] = (byte) (value >>> (i * Byte.SIZE));
    }
  }

  private static int numbersIn(Declared declared) {
    int numbers = 1;
    for (String path : declared.paths) {
      numbers += 1 + path.length();
    }
    return numbers;
  }

  private void bitmap(long[] words, int bytes) {
    number(bytes);
    for (int i = 0; i < bytes; i++) {
      out[size++] = (byte) (words[i >>> 3] >>> ((i & 7) * Byte.SIZE));
    }
  }

  /** The highest id comes first, so that a reader can size its array at once. */
  private void list(long[] words, int count) {
    number(count);
    int previous = -1;
    for (int i = words.length - 1; i >= 0; i--) {
      for (long word = words[i]; word != 0; word ^= Long.highestOneBit(word)) {
        int id = i * Long.SIZE + Long.SIZE - 1 - Long.numberOfLeadingZeros(word);
        number(previous < 0 ? id : previous - id - 1);
        previous = id;
      }
    }
  }

  private void purposes(Declared declared) {
    number(declared.paths.length);
    for (String path : declared.paths) {
      number(path.length());
      for (int i = 0; i < path.length(); i++) {
        number(path.charAt(i));
      }
    }
  }

  private void number(int value) {
    int rest = value;
    while (rest >= 0x80) {
      out[size++] = (byte) (rest | 0x80);
      rest >>>= 7;
    }
    out[size++] = (byte) rest;
  }
}
