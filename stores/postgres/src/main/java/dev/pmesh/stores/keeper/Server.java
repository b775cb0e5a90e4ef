package dev.pmesh.stores.keeper;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pmesh.stores.Child;
import dev.pmesh.stores.Launch;
import dev.pmesh.stores.ProcessTrees;
import dev.pmesh.stores.postgres.PostgresNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.SocketTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLTimeoutException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A keeper's PostgreSQL process. It always starts as a standby, whatever it was before. */
final class Server {
  private static final Logger log = LoggerFactory.getLogger(Server.class);

  /** How often a standby looks for more log. */
  private static final int RETRY_MILLIS = 20;

  /** A server that takes longer over the keeper's own small queries hangs. */
  static final int HUNG_MILLIS = 5000;

  /** One that is cut off wakes every 5 s to connect, and even a hung one every 10 s for a timer. */
  private static final int IDLE_REPLAY_MILLIS = 7000;

  private static final int LOOK_MILLIS = 1000;
  private static final int SENDERS_MILLIS = 3000;

  private static final Pattern RECOVERY = Pattern.compile(": (startup|walreceiver)\\b");

  private static final String RECEIVED = "coalesce(pg_last_wal_receive_lsn() - '0/0', 0)";

  private static final String PROGRESS =
      """
      SELECT coalesce(pg_last_wal_receive_lsn() - '0/0', 0), pg_last_wal_replay_lsn() - '0/0',
        coalesce((SELECT received_tli FROM pg_stat_wal_receiver WHERE status = 'streaming'), 0),
        CASE WHEN pg_is_in_recovery() THEN pg_is_wal_replay_paused() END""";

  /** Whether the replay has found no more log. It costs by the number of sessions. */
  private static final String LACKS_LOG =
      """
      SELECT EXISTS (SELECT FROM pg_stat_activity WHERE backend_type = 'startup'
        AND wait_event = 'RecoveryRetrieveRetryInterval')""";

  /** A query on a standby can hold up its replay, and with it a promotion. */
  private static final String END_QUERIES =
      """
      SELECT count(pg_terminate_backend(pid)) FROM pg_stat_activity
      WHERE backend_type = 'client backend' AND xact_start < now() - interval '200 ms'""";

  /** One whose drop was cut short has that limit. */
  private static final String HAS_DATABASE =
      "SELECT EXISTS (SELECT FROM pg_database WHERE datname = 'pmesh'"
          + " AND datallowconn AND datconnlimit <> -2)";

  private final PostgresNode node;
  private final Path roleFile;
  private final String awaited;
  private final Wait unfed = new Wait();
  private volatile @Nullable Child process;
  private volatile @Nullable Connection session;
  private volatile @Nullable Connection forLease;
  private int patienceMillis = HUNG_MILLIS;
  private boolean paused;

  /** Whether its last run paused or ended by itself, as it does if its primary has outgrown it. */
  private boolean mayBeOutgrown;

  /**
   * How far a standby is.
   *
   * @param received 0 if it has not streamed since its start
   * @param timeline the one that it is streaming, or 0
   */
  record Progress(long received, long replayed, int timeline, boolean paused) {
    long end() {
      return Math.max(received, replayed);
    }
  }

  Server(PostgresNode node, List<String> standbys) {
    this.node = node;
    this.roleFile = node.dir().resolve("conf/role.conf");
    this.awaited = "ANY 1 (\"" + String.join("\", \"", standbys) + "\")";
    // Each flush costs all three servers wake-ups and packets, so many writers wait to share one.
    Map.of("commit_delay", "1000", "commit_siblings", "8")
        .forEach((name, value) -> node.set(name, node.settings().getOrDefault(name, value)));
    node.set("synchronous_standby_names", awaited)
        .set("wal_retrieve_retry_interval", RETRY_MILLIS + "ms")
        // A copy that is rewound or rebuilt needs the log from the last checkpoint on.
        .set("wal_keep_size", "2GB")
        // A standby takes over sooner than a crashed server recovers.
        .set("restart_after_crash", "off")
        // Guards use no such server that its keeper has not promoted.
        .set("pmesh.kept", "on")
        .set("include", roleFile.toString());
  }

  boolean wasStarted() {
    return process != null;
  }

  boolean hasDied() {
    Child started = process;
    return started != null && !started.alive();
  }

  /** Whether a signal has stopped it. Unlike a timeout, this never mistakes a busy server. */
  boolean isFrozen() {
    Child started = process;
    return started != null && isStopped(started.pid());
  }

  static boolean isStopped(long pid) {
    return procFile(pid, "stat").contains(") T ");
  }

  private static String procFile(long pid, String name) {
    try {
      return Files.readString(Path.of("/proc/" + pid + "/" + name), ISO_8859_1);
    } catch (IOException unknown) {
      return "";
    }
  }

  /** Whether a signal has stopped it, or one of the processes that fetch and replay its log. */
  private boolean isPartlyFrozen() {
    Child started = process;
    return isFrozen()
        || (started != null
            && started
                .handle()
                .children()
                .filter(child -> isStopped(child.pid()))
                .anyMatch(child -> RECOVERY.matcher(procFile(child.pid(), "cmdline")).find()));
  }

  /** For how long the process that replays has run, if it is asleep. Otherwise nothing. */
  private String sleepingReplay() {
    return Stream.ofNullable(process)
        .flatMap(started -> started.handle().children())
        .map(ProcessHandle::pid)
        .filter(pid -> procFile(pid, "cmdline").contains(": startup"))
        .filter(pid -> !procFile(pid, "stat").contains(") R "))
        .map(pid -> procFile(pid, "schedstat"))
        .collect(Collectors.joining());
  }

  /** Whether an error says only that the server, which still runs, gets no further. */
  boolean hangs(Exception error) {
    return wasStarted()
        && !hasDied()
        && (error instanceof SQLTimeoutException
            || error.getCause() instanceof SocketTimeoutException);
  }

  /**
   * The end of all that a hung standby has confirmed, which its memory knows whatever became of its
   * files. It is 0 if the server cannot tell. Call only before {@link #kill}.
   */
  long lastConfirmed() {
    Child started = Objects.requireNonNull(process);
    started.resume();
    close(session);
    FutureTask<Connection> login = new FutureTask<>(() -> impatient(node.control()));
    Keeper.spawn("login", login);
    try {
      session = Uninterruptibles.getUninterruptibly(login, Duration.ofMillis(HUNG_MILLIS));
      // With the same function, so that the next query needs no lock of a stopped process.
      long backend = Long.parseLong(query("SELECT pg_backend_pid(), " + RECEIVED));
      ProcessTrees.pauseAllBut(started.handle(), backend);
      return Long.parseLong(query("SELECT " + RECEIVED));
    } catch (SQLException | UncheckedIOException | ExecutionException | TimeoutException e) {
      log.warn("The server cannot tell what it has confirmed: {}", e.toString());
      return 0;
    }
  }

  /**
   * Wakes a frozen process that it waits for, and gives up on a replay that does not run at all.
   * One that is only slow may take as long as it needs.
   */
  private final class Wait {
    private long lookAt = Keeper.millis() + LOOK_MILLIS;
    private int frozenLooks;
    private int idleLooks;
    private String replay = "";

    void pause(long millis) throws SQLTimeoutException {
      LockSupport.parkNanos(millis * 1_000_000);
      if (Keeper.millis() >= lookAt) {
        lookAt = Keeper.millis() + LOOK_MILLIS;
        frozenLooks = isPartlyFrozen() ? frozenLooks + 1 : 0;
        Child started = process;
        if (started != null && frozenLooks * LOOK_MILLIS >= HUNG_MILLIS) {
          log.warn("A signal has stopped a process of the server, which now gets SIGCONT");
          started.resume();
          frozenLooks = 0;
        }
        String before = replay;
        replay = sleepingReplay();
        idleLooks = !replay.isEmpty() && replay.equals(before) ? idleLooks + 1 : 0;
        if (idleLooks * LOOK_MILLIS >= IDLE_REPLAY_MILLIS) {
          throw new SQLTimeoutException("its replay hangs");
        }
      }
    }
  }

  void start(Map<String, String> role) throws IOException {
    killOrphans();
    TermFile.voidIfRunAlone(node.data());
    Leftovers.removeFrom(node.data());
    Files.writeString(node.data().resolve("standby.signal"), "");
    writeRole(role);
    Launch launch = node.launch();
    if (mayBeOutgrown) {
      raiseCapacities();
    }
    // The command line outranks ALTER SYSTEM and every file.
    String pinned = "--synchronous_standby_names=" + awaited;
    Child started = Child.start(launch.with(pinned).with(TermFile.KEPT));
    // The keeper shuts it down in good order.
    started.detach();
    process = started;
  }

  private void raiseCapacities() throws IOException {
    try {
      node.raiseCapacities()
          .forEach((name, value) -> log.warn("{} is now {}, as on the primary", name, value));
    } catch (IllegalStateException | IllegalArgumentException e) {
      log.warn("Cannot compare its settings with the primary's: {}", e.getMessage());
    }
  }

  /** Throws if its replay has paused because a setting is lower than the primary's. */
  void requireCapacities(Progress now) throws IOException, SQLException {
    if (now.paused && !paused) {
      for (Map.Entry<String, Integer> needed : node.neededCapacities().entrySet()) {
        if (Integer.parseInt(query("SHOW " + needed.getKey())) < needed.getValue()) {
          paused = true;
          throw new IOException("the primary has a higher " + needed.getKey());
        }
      }
    }
    paused = now.paused;
  }

  /** Whether it takes connections yet. */
  boolean answers() {
    try {
      if (session == null) {
        session = impatient(node.control());
        // Now, so that a promotion does not wait for it.
        openForLease();
      }
      return true;
    } catch (SQLException notYet) {
      return false;
    }
  }

  private Connection impatient(Connection connection) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      connection.setNetworkTimeout(Runnable::run, patienceMillis);
      statement.execute("SET synchronous_commit = off; SET lock_timeout = 100");
      return connection;
    } catch (SQLException e) {
      connection.close();
      throw e;
    }
  }

  /** The database may have been dropped for a restore, and the server must then go on. */
  private void openForLease() throws SQLException {
    if ((forLease == null || forLease.isClosed()) && query(HAS_DATABASE).equals("t")) {
      try {
        forLease = impatient(node.admin());
      } catch (SQLException e) {
        if (query(HAS_DATABASE).equals("t")) {
          throw e;
        }
      }
    }
  }

  void kill() {
    Child started = process;
    if (started != null) {
      mayBeOutgrown = paused || (session == null && hasDied());
      started.kill();
    }
    forget();
  }

  /** Whether it shut down in good order. */
  @CanIgnoreReturnValue
  boolean stop(Duration grace) {
    Child started = process;
    if (started != null) {
      Keeper.spawn("senders", () -> endSenders(started));
      started.stop(grace);
    }
    forget();
    return started != null && started.exitCode() == 0;
  }

  /** A primary that stops waits for each standby that is connected, even for a silent one. */
  private static void endSenders(Child stopping) {
    for (Keeper.pause(SENDERS_MILLIS); stopping.alive(); Keeper.pause(LOOK_MILLIS)) {
      stopping
          .handle()
          .children()
          .filter(child -> procFile(child.pid(), "cmdline").contains(": walsender"))
          .forEach(ProcessHandle::destroy);
    }
  }

  /** Returns once every process of the server has been told of the new settings. */
  void assume(Map<String, String> role) throws IOException, SQLException {
    writeRole(role);
    // The second reload begins only when the first has been passed on to all.
    for (int i = 0; i < 2; i++) {
      String before = query("SELECT pg_conf_load_time()");
      query("SELECT pg_reload_conf()");
      awaitFalse("SELECT pg_conf_load_time() = '" + before + "'");
    }
  }

  /** Call again and again while a standby fetches nothing. It throws once its replay hangs. */
  void requireReplay() throws SQLException {
    unfed.pause(0);
  }

  /** Whether it was still at the last look. One that lacks log keeps looking for it. */
  boolean hasIdleReplay() {
    return unfed.idleLooks > 0;
  }

  /** Returns once it confirms nothing more to anybody. */
  void detach() throws IOException, SQLException {
    assume(Map.of());
    query(END_QUERIES);
    awaitFalse("SELECT EXISTS (SELECT FROM pg_stat_wal_receiver)");
  }

  /**
   * Has a standby that follows nobody look for more log only now and then, as it logs each look.
   */
  void rest() throws IOException, SQLException {
    assume(Map.of("wal_retrieve_retry_interval", "1min"));
  }

  Progress progress() throws SQLException {
    // Prepared, as it is asked forty times a second.
    try (PreparedStatement statement = session().prepareStatement(PROGRESS);
        ResultSet row = statement.executeQuery()) {
      row.next();
      return new Progress(row.getLong(1), row.getLong(2), row.getInt(3), row.getBoolean(4));
    }
  }

  /** Waits until a detached standby has replayed all that is on its disk. */
  Progress settle() throws SQLException {
    Progress last = progress();
    Wait wait = new Wait();
    for (int still = 0; still < 10; ) {
      wait.pause(RETRY_MILLIS);
      boolean starved = query(LACKS_LOG).equals("t");
      Progress now = progress();
      if (now.paused) {
        paused = true;
        throw new SQLTimeoutException("its replay is paused");
      }
      if (!starved) {
        requireStandby();
      }
      still = now.replayed != last.replayed ? 0 : still + (starved ? 1 : 0);
      last = now;
    }
    return last;
  }

  void requireStandby() throws SQLException {
    if (query("SELECT pg_is_in_recovery()").equals("f")) {
      throw new SQLException(
          "the server was promoted by hand, and only keepers may choose a primary");
    }
  }

  boolean isFollowed() throws SQLException {
    return query("SELECT EXISTS (SELECT FROM pg_stat_get_wal_senders())").equals("t");
  }

  /** See {@link Drain}. Afterwards the server is only fit to be killed. */
  boolean drain() throws SQLException {
    // On SIGTERM it turns new clients away, and waits for the keeper's own session.
    Objects.requireNonNull(process).handle().destroy();
    return new Drain(this::query).run();
  }

  void promote() throws SQLException {
    query("SELECT pg_promote(false)");
    awaitFalse("SELECT pg_is_in_recovery()");
  }

  /** From now until it ends, queries wait until a {@link Watchdog} gives up on them. */
  Tenure beginTenure() throws SQLException {
    patienceMillis = 0;
    for (Connection open : connections()) {
      open.setNetworkTimeout(Runnable::run, patienceMillis);
    }
    return new Tenure(Objects.requireNonNull(process));
  }

  private List<Connection> connections() {
    return Stream.concat(Stream.ofNullable(session), Stream.ofNullable(forLease)).toList();
  }

  /** One run of the server as the primary, for any thread. */
  final class Tenure {
    private final Child primary;

    private Tenure(Child primary) {
      this.primary = primary;
    }

    boolean lasts() {
      return primary.equals(process);
    }

    /** Its keeper sends no beats while a signal has stopped it. */
    void wake() {
      if (isStopped(primary.pid())) {
        primary.resume();
      }
    }

    void giveUp() {
      List<Connection> open = connections();
      try {
        for (int i = 0; i < open.size() && lasts(); i++) {
          open.get(i).abort(Runnable::run);
        }
      } catch (SQLException e) {
        log.warn("Could not cut the connection to a hung server", e);
      }
    }
  }

  /** Lets guards' statements run until a time, and gives the end of the log. */
  long extendLease(long untilMillis) throws SQLException {
    openForLease();
    if (forLease != null) {
      try (Statement statement = forLease.createStatement()) {
        statement.execute("SELECT setval(to_regclass('pmesh.lease'), " + untilMillis + ")");
      } catch (SQLException e) {
        // While a dump is being restored, the sequence is locked or gone, or the whole database.
        log.debug("Could not extend the lease", e);
      }
    }
    return Long.parseLong(query("SELECT pg_current_wal_flush_lsn() - '0/0'"));
  }

  /** Names the standbys that cannot vote, where {@code pmesh status} looks for them. */
  void report(List<String> unfit) throws SQLException {
    // The driver sends nothing if the name stays the same.
    session().setClientInfo("ApplicationName", "keeper misses: " + String.join(" and ", unfit));
  }

  private void awaitFalse(String sql) throws SQLException {
    Wait wait = new Wait();
    while (query(sql).equals("t")) {
      wait.pause(2);
    }
  }

  @CanIgnoreReturnValue
  private String query(String sql) throws SQLException {
    try (Statement statement = session().createStatement();
        ResultSet row = statement.executeQuery(sql)) {
      row.next();
      return String.valueOf(row.getString(1));
    }
  }

  private Connection session() throws SQLException {
    if (session == null) {
      throw new SQLException("the server is not up");
    }
    return session;
  }

  private void writeRole(Map<String, String> role) throws IOException {
    Path draft = Files.createDirectories(roleFile.getParent()).resolve("role.new");
    Files.move(Files.write(draft, PostgresNode.configuration(role)), roleFile, ATOMIC_MOVE);
  }

  private void forget() {
    process = null;
    paused = false;
    patienceMillis = HUNG_MILLIS;
    close(session);
    close(forLease);
    session = null;
    forLease = null;
  }

  static void close(@Nullable Connection last) {
    try {
      if (last != null) {
        last.close();
      }
    } catch (SQLException gone) {
      // Its server has ended.
    }
  }

  /** Ends what has outlived an earlier keeper or server. */
  void killOrphans() throws IOException {
    ProcessTrees.killAll(ProcessTrees.postgresIn(node.data()));
    // PostgreSQL takes a killed server for a running one until somebody has collected it.
    Files.deleteIfExists(node.data().resolve("postmaster.pid"));
  }
}
