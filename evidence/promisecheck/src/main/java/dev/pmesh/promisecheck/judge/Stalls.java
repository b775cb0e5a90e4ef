package dev.pmesh.promisecheck.judge;

import com.google.common.base.Splitter;
import dev.pmesh.promisecheck.history.Event;
import dev.pmesh.promisecheck.judge.Verdict.Promise;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Finds flows that stood still for longer than the faults explain. A flow is excused while a
 * process that it needs is down, or more than one control node or copy of the database. In a run of
 * blackouts, which are shorter than a reserve, control nodes excuse only what needs the audit. A
 * run of stores is judged so too, and a single broker excuses nothing.
 */
final class Stalls {
  /** Each flow, and what it needs. Ads may read no row of a restored table, by design. */
  static final Map<String, List<String>> FLOWS =
      Map.ofEntries(
          flow("CALL ads", "origin ads"),
          flow("CALL match", "origin match"),
          flow("CALL relay", "origin relay"),
          flow("REPLY ads", "relay ads"),
          flow("REPLY match", "relay match"),
          flow("POST ads", "origin relay ads"),
          flow("POST match", "origin relay match"),
          flow("PAGE ads", "relay ads"),
          flow("PAGE match", "relay match"),
          flow("TOPIC events", "origin queue"),
          flow("TOPIC ads", "origin queue ads"),
          flow("TOPIC match", "origin queue match"),
          flow("TOPIC relay", "origin queue relay"),
          flow("TRANSACTION match", "origin queue relay match"),
          flow("LETTER match", "origin queue relay match"),
          flow("COMPACTED match", "origin queue match"),
          flow("BULK bulk", "origin db"),
          flow("BULK match", "db match"),
          flow("STANDBY match", "db match"),
          flow("TABLE notes", "origin db"),
          flow("TABLE match", "db match"),
          flow("SCAN ads", "db ads"),
          flow("SCAN match", "db match"),
          flow("QUERY ads", "db query ads"),
          flow("QUERY match", "db query match"),
          flow("QUERY analyst", "db query"),
          flow("STATE ads", "queue ads"),
          flow("STATE match", "queue match"),
          flow("FILE log", "origin relay"),
          flow("LOGGER log", "origin relay"),
          flow("CONSOLE log:relay", "origin relay"),
          flow("EXPORT file:/*", "origin relay"),
          flow("POOL origin", "origin"),
          flow("FUTURE origin", "origin"),
          flow("CACHE origin", "origin"));

  /**
   * The flows that the first release's clients lack, and the services whose upgrade starts each.
   */
  private static final Map<String, List<String>> NEW_FLOWS =
      Map.ofEntries(
          flow("CONSOLE log:relay", "relay"),
          flow("EXPORT file:/*", "relay"),
          flow("POOL origin", "origin"),
          flow("FUTURE origin", "origin"),
          flow("CACHE origin", "origin"),
          flow("LETTER match", "origin relay match"),
          flow("COMPACTED match", "origin match"),
          flow("BULK bulk", "origin"),
          flow("BULK match", "match"),
          flow("STANDBY match", "match"));

  private static final Map<String, List<String>> THROUGH_SIDECARS =
      Map.ofEntries(
          flow("SIDECAR origin", "origin model"), flow("TOPIC trainer", "origin queue trainer"));

  /** These consumers must audit each forbidden record before they go on to the next. */
  private static final Set<String> BEHIND_BLOCKS = Set.of("TOPIC ads", "TOPIC trainer");

  private static final long TICK = Event.SECOND / 10;

  // Both in ticks. The second is four lease terms.
  private static final int LAST_STRETCH = 100;
  private static final int UNEXCUSED = 200;

  private final long start;
  private final int end;
  private final boolean blackouts;
  private final boolean sparesBroker;
  private final Map<String, List<String>> flows = new HashMap<>(FLOWS);
  private final Map<String, BitSet> moved = new TreeMap<>();
  private final Map<String, BitSet> down = new HashMap<>();
  private final Map<String, Integer> upgraded = new HashMap<>();

  Stalls(Evidence evidence, Event run) {
    start = run.from();
    end = tick(run.to());
    sparesBroker = List.of("STORES", "NODES").contains(run.note());
    blackouts = sparesBroker || run.note().equals("BLACKOUTS");
    if (run.hop() == Event.Hop.SIDECAR) {
      flows.putAll(THROUGH_SIDECARS);
    }
    if (run.subject().equals(Event.ON_STOCK_STORES)) {
      flows.keySet().removeIf(flow -> flow.startsWith("TRANSACTION") || flow.startsWith("STATE"));
    }
    flows.keySet().forEach(flow -> moved.put(flow, new BitSet()));
    for (Event fault :
        Stream.concat(evidence.faults.stream(), evidence.returns.stream()).toList()) {
      down.computeIfAbsent(fault.subject(), name -> new BitSet())
          .set(tick(fault.from()), tick(fault.to()) + 1);
    }
    evidence.faults("UPGRADE").forEach(step -> upgraded.put(step.subject(), tick(step.to())));
  }

  private static Map.Entry<String, List<String>> flow(String name, String needs) {
    return Map.entry(name, Splitter.on(' ').splitToList(needs));
  }

  private int tick(long time) {
    return (int) Math.max(0, (time - start) / TICK);
  }

  void moved(Event event) {
    BitSet ticks = moved.get(event.hop() + " " + event.subject());
    if (ticks != null) {
      ticks.set(tick(event.to()));
    }
  }

  void report(Verdict verdict) {
    moved.forEach(
        (flow, ticks) -> {
          verdict.require(
              ticks.length() > Math.max(0, end - LAST_STRETCH),
              Promise.ALLOWED_FLOWS_ARRIVE,
              () -> "after the faults, nothing flowed on " + flow);
          report(flow, ticks, verdict);
        });
  }

  private void report(String flow, BitSet ticks, Verdict verdict) {
    BitSet excused =
        excused(flows.getOrDefault(flow, List.of()), !blackouts || BEHIND_BLOCKS.contains(flow));
    for (String service : NEW_FLOWS.getOrDefault(flow, List.of())) {
      excused.set(0, upgraded.getOrDefault(service, 0));
    }
    int longest = 0;
    int worst = 0;
    for (int from = ticks.nextClearBit(0); from < end; ) {
      int next = ticks.nextSetBit(from);
      int to = next < 0 ? end : Math.min(next, end);
      int unexcused = to - from - excused.get(from, to).cardinality();
      String stall =
          "%s stood still from %.1f to %.1f s, %.1f s of it unexcused"
              .formatted(flow, from / 10.0, to / 10.0, unexcused / 10.0);
      verdict.require(unexcused <= UNEXCUSED, Promise.STALLS_END, () -> stall);
      longest = Math.max(longest, to - from);
      worst = Math.max(worst, unexcused);
      from = ticks.nextClearBit(to);
    }
    excused.or(ticks);
    verdict.figure(
        "%-18s longest stall %4.1f s, unexcused %4.1f s, in one piece %4.1f s"
            .formatted(flow, longest / 10.0, worst / 10.0, longestGap(excused) / 10.0));
  }

  private int longestGap(BitSet ticks) {
    int longest = 0;
    for (int tick = 0; tick < end; tick++) {
      longest = Math.max(longest, tick - ticks.previousSetBit(tick));
    }
    return longest;
  }

  private BitSet excused(List<String> needs, boolean needsControl) {
    BitSet excused = new BitSet();
    BitSet control = new BitSet();
    BitSet copies = new BitSet();
    down.forEach(
        (process, ticks) -> {
          if (needs.stream().anyMatch(process::startsWith)) {
            boolean spared =
                process.startsWith("db") || (sparesBroker && process.startsWith("queue"));
            excused.or(spared ? second(ticks, copies) : ticks);
          } else if (needsControl
              && Stream.of("control", "root", "cell").anyMatch(process::startsWith)) {
            excused.or(second(ticks, control));
          }
        });
    return excused;
  }

  /** When a process was down together with another of its group, to which it is then added. */
  private static BitSet second(BitSet ticks, BitSet group) {
    BitSet together = (BitSet) ticks.clone();
    together.and(group);
    group.or(ticks);
    return together;
  }
}
