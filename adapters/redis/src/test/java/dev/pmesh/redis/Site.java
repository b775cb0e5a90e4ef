package dev.pmesh.redis;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.adapter.Agent;
import dev.pmesh.policy.Policy;
import dev.pmesh.stock.RedisServer;
import io.lettuce.core.RedisClient;
import io.lettuce.core.RedisURI;
import io.lettuce.core.resource.ClientResources;
import java.nio.file.Path;
import redis.clients.jedis.DefaultJedisClientConfig;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.JedisClientConfig;

/** A server that the policy calls {@code cache}, and the ways to it. */
final class Site implements AutoCloseable {
  static final JedisClientConfig CONFIG =
      DefaultJedisClientConfig.builder().timeoutMillis(60_000).build();

  final RedisServer server;
  private final ClientResources resources = ClientResources.create();

  Site(Path folder, String... options) {
    assumeTrue(RedisServer.isInstalled(), "redis-server is not installed");
    server = new RedisServer(folder, options);
  }

  HostAndPort address() {
    return new HostAndPort(RedisServer.HOST, server.port());
  }

  RedisURI uri() {
    return RedisURI.create(RedisServer.HOST, server.port());
  }

  /** An operator's, past the guard. */
  Jedis plain() {
    Runnable end = Agent.ownSocketsUntilRun();
    try {
      return new Jedis(address(), CONFIG);
    } finally {
      end.run();
    }
  }

  RedisAdmin admin(Policy policy) {
    Runnable end = Agent.ownSocketsUntilRun();
    try {
      return new RedisAdmin(policy, "cache", address(), CONFIG);
    } finally {
      end.run();
    }
  }

  void empty() {
    try (Jedis plain = plain()) {
      plain.flushAll();
    }
  }

  GuardedJedis jedis(Enforcer enforcer) {
    return new GuardedJedis(enforcer, "cache", address(), CONFIG);
  }

  RedisClient lettuce(Enforcer enforcer) {
    return GuardedLettuce.create(enforcer, "cache", resources, uri());
  }

  RedisClient plainLettuce() {
    return RedisClient.create(resources, uri());
  }

  @Override
  public void close() {
    var unused = resources.shutdown();
    server.close();
  }
}
