package dev.pmesh.redis;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pmesh.enforcer.Enforcer;
import io.lettuce.core.RedisClient;
import io.lettuce.core.ScanArgs;
import io.lettuce.core.ScanIterator;
import io.lettuce.core.api.sync.RedisCommands;
import java.util.Collection;
import java.util.Optional;
import redis.clients.jedis.Jedis;

/** Hashes, whose labels are in keys of their own, written in transactions. */
class LettuceStoreTest extends RedisStoreContract {
  @Override
  protected Client connect(Enforcer enforcer) {
    RedisClient client = site.lettuce(enforcer);
    RedisCommands<String, String> redis = client.connect().sync();
    return new Client() {
      @Override
      public void put(String key, String value) {
        redis.multi();
        redis.hset(PREFIX + key, "text", value);
        redis.exec();
      }

      @Override
      public Optional<String> get(String key) {
        return Optional.ofNullable(redis.hgetall(PREFIX + key).get("text"));
      }

      @Override
      public void remove(String key) {
        redis.unlink(PREFIX + key);
      }

      @Override
      public Collection<String> keys() {
        return ids(
            ScanIterator.scan(redis, ScanArgs.Builder.matches(PREFIX + "*")).stream().toList());
      }

      @Override
      public void close() {
        client.close();
      }
    };
  }

  @Override
  protected void overwriteRaw(String key, String value, Fault fault) {
    try (Jedis plain = site.plain()) {
      byte[] note = (PREFIX + key + "\0pmesh").getBytes(UTF_8);
      byte[] seal = fault.of(plain.get(note));
      plain.hset(PREFIX + key, fault == Fault.COPIED ? "more" : "text", value);
      if (seal == null) {
        plain.del(note);
      } else {
        plain.set(note, seal);
      }
    }
  }
}
