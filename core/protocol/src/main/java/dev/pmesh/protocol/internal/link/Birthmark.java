package dev.pmesh.protocol.internal.link;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * Tells a store from a copy of it, which may be of any age. The mark is an empty file that is named
 * after its own inode. A restart, a new owner or a move within the file system keeps that number.
 */
public final class Birthmark {
  private static final String PREFIX = "inode-";

  private Birthmark() {}

  /** Marks a store as an original, if its file system has such numbers. */
  public static void put(Path store) throws IOException {
    for (Path old : marks(store)) {
      Files.delete(old);
    }
    if (hasInodes(store)) {
      Path mark = Files.write(store.resolve("mark"), new byte[0]);
      Files.move(mark, store.resolve(nameFor(mark)));
    }
  }

  /** False for a store with no mark, such as one of an earlier release. */
  public static boolean showsACopy(Path store) throws IOException {
    List<Path> marks = marks(store);
    return !marks.isEmpty() && !(hasInodes(store) && marks.get(0).endsWith(nameFor(marks.get(0))));
  }

  private static List<Path> marks(Path store) throws IOException {
    if (!Files.isDirectory(store)) {
      return List.of();
    }
    try (Stream<Path> files = Files.list(store)) {
      return files.filter(file -> file.toFile().getName().startsWith(PREFIX)).sorted().toList();
    }
  }

  private static boolean hasInodes(Path file) {
    return file.getFileSystem().supportedFileAttributeViews().contains("unix");
  }

  /** What tells this file from a copy of it. */
  public static String nameFor(Path mark) throws IOException {
    return PREFIX + Files.getAttribute(mark, "unix:ino");
  }
}
