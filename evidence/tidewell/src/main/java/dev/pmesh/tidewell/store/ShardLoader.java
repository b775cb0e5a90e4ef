package dev.pmesh.tidewell.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Throwables;
import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.pmesh.enforcer.spi.Registry;
import dev.pmesh.jdbc.Enrolment;
import dev.pmesh.jdbc.Loader;
import dev.pmesh.jdbc.Roles;
import dev.pmesh.jdbc.StoredLabel;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.audit.AuditEvent;
import dev.pmesh.tidewell.peer.LabelColumn;
import dev.pmesh.tidewell.plan.Plan;
import dev.pmesh.tidewell.plan.PolicyText;
import dev.pmesh.tidewell.traffic.Draws;
import dev.pmesh.tidewell.traffic.Population;
import dev.pmesh.tidewell.traffic.Seeds;
import dev.pmesh.tidewell.wire.Payloads;
import dev.pmesh.tidewell.wire.Truths;
import dev.pmesh.tidewell.workload.Workload;
import dev.pmesh.tidewell.workload.Workload.Table;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.copy.PGCopyOutputStream;
import org.roaringbitmap.RoaringBitmap;

/** Creates one shard's tables and fills them, as an operator would. */
public final class ShardLoader {
  private static final int TABLES_A_TRANSACTION = 200;
  private static final int TABLES_A_CONNECTION = 100;
  private static final int ROWS_A_SLICE = 200_000;
  private static final int ATTEMPTS = 4;
  private static final Duration FAILOVER = Duration.ofSeconds(3);
  private static final String NOT_ENROLLED =
      "SELECT ARRAY(SELECT name FROM unnest(?::text[]) name WHERE NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = name::regclass AND attname = '"
          + StoredLabel.COLUMN
          + "'))";
  private static final int CORES = Runtime.getRuntime().availableProcessors();

  private final Workload workload;
  private final Plan plan;
  private final int shard;
  private final @Nullable Admin admin;
  private final Population population;
  private final Truths truths;
  private final List<Table> tables = new ArrayList<>();

  /** What a load needs of the control plane. */
  public record Admin(Policy policy, Registry registry, Consumer<AuditEvent> audit) {}

  /** With no admin, the tables get no labels, or those of the peer. */
  public ShardLoader(Workload workload, Plan plan, int shard, @Nullable Admin admin) {
    this.workload = workload;
    this.plan = plan;
    this.shard = shard;
    this.admin = admin;
    this.population = new Population(workload);
    this.truths = new Truths(workload.rules());
    tables.addAll(workload.tables().values());
    if (shard < plan.warehouseShards()) {
      tables.addAll(workload.warehouse().tables());
    }
  }

  /**
   * Returns the number of rows loaded. On a starved machine the primary may change meanwhile, and
   * the load then goes on with what the new one lacks.
   *
   * @param rowsFile a {@link RowsFile}, or null to replay the schedule here
   */
  public long load(DataSource operator, @Nullable Path rowsFile) throws SQLException, IOException {
    Map<String, RoaringBitmap> needed =
        rowsFile == null
            ? NeededRows.of(workload, plan, shard)
            : RowsFile.read(rowsFile, workload, plan, shard);
    for (int attempt = 1; ; attempt++) {
      try {
        loadMissing(operator, needed);
        return needed.values().stream().mapToLong(RoaringBitmap::getLongCardinality).sum();
      } catch (SQLException e) {
        if (attempt == ATTEMPTS) {
          throw e;
        }
        System.err.println("loading shard " + shard + " again: " + Throwables.getRootCause(e));
        Uninterruptibles.sleepUninterruptibly(FAILOVER);
      }
    }
  }

  private void loadMissing(DataSource operator, Map<String, RoaringBitmap> needed)
      throws SQLException {
    try (Connection connection = operator.getConnection();
        Statement sql = connection.createStatement()) {
      List<String> services = new ArrayList<>(workload.services().keySet());
      services.add(PolicyText.ENGINE);
      Roles.admit(connection, services);
      if (admin != null) {
        Enrolment.enrol(connection, "tidewell-" + shard);
      }
      if (plan.options().peer()) {
        sql.execute(LabelColumn.CREATE_UNION);
      }
      int size = Ints.constrainToRange(tables.size() / CORES, 1, TABLES_A_TRANSACTION);
      inParallel(operator, Lists.partition(tables, size), this::create);
      Loader loader = admin == null ? null : announce(connection, admin);
      if (loader == null) {
        Roles.grantAll(connection);
      }
      inParallel(
          operator,
          dealOut(needed),
          (own, some) -> {
            if (loader != null) {
              loader.admit(own);
            }
            for (Slice slice : some) {
              if (!isLoaded(own, slice)) {
                copy(own, slice.table, slice.members);
              }
              if (slice.unloaded.decrementAndGet() == 0) {
                execute(own, "ANALYZE " + Sql.name(slice.table));
              }
            }
          });
      // One commit that waits makes all before it durable. A checkpoint would sync every table's
      // files one by one, which takes minutes for 25,000.
      sql.execute("COMMENT ON SCHEMA public IS 'loaded'");
    }
  }

  /** A slice is one statement, so its first row stands for all. */
  private static boolean isLoaded(Connection connection, Slice slice) throws SQLException {
    try (PreparedStatement query = connection.prepareStatement(Sql.select(slice.table))) {
      query.setLong(1, slice.members.first());
      return query.executeQuery().next();
    }
  }

  private Loader announce(Connection connection, Admin by) throws SQLException {
    Loader loader = new Loader(connection, by.registry, by.policy, "tidewell", by.audit);
    loader.raise(highWater(by.policy));
    return loader;
  }

  /** Some of a table's rows. All its slices share the count. */
  private record Slice(Table table, RoaringBitmap members, AtomicInteger unloaded) {}

  /** A large fleet's shard has few tables with millions of rows, so those are cut into slices. */
  private List<List<Slice>> dealOut(Map<String, RoaringBitmap> needed) {
    List<List<Slice>> groups = new ArrayList<>();
    List<Slice> small = new ArrayList<>();
    for (Table table : tables) {
      var unloaded = new AtomicInteger();
      RoaringBitmap rest = needed.getOrDefault(table.name(), new RoaringBitmap()).clone();
      while (!rest.isEmpty()) {
        var slice = new Slice(table, rest.limit(ROWS_A_SLICE), unloaded);
        rest.andNot(slice.members);
        unloaded.incrementAndGet();
        if (workload.tables().containsKey(table.name())) {
          groups.add(List.of(slice));
        } else {
          small.add(slice);
        }
      }
    }
    // Each table that a server process has met slows it down, so none meets many.
    groups.addAll(Lists.partition(small, Math.min(small.size() / CORES + 1, TABLES_A_CONNECTION)));
    return groups;
  }

  private interface Job<T> {
    void run(Connection connection, List<T> some) throws SQLException, IOException;
  }

  /** Gives each core a connection, since one server process needs minutes for 25,000 tables. */
  private static <T> void inParallel(DataSource operator, List<List<T>> groups, Job<T> job)
      throws SQLException {
    AtomicReference<Exception> failure = new AtomicReference<>();
    groups.parallelStream()
        .forEach(
            some -> {
              if (failure.get() != null) {
                return;
              }
              try (Connection connection = operator.getConnection()) {
                execute(connection, "SET synchronous_commit = off");
                job.run(connection, some);
              } catch (SQLException | IOException e) {
                failure.compareAndSet(null, e);
              }
            });
    Exception first = failure.get();
    if (first != null) {
      throw new SQLException("cannot load tables: " + Throwables.getRootCause(first), first);
    }
  }

  private void create(Connection connection, List<Table> some) throws SQLException {
    execute(connection, some.stream().map(Sql::create).collect(Collectors.joining(";")));
    if (plan.options().peer()) {
      execute(connection, some.stream().map(LabelColumn::add).collect(Collectors.joining(";")));
    }
    if (admin != null) {
      Enrolment.add(connection, notEnrolled(connection, some));
    }
  }

  private static List<String> notEnrolled(Connection connection, List<Table> some)
      throws SQLException {
    try (PreparedStatement query = connection.prepareStatement(NOT_ENROLLED)) {
      query.setObject(1, some.stream().map(Sql::name).toArray(String[]::new));
      ResultSet found = query.executeQuery();
      found.next();
      return List.of((String[]) found.getArray(1).getArray());
    }
  }

  private static void execute(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  /** What the tables would hold if every member's row were loaded. */
  private Map<String, Label> highWater(Policy policy) {
    Map<Workload.Origin, Label> byOrigin = new HashMap<>();
    Map<String, Label> labels = new HashMap<>();
    for (Table table : tables) {
      labels.put(
          table.name(),
          byOrigin.computeIfAbsent(table.origin(), o -> policy.label(population.allCategories(o))));
    }
    return labels;
  }

  private void copy(Connection connection, Table table, RoaringBitmap members)
      throws SQLException, IOException {
    Policy policy = admin == null ? null : admin.policy;
    boolean peer = plan.options().peer();
    String label = peer ? ", " + LabelColumn.NAME : policy == null ? "" : ", " + StoredLabel.COLUMN;
    String columns = "(id, payload, truth" + label + ")";
    String copy = "COPY " + Sql.name(table) + " " + columns + " FROM STDIN";
    long seed = Seeds.mix(workload.seed(), table.name());
    try (OutputStream out = new PGCopyOutputStream(connection.unwrap(PGConnection.class), copy)) {
      for (int member : members) {
        List<String> categories = population.categories(table.origin(), member);
        byte[] payload = Payloads.filler(Draws.bytes(table.size(), Seeds.mix(seed, member)));
        StringBuilder line = new StringBuilder().append(member).append("\t\\\\x");
        HexFormat.of().formatHex(line, payload);
        line.append('\t').append(truths.toBits(truths.of(categories)));
        if (policy != null) {
          line.append('\t').append(StoredLabel.text(policy.label(categories)));
        } else if (peer) {
          line.append('\t').append(LabelColumn.text(categories));
        }
        out.write(line.append('\n').toString().getBytes(UTF_8));
      }
    }
  }
}
