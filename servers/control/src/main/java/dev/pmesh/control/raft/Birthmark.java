package dev.pmesh.control.raft;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Tells a store from a copy of it, which may be of any age. The mark is an empty file that is named
 * after its own inode. A restart, a new owner or a move within the file system keeps that number.
 */
final class Birthmark {
  private static final String PREFIX = "inode-";

  private Birthmark() {}

  /** Marks a new store, if its file system has such numbers. */
  static void put(Path store) throws IOException {
    if (hasInodes(store)) {
      Path mark = Files.createFile(store.resolve("mark"));
      Files.move(mark, store.resolve(nameFor(mark)));
    }
  }

  /** False for a store with no mark, such as one of an earlier release. */
  static boolean showsACopy(Path store) throws IOException {
    for (Path file : RootDisk.list(store)) {
      if (file.toFile().getName().startsWith(PREFIX)) {
        return !hasInodes(file) || !file.endsWith(nameFor(file));
      }
    }
    return false;
  }

  private static boolean hasInodes(Path file) {
    return file.getFileSystem().supportedFileAttributeViews().contains("unix");
  }

  private static String nameFor(Path mark) throws IOException {
    return PREFIX + Files.getAttribute(mark, "unix:ino");
  }
}
