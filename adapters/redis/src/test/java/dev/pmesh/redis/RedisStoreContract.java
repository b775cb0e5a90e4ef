package dev.pmesh.redis;

import dev.pmesh.testkit.contract.StoreContract;
import dev.pmesh.testkit.contract.TransferContract.Step;
import java.nio.file.Path;
import java.util.Collection;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import redis.clients.jedis.Jedis;

/** A backup is an RDB file, and a restore is a crash after it. */
abstract class RedisStoreContract extends StoreContract {
  static final String PREFIX = "profile:";
  static Site site;

  @BeforeAll
  static void startServer(@TempDir Path folder) {
    site = new Site(folder);
  }

  @AfterAll
  static void stopServer() {
    site.close();
  }

  static Collection<String> ids(Collection<String> keys) {
    return keys.stream().map(key -> key.substring(PREFIX.length())).toList();
  }

  @Override
  protected String createStore() {
    site.empty();
    return "table:redis.cache/profile";
  }

  @Override
  protected Step backUp() {
    try (Jedis plain = site.plain()) {
      plain.save();
    }
    return site.server::crash;
  }
}
