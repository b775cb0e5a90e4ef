package dev.pmesh.stores.postgres;

import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.pmesh.stores.ProcessTrees;
import dev.pmesh.stores.Syncs;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.zip.CRC32C;

/**
 * Takes the first step of a crashed server's recovery in its place, which is to put its files on
 * disk. PostgreSQL would sync them one by one, or else the whole file system, and so wait for what
 * other programs have written. See journal/bugs/recovery-waits-for-neighbours.md.
 */
final class Recovery {
  // Offsets in ControlFileData, of PostgreSQL's pg_control.h.
  private static final int VERSION_AT = 8;
  private static final int STATE_AT = 16;

  /** By the file's version, for PostgreSQL 14 to 18. Any other takes the step itself. */
  private static final Map<Integer, Integer> CHECKSUM_AT = Map.of(1300, 288, 1700, 288, 1800, 292);

  /**
   * What a server notes that is stopped just after that step. The next recovers in full, and skips
   * only the step. The states of a crash have higher numbers.
   */
  private static final int SHUT_DOWN_IN_RECOVERY = 2;

  private Recovery() {}

  /** Does nothing unless the folder's last server crashed, and none of its processes is left. */
  static void begin(Path data) throws IOException {
    Path file = data.resolve("global/pg_control");
    if (!Files.exists(file)) {
      return;
    }
    byte[] found = Files.readAllBytes(file);
    byte[] sector = Arrays.copyOf(found, 512);
    ByteBuffer control = ByteBuffer.wrap(sector).order(ByteOrder.nativeOrder());
    Integer end = CHECKSUM_AT.get(control.getInt(VERSION_AT));
    if (end == null
        || control.getInt(end) != checksum(control, end)
        || control.getInt(STATE_AT) <= SHUT_DOWN_IN_RECOVERY
        || !ProcessTrees.postgresIn(data).isEmpty()) {
      return;
    }
    try (DirectoryStream<Path> drafts =
        Files.newDirectoryStream(data.resolve("pg_wal"), "xlogtemp.*")) {
      for (Path draft : drafts) {
        Files.delete(draft);
      }
    }
    Syncs.tree(data);
    if (ProcessTrees.postgresIn(data).isEmpty() && Arrays.equals(found, Files.readAllBytes(file))) {
      control.putInt(STATE_AT, SHUT_DOWN_IN_RECOVERY).putInt(end, checksum(control, end));
      // In place and within one sector, as the server writes it.
      Files.write(file, sector, WRITE, SYNC);
    }
  }

  private static int checksum(ByteBuffer control, int length) {
    CRC32C sum = new CRC32C();
    sum.update(control.slice(0, length));
    return (int) sum.getValue();
  }
}
