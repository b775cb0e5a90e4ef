package dev.pmesh.examples.keyed;

import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.redis.GuardedJedis;
import java.util.function.LongFunction;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.JedisClientConfig;
import redis.clients.jedis.RedisClient;
import redis.clients.jedis.params.SetParams;

/** Keeps members' biographies in Redis for an hour. Only the constructor knows of labels. */
public final class BioCache implements AutoCloseable {
  private final RedisClient redis;

  public BioCache(Enforcer enforcer, HostAndPort address, JedisClientConfig config) {
    redis = new GuardedJedis(enforcer, "cache", address, config).client();
  }

  public String bio(long member, LongFunction<String> load) {
    String bio = redis.get("bio:" + member);
    if (bio == null) {
      bio = load.apply(member);
      redis.set("bio:" + member, bio, SetParams.setParams().ex(3600));
    }
    return bio;
  }

  public long countVisit(String page) {
    return redis.incr("visits:" + page);
  }

  @Override
  public void close() {
    redis.close();
  }
}
