package dev.pmesh.weaver.files;

import dev.pmesh.enforcer.exits.Exits;
import dev.pmesh.policy.Label;
import java.io.Closeable;
import java.io.File;
import java.io.FileInputStream;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A file in no listed place that a child reads by itself. It may be listed or moved later, so this
 * process keeps it open for as long as the child runs, and knows it under any name.
 */
final class HeldInput {
  private static final Map<HeldInput, LocalExit> READERS = new ConcurrentHashMap<>();

  private final Closeable file;

  /** Leads to the file, or after the child's end to the name that it had then. */
  private String path;

  private Label had = Label.PUBLIC;

  HeldInput(FileInputStream file) throws IOException {
    this.file = file;
    this.path = Contents.pathTo(file.getFD());
  }

  /** For one that is known only by its name, such as a named pipe. */
  HeldInput(File named) {
    this.file = () -> {};
    this.path = named.getPath();
  }

  /** Call {@link #release} once that child has ended. */
  void readBy(LocalExit child) {
    READERS.put(this, child);
  }

  /** The running children whose input is the file that this path leads to. */
  static List<LocalExit> readersOf(String other) {
    if (READERS.isEmpty()) {
      return List.of();
    }
    String key = Contents.key(other);
    return READERS.entrySet().stream()
        .filter(reader -> reader.getKey().key().equals(key))
        .map(Map.Entry::getValue)
        .toList();
  }

  private synchronized String key() {
    return Contents.key(path);
  }

  synchronized Label label() throws IOException {
    if (Contents.anyLabel()) {
      had = had.join(Contents.labelOf(path));
    }
    return had;
  }

  synchronized void release() {
    READERS.remove(this);
    try {
      Label unused = label();
      path = key();
      Exits.shut(file);
    } catch (IOException damaged) {
      // It stays open, so that whoever reads the output is told.
    }
  }
}
