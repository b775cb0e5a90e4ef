package dev.pmesh.weaver.files;

import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.RefusedException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.Map;

/**
 * A file system tells how many names a file has, but not where they are. Any may be in a place that
 * is listed for less, so data goes only to a file with one.
 */
final class HardLinks {
  private HardLinks() {}

  /** Refuses a file with several names. The path may be a descriptor's. */
  static void requireNone(Gate gate, String file) {
    refuseIf(count(file) > 1, gate);
  }

  /** Also refuses an open file that has lost its own name, and has one other. */
  static void requireNoUnknownName(Gate gate, String file) {
    int names = count(file);
    // Counted again, as the one name may have gone meanwhile.
    refuseIf(names > 1 || (names == 1 && hasLostItsName(file) && count(file) > 0), gate);
  }

  private static void refuseIf(boolean linked, Gate gate) {
    if (linked) {
      throw gate.refusal(
          RefusedException.Reason.UNTRACEABLE,
          "the file has a hard link, which may be anywhere; write to a new file, and move that over it");
    }
  }

  /** A rename is no loss, as a descriptor follows it. */
  private static boolean hasLostItsName(String descriptor) {
    try {
      return descriptor.startsWith("/proc/")
          && Files.readSymbolicLink(Path.of(descriptor)).toString().endsWith(Contents.DELETED);
    } catch (IOException closed) {
      return false;
    }
  }

  /** The number of names of a regular file, and 0 for any other or none. */
  private static int count(String file) {
    try {
      Map<String, Object> found = Files.readAttributes(Path.of(file), "unix:nlink,isRegularFile");
      return Boolean.TRUE.equals(found.get("isRegularFile"))
              && found.get("nlink") instanceof Integer names
          ? names
          : 0;
    } catch (IOException | UnsupportedOperationException | InvalidPathException unknown) {
      return 0;
    }
  }
}
