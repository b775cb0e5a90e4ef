package dev.pmesh.examples.adapter;

import java.util.List;
import java.util.Optional;

/** The same contract, with each read made in a batch. */
class BatchedReadsTest extends GuardedCacheTest {
  @Override
  Optional<String> lookUp(GuardedCache cache, String key) {
    return Optional.ofNullable(cache.getAll(List.of(key, key)).get(key));
  }
}
