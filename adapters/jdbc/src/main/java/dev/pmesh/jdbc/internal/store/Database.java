package dev.pmesh.jdbc.internal.store;

import com.google.common.collect.MapMaker;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.policy.Label;
import dev.pmesh.protocol.internal.link.Traces;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLTransientConnectionException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One database as all the connections of one guard see it. */
public final class Database implements AutoCloseable {
  /** The code with which a statement is stopped if its schema is out of date. */
  public static final String STALE = "PM001";

  private static final Logger log = LoggerFactory.getLogger(Database.class);
  private static final String STAMP = "SELECT pmesh.at(NULL)";
  private static final int TICK_SECONDS = 5;
  private static final int MAX_TICKS_SKIPPED = 10;
  private static final Duration CLOSING_PATIENCE = Duration.ofSeconds(2);

  /**
   * A shard cannot fail over twice within this, as the first primary must be rewound in between.
   */
  private static final Duration ONE_FAILOVER = Duration.ofSeconds(2);

  private final Control control;
  private final Takeovers takeovers;
  private final LastCommit lastCommit;
  private final Servers servers;
  private final SpareConnection spare;
  private final SpareConnection forTokens;
  private final SpareConnection forLease;
  private final ChoiceLabels choices = new ChoiceLabels();
  private final Stall stall = new Stall();
  private final ServerClock clock = new ServerClock();
  private final Map<Naming, List<OwedSearches.Owed>> renamed = new ConcurrentHashMap<>();
  private final Set<String> registeredViews = ConcurrentHashMap.newKeySet();
  private final Set<PGConnection> checked =
      Collections.newSetFromMap(new MapMaker().weakKeys().makeMap());
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          new ThreadFactoryBuilder().setDaemon(true).setNameFormat("pmesh-token").build());
  private final Future<?> ticks;
  private volatile @Nullable Known known;
  private volatile @Nullable Function<Current, Future<?>> renewer;
  private @Nullable Mark verifiedMark;
  private volatile String lastRemoval = "";
  private volatile boolean written;
  private volatile boolean verified;
  private int ticksSinceWrite = Integer.MAX_VALUE / 2;
  private int ticksToSkip;
  private boolean foundYoung;

  /**
   * A verified primary, and its schema.
   *
   * @param number what its slot of the {@link Takeovers} held before it was last verified
   * @param lease null unless keepers chose it
   */
  private record Known(
      Schema schema, String run, int slot, long number, @Nullable ReadLease lease) {
    Known with(Schema next, long nextNumber) {
      return new Known(next, run, slot, nextNumber, lease);
    }
  }

  /** What a statement may rely on, while the lease lasts if there is one. */
  public record Current(Schema schema, @Nullable ReadLease lease) {}

  public Database(DataSource primary, Gate gate) {
    this.control = Control.of(gate);
    this.takeovers = Takeovers.of(gate.registry());
    this.servers = new Servers(primary);
    this.spare = new SpareConnection(servers);
    this.forTokens = new SpareConnection(servers);
    this.forLease = new SpareConnection(servers);
    this.lastCommit = new LastCommit(gate.registry(), this::ping);
    long first = ThreadLocalRandom.current().nextLong(1000L * TICK_SECONDS);
    this.ticks =
        timer.scheduleWithFixedDelay(
            this::tick, first, 1000L * TICK_SECONDS, TimeUnit.MILLISECONDS);
  }

  /** Has a client that keeps connections open renew the lease when no statement does. */
  public void renewLeaseBy(Function<Current, Future<?>> client) {
    renewer = client;
  }

  private void ping() throws SQLException {
    Current now = current();
    Function<Current, Future<?>> client = renewer;
    if (client != null && now != null && now.lease != null && now.lease.hasRunOut()) {
      try {
        Uninterruptibles.getUninterruptibly(client.apply(now), ONE_FAILOVER);
      } catch (ExecutionException | TimeoutException e) {
        throw new SQLException("the primary gave no lease", e);
      }
    }
    requireCurrent(schema());
  }

  /** For callers whose own connection is in a transaction, or on a standby. */
  public Access spare() {
    return spare;
  }

  /** The same for a transaction behind a pooler, which may be told to run again. */
  public Access spareInPoolWith(Object caller) {
    return spare.inPoolWith(caller);
  }

  public Servers servers() {
    return servers;
  }

  public ChoiceLabels choices() {
    return choices;
  }

  public LastCommit lastCommit() {
    return lastCommit;
  }

  /** The last transaction that is known to have removed an erased member's tombstones. */
  public String lastRemoval() {
    return lastRemoval;
  }

  public void noteRemoval(String transaction) {
    lastRemoval = transaction;
  }

  public ServerClock clock() {
    return clock;
  }

  /** The schema as last seen. A statement finds out from its stamp if that is out of date. */
  public Schema schema() throws SQLException {
    Known now = known;
    return now != null ? now.schema : refresh(null);
  }

  /** Looks at the primary again, unless another thread has already replaced that schema. */
  public synchronized Schema refresh(@Nullable Schema outdated) throws SQLException {
    Known last = known;
    if (last != null && last.schema != outdated) {
      return last.schema;
    }
    for (int tried = 1; ; tried++) {
      // After a failover, the open one could lead to the old primary.
      if (tried > 1 || !servers.followsKeepers()) {
        spare.close();
        forLease.close();
      }
      try {
        Known fresh = spare.call(connection -> load(Access.on(connection), last));
        known = fresh;
        return fresh.schema;
      } catch (SQLException e) {
        if (!RestoreToken.REPLACED.equals(e.getSQLState())) {
          throw e;
        }
        servers.rotate();
        if (tried >= servers.count()) {
          throw e;
        }
      }
    }
  }

  /**
   * Call before each statement that reads or writes rows.
   *
   * @throws SQLException with the code {@link #STALE} if another server may have taken over
   */
  public void requireCurrent(Schema schema) throws SQLException {
    Known now = known;
    if (now == null
        || now.schema != schema
        || (number(now.slot) != now.number && !isStillPrimary(schema))) {
      throw new SQLException("the schema or the server changed", STALE);
    }
    if (now.lease != null && now.lease.hasRunOut()) {
      try {
        now.lease.renew(spare.orIfHeldUp(forLease), schema);
      } catch (SQLException e) {
        if (RestoreToken.REPLACED.equals(e.getSQLState())) {
          servers.rotate();
        }
        throw e;
      }
    }
  }

  /** Whether what this guard knows of the tables may outlast a failover. */
  public boolean hasKeepers() {
    Known now = known;
    return now != null && now.lease != null;
  }

  /** Null where {@link #requireCurrent} would fail, or wait for more than the lease. */
  public @Nullable Current current() {
    Known now = known;
    return now != null && takeovers.has(now.slot, now.number, control.policy().get())
        ? new Current(now.schema, now.lease)
        : null;
  }

  /**
   * Call before a connection to the primary is handed out. A machine that was rolled back with its
   * memory has the same stamp, but has broken the connections that were in use. So a new one must
   * find the newest token, or the next statement verifies the server again. Keepers do without.
   */
  public void check(Connection connection) throws SQLException {
    stall.watch(connection);
    Known now = known;
    if (now != null && now.lease == null && !findsToken(connection, now.schema)) {
      synchronized (this) {
        known = null;
      }
    }
  }

  private boolean findsToken(Connection connection, Schema schema) throws SQLException {
    try {
      // A pool below the guard lends the same one again and again.
      if (!checked.add(connection.unwrap(PGConnection.class))) {
        return true;
      }
      boolean autoCommit = connection.getAutoCommit();
      connection.setAutoCommit(true);
      try {
        return token(schema.database()).isFoundBy(Access.on(connection));
      } finally {
        connection.setAutoCommit(autoCommit);
      }
    } catch (RefusedException e) {
      // The connections that are in use go on.
      checked.remove(connection.unwrap(PGConnection.class));
      GuardRole.close(connection);
      throw new SQLTransientConnectionException(
          "a new connection needs the control plane", "08001", e);
    } catch (SQLException e) {
      log.debug("Could not look for the restore token", e);
      return false;
    }
  }

  private synchronized boolean isStillPrimary(Schema schema) throws SQLException {
    Known last = known;
    if (last == null || last.schema != schema) {
      return false;
    }
    long number = number(last.slot);
    boolean still = number == last.number || token(schema.database()).isHeldBy(last.run);
    known = still ? last.with(schema, number) : null;
    return still;
  }

  private long number(int slot) {
    return takeovers.number(slot, control.policy().get());
  }

  private RestoreToken token(String database) {
    return new RestoreToken(control, database, () -> new Witness(servers.standbys()));
  }

  /**
   * Call before a write and before its commit. It keeps the restore tokens coming.
   *
   * @throws SQLException if no standby would confirm it
   */
  public void noteWrite() throws SQLException {
    if (stall.isOn() && stall.isOn(server(schema().stamp()))) {
      throw new SQLException(
          "no standby confirms commits, so nothing was written: see 'pmesh status'", "53000");
    }
    if (!written) {
      written = true;
    }
  }

  /** Whether no standby has confirmed a commit for some time. */
  public boolean isStalled() {
    return stall.isOn();
  }

  /** False where {@link #noteWrite} may wait or fail. */
  public boolean tryNoteWrite() {
    if (!written) {
      written = true;
    }
    return !stall.isOn();
  }

  /**
   * Call when a caller has left its commit waiting on the server. Each such commit keeps a
   * connection, so no write begins until one is confirmed.
   */
  public void noteAbandonedCommit() {
    Known now = known;
    synchronized (timer) {
      if (now != null && !isClosed() && stall.begin(server(now.schema.stamp()))) {
        timer.execute(
            () -> {
              try {
                sitOutStall(now.schema);
              } catch (SQLException | RuntimeException e) {
                forTokens.close();
                log.debug("Could not wait for the standby", e);
              }
            });
      }
    }
  }

  private void sitOutStall(Schema schema) throws SQLException {
    stall.sitOut(forTokens, server(schema.stamp()), () -> !isClosed() && leadsTo(schema));
  }

  /** Has the table's high-water label cover a label that is about to be written. */
  public void raise(Access access, Schema schema, Table table, Label label) throws SQLException {
    // A statement that was planned for an outdated schema must leave no trace.
    access.run("SELECT pmesh.at(?)", schema.stamp());
    highWater(schema).raise(access, schema.stamp(), Map.of(table.key(), label));
    // A successor takes in only the raises that came before the lease on this server ended.
    requireCurrent(schema);
    table.covered(label);
  }

  public HighWater highWater(Schema of) {
    return new HighWater(control, of.database());
  }

  /** Commits a restore token now. */
  public void renewToken() throws SQLException {
    renewToken(-1);
  }

  public boolean isClosed() {
    return timer.isShutdown();
  }

  @Override
  public void close() {
    synchronized (timer) {
      if (!isClosed()) {
        ticks.cancel(false);
        timer.execute(this::leaveLastToken);
        timer.shutdown();
      }
    }
    spare.close();
    forLease.close();
    var unused = Uninterruptibles.awaitTerminationUninterruptibly(timer, CLOSING_PATIENCE);
  }

  /** Else no token would follow the writes of a short job, and their loss could go unnoticed. */
  private void leaveLastToken() {
    Known last = known;
    try {
      if (last != null
          && (written || ticksSinceWrite <= MAX_TICKS_SKIPPED)
          && leadsTo(last.schema)
          && makeToken(last.schema, -1)) {
        lastCommit.noteToken();
      }
    } catch (SQLException | RuntimeException e) {
      log.debug("Could not make a last restore token", e);
    } finally {
      forTokens.close();
      lastCommit.close();
    }
  }

  private Known load(Access access, @Nullable Known last) throws SQLException {
    Installation found = Installation.read(access);
    if (last != null
        && last.schema.stamp().equals(found.stamp())
        && !last.schema.fingerprints().areOutdated(access)) {
      return last;
    }
    // A change of the schema alone needs no word from the control plane.
    if (last != null && server(last.schema.stamp()).equals(server(found.stamp()))) {
      return last.with(schemaAt(found), last.number);
    }
    int slot = Takeovers.slot(found.name());
    long number = number(slot);
    lastCommit.meet(access, found.name());
    Mark mark =
        token(found.name())
            .verify(access, last != null && last.number == number ? verifiedMark : null);
    verifiedMark = mark;
    String run = mark.run();
    new HighWater(control, found.name()).requireMeanings(access);
    clock.forget();
    verified = true;
    Schema schema = schemaAt(found.at(epoch(access) + server(found.stamp())));
    ReadLease lease = Place.isKept(run) ? new ReadLease() : null;
    if (lease != null
        && last != null
        && last.run.equals(run)
        && last.number == number
        && epoch(last.schema.stamp()).equals(epoch(schema.stamp()))) {
      schema.inherit(last.schema);
    }
    if (lease != null
        && (last == null || last.lease == null || last.lease.endsWithin(ONE_FAILOVER.negated()))) {
      lease.begin(access, schema);
    }
    return new Known(schema, run, slot, number, lease);
  }

  private Schema schemaAt(Installation found) {
    String database = found.name();
    return new Schema(
        found,
        table -> renamed.computeIfAbsent(table, new OwedSearches(control, database)::meet),
        view -> {
          if (!registeredViews.contains(view)) {
            control.registry().raise(Traces.view(view), Label.PUBLIC);
            registeredViews.add(view);
          }
        });
  }

  /** Verifying may start a new epoch. The rest of the stamp must stay as it was verified. */
  private static String epoch(Access access) throws SQLException {
    return epoch(access.run(STAMP).get(0));
  }

  private static String epoch(String stamp) {
    return stamp.substring(0, stamp.indexOf('/'));
  }

  private static String server(String stamp) {
    return stamp.substring(stamp.indexOf('/'));
  }

  private boolean renewToken(int unlessWithinSeconds) throws SQLException {
    Schema schema = schema();
    // A new connection may lead to a former primary, where a commit would wait for ever.
    if (!leadsTo(schema)) {
      forTokens.close();
      schema = refresh(schema);
    }
    return makeToken(schema, unlessWithinSeconds);
  }

  private boolean leadsTo(Schema schema) throws SQLException {
    return server(forTokens.run(STAMP).get(0)).equals(server(schema.stamp()));
  }

  /** Whether it made one. If no standby confirms it, this returns only when that is over. */
  private boolean renewTokenOrStall() throws SQLException {
    try {
      return renewToken(TICK_SECONDS - 1);
    } catch (SQLException e) {
      if (Queries.OUTCOME_UNKNOWN.equals(e.getSQLState()) && !isClosed()) {
        sitOutStall(schema());
      }
      throw e;
    }
  }

  private boolean makeToken(Schema schema, int unlessWithinSeconds) throws SQLException {
    RestoreToken token = token(schema.database());
    return forTokens.call(connection -> token.renew(Access.on(connection), unlessWithinSeconds));
  }

  /** Of all the guards that write, one keeps making tokens, and the rest look in now and then. */
  private void tick() {
    spare.closeIfIdle();
    forLease.closeIfIdle();
    ticksSinceWrite = written ? 0 : ticksSinceWrite + 1;
    written = false;
    if (verified) {
      verified = false;
      foundYoung = false;
      ticksToSkip = 0;
    }
    try {
      if (ticksSinceWrite > MAX_TICKS_SKIPPED || --ticksToSkip > 0) {
        forTokens.close();
      } else if (renewTokenOrStall()) {
        foundYoung = false;
      } else if (!foundYoung) {
        // It may be this guard's own, from a takeover.
        foundYoung = true;
      } else {
        forTokens.close();
        ticksToSkip = ThreadLocalRandom.current().nextInt(MAX_TICKS_SKIPPED / 2, MAX_TICKS_SKIPPED);
      }
    } catch (SQLException | RuntimeException e) {
      forTokens.close();
      log.warn("Could not renew the restore token: {}", e.getMessage());
    }
  }
}
