package dev.pmesh.local.keeper;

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
  private static final String OF_RECOVERY = "recovery_target|restore_command|recovery_end_command";
  private static final String OF_REPLICATION =
      "primary_|synchronous_standby_names|recovery_min_apply_delay|promote_trigger_file|hot_standby\\b";

  private Leftovers() {}

  static void removeFrom(Path data) throws IOException {
    Path file = data.resolve("postgresql.auto.conf");
    List<String> lines = Files.readAllLines(file, ISO_8859_1);
    if (Files.exists(data.resolve("recovery.signal"))
        && lines.stream().anyMatch(sets(OF_RECOVERY))) {
      throw new IOException(
          data + " is in a point-in-time recovery. First finish that on a server with no keeper");
    }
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
