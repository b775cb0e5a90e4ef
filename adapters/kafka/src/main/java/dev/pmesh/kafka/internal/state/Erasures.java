package dev.pmesh.kafka.internal.state;

import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.kafka.internal.label.Topic;
import dev.pmesh.kafka.internal.state.Changelog.Change;
import dev.pmesh.kafka.internal.state.Entries.Entry;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.utils.Bytes;

/**
 * Finds erased members' keys in a state. Their values are hidden at once, and are removed with a
 * later write, since a state that only reads must not become a second writer.
 */
final class Erasures {
  private static final int MAX_IN_ONE_WRITE = 1000;

  /** A search goes through all keys, so the next waits this many times as long as it took. */
  private static final int REST = 100;

  private final Gate gate;
  private final Topic topic;
  private long cleanEdition = -1;
  private long nextSearchNanos = System.nanoTime();

  Erasures(Gate gate, Topic topic) {
    this.gate = gate;
    this.topic = topic;
  }

  boolean covers(Bytes key, Entry entry) {
    Topic.Rules rules = topic.under(gate.policy());
    return rules.hasErasures()
        && rules.isErased(entry.label(), key.get(), entry.value(), new RecordHeaders());
  }

  /** Those that are due. Each has its key's label, of which the writer learns nothing. */
  List<Change> tombstones(Zone writer, Map<Bytes, Entry> stored) {
    Policy policy = gate.policy();
    if (!topic.under(policy).hasErasures()
        || policy.edition() == cleanEdition
        || System.nanoTime() - nextSearchNanos < 0) {
      return List.of();
    }
    long start = System.nanoTime();
    List<Change> found =
        stored.entrySet().stream()
            .filter(each -> covers(each.getKey(), each.getValue()))
            .map(each -> new Change(writer, each.getKey(), removed(each.getValue())))
            .filter(change -> mayWrite(policy, change.entry().label()))
            .limit(MAX_IN_ONE_WRITE)
            .toList();
    cleanEdition = found.isEmpty() ? policy.edition() : -1;
    long end = System.nanoTime();
    nextSearchNanos = end + REST * (end - start);
    return found;
  }

  private static Entry removed(Entry entry) {
    return new Entry(entry.label().apartFromConsent(), null);
  }

  /** A tombstone that is blocked would fail the write that it goes with. */
  private boolean mayWrite(Policy policy, Label label) {
    return topic.under(policy).takes(label) && gate.allows(policy, label, topic.target);
  }
}
