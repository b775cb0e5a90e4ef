package dev.pmesh.examples.adapter;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.adapter.Boundary;
import dev.pmesh.enforcer.adapter.Decision;
import dev.pmesh.enforcer.adapter.Item;
import dev.pmesh.enforcer.adapter.ReadBatch;
import dev.pmesh.enforcer.adapter.ReadBatch.Screened;
import dev.pmesh.enforcer.adapter.Store;
import dev.pmesh.examples.adapter.CacheClient.Entry;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A whole adapter: a cache that keeps a label for each key. */
public final class GuardedCache {
  private final Boundary boundary;
  private final Store store;
  private final CacheClient client;

  public GuardedCache(Enforcer enforcer, String name, CacheClient client) {
    this.boundary = enforcer.boundary();
    this.store = boundary.store("table:" + name);
    this.client = client;
  }

  public void put(String key, String text) {
    Zone zone = boundary.zone();
    byte[] value = text.getBytes(UTF_8);
    Item item = item(key, value);
    Store.Write write = store.prepare(zone, zone.label(), item).orThrow();
    client.set(key, new Entry(value, write.seal(item)));
  }

  public Optional<String> get(String key) {
    Zone zone = boundary.zone();
    store.ask(zone, item(key, null)).orThrow();
    Entry entry = client.get(key);
    if (entry == null) {
      store.readAbsence(zone, item(key, null)).orThrow();
      return Optional.empty();
    }
    store.read(zone, item(key, entry.value()), entry.seal()).orThrow();
    return Optional.of(new String(entry.value(), UTF_8));
  }

  public void remove(String key) {
    Zone zone = boundary.zone();
    store.prepare(zone, zone.label(), item(key, null)).orThrow();
    client.delete(key);
  }

  public List<String> keys() {
    Zone zone = boundary.zone();
    return store.readKeys(zone, client.keys(), key -> item(key, null)).orThrow();
  }

  /** The values of those keys that have one. If any is forbidden, the whole call is blocked. */
  public Map<String, String> getAll(List<String> keys) {
    Zone zone = boundary.zone();
    for (String key : keys) {
      store.ask(zone, item(key, null)).orThrow();
    }
    List<@Nullable Entry> entries = client.getAll(keys);
    ReadBatch batch = boundary.newReadBatch();
    batch.refresh();
    List<Decision<Screened>> decisions = new ArrayList<>();
    Map<String, String> values = new LinkedHashMap<>();
    for (int i = 0; i < keys.size(); i++) {
      Entry entry = entries.get(i);
      if (entry == null) {
        store.readAbsence(zone, item(keys.get(i), null)).orThrow();
      } else {
        decisions.add(batch.screen(store, item(keys.get(i), entry.value()), entry.seal()));
        values.put(keys.get(i), new String(entry.value(), UTF_8));
      }
    }
    batch.flush();
    batch.admit(zone, decisions.stream().map(Decision::orThrow).toList()).orThrow();
    return values;
  }

  private static Item item(String key, byte @Nullable [] value) {
    return Item.of(key.getBytes(UTF_8), value);
  }
}
