package dev.pmesh.redis;

import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.redis.internal.Keyspaces;
import dev.pmesh.redis.internal.LettuceClient;
import io.lettuce.core.RedisClient;
import io.lettuce.core.RedisURI;
import io.lettuce.core.resource.ClientResources;

/**
 * Makes Lettuce's own client, with connections that keep a label with each key. A denial fails its
 * command, and {@link dev.pmesh.enforcer.FlowException#behind} finds it.
 */
public final class GuardedLettuce {
  private GuardedLettuce() {}

  /**
   * As {@link RedisClient#create(RedisURI)}.
   *
   * @param server as in the policy's {@code table:redis.SERVER/KEYSPACE}
   */
  public static RedisClient create(Enforcer enforcer, String server, RedisURI uri) {
    return new LettuceClient(new Keyspaces(enforcer.boundary(), server), null, uri);
  }

  /** The same on resources that the caller shuts down. */
  public static RedisClient create(
      Enforcer enforcer, String server, ClientResources resources, RedisURI uri) {
    return new LettuceClient(new Keyspaces(enforcer.boundary(), server), resources, uri);
  }
}
