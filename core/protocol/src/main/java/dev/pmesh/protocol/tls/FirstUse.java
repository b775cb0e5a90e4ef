package dev.pmesh.protocol.tls;

import dev.pmesh.protocol.internal.link.Original;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeParseException;

/**
 * A proof that no root of this name has served under its authority. Empty disks cannot tell a first
 * start from a second, after which enforcers of the first may still be at work. So the authority
 * puts this file beside the first credentials of each name, and the root deletes it before it
 * serves. A copy of it proves nothing.
 */
public record FirstUse(Path credentials) {
  /** A file system that goes back revives it, so it is believed only while the authority is new. */
  private static final Duration LIFE = Duration.ofHours(1);

  /** Gives the proof. */
  public void certify(Instant authorityMade) throws IOException {
    Instant end = authorityMade.plus(LIFE);
    if (Instant.now().isBefore(end)) {
      new Original(file()).write(end.toString());
    }
  }

  /** False also if the proof could not be spent. */
  public boolean isProved() throws IOException {
    try {
      return Files.isWritable(credentials)
          && new Original(file())
              .read()
              .map(Instant::parse)
              .filter(Instant.now()::isBefore)
              .isPresent();
    } catch (DateTimeParseException torn) {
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
