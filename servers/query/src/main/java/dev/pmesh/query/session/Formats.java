package dev.pmesh.query.session;

import dev.pmesh.query.wire.Message;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/** Which values are binary: none of them, all as the one code says, or each as its own does. */
record Formats(List<Boolean> codes) {
  static final Formats TEXT = new Formats(List.of());

  static Formats read(Message message) throws SQLException {
    List<Boolean> codes = new ArrayList<>();
    for (int left = message.int16(); left > 0; left--) {
      codes.add(message.int16() == 1);
    }
    return new Formats(codes);
  }

  boolean isBinary(int index, int count) throws SQLException {
    if (codes.size() > 1 && codes.size() != count) {
      throw new SQLException(
          codes.size() + " formats were given for " + count + " values", "08P01");
    }
    return !codes.isEmpty() && codes.get(codes.size() == 1 ? 0 : index);
  }
}
