package dev.pmesh.promisecheck.client;

import dev.pmesh.promisecheck.history.Event;
import dev.pmesh.promisecheck.history.Rules;
import java.util.SplittableRandom;

/**
 * Tables whose rows have few categories, so that a tightening decides who may scan them. Some gain
 * a category late in the run, which must raise the table's high-water label.
 */
public enum Shelf {
  SHELF0(Rules.BASIC, 0, 0),
  SHELF1(1, Rules.LEFT, 150),
  SHELF2(1 << 1, Rules.RIGHT, 100),
  SHELF3(1 << 2, Rules.FAITH, 60);

  private final int always;
  private final int late;
  private final int secondsBeforeEnd;

  Shelf(int always, int late, int secondsBeforeEnd) {
    this.always = always;
    this.late = late;
    this.secondsBeforeEnd = secondsBeforeEnd;
  }

  /** Often the one that anybody may read. */
  static Shelf draw(SplittableRandom random) {
    return random.nextBoolean() ? SHELF0 : values()[random.nextInt(values().length)];
  }

  /** What stands for the whole table in the record. No row of {@code notes} has such a key. */
  long key() {
    return -always;
  }

  /** The categories of a row that is written now. */
  int truth(long loadEnds) {
    return Event.now() > loadEnds - secondsBeforeEnd * Event.SECOND ? most() : always;
  }

  int most() {
    return always | late;
  }
}
