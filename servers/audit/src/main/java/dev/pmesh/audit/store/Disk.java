package dev.pmesh.audit.store;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/** One folder of files, real or simulated. Only what was synced survives a loss of power. */
public interface Disk {
  /** The names of the files, in any order. */
  List<String> list() throws IOException;

  /** Opens a file, creating it if need be. Its name is durable on return. */
  File open(String name) throws IOException;

  /** Removes a file if it exists. */
  void delete(String name) throws IOException;

  /** False when new records would eat into the space that the node needs to keep running. */
  boolean hasRoom() throws IOException;

  /** An open file. Reads may run beside each other and beside a write. */
  interface File extends Closeable {
    long size() throws IOException;

    /** Returns {@code length} bytes, or fewer at the end of the file. */
    ByteBuffer read(long position, int length) throws IOException;

    /** As {@link #read}, but a bad sector gives no bytes, like any other damage. */
    default ByteBuffer readIfSound(long position, int length) {
      try {
        return read(position, length);
      } catch (IOException e) {
        return ByteBuffer.allocate(0);
      }
    }

    /** Writes all the bytes. After a failure, any part of them may be in the file. */
    void write(long position, ByteBuffer bytes) throws IOException;

    void truncate(long size) throws IOException;

    /** Makes every earlier write and truncation durable. */
    void sync() throws IOException;
  }
}
