package dev.pmesh.enforcer;

import dev.pmesh.policy.Label;
import dev.pmesh.protocol.audit.FlowCount;
import dev.pmesh.protocol.audit.FlowCount.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** Counts transfers by source, destination and label, in bounded memory. */
final class FlowCounter {
  private static final int SLOTS = 4096;
  private static final int PROBES = 8;
  private static final int MAX_SPILLED = 4096;

  private final AtomicReferenceArray<Flow> slots = new AtomicReferenceArray<>(SLOTS);

  /** Flows whose slots were all taken, which happens long before the table is full. */
  private final Map<Counted, Long> spilled = new ConcurrentHashMap<>();

  private final LongAdder uncounted = new LongAdder();
  private List<Flow> evicted = List.of();

  /** A count, with what its adapter found at the destination. */
  record Counted(FlowCount flow, Target.Role role) {}

  /** Its own counter, with its hash beside it: in a busy service each object is a cache miss. */
  private static final class Flow extends LongAdder {
    private final int hash;
    private final String source;
    private final @Nullable Origin origin;
    private final Target target;
    private final Label label;
    private final Outcome outcome;

    Flow(
        int hash,
        String source,
        @Nullable Origin origin,
        Target target,
        Label label,
        Outcome outcome) {
      this.hash = hash;
      this.source = source;
      this.origin = origin;
      this.target = target;
      this.label = label;
      this.outcome = outcome;
    }

    Counted take() {
      List<String> through = origin == null ? List.of() : origin.through();
      return new Counted(
          new FlowCount(source, through, target.name(), label, outcome, sumThenReset()),
          target.role);
    }
  }

  void count(String source, Target target, Label label, Outcome outcome) {
    count(source, null, source.hashCode(), target, label, outcome, 1);
  }

  void count(Origin origin, Target target, Label label, Outcome outcome, int times) {
    count(origin.name(), origin, origin.hashCode(), target, label, outcome, times);
  }

  private void count(
      String source,
      @Nullable Origin origin,
      int sourceHash,
      Target target,
      Label whole,
      Outcome outcome,
      int times) {
    Label label = whole.withoutSubjects();
    int hash = (label.hashCode() * 31 + target.nameHash) * 31 + sourceHash;
    int first = (hash * 0x9E3779B9) >>> 16;
    for (int probe = 0; probe < PROBES; probe++) {
      int index = (first + probe) & (SLOTS - 1);
      Flow flow = slots.get(index);
      if (flow == null) {
        Flow fresh = new Flow(hash, source, origin, target, label, outcome);
        Flow rival = slots.compareAndExchange(index, null, fresh);
        flow = rival == null ? fresh : rival;
      }
      if (flow.hash == hash
          && flow.target == target
          && flow.outcome == outcome
          && Objects.equals(flow.label, label)
          && flow.source.equals(source)
          && Objects.equals(flow.origin, origin)) {
        flow.add(times);
        return;
      }
    }
    spill(new Flow(hash, source, origin, target, label, outcome).take(), times);
  }

  private void spill(Counted flow, long times) {
    if (spilled.size() < MAX_SPILLED || spilled.containsKey(flow)) {
      spilled.merge(flow, times, Long::sum);
    } else {
      uncounted.add(times);
    }
  }

  /** Takes the counts since the last call, and frees the slots of flows that were idle. */
  synchronized List<Counted> collect() {
    List<Counted> counts = new ArrayList<>();
    // A thread may have counted into a flow just as it lost its slot.
    evicted.stream().map(Flow::take).filter(count -> count.flow.count() > 0).forEach(counts::add);
    evicted = new ArrayList<>();
    for (int index = 0; index < SLOTS; index++) {
      Flow flow = slots.get(index);
      if (flow == null) {
        continue;
      }
      Counted count = flow.take();
      if (count.flow.count() > 0) {
        counts.add(count);
      } else {
        slots.set(index, null);
        evicted.add(flow);
      }
    }
    for (Counted key : List.copyOf(spilled.keySet())) {
      long times = Objects.requireNonNull(spilled.remove(key));
      counts.add(new Counted(key.flow.with(key.flow.outcome(), times), key.role));
    }
    return counts;
  }

  /** Takes the number of transfers that found no room. */
  long collectUncounted() {
    return uncounted.sumThenReset();
  }
}
