package dev.pmesh.simulation.fence;

import dev.pmesh.control.ledger.Ledger;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.internal.lease.Farewells;
import dev.pmesh.protocol.wire.Command;
import dev.pmesh.protocol.wire.Outcome;
import dev.pmesh.protocol.wire.RootState;
import dev.pmesh.protocol.wire.Roster;
import dev.pmesh.protocol.wire.Seat;
import dev.pmesh.simulation.world.Node;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Stands in for one incarnation's Ratis server: elections, replication and joint consensus. */
final class Raft {
  private final Mesh mesh;
  private final Node node;
  private final Seat self;
  private final SimulatedDisk disk;
  private final Runnable onApplied;
  private final Map<Seat, Long> copied = new HashMap<>();
  private final Set<Seat> votes = new HashSet<>();
  private final Set<Seat> heard = new HashSet<>();
  private final List<LogEntry> uncommitted = new ArrayList<>();
  private final Map<Long, Runnable> answers = new HashMap<>();
  private @Nullable LogEntry last;
  private @Nullable LogEntry applied;
  private @Nullable Seat votedFor;
  private @Nullable Seat newcomer;
  private long term = 1;
  private int quietBeats = 2;
  private boolean leading;
  private boolean closed;

  Raft(Mesh mesh, Node node, Seat self, SimulatedDisk disk, Runnable onApplied) {
    this.mesh = mesh;
    this.node = node;
    this.self = self;
    this.disk = disk;
    this.onApplied = onApplied;
  }

  /** A founder has a seed, and a newcomer starts empty. */
  void start(@Nullable RootState seed) {
    mesh.rafts.put(self, this);
    if (seed != null) {
      applied = LogEntry.seed(seed);
      write(applied);
    }
    beat();
  }

  void close() {
    closed = true;
  }

  Farewells.Ending ending() {
    return last == null
        ? Farewells.Ending.NONE
        : new Farewells.Ending(last.voters().all(), last.index());
  }

  boolean canElect(Set<Long> incarnations) {
    return last == null
        || last.voters().agree(seat -> incarnations.contains(seat.getIncarnation()));
  }

  Ledger.@Nullable View view() {
    return applied == null ? null : applied.view();
  }

  Policy inForce() {
    return applied.inForce();
  }

  RootState state() {
    return applied.state();
  }

  boolean isLeader() {
    return leading && !closed && applied.term() == term;
  }

  void submit(Command command) {
    if (isLeader()) {
      append(last.then(term, command, mesh.checker.newest()));
    }
  }

  /** Gives the outcome once this leader has committed the command, if it does. */
  void submit(Command command, Consumer<Outcome> answer) {
    if (isLeader()) {
      Outcome outcome = new Ledger(last.state()).apply(command);
      submit(command);
      answers.put(last.index(), () -> answer.accept(outcome));
    }
  }

  /** The next step of an admission: catching up, the configuration, and then the roster. */
  void admit(Seat seat) {
    LogEntry.Voters voters = last == null ? null : last.voters();
    if (!isLeader() || voters.joint() || applied.index() < voters.index()) {
      return;
    }
    if (voters.current().contains(seat)) {
      Roster.Builder roster = Roster.newBuilder().setRevision(voters.index());
      submit(Ledger.command().setRoster(roster.addAllSeats(voters.current())).build());
    } else if (copied.getOrDefault(seat, 0L) < applied.index()) {
      newcomer = seat;
      replicate();
    } else {
      newcomer = null;
      List<Seat> next = new ArrayList<>(voters.current());
      next.removeIf(voter -> voter.getName().equals(seat.getName()));
      next.add(seat);
      reconfigure(voters.current(), next);
    }
  }

  private void beat() {
    if (closed) {
      return;
    }
    if (leading) {
      replicate();
      checkMajority();
    } else if (++quietBeats > 2
        && last != null
        && last.voters().all().contains(self)
        && mesh.world.chance(0.4)) {
      campaign();
    }
    node.after(mesh.world.between(mesh.term / 8, mesh.term / 4), this::beat);
  }

  /** Like Ratis, a leader steps down when it no longer hears from a majority. */
  private void checkMajority() {
    heard.add(self);
    if (last.voters().agree(heard::contains)) {
      heard.clear();
      quietBeats = 0;
    } else if (++quietBeats > 3) {
      observe(term + 1);
    }
  }

  private void campaign() {
    observe(term + 1);
    votedFor = self;
    votes.add(self);
    long asked = term;
    LogEntry end = last;
    end.voters().all().forEach(voter -> send(voter, peer -> peer.vote(self, asked, end)));
  }

  private void vote(Seat candidate, long asked, LogEntry theirs) {
    if (leading || quietBeats < 2 || !observe(asked)) {
      return;
    }
    if (votedFor == null && (last == null || !last.isNewerThan(theirs))) {
      votedFor = candidate;
      send(candidate, peer -> peer.elected(self, asked));
    }
  }

  private void elected(Seat voter, long asked) {
    if (asked == term && votes.add(voter) && !leading && last.voters().agree(votes::contains)) {
      leading = true;
      quietBeats = 0;
      node.log(() -> "leads term " + asked);
      append(last.then(term, last.voters(), mesh.checker.newest()));
    }
  }

  private void reconfigure(List<Seat> old, List<Seat> current) {
    var voters = new LogEntry.Voters(old, current, last.index() + 1);
    append(last.then(term, voters, mesh.checker.newest()));
  }

  private void append(LogEntry entry) {
    write(entry);
    uncommitted.add(entry);
    copied.put(self, entry.index());
    replicate();
  }

  private void replicate() {
    long led = term;
    LogEntry end = last;
    LogEntry commit = applied;
    Consumer<Raft> message = peer -> peer.follow(self, led, end, commit);
    end.voters().all().forEach(voter -> send(voter, message));
    if (newcomer != null) {
      send(newcomer, message);
    }
  }

  private void follow(Seat leader, long led, LogEntry end, LogEntry commit) {
    if (observe(led)) {
      quietBeats = 0;
      if (end.isNewerThan(last)) {
        write(end);
      }
      apply(commit);
    }
    long known = term;
    send(leader, peer -> peer.confirmed(self, known, end.term() == known ? end.index() : 0));
  }

  private void confirmed(Seat follower, long known, long index) {
    heard.add(follower);
    if (!observe(known) || !leading || index <= copied.getOrDefault(follower, 0L)) {
      return;
    }
    copied.put(follower, index);
    LogEntry before = applied;
    LogEntry.Voters voters = last.voters();
    while (!uncommitted.isEmpty()
        && voters.agree(voter -> copied.getOrDefault(voter, 0L) >= uncommitted.get(0).index())) {
      LogEntry entry = uncommitted.remove(0);
      if (!entry.view().suspended() && !mesh.restore.isUnderWay()) {
        mesh.checker.committed(entry.inForce().edition(), entry.publishedBefore());
      }
      apply(entry);
      Runnable answer = answers.remove(entry.index());
      if (answer != null) {
        answer.run();
      }
    }
    if (applied.isNewerThan(before)) {
      replicate();
      if (applied.index() >= voters.index() && voters.joint()) {
        reconfigure(voters.current(), voters.current());
      } else if (applied.index() >= voters.index() && !voters.current().contains(self)) {
        observe(term + 1);
      }
    }
  }

  private void apply(LogEntry commit) {
    if (commit.isNewerThan(applied)) {
      applied = commit;
      onApplied.run();
    }
  }

  private void write(LogEntry end) {
    last = end;
    disk.write(end);
  }

  /** Moves on to a later term. False if the given one is over. */
  private boolean observe(long seen) {
    if (seen > term) {
      term = seen;
      leading = false;
      votedFor = null;
      newcomer = null;
      votes.clear();
      copied.clear();
      uncommitted.clear();
      answers.clear();
    }
    return seen == term;
  }

  private void send(Seat to, Consumer<Raft> message) {
    Raft peer = mesh.rafts.get(to);
    if (peer != null && !to.equals(self)) {
      mesh.network.send(
          node,
          peer.node,
          () -> {
            if (!peer.closed) {
              message.accept(peer);
            }
          });
    }
  }
}
