package dev.pmesh.redis;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.pmesh.enforcer.Enforcer;
import java.util.Collection;
import java.util.Optional;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.RedisClient;

/** Strings, which need no script, through a pool. */
class JedisStoreTest extends RedisStoreContract {
  @Override
  protected Client connect(Enforcer enforcer) {
    RedisClient redis = site.jedis(enforcer).client();
    return new Client() {
      @Override
      public void put(String key, String value) {
        redis.set(PREFIX + key, value);
      }

      @Override
      public Optional<String> get(String key) {
        return Optional.ofNullable(redis.get(PREFIX + key));
      }

      @Override
      public void remove(String key) {
        redis.del(PREFIX + key);
      }

      @Override
      public Collection<String> keys() {
        return ids(redis.keys("*"));
      }

      @Override
      public void close() {
        redis.close();
      }
    };
  }

  @Override
  protected void overwriteRaw(String key, String value, Fault fault) {
    try (Jedis plain = site.plain()) {
      byte[] name = (PREFIX + key).getBytes(ISO_8859_1);
      String stored = new String(plain.get(name), ISO_8859_1);
      String head = stored.substring(0, stored.indexOf("weather"));
      // Of the same length, so that only the checksum can tell.
      String forged =
          switch (fault) {
            case MISSING -> value;
            case DAMAGED -> head.substring(0, head.length() - 1) + value + "s";
            case COPIED -> head + value + "s";
          };
      plain.set(name, forged.getBytes(ISO_8859_1));
    }
  }
}
