package dev.pmesh.examples.adapter;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.adapter.Agent;
import dev.pmesh.examples.adapter.CacheClient.Entry;
import dev.pmesh.testkit.contract.StoreContract;
import dev.pmesh.testkit.contract.TransferContract.Step;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.BeforeAll;

class GuardedCacheTest extends StoreContract {
  private final MemoryCache server = new MemoryCache();

  @BeforeAll
  static void doWithoutTheAgent() {
    Agent.doWithout();
  }

  @Override
  protected String createStore() {
    return "table:profiles";
  }

  Optional<String> lookUp(GuardedCache cache, String key) {
    return cache.get(key);
  }

  @Override
  protected Client connect(Enforcer enforcer) {
    GuardedCache cache = new GuardedCache(enforcer, "profiles", server);
    return new Client() {
      @Override
      public void put(String key, String value) {
        cache.put(key, value);
      }

      @Override
      public Optional<String> get(String key) {
        return lookUp(cache, key);
      }

      @Override
      public void remove(String key) {
        cache.remove(key);
      }

      @Override
      public Collection<String> keys() {
        return cache.keys();
      }

      @Override
      public void close() {}
    };
  }

  @Override
  protected Step backUp() {
    Map<String, Entry> copy = Map.copyOf(server.entries);
    return () -> {
      server.entries.clear();
      server.entries.putAll(copy);
    };
  }

  @Override
  protected void overwriteRaw(String key, String value, Fault fault) {
    server.set(key, new Entry(value.getBytes(UTF_8), fault.of(server.get(key).seal())));
  }
}
