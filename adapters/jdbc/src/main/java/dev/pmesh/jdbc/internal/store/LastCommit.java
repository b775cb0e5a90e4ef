package dev.pmesh.jdbc.internal.store;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import dev.pmesh.enforcer.spi.Registry;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.postgresql.replication.LogSequenceNumber;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a guard the witness of its own commits to three copies, which the keepers' counts cover
 * only after a second. It speaks only if the database stops answering within that time, or comes
 * back without them, or if the roots are away. See journal/witness.md.
 */
public final class LastCommit {
  /** To be selected in a transaction that has written, as late as can be. */
  public static final String POSITION =
      "CASE WHEN pg_catalog.pg_current_xact_id_if_assigned() IS NOT NULL"
          + " THEN pg_catalog.pg_current_wal_insert_lsn() END";

  private static final Logger log = LoggerFactory.getLogger(LastCommit.class);
  private static final long LOOK_MILLIS = 500;

  /**
   * Keepers that are still there after so many looks have raised their counts, if the roots are.
   */
  private static final int COUNTED = 3;

  /** For the length of a reserve it tries at each look, to be heard before the copies are back. */
  private static final int EAGER_LOOKS = 200;

  private static final int RETRY_LOOKS = 20;

  private static final ThreadFactory THREADS =
      new ThreadFactoryBuilder().setDaemon(true).setNameFormat("pmesh-last-commit-%d").build();
  private static final ScheduledExecutorService TIMER =
      Executors.newSingleThreadScheduledExecutor(THREADS);
  private static final Executor CALLERS = Executors.newCachedThreadPool(THREADS);

  interface Step {
    void run() throws SQLException;
  }

  private final Registry registry;
  private final Step ping;
  private final Future<?> looks;
  private final AtomicReference<Reach> last = new AtomicReference<>(Reach.NONE);
  private final AtomicBoolean telling = new AtomicBoolean();
  private volatile String database = "";
  private volatile long term;
  private volatile Reach witnessed = Reach.NONE;
  private Reach seen = Reach.NONE;
  private int quietLooks;

  /**
   * @param ping fails unless the primary serves
   */
  LastCommit(Registry registry, Step ping) {
    this.registry = registry;
    this.ping = ping;
    this.looks =
        TIMER.scheduleWithFixedDelay(this::look, LOOK_MILLIS, LOOK_MILLIS, TimeUnit.MILLISECONDS);
  }

  /** Whether writes are to {@link #note} their position. */
  public boolean isWanted() {
    return term > 0;
  }

  /** Call once a commit is acknowledged, with what {@link #POSITION} gave. */
  public void note(@Nullable String position) {
    if (position != null) {
      last.accumulateAndGet(
          new Reach(term, LogSequenceNumber.valueOf(position).asLong()),
          (known, next) -> next.isPast(known) ? next : known);
    }
  }

  /** Makes each call a transaction, whose commit is noted if it has written. */
  public Access noting(Access plain) {
    return new Access() {
      @Override
      public <T> T call(Task<T> task) throws SQLException {
        return plain.call(
            idle -> {
              List<String> position = new ArrayList<>();
              T result =
                  Queries.inTransaction(
                      idle,
                      () -> {
                        T done = task.run(idle);
                        if (isWanted()) {
                          position.addAll(Access.on(idle).run("SELECT " + POSITION));
                        }
                        return done;
                      });
              position.forEach(LastCommit.this::note);
              return result;
            });
      }
    }.within(plain.timeoutSeconds());
  }

  /** Call before a server is verified. */
  void meet(Access primary, String name) throws SQLException {
    database = name;
    Reach own = requireNonNull(last.get());
    if (own.isLostBy(primary)) {
      own.record(registry, name);
    }
    term = Math.max(term, Reach.ofTerm(primary).term());
  }

  /** Call when a recorded token follows the last commit. */
  void noteToken() {
    witnessed = requireNonNull(last.get());
  }

  /** Leaves what only this guard knows with the control plane. */
  void close() {
    looks.cancel(false);
    Reach own = requireNonNull(last.get());
    if (own.isPast(witnessed)) {
      witness(own, () -> own.record(registry, database));
    }
  }

  private void look() {
    Reach own = requireNonNull(last.get());
    quietLooks = own.equals(seen) && own.isPast(witnessed) ? quietLooks + 1 : 0;
    seen = own;
    if (quietLooks == COUNTED) {
      CALLERS.execute(() -> witness(own, this::requireCounted));
    } else if (quietLooks > COUNTED
        && (quietLooks < EAGER_LOOKS || quietLooks % RETRY_LOOKS == 0)
        && telling.compareAndSet(false, true)) {
      CALLERS.execute(
          () -> {
            witness(own, () -> own.record(registry, database));
            telling.set(false);
          });
    }
  }

  private void requireCounted() throws SQLException {
    ping.run();
    Takeovers.requireRoots(registry);
  }

  private void witness(Reach own, Step proof) {
    try {
      proof.run();
      witnessed = own;
    } catch (SQLException | RuntimeException e) {
      log.debug("The last commit to {} has no other witness yet", database, e);
    }
  }
}
