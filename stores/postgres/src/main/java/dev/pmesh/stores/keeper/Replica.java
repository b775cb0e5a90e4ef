package dev.pmesh.stores.keeper;

import dev.pmesh.protocol.internal.link.Birthmark;
import dev.pmesh.stores.Child;
import dev.pmesh.stores.keeper.Donor.Source;
import dev.pmesh.stores.keeper.History.Era;
import dev.pmesh.stores.keeper.Ledger.State;
import dev.pmesh.stores.keeper.Request.Mandate;
import dev.pmesh.stores.keeper.Request.Reign;
import dev.pmesh.stores.keeper.Server.Progress;
import dev.pmesh.stores.postgres.PostgresNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collections;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A copy's data, and the steps by which it follows, votes and leads. For one thread at a time. */
final class Replica {
  private static final Logger log = LoggerFactory.getLogger(Replica.class);

  /**
   * Left to TCP's backoff, a standby would come back long after a cut has ended. With this, it
   * tries every 2 s at least, well within half of {@link Headway#STUCK_MILLIS}.
   */
  private static final String RECONNECTING = " tcp_user_timeout=5000";

  /** A rewound server tells nothing while it recovers, and may wait for log that is gone. */
  private static final long REWOUND_MILLIS = 120_000;

  /** A standby fetches the current log file twice before it confirms a new primary's commits. */
  private static final int SEGMENT_MB = 2;

  /** Within the five minutes that a keeper gets to stop. */
  private static final Duration LAST_CHECKPOINT = Duration.ofMinutes(4);

  private static final long REST_MILLIS = 1000;
  private static final int FAILED_STARTS = 3;

  private final PostgresNode node;
  private final Shard shard;
  private final Server server;
  private final Allegiance allegiance;
  private final Donor donor;
  private final Headway headway;
  private Ledger ledger;
  private boolean up;
  private boolean rewound;
  private int failedStarts;

  /** Whether this process has had its server follow or lead. */
  private boolean tookPart;

  private @Nullable Reign followed;

  /** Known only while it follows nobody. */
  private @Nullable Holding holding;

  /** What it had confirmed when it hung, until its files have been checked for that. Else 0. */
  private long owed;

  private long restAt;
  private long lastReplayed;

  Replica(PostgresNode node, Shard shard, Server server, Ledger ledger, Allegiance allegiance)
      throws IOException {
    this.node = node;
    this.shard = shard;
    this.server = server;
    this.ledger = ledger;
    this.allegiance = allegiance;
    donor = new Donor(node, shard);
    headway = new Headway(node);
    // Ledgers once had the change time, which a new mode or owner moves.
    if (Files.exists(versionFile())
        && ledger.folder().equals(Files.getAttribute(versionFile(), "unix:ctime").toString())) {
      save(ledger.at(folder()));
    }
  }

  /** Takes one step toward being a standby of that primary, or toward being able to vote. */
  void follow(@Nullable Reign reign) throws IOException, SQLException {
    if (server.hasDied()) {
      throw new IOException("the server has ended");
    }
    // The server would go on confirming commits, through its working directory.
    if (followed != null && !(node.hasData() && ledger.folder().equals(folder()))) {
      throw new IOException(node.data() + " was taken away or replaced");
    }
    if (up) {
      server.requireStandby();
    }
    if (followed != null && (reign == null || reign.term() != followed.term())) {
      detach();
    }
    if (followed != null) {
      watch(followed);
    } else if (!isUsable() || (reign != null && failedStarts >= FAILED_STARTS)) {
      allegiance.doubtDisk();
      allegiance.setReady(!isUsable());
      if (reign != null) {
        rebuild(reign, false);
      }
    } else if (!server.wasStarted()) {
      allegiance.setReady(false);
      try {
        if (!ledger.folder().equals(folder())) {
          Leftovers.requireNoRecoveryIn(node.data());
        }
        server.start(Map.of());
      } catch (IOException e) {
        failedStarts++;
        throw e;
      }
    } else if (comesUp()) {
      Holding held = holding();
      allegiance.setReady(true);
      if (reign != null) {
        join(reign, held);
      } else if (Keeper.millis() >= restAt) {
        restAt = Long.MAX_VALUE;
        server.rest();
      }
    }
  }

  /** Stops confirming commits, and says what it has. */
  Holding vote() throws IOException, SQLException {
    if (followed != null) {
      detach();
    }
    return holding();
  }

  Reign promote(long term, Mandate mandate) throws IOException, SQLException {
    if (!isUsable()) {
      if (!ledger.history().equals(History.NONE)) {
        throw new IOException(
            ("no copy has the data that %s once had. Mount the disks, or restore a backup. To begin"
                    + " with an empty database, empty the folders of all three")
                .formatted(node.data()));
      }
      node.create(SEGMENT_MB);
      save(Ledger.of(History.NONE, Lineage.NONE, folder(), State.IN_USE));
      server.start(Map.of());
      while (!comesUp() && !server.hasDied()) {
        Keeper.pause(50);
      }
    }
    tookPart = true;
    long received = holding().position();
    holding = null;
    History past = ledger.history();
    Lineage lineage = mandate.lineage();
    // Its first record may follow at once, and must never pass for one of an earlier term.
    Era early = new Era(term, server.progress().replayed(), received);
    save(Ledger.of(past.then(early), lineage, folder(), State.IN_USE));
    TermFile.write(node.data(), term);
    server.assume(
        Map.of(
            "pmesh.term",
            "" + term,
            "pmesh.origin",
            "" + lineage.origin(),
            "pmesh.witnessed",
            "" + lineage.witnessed(),
            "pmesh.started",
            "" + lineage.started(),
            "pmesh.seats",
            lineage.seats(),
            "pmesh.eras",
            ledger.history().forGuards()));
    server.promote();
    Era exact = new Era(term, server.progress().replayed(), received);
    Reign reign =
        new Reign(
            term,
            mandate.winner(),
            past.then(exact),
            lineage,
            Timelines.in(node.data()).checksums());
    save(Ledger.under(reign, folder(), State.IN_USE));
    allegiance.trustDisk();
    return reign;
  }

  /** Ends the server at once, so that no waiting commit is answered. */
  void halt() {
    allegiance.setReady(false);
    server.kill();
    forgetServer();
  }

  /**
   * As {@link #halt}, after an error, which may have come with another disk. A standby that only
   * hangs is checked against what it had confirmed. A primary has no such mark for its commits.
   */
  void fail(Exception cause, boolean asPrimary) {
    failedStarts += server.wasStarted() && !up ? 1 : 0;
    long confirmed = !asPrimary && server.hangs(cause) ? server.lastConfirmed() : 0;
    owed = Math.max(owed, confirmed);
    if (confirmed == 0) {
      allegiance.doubtDisk();
    }
    halt();
  }

  /** Whether the server ended in good order, or had yet to confirm anything. */
  boolean shutDown(boolean asPrimary) throws IOException {
    boolean orderly = server.stop(LAST_CHECKPOINT);
    if (orderly && asPrimary) {
      save(ledger.in(State.CLOSED));
    }
    return orderly || !tookPart;
  }

  /** False for data that has been put there, or has run with no keeper. */
  boolean isAsItWasLeft() throws IOException {
    return isUsable() && ledger.folder().equals(folder()) && !TermFile.ranAlone(node.data());
  }

  private void join(Reign reign, Holding held) throws IOException, SQLException {
    boolean related =
        !held.copied()
            && held.lineage().origin() == reign.lineage().origin()
            && !Timelines.in(node.data()).rival(reign.timelines());
    if (!related || !reign.history().contains(held)) {
      Source source = donor.prepare(reign);
      if (source != Source.UNPREPARED) {
        rebuild(reign, related && source == Source.TO_REWIND);
      }
      return;
    }
    save(Ledger.under(reign, ledger.folder(), State.IN_USE));
    begin(reign);
    server.assume(following(reign));
  }

  private void rebuild(Reign reign, boolean byRewinding) throws IOException, SQLException {
    Copy primary = shard.copies().get(reign.primary());
    log.info("{} from {}", byRewinding ? "Rewinding" : "Copying the data", primary.name());
    allegiance.setReady(false);
    allegiance.doubtDisk();
    server.stop(Child.GRACE);
    server.killOrphans();
    forgetServer();
    donor.holdLog(primary);
    if (byRewinding) {
      // A copy is made aside, but this changes the data in place.
      save(ledger.in(State.REBUILDING));
    }
    rewound = byRewinding && node.rewindTo(primary.address());
    if (!rewound) {
      makeRoomForCopyOf(primary);
      node.copyFrom(primary.address());
    }
    // A whole copy brings the log that it needs. A rewound one has yet to fetch it.
    State state = rewound ? State.REBUILDING : State.IN_USE;
    save(Ledger.under(reign, folder(), state));
    failedStarts = 0;
    if (allegiance.standing().term() == reign.term()) {
      begin(reign);
      server.start(following(reign));
    }
  }

  private void makeRoomForCopyOf(Copy primary) throws IOException, SQLException {
    if (node.hasData()
        && !node.hasRoomForCopyOf(primary.address())
        && (!isUsable() || donor.isMatchedByThird(primary))) {
      log.warn("Deleting the old data first, to make room");
      node.discardData();
    }
  }

  private void begin(Reign reign) throws IOException {
    tookPart = true;
    TermFile.write(node.data(), reign.term());
    log.info("Following {} in term {}", shard.copies().get(reign.primary()).name(), reign.term());
    followed = reign;
    holding = null;
    headway.note();
  }

  private void watch(Reign reign) throws IOException, SQLException {
    if (!comesUp()) {
      if (rewound && headway.stillMillis() > REWOUND_MILLIS) {
        rebuild(reign, false);
      }
      return;
    }
    if (ledger.state() == State.REBUILDING) {
      save(ledger.in(State.IN_USE));
      server.assume(following(reign));
    }
    Progress now = server.progress();
    server.requireCapacities(now);
    boolean streaming = now.timeline() == Collections.max(reign.timelines().keySet());
    // A receiver counts only what it gets beyond the log that was already replayed.
    if (!allegiance.standing().whole()
        && streaming
        && ledger.history().isInLastEra(now.replayed())
        && allegiance.isCaughtUp(reign.term(), now.end())) {
      allegiance.trustDisk();
      allegiance.setReady(true);
      donor.releaseLog();
      log.info("Caught up");
    }
    boolean flowing = streaming && now.received() >= now.replayed();
    if (!flowing) {
      server.requireReplay();
    }
    if (flowing
        || server.hasIdleReplay()
        || now.replayed() != lastReplayed
        || allegiance.reign(0) == null) {
      lastReplayed = now.replayed();
      headway.note();
    } else if (headway.isStuck(shard.copies().get(reign.primary()))) {
      rebuild(reign, false);
    }
  }

  private void detach() throws IOException, SQLException {
    if (isUsable()) {
      server.detach();
      followed = null;
    } else {
      halt();
    }
  }

  private Holding holding() throws IOException, SQLException {
    if (!isUsable()) {
      allegiance.doubtDisk();
      return Holding.nothing(ledger.lineage());
    }
    if (holding == null) {
      Progress now = server.progress();
      History history = ledger.history();
      // What it has received then lies in one term, and there is no need to wait for the replay.
      if (!allegiance.standing().whole()
          || now.received() < now.replayed()
          || !history.isInLastEra(now.replayed())) {
        now = server.settle();
      }
      restAt = Keeper.millis() + REST_MILLIS;
      boolean copied = !ledger.folder().equals(folder());
      if (owed > 0 && (copied || now.end() < owed)) {
        allegiance.doubtDisk();
      }
      owed = 0;
      // A folder that was put there may have any log, and the terms beside it may not be its own.
      long noted = copied ? TermFile.read(node.data()) : Long.MAX_VALUE;
      boolean known = !copied || history.has(noted);
      long fork = known ? fork() : Long.MAX_VALUE;
      holding =
          new Holding(
              known ? Math.min(noted, history.termAt(Math.min(now.replayed(), fork))) : 0,
              Math.min(now.end(), fork),
              ledger.lineage(),
              copied,
              ledger.state() == State.CLOSED,
              null);
    }
    return Objects.requireNonNull(holding);
  }

  /**
   * Where the log stops being that of the known terms: the server was promoted by hand, or followed
   * a primary into a term that its keeper missed. It may have confirmed commits beyond that.
   */
  private long fork() throws IOException {
    Timelines known = ledger.timelines();
    OptionalLong fork = known == null ? OptionalLong.empty() : known.leftBy(node.data());
    if (fork.isPresent()) {
      allegiance.doubtDisk();
    }
    return fork.orElse(Long.MAX_VALUE);
  }

  private boolean comesUp() {
    if (!up && server.answers()) {
      up = true;
      failedStarts = 0;
    }
    return up;
  }

  boolean isUp() {
    return up;
  }

  boolean isUsable() {
    return node.hasData() && ledger.state() != State.REBUILDING;
  }

  private void forgetServer() {
    donor.releaseLog();
    up = false;
    followed = null;
    holding = null;
  }

  /** Data that counts for nothing in an election must confirm no commit, so it goes unnamed. */
  private Map<String, String> following(Reign reign) {
    String way = node.wayTo(shard.copies().get(reign.primary()).address()) + RECONNECTING;
    return Map.of("primary_conninfo", isUsable() ? way : way + " application_name=-rewound");
  }

  /** No copy of the data folder has the same, and an operator can change it with touch. */
  private String folder() throws IOException {
    return Birthmark.nameFor(versionFile()) + " " + Files.getLastModifiedTime(versionFile());
  }

  private Path versionFile() {
    return node.data().resolve("PG_VERSION");
  }

  private void save(Ledger next) throws IOException {
    if (!next.equals(ledger)) {
      next.write(node.dir());
      ledger = next;
    }
  }
}
