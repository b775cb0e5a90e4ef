package dev.pmesh.stores.keeper;

import dev.pmesh.stores.keeper.Request.Beat;
import dev.pmesh.stores.keeper.Request.Reply;
import dev.pmesh.stores.witness.Farewell;
import dev.pmesh.stores.witness.Lives;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/** One life of a keeper, with its real promises and memory, and a list for its server's log. */
final class SimulatedCopy {
  record Entry(long term, long number) {}

  record Disk(List<Entry> log, long voted, Optional<Farewell> farewell) {}

  final int index;
  final Allegiance allegiance;
  List<Entry> log;

  private long voted;
  private final long life;
  private final Lives lives = new Lives();
  private final boolean[] undisputed = new boolean[Shard.COPIES];

  SimulatedCopy(int index, long life, Disk disk, LongSupplier clock) {
    this.index = index;
    this.life = life;
    log = disk.log();
    voted = disk.voted();
    allegiance = new Allegiance(index, Math.max(voted, logTerm()), clock);
    disk.farewell().ifPresent(allegiance::resume);
    allegiance.setReady(true);
  }

  Request question() {
    return Request.ask(index, life, allegiance.leftBy());
  }

  Reply answer(Request question) {
    String remark = question.introducesTo(lives) ? Reply.RETURNED : "";
    return new Reply(true, allegiance.standing(), null, 0, remark);
  }

  Reply ask(SimulatedCopy other) {
    other.answer(question()).inform(allegiance);
    return other.reply();
  }

  Reply reply() {
    Holding held = new Holding(logTerm(), log.size(), Lineage.NONE, false, false, null);
    return new Reply(true, allegiance.standing(), held, allegiance.quietMillis(), "");
  }

  Reply vote() {
    lives.forget();
    voted = allegiance.standing().term();
    return reply();
  }

  void promote() {
    Arrays.fill(undisputed, false);
    append(0);
    allegiance.trustDisk();
  }

  void append(long number) {
    append(allegiance.standing().term(), number);
  }

  void append(long term, long number) {
    Entry entry = new Entry(term, number);
    log = Stream.concat(log.stream(), Stream.of(entry)).toList();
  }

  /** Whether the other takes this one for its primary, and now has all of its log. */
  boolean beat(SimulatedCopy other, boolean alone) {
    undisputed[other.index] &= alone;
    long term = allegiance.standing().term();
    boolean granted =
        other.allegiance.hear(term, new Beat(index, null, 0, 0, alone, undisputed[other.index]));
    allegiance.learn(other.allegiance.standing());
    if (granted) {
      undisputed[other.index] = alone && other.allegiance.standing().needs() == index;
      other.log = log;
      other.allegiance.trustDisk();
    }
    return granted;
  }

  Disk crash() {
    return new Disk(log, voted, Optional.empty());
  }

  Disk stop(SimulatedCopy heir) {
    var unused = ask(heir);
    return new Disk(log, voted, allegiance.leave(life, heir.index));
  }

  private long logTerm() {
    return log.isEmpty() ? 0 : log.get(log.size() - 1).term();
  }
}
