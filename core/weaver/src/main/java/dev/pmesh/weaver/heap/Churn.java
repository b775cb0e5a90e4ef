package dev.pmesh.weaver.heap;

import com.google.common.collect.MapMaker;
import java.util.Collections;
import java.util.HashSet;
import java.util.Set;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link Cell} needs to drop the stamps of keys that came and went. Only a hash map that has
 * lost most of its stamped keys has one.
 *
 * <p>A key's stamp goes if the key was absent before its first write and is absent again, and all
 * who added it had all the labels that any of its writers had. Without those writers the map would
 * give the same answer, so that tells nothing of them.
 */
final class Churn {
  /** The writes under way. One that has thrown leaves when it is collected. */
  private final Set<Visit> visits =
      Collections.newSetFromMap(new MapMaker().weakKeys().concurrencyLevel(1).makeMap());

  private volatile Round round = new Round();
  private volatile boolean swept;

  /** The time between two sweeps. Only readers that began in it or earlier keep it alive. */
  static final class Round {
    private volatile @Nullable Ended ended;
  }

  private record Ended(IntFunction<@Nullable Stamp> stamps, Round next) {}

  /** A call that may write under one key, and may give back what it finds there. */
  static final class Visit implements Effect {
    private final Access access;
    private final Cell cell;
    private final int key;
    private final boolean wasAbsent;

    private Visit(Access access, Cell cell, int key, boolean wasAbsent) {
      this.access = access;
      this.cell = cell;
      this.key = key;
      this.wasAbsent = wasAbsent;
    }

    boolean wasAbsent() {
      return wasAbsent;
    }

    @Override
    public Effect before(Object receiver, @Nullable Object first, @Nullable Object last) {
      return this;
    }

    @Override
    public Object callback(Object function, Object receiver, @Nullable Object first) {
      return access.callback(function, receiver, first, this);
    }

    @Override
    public void after(Object receiver, @Nullable Object first, @Nullable Object result) {
      access.after(receiver, first, result, this);
      cell.end(this);
    }
  }

  static @Nullable Churn of(Object map) {
    Cell cell = Cells.find(map);
    return cell == null ? null : cell.churn;
  }

  /** This and the next three need the cell's lock. */
  Visit begin(Access access, Cell cell, int key, boolean absent) {
    Visit visit = new Visit(access, cell, key, absent);
    visits.add(visit);
    return visit;
  }

  void end(Visit visit) {
    visits.remove(visit);
  }

  Set<Integer> keysInUse() {
    Set<Integer> keys = new HashSet<>();
    visits.forEach(visit -> keys.add(visit.key));
    return keys;
  }

  /** Call it before the cell drops any of these stamps. */
  void endRound(IntFunction<@Nullable Stamp> stamps) {
    Round next = new Round();
    swept = true;
    round.ended = new Ended(stamps, next);
    round = next;
  }

  Round round() {
    return round;
  }

  /**
   * What a call may have missed in the cell. Ask once it has looked there.
   *
   * @param since null if the call is older than this object
   */
  @Nullable Stamp dropped(Cell cell, int key, @Nullable Round since) {
    if (since == null) {
      return swept ? cell.ofAll() : null;
    }
    Stamp all = null;
    for (Ended over = since.ended; over != null; over = over.next.ended) {
      all = Stamp.both(all, over.stamps.apply(key));
    }
    return all;
  }
}
