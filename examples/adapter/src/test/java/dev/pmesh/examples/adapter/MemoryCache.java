package dev.pmesh.examples.adapter;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A cache server in a map. With no agent, nothing but the seals carries a label through it. */
final class MemoryCache implements CacheClient {
  final Map<String, Entry> entries = new HashMap<>();

  @Override
  public void set(String key, Entry entry) {
    entries.put(key, entry);
  }

  @Override
  public Entry get(String key) {
    return entries.get(key);
  }

  @Override
  public List<Entry> getAll(List<String> keys) {
    return keys.stream().map(entries::get).toList();
  }

  @Override
  public void delete(String key) {
    entries.remove(key);
  }

  @Override
  public List<String> keys() {
    return List.copyOf(entries.keySet());
  }
}
