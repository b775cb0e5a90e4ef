package dev.pmesh.stores.keeper;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.stores.keeper.Request.Reply;
import dev.pmesh.stores.keeper.SimulatedCopy.Disk;
import dev.pmesh.stores.keeper.SimulatedCopy.Entry;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/**
 * The keepers' rules under seeded crashes, orderly stops, cuts and resignations, while one disk at
 * a time goes back to an earlier stop. A call and its answer are one step.
 */
class SimulatedElectionsTest {
  private static final int SEEDS = Integer.getInteger("pmesh.seeds", 3000);

  private int elections;
  private int rollbacks;
  private int returns;

  @Test
  void noCommitIsLost() {
    for (int seed = 0; seed < SEEDS; seed++) {
      World world = new World(seed);
      for (int step = 0; step < 1500; step++) {
        world.step();
      }
    }
    assertThat(List.of(elections, rollbacks, returns)).allMatch(count -> count > SEEDS);
  }

  private final class World {
    private final int seed;
    private final SplittableRandom random;
    private final Map<Integer, SimulatedCopy> running = new TreeMap<>();

    /** Each copy's disk at each of its stops, the present one first. */
    private final List<List<Disk>> disks = new ArrayList<>();

    private List<Entry> committed = List.of();
    private int oldDisk = Standing.NOBODY;

    /** A bit for each caller and callee. */
    private int cuts;

    private long now;

    World(int seed) {
      this.seed = seed;
      random = new SplittableRandom(seed);
      for (int copy = 0; copy < Shard.COPIES; copy++) {
        disks.add(new ArrayList<>(List.of(new Disk(List.of(), 0, Optional.empty()))));
      }
    }

    void step() {
      now += random.nextInt(1, 600);
      int index = random.nextInt(Shard.COPIES);
      SimulatedCopy copy = running.get(index);
      if (copy == null) {
        start(index);
        return;
      }
      List<SimulatedCopy> reached =
          running.values().stream()
              .filter(other -> other.index != index && (cuts >> (3 * index + other.index) & 1) == 0)
              .toList();
      switch (random.nextInt(24)) {
        case 0 -> cuts = random.nextInt();
        case 1 -> end(index, copy.crash());
        case 2, 3 -> {
          if (!reached.isEmpty()) {
            end(index, copy.stop(reached.get(random.nextInt(reached.size()))));
          }
        }
        case 4 -> copy.allegiance.resign(copy.allegiance.standing().term());
        default -> work(copy, reached);
      }
    }

    private void start(int index) {
      List<Disk> past = disks.get(index);
      int age = 0;
      if (past.size() > 1 && (oldDisk == Standing.NOBODY || oldDisk == index)) {
        age = random.nextInt(Math.min(3, past.size()));
      }
      if (age > 0) {
        oldDisk = index;
        rollbacks++;
      }
      running.put(index, new SimulatedCopy(index, now, past.get(age), () -> now));
    }

    private void end(int index, Disk disk) {
      running.remove(index);
      disks.get(index).add(0, disk);
    }

    private void work(SimulatedCopy copy, List<SimulatedCopy> reached) {
      if (copy.allegiance.standing().leads()) {
        copy.append(now);
        for (SimulatedCopy other : reached) {
          if (copy.allegiance.standing().leads()
              && copy.beat(other, reached.size() == 1 && random.nextBoolean())) {
            commit(copy, other);
          }
        }
        return;
      }
      boolean whole = copy.allegiance.standing().whole();
      List<Reply> asked = new ArrayList<>(reached.stream().map(copy::ask).toList());
      returns += copy.allegiance.standing().whole() == whole ? 0 : 1;
      asked.add(copy.reply());
      asked.removeIf(reply -> reply.standing().led());
      long term = Election.nextTerm(asked, copy.index, now);
      if (Election.isQuorum(asked) && copy.allegiance.propose(term)) {
        List<SimulatedCopy> voters = new ArrayList<>(List.of(copy));
        reached.stream().filter(other -> other.allegiance.vote(term)).forEach(voters::add);
        elect(voters, term);
      }
    }

    private void elect(List<SimulatedCopy> voters, long term) {
      List<Reply> votes = voters.stream().map(SimulatedCopy::vote).toList();
      for (SimulatedCopy voter : voters) {
        if (Election.isQuorum(votes)
            && Election.decide(votes, term).winner() == voter.index
            && voter.allegiance.lead(term)) {
          voter.promote();
          elections++;
        }
      }
    }

    private void commit(SimulatedCopy primary, SimulatedCopy standby) {
      List<Entry> log = primary.log;
      if (log.size() < committed.size() || !log.subList(0, committed.size()).equals(committed)) {
        throw new AssertionError("seed " + seed + " lost a commit at " + now);
      }
      committed = log;
      if (oldDisk == primary.index || oldDisk == standby.index) {
        oldDisk = Standing.NOBODY;
      }
    }
  }
}
