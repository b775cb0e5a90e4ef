package dev.pmesh.audit.store;

import com.google.common.collect.ImmutableList;
import dev.pmesh.protocol.audit.wire.Batch;
import dev.pmesh.protocol.audit.wire.Run;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableSet;
import java.util.concurrent.ConcurrentSkipListSet;

/** The index of a segment that is not sealed yet. One thread adds while others read. */
final class MemoryIndex implements Index {
  private final NavigableSet<Key> ids = new ConcurrentSkipListSet<>();
  private final NavigableSet<Key> terms = new ConcurrentSkipListSet<>();
  private volatile Times times = Times.NONE;

  void add(CheckedBatch checked, int offset) {
    Batch batch = checked.batch();
    long time = batch.getTimeMillis();
    Times old = times;
    times =
        new Times(
            Math.min(old.minMillis(), time),
            Math.max(old.maxMillis(), time),
            Math.max(old.agesFromMillis(), BatchStore.agesFromMillis(batch)));
    long end = batch.getFirstSequence() + batch.getCount();
    ids.add(new Key(batch.getIncarnation(), end, offset, batch.getCount()));
    for (Term term : checked.terms()) {
      terms.add(new Key(term.hash(), time, offset, batch.getCount()));
    }
  }

  NavigableSet<Key> table(Table table) {
    return table == Table.IDS ? ids : terms;
  }

  /** The number of entries, which is what the index costs in memory. */
  int size() {
    return ids.size() + terms.size();
  }

  @Override
  public Iterator<Key> range(Table table, Key from, Key to, boolean descending) {
    NavigableSet<Key> range = table(table).subSet(from, true, to, false);
    return descending ? range.descendingIterator() : range.iterator();
  }

  @Override
  public List<Run> runs() {
    IdSet runs = new IdSet();
    ids.forEach(key -> runs.add(IdSet.run(key.major(), key.minor() - key.count(), key.minor())));
    return ImmutableList.copyOf(runs.runs());
  }

  @Override
  public Times times() {
    return times;
  }
}
