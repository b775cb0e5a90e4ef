package dev.pmesh.redis;

import com.google.common.base.Preconditions;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.redis.internal.JedisConnection;
import dev.pmesh.redis.internal.Keyspaces;
import org.apache.commons.pool2.BasePooledObjectFactory;
import org.apache.commons.pool2.PooledObject;
import org.apache.commons.pool2.impl.DefaultPooledObject;
import org.apache.commons.pool2.impl.GenericObjectPoolConfig;
import redis.clients.jedis.Connection;
import redis.clients.jedis.ConnectionFactory;
import redis.clients.jedis.ConnectionPoolConfig;
import redis.clients.jedis.DefaultJedisClientConfig;
import redis.clients.jedis.DefaultJedisSocketFactory;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.JedisClientConfig;
import redis.clients.jedis.JedisPool;
import redis.clients.jedis.RedisClient;
import redis.clients.jedis.RedisProtocol;
import redis.clients.jedis.providers.PooledConnectionProvider;

/**
 * Makes Jedis's own clients, on connections that keep a label with each key. A denial is a {@link
 * dev.pmesh.enforcer.FlowException}, or for a reply in a pipeline the cause of its error.
 */
public final class GuardedJedis {
  private final Connection.Builder connections;
  private final JedisClientConfig config;

  /**
   * Connects to nothing yet.
   *
   * @param server as in the policy's {@code table:redis.SERVER/KEYSPACE}
   */
  public GuardedJedis(
      Enforcer enforcer, String server, HostAndPort address, JedisClientConfig given) {
    Preconditions.checkArgument(
        given.getRedisProtocol() != RedisProtocol.RESP3,
        "the guard's script would reorder RESP3's maps: leave the protocol unset, or set RESP2");
    Keyspaces keyspaces = new Keyspaces(enforcer.boundary(), server);
    // Left to itself, Jedis 8 would ask for RESP3.
    this.config =
        DefaultJedisClientConfig.builder().from(given).protocol(RedisProtocol.RESP2).build();
    this.connections =
        new Connection.Builder() {
          @Override
          protected Connection createConnection() {
            return new JedisConnection(keyspaces, this);
          }
        }.socketFactory(new DefaultJedisSocketFactory(address, config)).clientConfig(config);
  }

  /** One connection, for one thread at a time. */
  public Jedis connect() {
    return new Jedis(connections.build());
  }

  /** A client for any number of threads, with the default pool. */
  public RedisClient client() {
    return client(new ConnectionPoolConfig());
  }

  public RedisClient client(GenericObjectPoolConfig<Connection> pool) {
    return RedisClient.builder()
        .clientConfig(config)
        .connectionProvider(new PooledConnectionProvider(factory(), pool))
        .build();
  }

  /** For Jedis's other constructors, such as {@code JedisPooled}'s. */
  public ConnectionFactory factory() {
    return ConnectionFactory.builder()
        .socketFactory(connections.getSocketFactory())
        .clientConfig(config)
        .connectionBuilder(connections)
        .build();
  }

  @SuppressWarnings("deprecation") // Most programs still use that class.
  public JedisPool pool(GenericObjectPoolConfig<Jedis> settings) {
    return new JedisPool(
        settings,
        new BasePooledObjectFactory<Jedis>() {
          @Override
          public Jedis create() {
            return connect();
          }

          @Override
          public PooledObject<Jedis> wrap(Jedis jedis) {
            return new DefaultPooledObject<>(jedis);
          }

          @Override
          public void activateObject(PooledObject<Jedis> pooled) {
            Jedis jedis = pooled.getObject();
            if (jedis.getDB() != config.getDatabase()) {
              jedis.select(config.getDatabase());
            }
          }

          @Override
          public boolean validateObject(PooledObject<Jedis> pooled) {
            return pooled.getObject().isConnected() && pooled.getObject().getConnection().ping();
          }

          @Override
          public void destroyObject(PooledObject<Jedis> pooled) {
            pooled.getObject().disconnect();
          }
        });
  }
}
