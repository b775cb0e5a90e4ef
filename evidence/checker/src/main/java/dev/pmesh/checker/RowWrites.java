package dev.pmesh.checker;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** The acknowledged writes to each row, gathered in a first pass so that reads can be judged. */
final class RowWrites implements History {
  private static final int MAX_WRITES = 1 << 20;

  private record Row(String table, long key) {}

  private record Write(Provenance payload, long at) {
    boolean implies(Write other) {
      return at <= other.at && payload.containsAll(other.payload);
    }
  }

  private final Map<Row, List<Write>> rows = new HashMap<>();
  private final Map<Provenance, Provenance> distinct = new HashMap<>();
  private final Tally tally;
  private int kept;

  RowWrites(Tally tally) {
    this.tally = tally;
  }

  /** All that had been written to the row and acknowledged before a time. */
  Provenance before(String table, long key, long time) {
    Provenance all = Provenance.NONE;
    for (Write write : rows.getOrDefault(new Row(table, key), List.of())) {
      all = write.at() < time ? write.payload().join(all) : all;
    }
    return all;
  }

  @Override
  public void rowWritten(String table, long key, Provenance payload, long at) {
    var row = new Row(table, key);
    // A hot row is written again and again with what it has, which says nothing new.
    if (before(table, key, at + 1).containsAll(payload)) {
      return;
    }
    if (kept >= MAX_WRITES) {
      tally.count(Count.ROW_WRITES_NOT_FOLLOWED);
      return;
    }
    var write = new Write(distinct.computeIfAbsent(payload, Function.identity()), at);
    List<Write> writes = rows.computeIfAbsent(row, unused -> new ArrayList<>(1));
    writes.removeIf(write::implies);
    writes.add(write);
    kept++;
  }
}
