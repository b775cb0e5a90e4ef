package dev.pmesh.stores.kafka.commit;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HashSet;
import java.util.Set;
import java.util.zip.CRC32C;
import org.apache.kafka.common.utils.Utils;

/**
 * One of the journal's two files. It is written over in place, because a sync that changes no
 * file's size does not wait for the file system's own journal.
 *
 * <p>The first block holds the format, the file's turn and a random salt. Frames follow, each on a
 * block boundary: a length, a CRC-32C of the salt and the entries, and a {@link Group}'s entries.
 * The salt tells the frames of this turn from what earlier turns left behind.
 */
final class JournalFile implements Closeable {
  private static final int FORMAT = 1;
  private static final int BLOCK = 4096;
  private static final int FRAME_HEAD = 2 * Integer.BYTES;
  private static final SecureRandom SALTS = new SecureRandom();

  private final Path path;
  private final Disk disk;
  private final FileChannel channel;
  private final ByteBuffer salt = ByteBuffer.allocate(Long.BYTES);
  private final Set<Path> unsynced = new HashSet<>();
  private long turn;
  private long end = BLOCK;

  JournalFile(Path path, Disk disk) throws IOException {
    this.path = path;
    this.disk = disk;
    this.channel = FileChannel.open(path, CREATE, READ, WRITE);
    ByteBuffer head = read(0, BLOCK);
    int format = head.getInt();
    if (format != FORMAT && format != 0) {
      channel.close();
      throw new IOException(
          path + " has format " + format + ": start the release that wrote it and stop it cleanly");
    }
    turn = head.getLong();
    salt.putLong(0, head.getLong());
  }

  /** A buffer to put entries in. */
  static ByteBuffer newFrame(int capacity) {
    return ByteBuffer.allocateDirect(wholeBlocks(capacity)).position(FRAME_HEAD);
  }

  /** Of two files, the one with the lower turn has the earlier entries. */
  long turn() {
    return turn;
  }

  long size() {
    return end;
  }

  /** Reads up to the first frame that is not whole, which nobody was told is durable. */
  void forEach(Group.Reader reader) throws IOException {
    long size = channel.size();
    for (long at = BLOCK; ; ) {
      ByteBuffer head = read(at, FRAME_HEAD);
      int length = head.getInt();
      if (length <= 0 || length > Math.min(Group.CAPACITY, size - at)) {
        return;
      }
      ByteBuffer entries = read(at + FRAME_HEAD, length);
      if (checksum(entries.duplicate()) != head.getInt()) {
        return;
      }
      Group.read(entries, reader);
      at += wholeBlocks(FRAME_HEAD + length);
    }
  }

  /** Writes and syncs a frame whose entries are for these segments, and empties the buffer. */
  void append(ByteBuffer frame, Set<Path> segments) throws IOException {
    int length = frame.position() - FRAME_HEAD;
    frame.putInt(0, length).putInt(Integer.BYTES, checksum(frame.slice(FRAME_HEAD, length)));
    // Whole blocks, or the kernel would first read what it is about to write over.
    frame.limit(wholeBlocks(frame.position())).rewind();
    write(frame, end);
    end += frame.limit();
    frame.clear().position(FRAME_HEAD);
    unsynced.addAll(segments);
  }

  /** Syncs the segments that have entries here, and then empties the file for a later turn. */
  void recycle(long nextTurn) throws IOException {
    for (Path segment : unsynced) {
      try {
        disk.sync(segment);
      } catch (NoSuchFileException movedOrDeleted) {
        // It was synced, and its entries were voided, before that happened.
      }
    }
    unsynced.clear();
    turn = nextTurn;
    salt.putLong(0, SALTS.nextLong());
    end = BLOCK;
    ByteBuffer head = ByteBuffer.allocate(BLOCK).putInt(FORMAT).putLong(turn);
    write(head.putLong(salt.getLong(0)).clear(), 0);
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  private void write(ByteBuffer bytes, long at) throws IOException {
    Utils.writeFully(channel.position(at), bytes);
    disk.force(path, channel, false);
  }

  /** What lies past the file's end reads as zeros. */
  private ByteBuffer read(long at, int length) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(length);
    Utils.readFully(channel, bytes, at);
    return bytes.clear();
  }

  private int checksum(ByteBuffer entries) {
    CRC32C crc = new CRC32C();
    crc.update(salt.array());
    crc.update(entries);
    return (int) crc.getValue();
  }

  private static int wholeBlocks(int bytes) {
    return (bytes + BLOCK - 1) / BLOCK * BLOCK;
  }
}
