package dev.pmesh.kafka.internal.state;

import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.adapter.Boundary;
import dev.pmesh.enforcer.adapter.Item;
import dev.pmesh.enforcer.adapter.Store;
import dev.pmesh.kafka.internal.label.Topic;
import dev.pmesh.kafka.internal.state.Changelog.Change;
import dev.pmesh.kafka.internal.state.Entries.Entry;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.utils.Bytes;

/**
 * Finds erased members' keys in a state. Their values are hidden at once, and are removed with a
 * later write, since a state that only reads must not become a second writer.
 */
final class Erasures {
  private static final int MAX_IN_ONE_WRITE = 1000;

  /** A search goes through all keys, so the next waits this many times as long as it took. */
  private static final int REST = 100;

  private final Boundary boundary;
  private final Topic topic;
  private long cleanEdition = -1;
  private long nextSearchNanos = System.nanoTime();

  Erasures(Boundary boundary, Topic topic) {
    this.boundary = boundary;
    this.topic = topic;
  }

  boolean covers(Bytes key, Entry entry) {
    Store.Rules rules = topic.store.rules();
    return rules.hasErasedKeys()
        && rules.isErased(Item.of(key.get(), entry.value()), entry.label());
  }

  /** Those that are due. Each has its key's label, of which the writer learns nothing. */
  List<Change> tombstones(Zone writer, Map<Bytes, Entry> stored) {
    Policy policy = boundary.policy();
    if (!topic.store.rules().hasErasedKeys()
        || policy.edition() == cleanEdition
        || System.nanoTime() - nextSearchNanos < 0) {
      return List.of();
    }
    long start = System.nanoTime();
    List<Change> found =
        stored.entrySet().stream()
            .filter(each -> covers(each.getKey(), each.getValue()))
            .map(each -> new Change(writer, each.getKey(), removed(each.getValue())))
            .filter(change -> mayWrite(change.entry().label()))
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
  private boolean mayWrite(Label label) {
    return topic.store.rules().takes(label);
  }
}
