package dev.pmesh.jdbc.internal.store;

import com.google.common.collect.MapMaker;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.spi.Registry;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.HolderClock;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * An enforcer's lease on knowing which server is each database's primary.
 *
 * <p>One value in the control plane has a random number for each slot, and a takeover changes the
 * number in its database's slot. A number that was read counts for one term from the earliest time
 * at which the roots can have given it, and a new primary waits longer than that. So one call
 * renews the lease for all databases. While the roots cannot be asked, a number counts for as long
 * as the enforcer's reserve covers it, and a new primary waits for that too.
 */
final class Takeovers {
  /** After this long, every guard has seen an announcement or has stopped. */
  static final Duration WAIT = Duration.ofMillis(4100);

  private static final long TERM_NANOS = TimeUnit.SECONDS.toNanos(4);

  /** An answer may be this old, so that all who poll one control node share a read of the roots. */
  private static final Duration MAX_AGE = Duration.ofMillis(250);

  private static final long POLL_MILLIS = 1500;
  private static final int IDLE_POLLS = 40;
  private static final long NOT_WANTED = -1;
  private static final String KEY = "sql/takeovers";
  private static final byte VERSION = 1;
  private static final int SLOTS = 64;
  private static final int BYTES = 1 + SLOTS * Long.BYTES;

  private static final ThreadFactory THREADS =
      new ThreadFactoryBuilder().setDaemon(true).setNameFormat("pmesh-takeovers-%d").build();
  private static final ScheduledExecutorService TIMER =
      Executors.newSingleThreadScheduledExecutor(THREADS);

  /** Polls overlap, so that one which hangs does not use up the term. */
  private static final ExecutorService POLLERS = Executors.newCachedThreadPool(THREADS);

  private static final Map<Registry, Takeovers> SHARED =
      new MapMaker().weakKeys().weakValues().makeMap();

  private final Registry registry;
  private final Map<String, Announced> announced = new ConcurrentHashMap<>();
  private volatile @Nullable Reading reading;

  /** The last version of the policy before which the roots may have been restored. */
  private volatile long policyVersion;

  /** No restore lies between that version and this one. */
  private long unbrokenUntil;

  private OptionalLong lastRestore = OptionalLong.empty();

  /** The version under which a number was asked for since the last poll, if one was. */
  private volatile long wantedIn = NOT_WANTED;

  private @Nullable Future<?> polls;
  private @Nullable RuntimeException failure;
  private int idlePolls;

  /** The last reading whose end a statement has met, and has had replaced before the next tick. */
  private @Nullable Reading hurried;

  /** A restore may bring back old numbers, so the version that followed it is added to them. */
  private record Reading(long sinceNanos, ByteBuffer numbers, long version, long restoredIn) {
    long number(int slot) {
      return numbers.getLong(slot) + restoredIn;
    }
  }

  private record Announced(String token, long nanos, BooleanSupplier heard) {}

  private Takeovers(Registry registry) {
    this.registry = registry;
  }

  static Takeovers of(Registry registry) {
    return SHARED.computeIfAbsent(registry, Takeovers::new);
  }

  /** Refuses unless the roots answer. All who ask one control node share its read. */
  static void requireRoots(Registry registry) {
    var unused = registry.get(KEY, MAX_AGE);
  }

  /** Where a database's number is. */
  static int slot(String database) {
    return 1 + Long.BYTES * Math.floorMod(database.hashCode(), SLOTS);
  }

  /**
   * Announces a claim on the mark with that token, and gives the time from which to wait. The token
   * changes before any run serves again, so one wait does for every later claim on it too.
   */
  long announceOnce(String database, String token) throws SQLException {
    Announced known = announced.get(database);
    if (known == null || !known.token.equals(token)) {
      BooleanSupplier heard = announce(registry, database);
      known = new Announced(token, System.nanoTime(), heard);
      announced.put(database, known);
    }
    return known.nanos;
  }

  /** Call after the wait that follows {@link #announceOnce}. */
  void requireHeard(String database) {
    if (!Objects.requireNonNull(announced.get(database)).heard.getAsBoolean()) {
      throw new RefusedException(
          RefusedException.Reason.NO_CONTROL,
          "a silent enforcer may use the former primary of "
              + database
              + " until its reserve ends");
    }
  }

  /** Has all guards of a database look at its mark again. See {@link Registry#announce}. */
  @CanIgnoreReturnValue
  static BooleanSupplier announce(Registry registry, String database) throws SQLException {
    changeNumber(registry, database);
    return registry.announce(KEY);
  }

  private static void changeNumber(Registry registry, String database) throws SQLException {
    int slot = slot(database);
    byte[] kept = registry.get(KEY).orElse(null);
    long before = numbers(kept).getLong(slot);
    // Another guard's change of this slot does as well.
    while (numbers(kept).getLong(slot) == before) {
      boolean anew = kept == null || registry.mayBeOutdated(KEY);
      byte[] next = numbers(kept).array().clone();
      byte[] random = new byte[anew ? BYTES - 1 : Long.BYTES];
      ThreadLocalRandom.current().nextBytes(random);
      System.arraycopy(random, 0, next, anew ? 1 : slot, random.length);
      if (anew
          ? registry.compareAndSet(KEY, kept, next)
          : registry.compareAndSetIfCurrent(KEY, kept, next)) {
        return;
      }
      kept = registry.get(KEY).orElse(null);
    }
  }

  /**
   * A slot's number, which changes whenever its databases' marks must be read again.
   *
   * @throws RefusedException if the lease has run out and cannot be renewed
   */
  long number(int slot, Policy held) {
    Reading known = current(held);
    return (known == null ? renewed() : known).number(slot);
  }

  /** Whether a slot is known to have this number now. It never waits. */
  boolean has(int slot, long number, Policy held) {
    Reading known = current(held);
    return known != null && known.number(slot) == number;
  }

  private @Nullable Reading current(Policy held) {
    // One test for both, so that the JIT has seen it pass before the first change of policy.
    if (wantedIn != held.version()) {
      want(held.version());
    }
    Reading known = reading;
    return known != null && isValid(known) ? known : null;
  }

  private boolean isValid(Reading known) {
    return registry.isReserved(KEY, known.sinceNanos)
        || HolderClock.nanos() - known.sinceNanos < TERM_NANOS;
  }

  private synchronized void want(long version) {
    if (version < policyVersion || version > unbrokenUntil) {
      advanceTo(version);
    }
    wantedIn = version;
    if (polls == null) {
      failure = null;
      polls = TIMER.scheduleWithFixedDelay(this::tick, 0, POLL_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  /**
   * A restore changes the registry's number for it, and skips versions. With neither sign the roots
   * are not asked: a whole fleet would ask at once, and each service would compile gRPC anew for a
   * call so unlike its own.
   */
  private void advanceTo(long version) {
    OptionalLong restore = registry.lastRestore();
    if (version != unbrokenUntil + 1 || restore.isEmpty() || !restore.equals(lastRestore)) {
      policyVersion = version;
    }
    unbrokenUntil = version;
    lastRestore = restore;
  }

  private synchronized Reading renewed() {
    want(policyVersion);
    Reading known;
    while ((known = reading) == null || !isValid(known)) {
      if (failure != null) {
        throw failure;
      }
      want(policyVersion);
      if (!Objects.equals(hurried, known)) {
        hurried = known;
        POLLERS.execute(this::poll);
      }
      try {
        wait(POLL_MILLIS);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new RefusedException(RefusedException.Reason.NO_CONTROL, "interrupted");
      }
    }
    return known;
  }

  private synchronized void tick() {
    idlePolls = wantedIn != NOT_WANTED ? 0 : idlePolls + 1;
    wantedIn = NOT_WANTED;
    if (idlePolls > IDLE_POLLS) {
      stop(null);
    } else if (needsPoll()) {
      POLLERS.execute(this::poll);
    }
  }

  /** A reading that the reserve covers is good until the next announcement. */
  private boolean needsPoll() {
    Reading last = reading;
    return last == null
        || last.version != policyVersion
        || !registry.isReserved(KEY, last.sinceNanos);
  }

  private void poll() {
    Reading last = reading;
    long version = policyVersion;
    long oldest = HolderClock.nanos() - MAX_AGE.toNanos();
    try {
      ByteBuffer numbers = numbers(registry.get(KEY, MAX_AGE).orElse(null));
      // A restore always ends in a new version of the policy.
      boolean restored = last != null && last.version != version && registry.mayBeOutdated(KEY);
      long restoredIn = restored ? version : last == null ? 0 : last.restoredIn;
      note(new Reading(oldest, numbers, version, restoredIn));
    } catch (SQLException e) {
      stop(new RefusedException(RefusedException.Reason.NO_CONTROL, e.toString()));
    } catch (RuntimeException e) {
      if (last == null || !registry.isReserved(KEY, last.sinceNanos)) {
        stop(e);
      }
    }
  }

  private synchronized void note(Reading fresh) {
    Reading last = reading;
    if (last == null || fresh.sinceNanos - last.sinceNanos > 0) {
      reading = fresh;
      notifyAll();
    }
  }

  /** The next statement starts the polls again. */
  private synchronized void stop(@Nullable RuntimeException cause) {
    if (polls != null) {
      polls.cancel(false);
      polls = null;
    }
    wantedIn = NOT_WANTED;
    failure = cause;
    notifyAll();
  }

  private static ByteBuffer numbers(byte @Nullable [] kept) throws SQLException {
    if (kept == null) {
      return ByteBuffer.allocate(BYTES).put(0, VERSION);
    }
    if (kept.length != BYTES || kept[0] != VERSION) {
      throw new SQLException("the list of takeovers has an unknown format", "55000");
    }
    return ByteBuffer.wrap(kept);
  }
}
