package dev.pmesh.protocol.internal.link;

import com.google.common.primitives.Longs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Optional;

/**
 * A file whose copies say nothing. It names its inode and when that last changed, which no program
 * can copy, and the machine's boot, which an image of the disk does not keep.
 */
public record Original(Path file) {
  private static final Path BOOT_ID = Path.of("/proc/sys/kernel/random/boot_id");

  /** Writing that time into the file changes it once more. */
  private static final long WRITING_MILLIS = 1000;

  private static final int ATTEMPTS = 5;

  /** Replaces what it says. */
  public void write(String text) throws IOException {
    int attempts = 0;
    do {
      Files.writeString(file, "\n");
      Files.writeString(file, place() + "\n" + changedMillis() + "\n" + text);
    } while (read().isEmpty() && ++attempts < ATTEMPTS);
  }

  /** Empty if it is missing or may be a copy, as also after a change of its owner or mode. */
  public Optional<String> read() throws IOException {
    try {
      String[] parts = Files.readString(file).split("\n", 3);
      Long written = parts.length == 3 ? Longs.tryParse(parts[1]) : null;
      return written != null
              && parts[0].equals(place())
              && Math.abs(changedMillis() - written) < WRITING_MILLIS
          ? Optional.of(parts[2])
          : Optional.empty();
    } catch (NoSuchFileException none) {
      return Optional.empty();
    }
  }

  private String place() throws IOException {
    String boot = Files.isReadable(BOOT_ID) ? Files.readAllLines(BOOT_ID).get(0) : "";
    return boot + " " + Files.getAttribute(file, "unix:ino");
  }

  private long changedMillis() throws IOException {
    return ((FileTime) Files.getAttribute(file, "unix:ctime")).toMillis();
  }
}
