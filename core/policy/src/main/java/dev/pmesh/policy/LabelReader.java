package dev.pmesh.policy;

/** Reads one label, and accepts only the bytes that {@link LabelWriter} would write for it. */
final class LabelReader {
  private final byte[] in;
  private final int end;
  private int at;

  LabelReader(byte[] in, int offset, int length) {
    require(offset >= 0 && length >= 0 && length <= in.length - offset, "it is cut short");
    this.in = in;
    this.at = offset;
    this.end = offset + length;
  }

  Label read() {
    int header = nextByte();
    boolean bitmap = (header & LabelFormat.BITMAP) != 0;
    require(
        (header & ~(LabelFormat.BITMAP | LabelFormat.HAS_PURPOSES | LabelFormat.HAS_SUBJECTS))
            == LabelFormat.VERSION << 4,
        "its format version is unknown");
    long[] categories = bitmap ? bitmap() : list();
    Declared declared = (header & LabelFormat.HAS_PURPOSES) == 0 ? null : purposes();
    Label label =
        categories.length == 0 && declared == null ? Label.PUBLIC : new Label(categories, declared);
    if ((header & LabelFormat.HAS_SUBJECTS) != 0) {
      label = label.with(subjects());
      require(label.subjects != null, "its subjects should be left out");
    }
    require(at == end, "bytes follow its end");
    return label;
  }

  private Subjects subjects() {
    int first = nextByte();
    long[] named = null;
    if (first != LabelFormat.TOO_MANY) {
      require((first & ~LabelFormat.CROWD) <= Subjects.MAX_NAMED, "it names too many members");
      named = new long[first & ~LabelFormat.CROWD];
      for (int i = 0; i < named.length; i++) {
        named[i] = fixed(Long.BYTES);
        require(i == 0 || named[i - 1] < named[i], "its members are out of order");
      }
    }
    int[] screened = new int[number(Math.min(LabelFormat.MAX_PURPOSES, end - at))];
    for (int i = 0; i < screened.length; i++) {
      screened[i] = (int) fixed(Integer.BYTES);
      require(i == 0 || screened[i - 1] < screened[i], "its screening is out of order");
    }
    boolean crowd = (first & LabelFormat.CROWD) != 0;
    if (screened.length == 0) {
      require(!crowd, "its crowd has no screening");
      if (named == null) {
        return Subjects.UNKNOWN;
      }
      return first == 0 ? Subjects.NOBODY : Subjects.of(named, false, screened, 0);
    }
    require(first != 0, "it has a screening of nobody");
    long since = fixed(Integer.BYTES);
    if (screened.length == 1 && screened[0] == LabelFormat.NO_PURPOSE) {
      if (named == null && (int) since == Subjects.STRANGERS.sinceSeconds) {
        return Subjects.STRANGERS;
      } else if (since == 0 && (named == null || (crowd && named.length > 0))) {
        return Subjects.of(named, true, new int[0], 0);
      }
    }
    return Subjects.of(named, crowd, screened, since);
  }

  private long fixed(int bytes) {
    long value = 0;
    for (int i = 0; i < bytes; i++) {
      value = (value << Byte.SIZE) | nextByte();
    }
    return value;
  }

  private long[] list() {
    int count = number(LabelFormat.MAX_CATEGORIES);
    if (count == 0) {
      return Bits.NONE;
    }
    int id = number(LabelFormat.MAX_CATEGORIES - 1);
    require(!LabelFormat.usesBitmap(count, id + 1), "its list should be a bitmap");
    long[] words = new long[(id >>> 6) + 1];
    words[id >>> 6] = 1L << id;
    for (int i = 1; i < count; i++) {
      id -= number(id - 1) + 1;
      words[id >>> 6] |= 1L << id;
    }
    return words;
  }

  private long[] bitmap() {
    int bytes = number(LabelFormat.bitmapBytes(LabelFormat.MAX_CATEGORIES));
    require(bytes <= end - at, "it is cut short");
    require(bytes > 0 && in[at + bytes - 1] != 0, "its bitmap ends in zeros");
    long[] words = new long[(bytes + 7) >>> 3];
    for (int i = 0; i < bytes; i++) {
      words[i >>> 3] |= (in[at + i] & 0xFFL) << ((i & 7) * Byte.SIZE);
    }
    at += bytes;
    require(
        LabelFormat.usesBitmap(LabelFormat.count(words), Bits.limit(words)),
        "its bitmap should be a list");
    return words;
  }

  private Declared purposes() {
    String[] paths = new String[number(Math.min(LabelFormat.MAX_PURPOSES, end - at))];
    for (int i = 0; i < paths.length; i++) {
      char[] ids = new char[number(LabelFormat.MAX_PURPOSE_DEPTH)];
      require(ids.length > 0, "a purpose is empty");
      for (int depth = 0; depth < ids.length; depth++) {
        ids[depth] = (char) number(LabelFormat.MAX_PURPOSES - 1);
      }
      paths[i] = new String(ids);
      require(
          i == 0 || (paths[i - 1].compareTo(paths[i]) < 0 && !paths[i].startsWith(paths[i - 1])),
          "its purposes are out of order");
    }
    return new Declared(paths);
  }

  private int number(int max) {
    int next = nextByte();
    int value = next & 0x7F;
    for (int shift = 7; next >= 0x80; shift += 7) {
      next = nextByte();
      require(next != 0 && shift <= 14, "a number is too long");
      value |= (next & 0x7F) << shift;
    }
    require(value <= max, "a number is out of range");
    return value;
  }

  private int nextByte() {
    require(at < end, "it is cut short");
    return in[at++] & 0xFF;
  }

  private static void require(boolean condition, String otherwise) {
    if (!condition) {
      throw new LabelFormatException(otherwise);
    }
  }
}
