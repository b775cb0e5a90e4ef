package dev.pmesh.kafka;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.FlowException;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.adapter.Boundary;
import dev.pmesh.enforcer.adapter.Item;
import dev.pmesh.enforcer.adapter.Store;
import dev.pmesh.kafka.internal.call.Refusals;
import dev.pmesh.kafka.internal.label.Guard;
import dev.pmesh.kafka.internal.label.Topic;
import dev.pmesh.kafka.internal.state.Entries;
import dev.pmesh.kafka.internal.state.Entries.Entry;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Screen;
import dev.pmesh.policy.Subjects;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.Serde;
import org.apache.kafka.common.utils.Bytes;
import org.jspecify.annotations.Nullable;

/**
 * A map in memory whose entries carry labels, kept in one partition of a changelog topic. A key's
 * label only rises, and outlives the key's removal. Reading or writing a key joins its label to the
 * current zone, so a join or a count has the labels of all that went into it.
 *
 * <p>What a consumer's handler writes takes effect when its call has succeeded, in one transaction
 * with its input's offset. Until then other writers and handlers wait.
 */
public final class KeyedState<K, V> implements AutoCloseable {
  private final Boundary boundary;
  private final Topic topic;
  private final Serde<K> keys;
  private final Serde<V> values;
  private final Entries entries;

  KeyedState(Guard kafka, TopicPartition log, Serde<K> keys, Serde<V> values) {
    this.boundary = kafka.boundary();
    this.topic = kafka.topic(log.topic());
    this.keys = keys;
    this.values = values;
    this.entries = new Entries(kafka, log);
  }

  /** The key's value. That it has none is knowledge too, and carries the same label. */
  public Optional<V> get(K key) {
    Zone zone = Refusals.zoneIn(boundary);
    Bytes bytes = bytes(key);
    return inView(
        zone,
        false,
        view -> {
          Entry entry = view.get(bytes);
          view.wasReadBy(zone, bytes);
          touch(zone, bytes, entry);
          return Optional.ofNullable(entry.value()).map(this::value);
        });
  }

  /**
   * Stores a value under the current zone's label. Outside a handler, it returns when the changelog
   * has both.
   *
   * @throws dev.pmesh.enforcer.RefusedException if the partition has had another writer meanwhile
   */
  public void put(K key, V value) {
    Zone zone = Refusals.zoneIn(boundary);
    byte[] bytes = values.serializer().serialize(topic.name, value);
    write(zone, bytes(key), bytes == null ? null : bytes.clone());
  }

  /** Removes a value with a labelled tombstone. */
  public void remove(K key) {
    write(Refusals.zoneIn(boundary), bytes(key), null);
  }

  private void write(Zone zone, Bytes key, byte @Nullable [] value) {
    inView(
        zone,
        true,
        view -> {
          touch(zone, key, view.get(key));
          view.put(zone, key, value);
          return key;
        });
  }

  @CanIgnoreReturnValue
  private <T> T inView(Zone zone, boolean writes, Function<Entries.View, T> work) {
    return Refusals.heeding(
        zone,
        () -> {
          try (Entries.View view = entries.view(zone, writes)) {
            return work.apply(view);
          }
        });
  }

  /**
   * Visits each entry in a zone of its own, for a timer that emits them. An entry that is blocked,
   * or whose action is, is audited and passed over. The caller can keep what the actions saw, so
   * its zone gains all their labels and those of removed keys, and each entry's zone starts from
   * that. Entries with fewer categories come first, and among those the members who refuse less.
   */
  public void forEach(BiConsumer<K, V> action) {
    Zone caller = Refusals.zoneIn(boundary);
    inView(
        caller,
        true,
        view -> {
          visit(caller, view, action);
          return view;
        });
  }

  private void visit(Zone caller, Entries.View view, BiConsumer<K, V> action) {
    view.wasReadBy(caller);
    for (Bytes key : lowestFirst(view)) {
      Entry entry = view.get(key);
      Zone zone = caller.subZone();
      view.wasReadBy(caller, key);
      view.wasReadBy(zone, key);
      try (Scope scope = zone.bind()) {
        // A removal is touched as well, since the caller learns of it by the key's absence.
        touch(zone, key, entry);
        caller.join(zone.label(), topic.name);
        byte[] value = entry.value();
        if (value != null) {
          action.accept(
              keys.deserializer().deserialize(topic.name, key.get().clone()), value(value));
        }
      } catch (RuntimeException e) {
        // One entry's block must not keep the others from their destination.
        if (!(FlowException.behind(e) instanceof BlockedException)) {
          throw e;
        }
      } finally {
        caller.join(zone.label(), topic.name);
      }
    }
  }

  private record Turn(Bytes key, int categories, long refusals) {}

  /** So that a public entry never gains another's label, nor a member an equal's withdrawal. */
  private List<Bytes> lowestFirst(Entries.View view) {
    Policy policy = boundary.policy();
    List<Screen> purposes =
        policy.rules().consent().names().stream()
            .map(purpose -> policy.consent().screenFor(List.of(purpose)))
            .toList();
    List<Turn> turns = new ArrayList<>();
    for (Bytes key : view.keys()) {
      Entry entry = view.get(key);
      Label own = entry.label();
      turns.add(
          new Turn(
              key,
              own.equals(Label.PUBLIC) ? -1 : policy.categories(own).size(),
              purposes.isEmpty() ? 0 : refusals(labelOf(key, entry).subjects(), purposes)));
    }
    turns.sort(Comparator.comparingInt(Turn::categories).thenComparingLong(Turn::refusals));
    return turns.stream().map(Turn::key).toList();
  }

  private static long refusals(Subjects whose, List<Screen> purposes) {
    OptionalLong member = whose.only();
    if (member.isEmpty()) {
      return whose.equals(Subjects.NOBODY) ? -1 : purposes.size();
    }
    return purposes.stream().filter(purpose -> !purpose.admits(member.getAsLong())).count();
  }

  private Label labelOf(Bytes key, Entry entry) {
    return topic.store.rules().labelOf(Item.of(key.get(), entry.value()), entry.label());
  }

  private void touch(Zone zone, Bytes key, Entry entry) {
    Item item = Item.of(key.get(), entry.value());
    Store.Rules rules = topic.store.rules();
    // A key's label only rises, so a block for her sake would keep others from this key for good.
    boolean isKept = rules.isErased(item, entry.label()) && !rules.hasErasedKeys();
    topic.store.readLabelled(zone, isKept ? Item.of(null, null) : item, entry.label()).orThrow();
  }

  private Bytes bytes(K key) {
    return Bytes.wrap(keys.serializer().serialize(topic.name, Objects.requireNonNull(key)).clone());
  }

  private V value(byte[] bytes) {
    return values.deserializer().deserialize(topic.name, bytes.clone());
  }

  @Override
  public void close() {
    entries.close();
  }
}
