package dev.pmesh.checker;

import java.util.List;

/** The kinds of entry in a history file, and the frame around each. Codes are positions. */
enum Entry {
  START,
  NAME,
  DELIVERED,
  BLOCKED,
  DECLASSIFIED,
  DECLASSIFICATION_BLOCKED,
  LABEL_SEEN,
  ROW_WRITTEN,
  ROW_READ,
  ACKNOWLEDGED,
  CONSUMED,
  CHOSE,
  REACHED;

  static final int FORMAT = 1;
  static final String SUFFIX = ".history";

  /** A frame is the body's length in two bytes, its CRC-32C, and the body. */
  static final int FRAME_BYTES = Short.BYTES + Integer.BYTES;

  static final int MAX_BODY_BYTES = 0xFFFF;

  private static final List<Entry> BY_CODE = List.of(values());

  static Entry of(int code) {
    return BY_CODE.get(code);
  }

  byte code() {
    return (byte) BY_CODE.indexOf(this);
  }
}
