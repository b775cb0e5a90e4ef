package dev.pmesh.query.types;

import java.nio.ByteBuffer;
import java.sql.SQLException;

/** Converts the values of one type between PostgreSQL's text and binary formats. */
record Codec(Encoder encoder, Decoder decoder) {
  interface Encoder {
    byte[] toBinary(String text) throws SQLException;
  }

  interface Decoder {
    String toText(ByteBuffer binary) throws SQLException;
  }

  static byte[] remaining(ByteBuffer binary) {
    byte[] bytes = new byte[binary.remaining()];
    binary.get(bytes);
    return bytes;
  }
}
