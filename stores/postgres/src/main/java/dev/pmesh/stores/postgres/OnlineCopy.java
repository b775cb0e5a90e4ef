package dev.pmesh.stores.postgres;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;

/** A base backup over SQL, for the embedded server, which comes without {@code pg_basebackup}. */
final class OnlineCopy {
  private static final String CHUNKS =
      """
      WITH RECURSIVE tree (path, folder, size) AS (
        SELECT '.', true, 0::bigint
        UNION ALL
        SELECT tree.path || '/' || entry, stat.isdir, stat.size
        FROM (SELECT * FROM tree WHERE folder OFFSET 0) tree,
          pg_ls_dir(tree.path, true, false) entry,
          pg_stat_file(tree.path || '/' || entry, true) stat
        WHERE stat.isdir IS NOT NULL)
      SELECT path, folder, position,
        CASE WHEN NOT folder THEN pg_read_binary_file(path, position, 1048576, true) END
      FROM tree, generate_series(0, size, 1048576) position
      WHERE path !~ '/(postmaster\\.|pg_internal\\.init|pg_dynshmem/|pg_stat_tmp/|pg_replslot/)'
        AND CASE WHEN ?::text IS NULL THEN folder OR path !~ '^\\./pg_wal/'
          ELSE path ~ '\\.history$' OR path COLLATE "C" BETWEEN ? AND ? END
      """;

  private OnlineCopy() {}

  static void take(Connection server, Path to) throws SQLException, IOException {
    boolean old = server.getMetaData().getDatabaseMajorVersion() < 15;
    String start = old ? "pg_start_backup('', true, false)" : "pg_backup_start('', true)";
    String stop = old ? "pg_stop_backup(false, false)" : "pg_backup_stop(false)";
    server.setAutoCommit(false);
    try (Statement control = server.createStatement();
        PreparedStatement chunks = server.prepareStatement(CHUNKS)) {
      // One byte on, because a position at a boundary counts as in the segment before.
      ResultSet started = control.executeQuery("SELECT pg_walfile_name(" + start + " + 1)");
      started.next();
      String firstLog = "./pg_wal/" + started.getString(1);
      for (int i = 1; i <= 3; i++) {
        chunks.setString(i, null);
      }
      copy(chunks, to);
      ResultSet stopped = control.executeQuery("SELECT pg_walfile_name(lsn), * FROM " + stop);
      stopped.next();
      Files.writeString(to.resolve("backup_label"), stopped.getString("labelfile"));
      chunks.setString(1, "logs");
      chunks.setString(2, firstLog);
      chunks.setString(3, "./pg_wal/" + stopped.getString(1));
      copy(chunks, to);
    }
    Programs.run(List.of("chmod", "-R", "go=", to.toString()));
  }

  private static void copy(PreparedStatement chunks, Path to) throws SQLException, IOException {
    // A keeper has a small heap, and each megabyte comes as two of text.
    chunks.setFetchSize(2);
    try (ResultSet chunk = chunks.executeQuery()) {
      while (chunk.next()) {
        Path path = to.resolve(chunk.getString(1)).normalize();
        byte[] bytes = chunk.getBytes(4);
        if (chunk.getBoolean(2)) {
          Files.createDirectories(path);
        } else if (bytes != null) {
          try (FileChannel file = FileChannel.open(path, CREATE, WRITE)) {
            file.position(chunk.getLong(3));
            for (ByteBuffer rest = ByteBuffer.wrap(bytes); rest.hasRemaining(); ) {
              file.write(rest);
            }
          }
        }
      }
    }
  }
}
