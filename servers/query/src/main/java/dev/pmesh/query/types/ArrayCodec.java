package dev.pmesh.query.types;

import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Converts arrays of any number of dimensions, given the codec of their elements. */
record ArrayCodec(int elementOid, Codec element) {
  private static final int MAX_DIMENSIONS = 6;
  private static final Pattern LOWER_BOUND = Pattern.compile("\\G\\[(-?\\d+):-?\\d+]");
  private static final Pattern PART =
      Pattern.compile("[{}]|\"((?:[^\"\\\\]++|\\\\.)*+)\"|[^{},]+", Pattern.DOTALL);

  Codec codec() {
    return new Codec(this::toBinary, this::toText);
  }

  private byte[] toBinary(String text) throws SQLException {
    ByteArrayDataOutput elements = ByteStreams.newDataOutput();
    int[] lengths = new int[MAX_DIMENSIONS + 1];
    int depth = 0;
    int dimensions = 0;
    boolean nulls = false;
    for (Matcher part = PART.matcher(text).region(text.indexOf('{'), text.length());
        part.find(); ) {
      if (part.group().equals("{")) {
        lengths[depth++]++;
        lengths[depth] = 0;
      } else if (part.group().equals("}")) {
        depth--;
      } else {
        lengths[depth]++;
        dimensions = depth;
        nulls |= !write(part, elements);
      }
    }
    List<String> lowerBounds =
        LOWER_BOUND.matcher(text).results().map(bound -> bound.group(1)).toList();
    byte[] body = elements.toByteArray();
    ByteBuffer out = ByteBuffer.allocate(12 + 8 * dimensions + body.length);
    out.putInt(dimensions).putInt(nulls ? 1 : 0).putInt(elementOid);
    for (int i = 0; i < dimensions; i++) {
      out.putInt(lengths[i + 1])
          .putInt(lowerBounds.isEmpty() ? 1 : Integer.parseInt(lowerBounds.get(i)));
    }
    return out.put(body).array();
  }

  /** Writes an element, and says whether it has a value. */
  private boolean write(Matcher part, ByteArrayDataOutput out) throws SQLException {
    if (part.group().equals("NULL")) {
      out.writeInt(-1);
      return false;
    }
    String text =
        part.group(1) == null ? part.group() : part.group(1).replaceAll("(?s)\\\\(.)", "$1");
    byte[] binary = element.encoder().toBinary(text);
    out.writeInt(binary.length);
    out.write(binary);
    return true;
  }

  private String toText(ByteBuffer in) throws SQLException {
    int dimensions = in.getInt();
    in.getInt(); // Whether there are nulls.
    if (in.getInt() != elementOid || dimensions < 0 || dimensions > MAX_DIMENSIONS) {
      throw new IllegalArgumentException("not an array of this type");
    }
    List<Integer> lengths = new ArrayList<>();
    StringBuilder bounds = new StringBuilder();
    for (int i = 0; i < dimensions; i++) {
      int length = in.getInt();
      long lower = in.getInt();
      lengths.add(length);
      bounds.append('[').append(lower).append(':').append(lower + length - 1).append(']');
    }
    return dimensions == 0 || lengths.stream().anyMatch(n -> n <= 0)
        ? "{}"
        : bounds + "=" + read(in, lengths);
  }

  private String read(ByteBuffer in, List<Integer> lengths) throws SQLException {
    if (lengths.isEmpty()) {
      int size = in.getInt();
      if (size == -1) {
        return "NULL";
      }
      String text = element.decoder().toText(in.slice(in.position(), size));
      in.position(in.position() + size);
      return '"' + text.replace("\\", "\\\\").replace("\"", "\\\"") + '"';
    }
    StringJoiner items = new StringJoiner(",", "{", "}");
    for (int i = 0; i < lengths.get(0); i++) {
      items.add(read(in, lengths.subList(1, lengths.size())));
    }
    return items.toString();
  }
}
