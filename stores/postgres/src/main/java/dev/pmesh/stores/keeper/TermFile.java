package dev.pmesh.stores.keeper;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.primitives.Longs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Objects;

/**
 * The newest term of which a data folder may have records. It lies in the folder, and so goes along
 * with a backup or a move, where the {@link Ledger} beside it may be another's.
 */
final class TermFile {
  private static final String NAME = "pmesh_term";
  private static final String VOTED = "voted";

  /** An argument that only a keeper starts the server with. */
  static final String KEPT = "--pmesh.kept=on";

  private TermFile() {}

  /**
   * Call before each start, which overwrites the server's note of its last arguments. One that ran
   * with no keeper has added records of no term, and nothing tells where they begin.
   */
  static void voidIfRunAlone(Path data) throws IOException {
    if (ranAlone(data)) {
      write(data, 0);
    }
  }

  static boolean ranAlone(Path data) throws IOException {
    Path lastStart = data.resolve("postmaster.opts");
    return Files.exists(lastStart) && !Files.readString(lastStart, ISO_8859_1).contains(KEPT);
  }

  /** Gives 0 if it is absent or torn. */
  static long read(Path data) throws IOException {
    return readNumber(data.resolve(NAME));
  }

  /** The last term in which the keeper of that folder voted, as far as its disk knows. */
  static long lastVote(Path dir) throws IOException {
    return readNumber(dir.resolve(VOTED));
  }

  static void noteVote(Path dir, long term) throws IOException {
    // In place, as terms only grow and a disk tears no single sector.
    Files.writeString(dir.resolve(VOTED), term + "\n", CREATE, WRITE, SYNC);
  }

  private static long readNumber(Path file) throws IOException {
    return Files.exists(file)
        ? Objects.requireNonNullElse(Longs.tryParse(Files.readString(file).strip()), 0L)
        : 0;
  }

  static void write(Path data, long term) throws IOException {
    if (read(data) != term) {
      Path file = data.resolve(NAME);
      Files.writeString(file, term + "\n", CREATE, TRUNCATE_EXISTING, WRITE, SYNC);
      // A rewind overwrites it, perhaps as another user. No third can enter the folder.
      Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-rw-rw-"));
    }
  }
}
