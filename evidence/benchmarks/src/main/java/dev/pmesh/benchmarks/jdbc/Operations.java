package dev.pmesh.benchmarks.jdbc;

import static com.google.common.base.Verify.verify;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;

/** What is timed. Both sides run the same code, and check each answer. */
final class Operations {
  private static final int RANGE = 50;
  private static final int BATCH = 32;
  private static final byte[] PAYLOAD = new byte[Warehouse.PAYLOAD_BYTES];
  private static final String UPDATE = "UPDATE members SET payload = ? WHERE id = ?";
  private static final String INSERT = "INSERT INTO log (payload, id, n) VALUES (?, ?, 0)";
  private static final String UPSERT =
      "INSERT INTO members (payload, id, n) VALUES (?, ?, 0)"
          + " ON CONFLICT (id) DO UPDATE SET payload = excluded.payload";

  private Operations() {}

  interface Operation {
    void run(Connection connection, SplittableRandom random) throws SQLException;
  }

  static Map<String, Operation> all(int tables) {
    AtomicLong appended = new AtomicLong();
    Map<String, Operation> all = new LinkedHashMap<>();
    all.put("lookup", (c, random) -> lookup(c, random.nextInt(Warehouse.MEMBERS)));
    all.put("lookup-absent", (c, random) -> lookup(c, -1 - random.nextInt(Warehouse.MEMBERS)));
    all.put("update", (c, random) -> write(c, UPDATE, () -> random.nextInt(Warehouse.MEMBERS)));
    all.put("upsert", (c, random) -> write(c, UPSERT, () -> random.nextInt(Warehouse.MEMBERS)));
    all.put("insert", (c, random) -> write(c, INSERT, appended::incrementAndGet));
    all.put("update-batch", (c, random) -> batch(c, UPDATE, random));
    all.put("upsert-batch", (c, random) -> batch(c, UPSERT, random));
    all.put("batch-in-tx", Operations::batchInTransaction);
    for (int width : List.of(2, 20, 64, 130)) {
      String sql = join(width, tables, new SplittableRandom(width));
      all.put("join-" + width, (c, random) -> query(c, sql, width, random));
    }
    all.put("new-join-20", (c, random) -> query(c, join(20, tables, random), 20, random));
    // These come last, since a table that has had a delete is searched for tombstones ever after.
    AtomicLong deleted = new AtomicLong(Warehouse.MEMBERS);
    all.put(
        "upsert+delete",
        (c, random) -> {
          long id = deleted.incrementAndGet();
          write(c, UPSERT, () -> id);
          try (PreparedStatement delete = c.prepareStatement("DELETE FROM members WHERE id = ?")) {
            delete.setLong(1, id);
            verify(delete.executeUpdate() == 1);
          }
        });
    all.put("lookup-after", (c, random) -> lookup(c, random.nextInt(Warehouse.MEMBERS)));
    return all;
  }

  static String join(int width, int tables, SplittableRandom random) {
    return join(random.ints(0, tables).distinct().limit(width).toArray());
  }

  static String join(int[] chosen) {
    StringBuilder from = new StringBuilder(" FROM w" + chosen[0]);
    for (int i = 1; i < chosen.length; i++) {
      from.append(" JOIN w%1$d ON w%1$d.id = w%2$d.id".formatted(chosen[i], chosen[0]));
    }
    String columns =
        Arrays.stream(chosen).mapToObj(i -> "w" + i + ".n").collect(Collectors.joining(", "));
    return "SELECT " + columns + from + " WHERE w" + chosen[0] + ".id BETWEEN ? AND ?";
  }

  private static void lookup(Connection connection, int id) throws SQLException {
    try (PreparedStatement query =
        connection.prepareStatement("SELECT n, payload FROM members WHERE id = ?")) {
      query.setLong(1, id);
      try (ResultSet row = query.executeQuery()) {
        verify(row.next() == (id >= 0));
        verify(id < 0 || (row.getInt(1) == id && row.getBytes(2).length == PAYLOAD.length));
      }
    }
  }

  private static void write(Connection connection, String sql, LongSupplier id)
      throws SQLException {
    try (PreparedStatement write = connection.prepareStatement(sql)) {
      write.setBytes(1, PAYLOAD);
      write.setLong(2, id.getAsLong());
      verify(write.executeUpdate() == 1);
    }
  }

  private static void batch(Connection connection, String sql, SplittableRandom random)
      throws SQLException {
    try (PreparedStatement write = connection.prepareStatement(sql)) {
      // In key order, so that two batches cannot deadlock.
      for (int id : random.ints(BATCH, 0, Warehouse.MEMBERS).sorted().toArray()) {
        write.setBytes(1, PAYLOAD);
        write.setLong(2, id);
        write.addBatch();
      }
      verify(Arrays.stream(write.executeBatch()).sum() == BATCH);
    }
  }

  private static void batchInTransaction(Connection connection, SplittableRandom random)
      throws SQLException {
    connection.setAutoCommit(false);
    batch(connection, UPDATE, random);
    connection.commit();
  }

  private static void query(Connection connection, String sql, int width, SplittableRandom random)
      throws SQLException {
    int low = random.nextInt(Warehouse.ROWS - RANGE);
    long sum = 0;
    try (PreparedStatement query = connection.prepareStatement(sql)) {
      query.setLong(1, low);
      query.setLong(2, low + RANGE - 1L);
      for (ResultSet row = query.executeQuery(); row.next(); ) {
        for (int column = 1; column <= width; column++) {
          sum += row.getInt(column);
        }
      }
    }
    verify(sum == (long) width * RANGE * (2L * low + RANGE - 1) / 2);
  }
}
