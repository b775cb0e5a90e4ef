package dev.pmesh.stores.postgres;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** PostgreSQL's {@code postmaster.pid}, which keeps a second server off a data folder. */
final class LockFile {
  private static final Pattern HOLDER = Pattern.compile("\\A\\d+");
  private static final String NO_PROCESS = "" + Integer.MAX_VALUE;

  private LockFile() {}

  /**
   * PostgreSQL takes any process with a crashed server's number for that server. This strikes out
   * such a number. The file stays, as it also leads to the old server's surviving children.
   */
  static void forgetReusedNumber(Path data) throws IOException {
    Path file = data.resolve("postmaster.pid");
    try {
      Matcher holder = HOLDER.matcher(Files.readString(file, ISO_8859_1));
      if (holder.find() && isNoServerOf(holder.group(), data)) {
        Files.writeString(
            file, holder.replaceFirst(NO_PROCESS), ISO_8859_1, StandardOpenOption.WRITE);
      }
    } catch (NoSuchFileException unlocked) {
      // The last server stopped in order.
    }
  }

  /** The server that runs on a folder. */
  static Optional<ProcessHandle> holder(Path data) throws IOException {
    try {
      Matcher holder = HOLDER.matcher(Files.readString(data.resolve("postmaster.pid"), ISO_8859_1));
      return holder.find() && !isNoServerOf(holder.group(), data)
          ? ProcessHandle.of(Long.parseLong(holder.group()))
          : Optional.empty();
    } catch (NoSuchFileException stopped) {
      return Optional.empty();
    }
  }

  private static boolean isNoServerOf(String pid, Path data) {
    try {
      return !Files.isSameFile(Path.of("/proc", pid, "cwd"), data);
    } catch (NoSuchFileException gone) {
      return true;
    } catch (IOException foreign) {
      return false;
    }
  }
}
