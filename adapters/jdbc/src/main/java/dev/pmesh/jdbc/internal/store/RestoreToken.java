package dev.pmesh.jdbc.internal.store;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.spi.Registry;
import dev.pmesh.jdbc.internal.store.Mark.Token;
import dev.pmesh.jdbc.internal.store.Place.Commits;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which run of which server is a database's primary, and whether it may have lost commits,
 * and with them rises of its rows' labels.
 *
 * <p>A random token is committed to the primary often, and recorded in the control plane as part of
 * a {@link Mark}. Any other run first claims the mark, then waits until no guard can be using the
 * marked one, and is then judged.
 */
public final class RestoreToken {
  /** The code of the error about a server that another has replaced. */
  static final String REPLACED = "57P03";

  private static final Logger log = LoggerFactory.getLogger(RestoreToken.class);
  private static final int TRIES = 10;
  private static final Duration LOOK_EVERY = Duration.ofMillis(500);

  /** By then, a claim whose guards are alive has been settled. */
  private static final Duration ABANDONED = Takeovers.WAIT.multipliedBy(3);

  /** In whole seconds, as the server gives the age of a folder. */
  private static final String NOW = "SELECT pmesh.millis(date_trunc('second', clock_timestamp()))";

  private static final String COMMIT_LOCALLY =
      "SELECT set_config('synchronous_commit', 'local', true)"
          + " WHERE coalesce(current_setting('pmesh.term', true), '') = ''";

  /** Waits for the raises that are under way, and stops those that have yet to reach the server. */
  private static final String END_RAISES =
      "DO $$ BEGIN PERFORM pmesh.new_epoch(); LOCK pmesh.tables IN SHARE MODE; END $$";

  private final Control control;
  private final Registry registry;
  private final String database;
  private final String key;
  private final Supplier<Witness> witness;

  /** For an operator's connection, which has no standby to ask. */
  public RestoreToken(Control control, String database) {
    this(control, database, () -> Witness.NONE);
  }

  RestoreToken(Control control, String database, Supplier<Witness> witness) {
    this.control = control;
    this.registry = control.registry();
    this.database = database;
    this.key = "sql/" + database + "/token";
    this.witness = witness;
  }

  /**
   * Makes the database safe to read. If it may be incomplete, its rows lose their own labels.
   *
   * @return the run that is now the primary
   */
  @CanIgnoreReturnValue
  public String verify(Access access) throws SQLException {
    return verify(access, null).run();
  }

  /**
   * The same, but a failover among three copies also passes while the roots are away.
   *
   * @param verified what this gave last, unless a takeover has been announced since
   */
  Mark verify(Access access, @Nullable Mark verified) throws SQLException {
    try {
      Mark mark = settle(access);
      hearWriters(access, mark.run());
      return mark;
    } catch (RefusedException e) {
      if (verified != null && Place.isKept(verified.run())) {
        Place place = Place.read(access, verified);
        if (place.run().equals(verified.run()) && !place.wentBackSince(verified, access)) {
          return verified;
        }
      }
      throw e;
    }
  }

  private void hearWriters(Access access, String run) throws SQLException {
    if (lacksCommit(access, run)) {
      var unused = begin(access, Commits.IN_DOUBT);
      // Other guards may have yet to tell of the same loss, which must not undo a vouch.
      Reach.ofTerm(access).record(registry, database);
    }
  }

  /** Whether a guard has told of a commit that three copies came back without. */
  private boolean lacksCommit(Access access, String run) throws SQLException {
    return Place.isKept(run) && Reach.recorded(registry, database).isLostBy(access);
  }

  /** Whether a run that was verified is still the primary. */
  boolean isHeldBy(String run) throws SQLException {
    Mark mark = read();
    return mark != null && mark.isHeldBy(run) && !registry.mayBeOutdated(key);
  }

  /** Whether the server has the token that was recorded last. */
  boolean isFoundBy(Access access) throws SQLException {
    Mark mark = read();
    return mark != null && Place.read(access, mark).hasToken();
  }

  /**
   * Commits and records a token, unless there is one that is only so many seconds old.
   *
   * @return whether it made one
   */
  boolean renew(Access access, int unlessWithinSeconds) throws SQLException {
    Optional<Token> token = newToken(access, unlessWithinSeconds);
    return token.isPresent() && record(access, token.get());
  }

  /** Has guards notice the loss of what an operator has committed. A vouch that is due will too. */
  public void cover(Access access) throws SQLException {
    if (standing(access) == Standing.SOUND && !renew(access, -1)) {
      throw contended();
    }
  }

  private boolean record(Access access, Token token) throws SQLException {
    for (int i = 0; i < TRIES; i++) {
      Mark mark = settle(access);
      if (mark.token().id() >= token.id()
          || replace(mark, Mark.of(token, Place.read(access, mark), mark.former()))) {
        return true;
      }
    }
    return false;
  }

  /** What a guard would make of the server, short of looking into a crash. It changes nothing. */
  public Standing standing(Access access) throws SQLException {
    Mark last = read();
    return standing(last, Place.read(access, last));
  }

  /** The same, and whether its rows are or will be in doubt. */
  public Standing standing(Access access, List<DataSource> standbys) throws SQLException {
    Mark last = read();
    Place place = Place.read(access, last);
    Standing standing = standing(last, place);
    if (standing != Standing.SOUND) {
      return standing;
    }
    boolean unwitnessed =
        last != null
            && (judge(access, place, last, () -> new Witness(standbys)) == Commits.IN_DOUBT
                || lacksCommit(access, place.run()))
            && new HighWater(control, database).hasRowLabels(access);
    return unwitnessed || HighWater.isInDoubt(access) ? Standing.IN_DOUBT : Standing.SOUND;
  }

  /** Takes an operator's word that this is the primary, and on whether it lost commits. */
  public void vouch(Access access, boolean rolledBack) throws SQLException {
    Mark last = read();
    Place found = Place.read(access, last);
    if (standing(last, found) == Standing.FORGOTTEN) {
      // This comes first, so that a restore which undoes any of the rest is noticed.
      Mark begun = (last == null ? Mark.blank(found) : last).withVouchBegun();
      if (!replaceEvenIfOutdated(last, begun)) {
        throw contended();
      }
      inTransaction(access, own -> own.run(END_RAISES));
      new HighWater(control, database).registerAll(access);
      new OwedSearches(control, database).registerAll(access);
      boolean lost = rolledBack || (!begun.isBlank() && found.wentBackSince(begun, access));
      Token token = begin(access, lost ? Commits.MAY_BE_LOST : Commits.COMPLETE);
      long now = Long.parseLong(access.run(NOW).get(0));
      Place place = Place.read(access, null);
      if (!replace(begun, Mark.of(token, place, Mark.formerAfterVouch(begun, place, now)))) {
        throw new SQLException(
            "the record of " + database + " changed meanwhile: run 'pmesh sql vouch' again",
            "40001");
      }
      Takeovers.announce(registry, database);
    }
    hearWriters(access, settle(access, rolledBack).run());
    // The standby may be down or have diverged. If it takes over, the token shows what it missed.
    if (rolledBack && !record(access, begin(access, Commits.MAY_BE_LOST))) {
      throw contended();
    }
    inTransaction(access, own -> own.run("SELECT pmesh.lift_doubt()"));
  }

  /** A control plane that was restored is still right about the primaries that it saw replaced. */
  private Standing standing(@Nullable Mark last, Place place) {
    if (last == null || last.isBlank()) {
      return place.raised() ? Standing.FORGOTTEN : Standing.SOUND;
    }
    if (last.hasReplaced(place)) {
      return Standing.REPLACED;
    }
    // It may have lost later marks, and high-water labels with them.
    if (last.awaitsVouch() || registry.mayBeOutdated(key)) {
      return Standing.FORGOTTEN;
    }
    return last.mayHaveReplaced(place) ? Standing.REPLACED : Standing.SOUND;
  }

  /** Gives the mark, once it names this run. */
  private Mark settle(Access access) throws SQLException {
    return settle(access, false);
  }

  @CanIgnoreReturnValue
  private Mark settle(Access access, boolean rolledBack) throws SQLException {
    boolean claimed = false;
    for (int i = 0; i < TRIES; i++) {
      Mark last = read();
      Place place = Place.read(access, last);
      Standing standing = standing(last, place);
      if (standing != Standing.SOUND) {
        requireChanged(last, standing == Standing.REPLACED ? REPLACED : "55000", standing.words());
      } else if (last == null || (last.isBlank() && registry.mayBeOutdated(key))) {
        replaceEvenIfOutdated(last, Mark.blank(place));
      } else if (last.isBlank()) {
        takeOver(access, last, Commits.COMPLETE, true);
      } else if (last.claim().isEmpty() && place.isStill(last)) {
        return last;
      } else if (last.claim().isEmpty() && (place.isAlone(last) || place.hasDisplaced(last))) {
        takeOver(access, last, place.commitsSince(last), rolledBack);
      } else if (last.claim().equals(place.run())) {
        claimed = true;
        long announced = Takeovers.of(registry).announceOnce(database, last.token().value());
        // A standby that has replayed this run's recovery confirms no other run's commits.
        Commits commits = judge(access, place, last, witness);
        if (staysFor(Takeovers.WAIT.minusNanos(System.nanoTime() - announced), last)) {
          // Keepers have ended the last run of their own copies.
          if (!(Place.isKept(place.server()) && place.sharesOrigin(last.server()))) {
            Takeovers.of(registry).requireHeard(database);
          }
          takeOver(access, last, commits, rolledBack);
        }
      } else if (last.claim().isEmpty() || !claimed || staysFor(ABANDONED, last)) {
        // Another run's claim is mostly that of a dead one. If it displaces ours, it is alive.
        claimed = true;
        replace(last, last.claimedBy(place));
      }
    }
    throw contended();
  }

  private static Commits judge(Access access, Place place, Mark last, Supplier<Witness> witness)
      throws SQLException {
    Commits commits = place.commitsSince(last);
    boolean crashed = commits == Commits.IN_DOUBT && place.isCalled(last.server());
    return crashed && witness.get().confirms(access, last) ? Commits.COMPLETE : commits;
  }

  private void takeOver(Access access, Mark last, Commits commits, boolean rolledBack)
      throws SQLException {
    if (!Objects.equals(last, read())) {
      return;
    }
    if (last.isBlank()) {
      Takeovers.announce(registry, database);
    }
    Token token = begin(access, commits);
    Place place = Place.read(access, last);
    if (!rolledBack && commits != Commits.MAY_BE_LOST && place.isCalled(last.server())) {
      Stall.requireConfirmed(access, commits == Commits.IN_DOUBT);
    }
    replace(last, Mark.of(token, place, last.isBlank() ? List.of() : last.formerAfter(place)));
  }

  /**
   * The first token of a run. It waits for no standby, as there may be none yet, except among three
   * copies: the next primary would else be taken for a restore.
   */
  private Token begin(Access access, Commits commits) throws SQLException {
    if (commits == Commits.IN_DOUBT) {
      log.warn("{} crashed with no proof that it lost nothing: see 'pmesh sql vouch'", database);
    } else if (commits == Commits.MAY_BE_LOST) {
      log.warn("{} may have lost commits, so its rows now get high-water labels", database);
    }
    return inTransaction(
        access,
        own -> {
          if (commits != Commits.COMPLETE) {
            new HighWater(control, database).distrustRows(own, commits);
          }
          return newToken(own, -1).orElseThrow();
        });
  }

  private interface Steps<T> {
    T run(Access own) throws SQLException;
  }

  @CanIgnoreReturnValue
  private static <T> T inTransaction(Access access, Steps<T> steps) throws SQLException {
    return access.call(
        connection ->
            Queries.inTransaction(
                connection,
                () -> {
                  Access own = Access.on(connection);
                  own.run(COMMIT_LOCALLY);
                  return steps.run(own);
                }));
  }

  private static Optional<Token> newToken(Access access, int unlessWithinSeconds)
      throws SQLException {
    return access
        .list(
            "SELECT id, token FROM pmesh.new_token(?::interval)",
            row -> new Token(row.getLong(1), row.getString(2)),
            unlessWithinSeconds + " s")
        .stream()
        .findFirst();
  }

  private boolean staysFor(Duration time, Mark mark) throws SQLException {
    long end = System.nanoTime() + time.toNanos();
    for (long left; (left = end - System.nanoTime()) > 0; ) {
      Uninterruptibles.sleepUninterruptibly(Duration.ofNanos(Math.min(left, LOOK_EVERY.toNanos())));
      if (!mark.equals(read())) {
        return false;
      }
    }
    return true;
  }

  /** Refuses the database, unless the verdict came from a mark that has since been replaced. */
  private void requireChanged(@Nullable Mark last, String state, String why) throws SQLException {
    if (Objects.equals(last, read())) {
      throw new SQLException("the database " + database + " " + why, state);
    }
  }

  private @Nullable Mark read() throws SQLException {
    byte[] kept = registry.get(key).orElse(null);
    return kept == null ? null : Mark.decode(kept);
  }

  /** Fails if the control plane was restored meanwhile, even to that very mark. */
  @CanIgnoreReturnValue
  private boolean replace(Mark last, Mark next) {
    return registry.compareAndSetIfCurrent(key, last.encode(), next.encode());
  }

  @CanIgnoreReturnValue
  private boolean replaceEvenIfOutdated(@Nullable Mark last, Mark next) {
    return registry.compareAndSet(key, last == null ? null : last.encode(), next.encode());
  }

  private SQLException contended() {
    return new SQLException("other guards keep replacing the token of " + database, "40001");
  }
}
