package dev.pmesh.weaver.heap;

import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Zone;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The stamp that an array or a container has in its {@linkplain Headers header}, for as long as
 * only the request that made it writes to it. Any other write first moves that stamp to a {@link
 * Cell}.
 */
final class HeaderStamps {
  /** Its names are no class's, so no exemption frees it. */
  static final Site MAKER =
      new Site(new Site.Position("the request that made it", "", 0), "an array or collection", "");

  private static final long FLAGS = Headers.SHOWN | Headers.BEGAN_EMPTY;
  private static boolean inUse;

  private HeaderStamps() {}

  /** Call it before the barriers start, if the JVM is one that is known to keep marks. */
  static void use() {
    inUse = true;
  }

  static boolean areInUse() {
    return inUse;
  }

  static int numberOf(long mark) {
    return (int) (mark >>> Headers.NUMBER_AT) & (Headers.NUMBERS - 1);
  }

  /** This thread is about to read the stamp, or to move it. */
  static @Nullable Stamp of(Object holder, long mark) {
    int number = numberOf(mark);
    if (number == Headers.BLANK) {
      return null;
    }
    HashRange own = ownRangeOf(mark);
    return stampOf(legendOf(holder, mark, own), own);
  }

  /** If the object has another request's mark, it keeps that one's legend from now on. */
  static void keepTheLegend(@Nullable Object holder) {
    long mark = holder == null ? 0 : Memory.LINKED.mark(holder);
    if (holder != null
        && mark != 0
        && LabelNumbers.rank(numberOf(mark)) >= 0
        && ownRangeOf(mark) == null) {
      Legends.find(holder, numberOf(mark), Memory.LINKED.hashOf(mark));
    }
  }

  private static Stamp stampOf(Legend legend, @Nullable HashRange own) {
    long request = own == null ? Stamp.SEVERAL : Actor.request(Custody.peekZone());
    return new Stamp(MAKER, legend.label, request, null);
  }

  /** Null unless this thread's request gave the mark. */
  private static @Nullable HashRange ownRangeOf(long mark) {
    Zone zone = Custody.peekZone();
    HashRange range = zone == null ? null : HashRange.find(zone);
    return range == null ? null : range.having(Memory.LINKED.hashOf(mark), numberOf(mark));
  }

  private static Legend legendOf(Object holder, long mark, @Nullable HashRange own) {
    int number = numberOf(mark);
    if (LabelNumbers.rank(number) < 0) {
      return new Legend(number, 0, Legend.ALL_CODES, LabelNumbers.label(number));
    }
    return own == null
        ? Legends.find(holder, number, Memory.LINKED.hashOf(mark))
        : new Legend(number, own.first, own.reserved(), own.labelOf(number));
  }

  /** Raises this thread by the stamp, and lets the fast paths pass the next like it. */
  static void read(Object holder, long mark, boolean forWovenCode) {
    int number = numberOf(mark);
    if (number == Headers.BLANK) {
      return;
    }
    Clearance own = Memory.LINKED.clearance();
    HashRange range = ownRangeOf(mark);
    Legend legend = legendOf(holder, mark, range);
    if (!own.hasRead(legend.label)) {
      Actor.raise(stampOf(legend, range), forWovenCode);
    }
    own.admit(mark, legend);
  }

  /** Whether {@link #write} would take it. */
  static boolean isOwn(Object holder, Site site) {
    long mark = Memory.LINKED.mark(holder);
    Clearance own = Memory.LINKED.clearance();
    return mark != 0 && own.mayStamp(mark, holder instanceof Map) && own.isLiable(site);
  }

  /** Gives the object this thread's label. False if its stamp cannot stay in its header. */
  static boolean write(Object holder, Site site) {
    while (true) {
      long mark = Memory.LINKED.mark(holder);
      Clearance own = mark == 0 ? null : Memory.LINKED.clearance();
      if (own == null || !own.mayStamp(mark, holder instanceof Map)) {
        return false;
      }
      int old = numberOf(mark);
      int number = own.numberOver(old);
      if (number != old && !own.isLiable(site)) {
        return false;
      }
      boolean begins = old == Headers.BLANK && Scratch.isEmpty(holder);
      long flags = (mark & FLAGS) | (begins ? Headers.BEGAN_EMPTY : 0);
      if (number == 0 || number == old || Memory.LINKED.remark(holder, mark, number, flags)) {
        return number != 0;
      }
    }
  }

  /** The object has been emptied. See {@link Scratch#forgetIfEmpty}. */
  static void forget(Object holder, boolean evenIfOthersFilledIt) {
    for (long mark = Memory.LINKED.mark(holder); mark != 0; mark = Memory.LINKED.mark(holder)) {
      if (!(evenIfOthersFilledIt || (mark & Headers.BEGAN_EMPTY) != 0)
          || Memory.LINKED.remark(holder, mark, Headers.BLANK, mark & Headers.SHOWN)) {
        return;
      }
    }
  }

  /** Notes that a framework has the object. False if it has no mark to note that in. */
  static boolean show(Object holder) {
    for (long mark = Memory.LINKED.mark(holder); mark != 0; mark = Memory.LINKED.mark(holder)) {
      if (isShown(mark)
          || Memory.LINKED.remark(holder, mark, numberOf(mark), (mark & FLAGS) | Headers.SHOWN)) {
        return true;
      }
    }
    return false;
  }

  static boolean isShown(long mark) {
    return (mark & Headers.SHOWN) != 0;
  }

  /** The array's stamps are about to rise. */
  static void dropTheSummary(Object array) {
    long old;
    while ((old = Memory.LINKED.markOrSummary(array)) < 0) {
      Memory.LINKED.remark(array, old, 0, 0);
    }
  }

  /**
   * This thread has read the stamps in an array's cell. Lets the fast paths pass it, if they can.
   */
  static void admit(Cell cell, Object array) {
    if (inUse) {
      Clearance own = Memory.LINKED.clearance();
      cell.summarise(array, own);
      long summary = Memory.LINKED.markOrSummary(array);
      if (summary < 0 && !OwnSummaries.isOne(numberOf(summary))) {
        own.admit(summary, legendOf(array, summary, null));
      }
    }
  }

  /** Later requests will use the object, so if it is a map, each key is to have its own stamp. */
  static void share(@Nullable Object made) {
    Object contents = made instanceof Map || made instanceof Set ? Births.contentsOf(made) : null;
    if (contents != null && Memory.LINKED.mark(contents) != 0) {
      Cells.of(contents);
    }
  }

  /** Before a write that a header cannot tell from others, as a framework's hook would stamp it. */
  static void makeRoom(Object holder) {
    if (isShown(Memory.LINKED.mark(holder))) {
      Cells.of(holder);
    }
  }

  /** The cell has all of it before the header has none, so a reader finds it in one of them. */
  static void moveTo(Cell cell, Object holder) {
    for (long mark = Memory.LINKED.mark(holder); mark != 0; mark = Memory.LINKED.mark(holder)) {
      Stamp stamp = of(holder, mark);
      if (stamp != null) {
        cell.beganEmpty = (mark & Headers.BEGAN_EMPTY) != 0;
        cell.write(MAKER, stamp.label(), stamp.request());
      }
      if (isShown(mark) && cell.shownAt == null) {
        cell.shownAt = MAKER;
      }
      Memory.LINKED.remark(holder, mark, 0, 0);
    }
  }
}
