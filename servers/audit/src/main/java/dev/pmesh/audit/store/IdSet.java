package dev.pmesh.audit.store;

import com.google.common.collect.Iterables;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.pmesh.protocol.audit.wire.Batch;
import dev.pmesh.protocol.audit.wire.Run;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A set of audit ids as runs. Its size follows the incarnations, not the records. */
public final class IdSet {
  private final Map<Long, RangeSet<Long>> sequences = new TreeMap<>();

  /** A set of these runs. */
  public static IdSet of(Iterable<Run> runs) {
    IdSet set = new IdSet();
    runs.forEach(set::add);
    return set;
  }

  /** The ids from {@code from} up to, but without, {@code to}. */
  public static Run run(long incarnation, long from, long to) {
    return Run.newBuilder().setIncarnation(incarnation).setFrom(from).setTo(to).build();
  }

  /** The ids that a batch owns. */
  public static Run run(Batch batch) {
    long first = batch.getFirstSequence();
    return run(batch.getIncarnation(), first, first + batch.getCount());
  }

  public void add(Run run) {
    if (run.getFrom() < run.getTo()) {
      sequences.computeIfAbsent(run.getIncarnation(), key -> TreeRangeSet.create()).add(range(run));
    }
  }

  public void remove(Run run) {
    RangeSet<Long> ranges = sequences.get(run.getIncarnation());
    if (ranges != null) {
      ranges.remove(range(run));
      if (ranges.isEmpty()) {
        sequences.remove(run.getIncarnation());
      }
    }
  }

  public boolean contains(Run run) {
    RangeSet<Long> ranges = sequences.get(run.getIncarnation());
    return ranges != null && ranges.encloses(range(run));
  }

  public boolean isEmpty() {
    return sequences.isEmpty();
  }

  /** The parts of a run that are in this set. */
  public List<Run> within(Run run) {
    RangeSet<Long> ranges = sequences.get(run.getIncarnation());
    return ranges == null ? List.of() : runs(run.getIncarnation(), ranges.subRangeSet(range(run)));
  }

  /** A view of the runs, by incarnation and then by sequence. */
  public Iterable<Run> runs() {
    return Iterables.concat(
        Iterables.transform(sequences.entrySet(), entry -> runs(entry.getKey(), entry.getValue())));
  }

  private static List<Run> runs(long incarnation, RangeSet<Long> ranges) {
    return ranges.asRanges().stream()
        .map(range -> run(incarnation, range.lowerEndpoint(), range.upperEndpoint()))
        .toList();
  }

  private static Range<Long> range(Run run) {
    return Range.closedOpen(run.getFrom(), run.getTo());
  }
}
