package dev.pmesh.stores.kafka.commit;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;

/**
 * The entries that share one sync. An entry is a segment's name (a short length, then UTF-8), a
 * position in that file, a length and so many bytes. Position -1 voids the segment's earlier
 * entries.
 */
final class Group {
  static final int VOID = -1;
  static final int CAPACITY = 4 << 20;

  private static final int ENTRY_HEAD = Short.BYTES + 2 * Integer.BYTES;

  private final ByteBuffer frame = JournalFile.newFrame(CAPACITY);
  private final Set<Path> segments = new HashSet<>();
  private int entries;

  /** A segment file, with the name that entries give it. */
  static final class Segment {
    final Path file;
    private final byte[] name;

    Segment(Path file) {
      this.file = file;
      this.name = nameOf(file).getBytes(UTF_8);
    }
  }

  interface Reader {
    void entry(String segment, int position, ByteBuffer bytes) throws IOException;
  }

  /** The partition's folder and the file, so that a node's folder can be moved. */
  static String nameOf(Path segment) {
    return segment.subpath(segment.getNameCount() - 2, segment.getNameCount()).toString();
  }

  static void read(ByteBuffer entries, Reader reader) throws IOException {
    while (entries.hasRemaining()) {
      byte[] name = new byte[entries.getShort()];
      int position = entries.get(name).getInt();
      int length = entries.getInt();
      reader.entry(new String(name, UTF_8), position, entries.slice(entries.position(), length));
      entries.position(entries.position() + length);
    }
  }

  boolean hasRoomFor(Segment segment) {
    return frame.remaining() > ENTRY_HEAD + segment.name.length;
  }

  /** Takes as many of the bytes as fit, and says how many that was. */
  int add(Segment segment, int position, ByteBuffer bytes) {
    frame.putShort((short) segment.name.length).put(segment.name).putInt(position);
    int length = Math.min(bytes.remaining(), frame.remaining() - Integer.BYTES);
    frame.putInt(length).put(frame.position(), bytes, bytes.position(), length);
    frame.position(frame.position() + length);
    bytes.position(bytes.position() + length);
    segments.add(segment.file);
    entries++;
    return length;
  }

  int entries() {
    return entries;
  }

  /** Makes the entries durable, and leaves this group empty. */
  void moveTo(JournalFile file) throws IOException {
    file.append(frame, segments);
    segments.clear();
    entries = 0;
  }
}
