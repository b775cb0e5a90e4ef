package dev.pmesh.protocol.tls;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeParseException;

/**
 * A proof that no root of this name has served under its authority. Empty disks cannot tell a first
 * start from a second, after which enforcers of the first may still be at work. So the authority
 * puts this file beside the first credentials of each name, and the root deletes it before it
 * serves.
 */
public record FirstUse(Path credentials) {
  /** Copies of folders escape that count, so it is believed only while the authority is new. */
  private static final Duration LIFE = Duration.ofHours(1);

  /** Gives the proof. */
  public void certify(Instant authorityMade) throws IOException {
    Instant end = authorityMade.plus(LIFE);
    if (Instant.now().isBefore(end)) {
      Files.writeString(file(), end + "\n");
    }
  }

  /** False also if the proof could not be spent. */
  public boolean isProved() throws IOException {
    try {
      return Files.isWritable(credentials)
          && Instant.now().isBefore(Instant.parse(Files.readString(file()).strip()));
    } catch (NoSuchFileException | DateTimeParseException none) {
      return false;
    }
  }

  /** Deletes the proof, durably. */
  public void spend() throws IOException {
    if (Files.isWritable(credentials) && Files.deleteIfExists(file())) {
      try (FileChannel folder = FileChannel.open(credentials)) {
        folder.force(true);
      }
    }
  }

  private Path file() {
    return credentials.resolve("unused-until");
  }
}
