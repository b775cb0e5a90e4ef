package dev.pmesh.stores.keeper;

import dev.pmesh.stores.keeper.Request.Kind;
import dev.pmesh.stores.keeper.Request.Reply;
import dev.pmesh.stores.keeper.SimulatedCopy.Disk;
import dev.pmesh.stores.keeper.SimulatedCopy.Entry;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Three keepers on a seeded network that delays, reorders and loses each call and each answer. */
final class SimulatedShard {
  static final Shard SHARD =
      new Shard(Stream.of("a", "b", "c").map(name -> new Copy(name, name, 1, 2)).toList());

  int termsWithCommits;
  int rollbacks;
  long committedAt;
  long lastFailoverMillis;

  private final int seed;
  private final SplittableRandom random;
  private final Queue<Event> events =
      new PriorityQueue<>(Comparator.comparingLong(Event::at).thenComparingLong(Event::number));
  private final Map<Integer, SimulatedKeeper> running = new TreeMap<>();

  /** Each copy's disk at each of its stops, the present one first. */
  private final List<List<Disk>> disks = new ArrayList<>();

  /** Until when guards may read the primary of each term. */
  private final TreeMap<Long, Long> leases = new TreeMap<>();

  private final long[] frozenUntil = new long[Shard.COPIES];
  private List<Entry> committed = List.of();
  private int oldDisk = Standing.NOBODY;

  /** A bit for each sender and receiver. */
  private int cuts;

  private int longestDelay = 2;
  private long now = 1;
  private long scheduled;

  private record Event(long at, long number, SimulatedKeeper keeper, Runnable work) {}

  SimulatedShard(int seed) {
    this.seed = seed;
    random = new SplittableRandom(seed);
    for (int copy = 0; copy < Shard.COPIES; copy++) {
      disks.add(new ArrayList<>(List.of(new Disk(List.of(), 0, Optional.empty()))));
    }
    heal();
  }

  long now() {
    return now;
  }

  long delay() {
    return random.nextInt(random.nextInt(10) == 0 ? longestDelay : 2);
  }

  void after(long millis, SimulatedKeeper keeper, Runnable work) {
    events.add(new Event(now + millis, scheduled++, keeper, work));
  }

  void call(SimulatedKeeper from, int to, Request request, Consumer<Optional<Reply>> then) {
    boolean[] over = {false};
    Consumer<Optional<Reply>> once =
        reply -> {
          if (!over[0]) {
            over[0] = true;
            then.accept(reply);
          }
        };
    SimulatedKeeper callee = running.get(to);
    SimulatedKeeper last =
        from.connections.put(
            List.of(to, request.kind() == Kind.BEAT || request.kind() == Kind.RELEASE), callee);
    if (last != null && !last.equals(callee)) {
      after(1, from, () -> once.accept(Optional.empty()));
      return;
    }
    after(callee == null ? 1 : Link.PATIENCE_MILLIS, from, () -> once.accept(Optional.empty()));
    if (callee != null && passes(from.copy.index, to)) {
      after(
          delay(),
          callee,
          () -> {
            Reply reply = callee.answer(request);
            if (passes(to, from.copy.index)) {
              after(delay(), from, () -> once.accept(Optional.of(reply)));
            }
          });
    }
  }

  /** The connection of a primary's beats closes. */
  void hangUp(int from, int to, long term) {
    SimulatedKeeper standby = running.get(to);
    if (standby != null && passes(from, to)) {
      after(delay(), standby, () -> standby.copy.allegiance.lose(term));
    }
  }

  void mayBeRead(long term, long millis) {
    leases.merge(term, now + millis, Math::max);
  }

  void run(long millis) {
    for (long end = now + millis; now < end; replicate()) {
      long until = now + random.nextInt(1, 100);
      while (!events.isEmpty() && events.element().at <= until) {
        Event next = events.remove();
        now = next.at;
        int index = next.keeper.copy.index;
        if (now < frozenUntil[index]) {
          after(frozenUntil[index] - now, next.keeper, next.work);
        } else if (next.keeper.equals(running.get(index))) {
          next.work.run();
        }
      }
      now = until;
    }
  }

  /** One fault or repair, and then some time. */
  void disturb() {
    int index = random.nextInt(Shard.COPIES);
    SimulatedKeeper keeper = running.get(index);
    if (keeper == null) {
      start(index, oldDisk == Standing.NOBODY || oldDisk == index ? random.nextInt(3) : 0);
    } else {
      SimulatedCopy copy = keeper.copy;
      SimulatedKeeper heir = running.get(SHARD.others(index).get(random.nextInt(2)));
      switch (random.nextInt(12)) {
        case 0, 1 -> cuts = random.nextInt();
        case 2 -> end(copy, copy.crash());
        case 3 -> end(copy, heir == null ? copy.crash() : copy.stop(heir.copy));
        case 4 -> copy.allegiance.resign(copy.allegiance.standing().term());
        case 5 -> frozenUntil[index] = now + random.nextInt(5000);
        case 6 -> longestDelay = 2 << random.nextInt(10);
        case 7, 8 -> keeper.standAside();
        default -> cuts = 0;
      }
    }
    run(1 + random.nextInt(1 << random.nextInt(13)));
  }

  void heal() {
    cuts = 0;
    longestDelay = 2;
    for (int copy = 0; copy < Shard.COPIES; copy++) {
      if (!running.containsKey(copy)) {
        start(copy, 0);
      }
    }
  }

  void standAside() {
    running.values().forEach(SimulatedKeeper::standAside);
  }

  @Override
  public String toString() {
    return "seed "
        + seed
        + ": "
        + running.values().stream().map(keeper -> keeper.copy.allegiance.standing()).toList();
  }

  private void start(int index, int age) {
    List<Disk> past = disks.get(index);
    if (age > 0) {
      oldDisk = index;
      rollbacks++;
    }
    var keeper = new SimulatedKeeper(this, index, past.get(Math.min(age, past.size() - 1)));
    running.put(index, keeper);
    after(0, keeper, keeper::keepInTouch);
    after(0, keeper, keeper::step);
  }

  private void end(SimulatedCopy copy, Disk disk) {
    running.remove(copy.index);
    disks.get(copy.index).add(0, disk);
    Standing last = copy.allegiance.standing();
    if (last.leads()) {
      SHARD.others(copy.index).forEach(other -> hangUp(copy.index, other, last.term()));
    }
  }

  private boolean passes(int from, int to) {
    return (cuts >> (Shard.COPIES * from + to) & 1) == 0;
  }

  /** The servers' connections outlast the keepers' cuts half of the time. */
  private void replicate() {
    running.forEach(
        (from, primary) ->
            running.forEach(
                (to, standby) -> {
                  if ((cuts < 0 || passes(from, to)) && standby.fetchFrom(primary)) {
                    commit(primary.copy.log);
                  }
                }));
    SimulatedKeeper doubtful = running.get(oldDisk);
    if (doubtful != null
        && doubtful.copy.allegiance.standing().whole()
        && committedAt == now
        && doubtful.copy.log.equals(committed)) {
      oldDisk = Standing.NOBODY;
    }
  }

  /** An entry is unique, and follows the same ones wherever it is. */
  private void commit(List<Entry> log) {
    int last = committed.size() - 1;
    if (last >= 0 && (log.size() <= last || !log.get(last).equals(committed.get(last)))) {
      throw new AssertionError("seed " + seed + " lost a commit at " + now);
    }
    long term = log.get(log.size() - 1).term();
    if (leases.headMap(term).values().stream().anyMatch(end -> end > now)) {
      throw new AssertionError("seed " + seed + " committed within an older lease at " + now);
    }
    if (last < 0 || committed.get(last).term() != term) {
      termsWithCommits++;
      lastFailoverMillis = now - committedAt;
    }
    committed = log;
    committedAt = now;
  }
}
