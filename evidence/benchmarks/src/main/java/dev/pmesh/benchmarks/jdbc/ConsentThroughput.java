package dev.pmesh.benchmarks.jdbc;

import static com.google.common.base.Verify.verify;

import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.jdbc.GuardedDataSource;
import dev.pmesh.policy.Choice;
import dev.pmesh.protocol.tls.Role;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.SplittableRandom;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;

/**
 * What consent costs one guarded connection: reads while many have withdrawn and 100 more do each
 * second, and batches of 500 members' events. Argument: the millions who withdraw (6).
 */
public final class ConsentThroughput {
  private static final long TURN_NANOS = 1_500_000_000;
  private static final int SPAN = 100;
  private static final int BATCH = 500;
  private static final int CHOICES = 500_000;
  private static final String IN_SPAN = " FROM members WHERE id BETWEEN ? AND ?";
  private static final String UPSERT =
      "INSERT INTO log (id, n) VALUES (?, 1) ON CONFLICT (id) DO UPDATE SET n = excluded.n";

  private final SplittableRandom random = new SplittableRandom(1);
  private final Enforcer enforcer;
  private final Connection connection;

  private interface Task {
    void run() throws SQLException;
  }

  private ConsentThroughput(Enforcer enforcer, Connection connection) {
    this.enforcer = enforcer;
    this.connection = connection;
  }

  public static void main(String[] args) throws Exception {
    long withdrawn = 1_000_000 * (args.length > 0 ? Long.parseLong(args[0]) : 6);
    ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
    try (Warehouse warehouse = new Warehouse(0)) {
      warehouse.fill(true);
      try (Connection operator = warehouse.source(true, Role.OPERATOR).getConnection();
          Statement sql = operator.createStatement()) {
        sql.execute("CREATE INDEX ON members (n)");
      }
      Enforcer enforcer = warehouse.mesh.enforcer(Warehouse.SERVICE);
      try (GuardedDataSource source =
              new GuardedDataSource(enforcer, warehouse.source(true, Role.SERVICE));
          Connection connection = source.getConnection()) {
        ConsentThroughput bench = new ConsentThroughput(enforcer, connection);
        bench.time("upserts, no consent", BATCH, () -> bench.upsert(BATCH, false));
        warehouse.requireConsent("ads");
        bench.time("upserts, a zone for each entry", BATCH, () -> bench.upsert(BATCH, true));
        bench.time("upserts, a batch for each member", 1, () -> bench.upsert(1, true));

        warehouse.requireConsent("matchmaking");
        bench.read("none withdrawn", id -> true);
        for (long from = 0; from < withdrawn; from += CHOICES) {
          var choices = LongStream.range(from, from + CHOICES).mapToObj(ConsentThroughput::choice);
          warehouse.mesh.chooseAsync(choices.toList()).join();
        }
        AtomicLong next = new AtomicLong(withdrawn);
        var unused =
            timer.scheduleAtFixedRate(
                () -> warehouse.mesh.withdraw(3 * next.getAndIncrement(), "matchmaking"),
                0,
                10,
                TimeUnit.MILLISECONDS);
        bench.read(withdrawn + " withdrawn", id -> id % 3 != 0);
        System.out.println("withdrawals meanwhile: " + (next.get() - withdrawn));
      }
    } finally {
      timer.shutdownNow();
    }
  }

  private static Choice choice(long number) {
    return Choice.withdraw(String.valueOf(3 * number), "matchmaking");
  }

  private void read(String setting, LongPredicate consents) throws SQLException {
    time("lookups, " + setting, 1, () -> query("SELECT n FROM members WHERE id = ?", 1, consents));
    time("ranges, " + setting, 1, () -> query("SELECT n" + IN_SPAN, SPAN, consents));
    time("totals, " + setting, 1, () -> query("SELECT sum(n)" + IN_SPAN, SPAN, consents));
    String byValue = "SELECT sum(n)" + IN_SPAN.replace(" id ", " n ");
    time("totals by value, " + setting, 1, () -> query(byValue, SPAN, consents));
    long all = LongStream.range(0, Warehouse.MEMBERS).filter(consents).sum();
    time("whole totals, " + setting, 1, () -> total(all));
  }

  private void total(long expected) throws SQLException {
    try (PreparedStatement query = connection.prepareStatement("SELECT sum(n) FROM members")) {
      ResultSet row = query.executeQuery();
      verify(row.next() && row.getLong(1) == expected);
    }
  }

  private void query(String sql, int span, LongPredicate consents) throws SQLException {
    long low = 3L * random.nextInt((Warehouse.MEMBERS - SPAN) / 3) + 1;
    long sum = 0;
    try (PreparedStatement query = connection.prepareStatement(sql)) {
      query.setLong(1, low);
      if (span > 1) {
        query.setLong(2, low + span - 1);
      }
      for (ResultSet rows = query.executeQuery(); rows.next(); ) {
        sum += rows.getLong(1);
      }
    }
    verify(sum == LongStream.range(low, low + span).filter(consents).sum());
  }

  private void upsert(int size, boolean ofMembers) throws SQLException {
    try (PreparedStatement write = connection.prepareStatement(UPSERT)) {
      for (long member : random.longs(0, Warehouse.MEMBERS).distinct().limit(size).toArray()) {
        try (Scope entry = ofMembers ? Zone.current().subZone().bind() : null) {
          if (ofMembers) {
            Zone.current().join(enforcer.consent().of(member), "her event");
          }
          write.setLong(1, member);
          write.addBatch();
        }
      }
      verify(write.executeBatch().length == size);
    }
  }

  /** The first turn warms up. */
  private void time(String name, int each, Task task) throws SQLException {
    double rate = 0;
    for (int turn = 0; turn < 2; turn++) {
      long start = System.nanoTime();
      long done = 0;
      for (; System.nanoTime() - start < TURN_NANOS; done += each) {
        try (Scope zone = enforcer.enter("request")) {
          task.run();
        }
      }
      rate = done * 1e9 / (System.nanoTime() - start);
    }
    System.out.printf("%-40s %10.1f/s%n", name, rate);
  }
}
