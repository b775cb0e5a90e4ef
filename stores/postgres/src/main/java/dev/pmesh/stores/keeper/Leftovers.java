package dev.pmesh.stores.keeper;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/**
 * The settings in a data folder that say whose log it takes, how much of it, and who confirms it.
 * They come with backups and go on to every copy, where only the keeper may decide that.
 */
final class Leftovers {
  private static final String FILE = "postgresql.auto.conf";
  private static final String SIGNAL = "recovery.signal";
  private static final String OF_RECOVERY = "recovery_target|restore_command|recovery_end_command";
  private static final String OF_REPLICATION =
      "primary_|synchronous_standby_names|recovery_min_apply_delay|promote_trigger_file|hot_standby\\b";

  private Leftovers() {}

  /** For a folder that was put there. PostgreSQL leaves the signal in one that keepers have run. */
  static void requireNoRecoveryIn(Path data) throws IOException {
    if (Files.exists(data.resolve(SIGNAL))
        && Files.readAllLines(data.resolve(FILE), ISO_8859_1).stream()
            .anyMatch(sets(OF_RECOVERY))) {
      throw new IOException(
          ("%s is in a point-in-time recovery. First finish that on a server with no keeper, or"
                  + " delete %s if it is over")
              .formatted(data, SIGNAL));
    }
  }

  static void removeFrom(Path data) throws IOException {
    Files.deleteIfExists(data.resolve(SIGNAL));
    Path file = data.resolve(FILE);
    List<String> lines = Files.readAllLines(file, ISO_8859_1);
    List<String> kept =
        lines.stream().filter(sets(OF_RECOVERY + "|" + OF_REPLICATION).negate()).toList();
    if (!kept.equals(lines)) {
      Files.write(file, kept, ISO_8859_1, WRITE, TRUNCATE_EXISTING, SYNC);
    }
  }

  private static Predicate<String> sets(String names) {
    return Pattern.compile("(?i)^\\s*(" + names + ")").asPredicate();
  }
}
