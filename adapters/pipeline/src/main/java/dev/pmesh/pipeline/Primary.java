package dev.pmesh.pipeline;

import dev.pmesh.jdbc.internal.guard.plan.WriteSql;
import dev.pmesh.jdbc.internal.store.Database;
import dev.pmesh.jdbc.internal.store.Login;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.sql.SQLException;
import java.sql.SQLTimeoutException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The pipes to whichever server is the primary. The JDBC driver finds that, and shows how a session
 * is set up. Reads have pipes of their own, as each write waits for its commit. All runs on the
 * loop unless it says otherwise.
 */
final class Primary {
  private static final Logger log = LoggerFactory.getLogger(Primary.class);
  private static final int TICK_MILLIS = 100;
  private static final int IDLE_TICKS = 60_000 / TICK_MILLIS;
  private static final int MAX_MISSES = 3;
  private static final int REST_MILLIS = 10_000;

  /** Another schema or run, a standby, and a primary that has no lease. */
  private static final Set<String> DOUBTS = Set.of(Database.STALE, "25006", "57P03");

  /**
   * What the JDBC driver last found.
   *
   * @param standbys the other two of three copies, or none
   */
  record Route(
      InetSocketAddress server, Map<String, String> settings, List<InetSocketAddress> standbys) {}

  /** What the pipes ask of the JDBC side. */
  interface Source {
    /** This one blocks. It is given its last result, if there is one. */
    Login logIn(@Nullable Login last) throws SQLException;

    /** False if it must log in again before each new pipe. */
    default boolean routeLasts() {
      return true;
    }

    default void noteAbandonedCommit() {}

    /** It is 0 with no guard. */
    default long policyVersion() {
      return 0;
    }
  }

  /** For any thread. */
  final Text.Cache texts = new Text.Cache();

  private final Dialer dialer;
  private final Source source;
  private final Pipes reads;
  private final Pipes writes;
  private final Standbys standbys;
  private final List<Pipe> unrouted = new ArrayList<>();
  private @Nullable Route route;
  private boolean doubted = true;
  private boolean reached;
  private boolean looking;
  private boolean ticking;
  private boolean closed;
  private int misses;
  private long ticks;
  private long usedInTick;
  private volatile @Nullable Login login;
  private long policyVersion;
  private volatile boolean usable;

  Primary(Dialer dialer, Source source, int maxWaiting) {
    this.reads = new Pipes(this, Pipes.Size.READS, maxWaiting);
    this.writes = new Pipes(this, Pipes.Size.WRITES, maxWaiting);
    this.standbys = new Standbys(dialer);
    this.dialer = dialer;
    this.source = source;
    String obstacle = dialer.obstacle();
    usable = obstacle == null;
    if (obstacle != null) {
      log.warn("No statement is pipelined, since the data source sets {}", obstacle);
    }
  }

  /** On any thread: false while statements should take the pool. */
  boolean isUsable() {
    return usable;
  }

  /** See {@link Standbys#both}. */
  List<Pipe> standbys() {
    return standbys.both();
  }

  void send(Request request) {
    if (closed) {
      request.giveUp(Failures.closed());
      return;
    }
    (request.writes() ? writes : reads).send(request);
    usedInTick = ticks;
    if (!ticking) {
      ticking = true;
      Loop.runOnBeat(TICK_MILLIS, this::tick);
    }
  }

  /** For a query that others wait for, which therefore joins no queue. */
  void sendAhead(Request query) {
    if (!reads.trySendAhead(query)) {
      send(query);
    }
  }

  private void tick() {
    ticks++;
    long version = source.policyVersion();
    // A tightening waits for each write that was checked before it, and a check lasts a second.
    if (version != policyVersion || (version > 0 && ticks % 3 == 0 && writes.areStuck())) {
      policyVersion = version;
      writes.turnAway(new Request.Outdated());
    }
    long now = System.nanoTime();
    boolean reading = reads.tick(now);
    ticking = (writes.tick(now) || reading || ticks - usedInTick < IDLE_TICKS) && !closed;
    if (!ticking) {
      standbys.close();
      return;
    }
    if (route != null && usable && reached) {
      standbys.tick(route, now);
    }
    Loop.runOnBeat(TICK_MILLIS, this::tick);
  }

  /** Call with a statement's error, which may say that the pipes lead to a former primary. */
  void heed(SQLException error) {
    if (DOUBTS.contains(String.valueOf(error.getSQLState()))) {
      look();
    }
  }

  void open(Pipe pipe) {
    if (route == null || doubted || !source.routeLasts()) {
      unrouted.add(pipe);
      look();
    } else {
      pipe.open(dialer, route.server, route.settings, false);
    }
  }

  void answered() {
    reached = true;
    misses = 0;
  }

  void lost(Pipes from, Pipe pipe, Throwable cause) {
    if (from == writes && pipe.depth() > 0 && cause instanceof SQLTimeoutException) {
      source.noteAbandonedCommit();
    }
    doubted = true;
    // The pool would do no better with a server that is only slow, or gone.
    boolean unfit = !(cause instanceof SQLTimeoutException || cause instanceof ConnectException);
    if (!unrouted.remove(pipe) && !pipe.wasReady() && unfit && ++misses >= MAX_MISSES && usable) {
      log.warn("No statement is pipelined for now, since no pipe opens: {}", cause.toString());
      divert();
      Loop.runAfter(REST_MILLIS, () -> usable = true);
    }
  }

  private void divert() {
    usable = false;
    turnAway(new SQLException("no pipe can be opened", Request.UNSENT));
  }

  private void look() {
    if (!looking && !closed) {
      looking = true;
      Loop.ASIDE.execute(() -> Loop.run(find()));
    }
  }

  /** Blocks a thread of its own, and gives what the loop should then do. */
  private Runnable find() {
    try {
      Login found = source.logIn(login);
      login = found;
      Map<String, String> settings = new HashMap<>(found.settings());
      // A statement that waits for a lock holds up its pipe, so it soon goes to the pool instead.
      settings.put("lock_timeout", WriteSql.PATIENCE);
      List<InetSocketAddress> others = new ArrayList<>(dialer.servers());
      others.remove(found.server());
      Route next =
          new Route(
              found.server(),
              settings,
              dialer.followsKeepers() && others.size() == 2 ? others : List.of());
      return () -> take(next, found.obstacle());
    } catch (SQLException | RuntimeException e) {
      return () -> {
        looking = false;
        turnAway(
            new Request.Hopeless(
                e instanceof SQLException own
                    ? own
                    : new SQLException(e.getMessage(), "08001", e)));
      };
    }
  }

  private void take(Route next, @Nullable String obstacle) {
    looking = false;
    doubted = false;
    Route last = route;
    route = next;
    if (last != null && !last.server.equals(next.server)) {
      misses = 0;
      usable = true;
      reads.endUnless(unrouted::contains);
      writes.endUnless(unrouted::contains);
      Pipe promoted = obstacle == null ? standbys.release(next.server) : null;
      if (promoted != null) {
        promoted.promote(reads, dialer, next.server);
        reads.replaceAllBy(promoted);
        writes.openAheadOfNeed();
      }
    }
    if (obstacle != null) {
      log.warn("No statement is pipelined, since {}", obstacle);
      doubted = true;
      divert();
    }
    takeUnrouted().forEach(pipe -> pipe.open(dialer, next.server, next.settings, false));
  }

  private List<Pipe> takeUnrouted() {
    List<Pipe> all = List.copyOf(unrouted);
    unrouted.clear();
    return all;
  }

  private void turnAway(SQLException unsent) {
    takeUnrouted().forEach(pipe -> pipe.end(null));
    reads.turnAwayIfCutOff(unsent);
    writes.turnAwayIfCutOff(unsent);
  }

  void close() {
    closed = true;
    standbys.close();
    reads.endUnless(pipe -> false);
    writes.endUnless(pipe -> false);
    turnAway(new Request.Hopeless(Failures.closed()));
    dialer.close();
  }
}
