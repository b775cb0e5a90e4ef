package dev.pmesh.weaver.heap;

import static java.util.Objects.requireNonNull;

import java.lang.ref.WeakReference;
import org.jspecify.annotations.Nullable;

/**
 * The arrays that have one thread's own number as their {@linkplain Headers#SUMMARY summary}. It
 * says that this thread has read their stamps, and serves where their label can have no number, as
 * that of a buffer which many members' requests write. Only its thread uses it.
 */
final class OwnSummaries {
  private static final int FIRST = Headers.BLANK + 1;

  /** The first number that is no thread's. */
  static final int END = FIRST + 512;

  private static final int MAX_ARRAYS = 16;
  private static final @Nullable OwnSummaries[] ALL = new OwnSummaries[END - FIRST];

  final int number;
  private final @Nullable Cell[] cells = new Cell[MAX_ARRAYS];
  private int count;
  private WeakReference<Thread> owner = new WeakReference<>(Thread.currentThread());

  private OwnSummaries(int number) {
    this.number = number;
  }

  static boolean isOne(int number) {
    return number >= FIRST && number < END;
  }

  /** For as long as this thread lives, and to be cleared first. Null if living threads have all. */
  static synchronized @Nullable OwnSummaries take() {
    for (int i = 0; i < ALL.length; i++) {
      OwnSummaries each = ALL[i];
      if (each == null) {
        ALL[i] = new OwnSummaries(FIRST + i);
        return ALL[i];
      }
      Thread thread = each.owner.get();
      if (thread == null || !thread.isAlive()) {
        each.owner = new WeakReference<>(Thread.currentThread());
        return each;
      }
    }
    return null;
  }

  /** False if it has no room. So two threads do not take an array from each other for long. */
  boolean add(Cell cell) {
    if (count == MAX_ARRAYS) {
      return false;
    }
    cells[count++] = cell;
    return true;
  }

  /** What the thread has read no longer counts. */
  void clear() {
    while (count > 0) {
      requireNonNull(cells[--count]).dropTheSummaryOf(number);
      cells[count] = null;
    }
  }
}
