package dev.pmesh.checker;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;

/** Replays one history file, an entry at a time. */
final class HistoryReader {
  private final History into;
  private final List<String> names = new ArrayList<>();
  private final ByteBuffer body = ByteBuffer.allocate(Entry.MAX_BODY_BYTES);
  private long lastTime;

  private HistoryReader(History into) {
    this.into = into;
  }

  /**
   * Replays the file up to its first bad frame.
   *
   * @return false if entries were lost there, and not merely the one being written at a kill
   */
  static boolean replay(Path file, History into) throws IOException {
    try (var in =
        new DataInputStream(new BufferedInputStream(Files.newInputStream(file), 1 << 16))) {
      var reader = new HistoryReader(into);
      while (reader.readFrame(in)) {
        reader.dispatch();
      }
      return onlyZerosRemain(in);
    } catch (EOFException e) {
      // A writer makes room before it writes, so only its very first moment leaves a short file.
      return Files.size(file) == 0;
    }
  }

  private boolean readFrame(DataInputStream in) throws IOException {
    byte[] header = in.readNBytes(Entry.FRAME_BYTES);
    if (header.length < Entry.FRAME_BYTES) {
      if (Arrays.equals(header, new byte[header.length])) {
        return false;
      }
      throw new EOFException();
    }
    ByteBuffer frame = ByteBuffer.wrap(header);
    int length = Short.toUnsignedInt(frame.getShort());
    in.readFully(body.array(), 0, length);
    body.clear().limit(length);
    var crc = new CRC32C();
    crc.update(body.array(), 0, length);
    return length > 0 && frame.getInt() == (int) crc.getValue();
  }

  private static boolean onlyZerosRemain(InputStream in) throws IOException {
    for (byte[] rest = in.readNBytes(1 << 16); rest.length > 0; rest = in.readNBytes(1 << 16)) {
      if (!Arrays.equals(rest, new byte[rest.length])) {
        return false;
      }
    }
    return true;
  }

  private void dispatch() throws IOException {
    switch (Entry.of(body.get())) {
      case START -> {
        long format = number();
        if (format != Entry.FORMAT) {
          throw new IOException("the history has the unknown format " + format);
        }
      }
      case NAME -> names.add(text());
      case DELIVERED -> {
        String destination = name();
        Provenance payload = set();
        String reference = text();
        into.delivered(destination, payload, time(), time(), reference);
      }
      case BLOCKED -> {
        List<String> parties = new ArrayList<>();
        for (long count = number(); count > 0; count--) {
          parties.add(name());
        }
        Provenance touched = set();
        String auditId = text();
        String reference = text();
        into.blocked(parties, touched, auditId, time(), time(), reference);
      }
      case DECLASSIFIED -> {
        String declassifier = text();
        String service = text();
        String reference = text();
        into.declassified(declassifier, service, time(), time(), reference);
      }
      case DECLASSIFICATION_BLOCKED -> {
        String declassifier = text();
        String service = text();
        String auditId = text();
        String reference = text();
        into.declassificationBlocked(declassifier, service, auditId, time(), time(), reference);
      }
      case LABEL_SEEN -> into.labelSeen(name(), set(), set(), text());
      case ROW_WRITTEN -> into.rowWritten(name(), number(), set(), time());
      case ROW_READ -> into.rowRead(name(), number(), set(), time());
      case ACKNOWLEDGED -> into.acknowledged(name(), (int) number(), number());
      case CHOSE -> into.chose(number(), name(), number() == 1, time(), time());
      case REACHED -> into.reached(number(), name(), time(), time());
      case CONSUMED -> into.consumed(name(), (int) number(), number());
    }
  }

  private long number() {
    return Numbers.get(body);
  }

  private String name() {
    return names.get((int) number());
  }

  private Provenance set() {
    return Provenance.readFrom(body);
  }

  private String text() {
    byte[] bytes = new byte[(int) number()];
    body.get(bytes);
    return new String(bytes, StandardCharsets.UTF_8);
  }

  private long time() {
    long coded = number();
    lastTime += (coded >>> 1) ^ -(coded & 1);
    return lastTime;
  }
}
