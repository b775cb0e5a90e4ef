package dev.pmesh.weaver.heap;

import dev.pmesh.enforcer.Watch;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.policy.Label;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The hash codes that one request gives to the objects that it {@linkplain Headers marks}. No two
 * requests ever have the same code in the same generation, and a label has another {@linkplain
 * LabelNumbers number} in each generation. So a mark with a label tells for certain whose it is.
 *
 * <p>A request's codes are in one row, so that a barrier needs one compare. When it is over, the
 * rest of its range serves a later request.
 */
final class HashRange implements Runnable {
  private static final int SIZE = 1 << 19;

  /** For work that outlives its request, whose range nothing gives back. */
  private static final int LATE_SIZE = 1 << 14;

  /** The most labels with members that one request's marks can have. */
  private static final int MAX_RANKS = 1024;

  private static final int MAX_FREE = 1 << 14;

  /** A plain list under the class's lock, as the JDK's queues have advice. */
  private static final List<HashRange> FREE = new ArrayList<>();

  private static final Legend[] NO_LEGENDS = {};
  private static final int[] NO_SLOTS = {};

  private static int newestGeneration;
  private static long nextCode = 1;

  final int generation;
  final int first;
  private final int size;

  /** The one that its request had before it was over. */
  private @Nullable HashRange earlier;

  private volatile int reserved;
  private volatile boolean closed;

  /** By {@linkplain LabelNumbers#rank rank}, each with its slot among the recent ones. */
  private Legend[] legends = NO_LEGENDS;

  private int[] slots = NO_SLOTS;
  private int ranks;
  private boolean keepsLegends;

  private HashRange(int generation, int first, int size) {
    this.generation = generation;
    this.first = first;
    this.size = size;
  }

  /** Null if the request has marked nothing. */
  static @Nullable HashRange find(Zone zone) {
    return (HashRange) Watch.keptBy(zone);
  }

  /** One from which the request can still reserve. */
  static HashRange of(Zone zone) {
    HashRange known = find(zone);
    return known != null && !known.closed ? known : (HashRange) Watch.keep(zone, HashRange::renew);
  }

  private static Runnable renew(@Nullable Runnable kept, boolean over) {
    HashRange old = (HashRange) kept;
    if (old != null && !old.closed) {
      return old;
    }
    HashRange next = take(over);
    next.earlier = old == null || old.earlier == null ? old : old.earlier;
    return next;
  }

  private static synchronized HashRange take(boolean late) {
    if (!late && !FREE.isEmpty()) {
      return FREE.remove(FREE.size() - 1);
    }
    int size = late ? LATE_SIZE : SIZE;
    if (nextCode + size > Integer.MAX_VALUE) {
      newestGeneration++;
      nextCode = 1;
    }
    nextCode += size;
    return new HashRange(newestGeneration, (int) nextCode - size, size);
  }

  private static synchronized void giveBack(HashRange rest) {
    if (FREE.size() < MAX_FREE) {
      FREE.add(rest);
    }
  }

  int reserved() {
    return reserved;
  }

  /** Sets some more aside if there are any, and gives how many are in all. */
  synchronized int reserve(int count) {
    int all = closed ? reserved : Math.min(size, reserved + count);
    reserved = all;
    return all;
  }

  /** The label's number in this request's marks, or zero if it can have none. */
  int numberOf(Label label) {
    return LabelNumbers.isCommon(label) ? LabelNumbers.of(label, generation) : rankedNumber(label);
  }

  @SuppressWarnings("ReferenceEquality") // An equal label may as well have another number.
  private synchronized int rankedNumber(Label label) {
    for (int rank = ranks - 1; rank >= 0; rank--) {
      if (legends[rank].label == label) {
        return legends[rank].number;
      }
    }
    int number = ranks == MAX_RANKS ? 0 : LabelNumbers.ofRank(label, generation, ranks);
    if (number != 0) {
      if (ranks == legends.length) {
        legends = Arrays.copyOf(legends, 2 * ranks + 2);
        slots = Arrays.copyOf(slots, legends.length);
      }
      Legend legend = new Legend(number, first, closed ? reserved : -size, label);
      Legends.use();
      slots[ranks] = RecentLegends.add(legend);
      legends[ranks++] = legend;
      if (keepsLegends) {
        Legends.keep(legend);
      }
    }
    return number;
  }

  /** For a number that {@link #numberOf} has given. */
  Label labelOf(int number) {
    int rank = LabelNumbers.rank(number);
    return rank < 0 ? LabelNumbers.label(number) : legendAt(rank).label;
  }

  private synchronized Legend legendAt(int rank) {
    return legends[rank];
  }

  /** Has {@link Legends} find this one's for as long as the result lives. */
  synchronized Object keepTheLegends() {
    for (int rank = 0; !keepsLegends && rank < ranks; rank++) {
      Legends.keep(legends[rank]);
    }
    keepsLegends = true;
    return this;
  }

  /** The request is over. */
  @Override
  public void run() {
    synchronized (this) {
      if (closed) {
        return;
      }
      closed = true;
      for (int rank = 0; rank < ranks; rank++) {
        legends[rank].extent = reserved;
        RecentLegends.close(slots[rank], legends[rank]);
      }
    }
    if (size - reserved >= SIZE / 2) {
      giveBack(new HashRange(generation, first + reserved, size - reserved));
    }
  }

  /** Which of the request's objects has this code and number, or less than zero if none has. */
  int offsetOf(int hash, int number) {
    boolean fits = number == Headers.BLANK || LabelNumbers.generation(number) == generation;
    return fits && hash - first < reserved ? hash - first : -1;
  }

  /** This, or the one that the request had before it was over, if the mark is of either. */
  @Nullable HashRange having(int hash, int number) {
    if (offsetOf(hash, number) >= 0) {
      return this;
    }
    return earlier == null ? null : earlier.having(hash, number);
  }
}
