package dev.pmesh.examples.adapter;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Stands for the stock client of a cache server, which knows nothing of labels. */
public interface CacheClient {
  /** Two fields that the server keeps under a key, and replaces in one step. */
  @SuppressWarnings("ArrayRecordComponent") // Entries are never compared.
  record Entry(byte[] value, byte @Nullable [] seal) {}

  void set(String key, Entry entry);

  @Nullable Entry get(String key);

  /** In the order of the keys, with null for a miss. */
  List<@Nullable Entry> getAll(List<String> keys);

  void delete(String key);

  List<String> keys();
}
