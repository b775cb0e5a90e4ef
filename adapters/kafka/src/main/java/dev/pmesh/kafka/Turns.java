package dev.pmesh.kafka;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;

/** When workers last opened items of what age. That tells whether a queue still moves. */
final class Turns {
  /** Turns within this time are noted as one, so an item may be waited for that much longer. */
  private static final long SPELL_NANOS = Duration.ofSeconds(1).toNanos();

  private record Spell(long firstNanos, long lastNanos, long oldestBornNanos) {}

  private final Deque<Spell> spells = new ArrayDeque<>();
  private final long memoryNanos;

  Turns(Duration memory) {
    memoryNanos = memory.toNanos();
  }

  /** Notes that an item of that birth is opened now. */
  synchronized void note(long bornNanos) {
    long now = System.nanoTime();
    Spell last = spells.peekLast();
    if (last == null || now - last.firstNanos > SPELL_NANOS) {
      spells.add(new Spell(now, now, bornNanos));
    } else {
      long oldest = bornNanos - last.oldestBornNanos < 0 ? bornNanos : last.oldestBornNanos;
      spells.removeLast();
      spells.add(new Spell(last.firstNanos, now, oldest));
    }
    while (now - spells.getFirst().lastNanos > memoryNanos) {
      spells.removeFirst();
    }
  }

  /** Whether an item of that birth, or an earlier one, has been opened since that time. */
  synchronized boolean anyUpTo(long bornNanos, long sinceNanos) {
    for (Iterator<Spell> newestFirst = spells.descendingIterator(); newestFirst.hasNext(); ) {
      Spell spell = newestFirst.next();
      if (spell.oldestBornNanos - bornNanos <= 0) {
        return spell.lastNanos - sinceNanos >= 0;
      }
    }
    return false;
  }
}
