package dev.pmesh.benchmarks.hops;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Preconditions;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.adapter.Agent;
import dev.pmesh.redis.GuardedJedis;
import dev.pmesh.redis.GuardedLettuce;
import dev.pmesh.stock.RedisServer;
import dev.pmesh.testkit.TestMesh;
import io.lettuce.core.RedisFuture;
import io.lettuce.core.RedisURI;
import io.lettuce.core.api.StatefulRedisConnection;
import io.lettuce.core.codec.ByteArrayCodec;
import io.lettuce.core.resource.ClientResources;
import io.lettuce.core.resource.NettyCustomizer;
import io.netty.channel.Channel;
import io.netty.channel.nio.AbstractNioChannel;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.stream.IntStream;
import redis.clients.jedis.AbstractPipeline;
import redis.clients.jedis.ConnectionFactory;
import redis.clients.jedis.DefaultJedisClientConfig;
import redis.clients.jedis.DefaultJedisSocketFactory;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.RedisClient;
import redis.clients.jedis.Response;
import redis.clients.jedis.providers.PooledConnectionProvider;

/**
 * Guarded Jedis and Lettuce against plain ones, whose sockets the agent leaves alone. Four threads
 * make four reads to a write, and a few of 1,000 keys get most of them. Arguments: {@code strings}
 * or {@code hashes}, then the values' sizes in bytes. A pipeline of 50 counts as one operation.
 */
public final class RedisThroughput {
  private static final String POLICY =
      """
      purposes: [matchmaking]
      categories:
        religion: {owner: privacy, allow: [matchmaking]}
      destinations:
        client: {kind: service, purposes: [matchmaking]}
        "table:redis.cache/guard": {kind: table, carrier: true}
      sources:
        entry: [religion]
      """;
  private static final int KEYS = 1_000;
  private static final int THREADS = 4;
  private static final int PIPELINE = 50;
  private static final byte[] FIELD = {'f'};

  private RedisThroughput() {}

  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  private record Side(
      RedisClient jedis,
      StatefulRedisConnection<byte[], byte[]> lettuce,
      List<byte[]> keys,
      boolean hashes,
      byte[] value) {
    byte[] key() {
      return keys.get((int) (KEYS * Math.pow(ThreadLocalRandom.current().nextDouble(), 3)));
    }

    static boolean writes() {
      return ThreadLocalRandom.current().nextInt(5) == 0;
    }

    void check(byte[] found) {
      Preconditions.checkState(Arrays.equals(found, value));
    }

    void put(byte[] key) {
      var unused = hashes ? jedis.hset(key, FIELD, value) : jedis.set(key, value);
    }

    void jedisAlone() {
      if (writes()) {
        put(key());
      } else {
        check(hashes ? jedis.hget(key(), FIELD) : jedis.get(key()));
      }
    }

    void jedisPipeline() {
      List<Response<byte[]>> reads = new ArrayList<>();
      try (AbstractPipeline line = jedis.pipelined()) {
        for (int i = 0; i < PIPELINE; i++) {
          if (writes()) {
            var unused = hashes ? line.hset(key(), FIELD, value) : line.set(key(), value);
          } else {
            reads.add(hashes ? line.hget(key(), FIELD) : line.get(key()));
          }
        }
      }
      reads.forEach(read -> check(read.get()));
    }

    void lettuceAlone() {
      var redis = lettuce.sync();
      if (writes()) {
        var unused = hashes ? redis.hset(key(), FIELD, value) : redis.set(key(), value);
      } else {
        check(hashes ? redis.hget(key(), FIELD) : redis.get(key()));
      }
    }

    void lettucePipeline() throws Exception {
      var redis = lettuce.async();
      List<RedisFuture<?>> all = new ArrayList<>();
      for (int i = 0; i < PIPELINE; i++) {
        if (writes()) {
          all.add(hashes ? redis.hset(key(), FIELD, value) : redis.set(key(), value));
        } else {
          all.add(hashes ? redis.hget(key(), FIELD) : redis.get(key()));
        }
      }
      for (RedisFuture<?> each : all) {
        if (each.get() instanceof byte[] found) {
          check(found);
        }
      }
    }
  }

  public static void main(String[] args) throws Exception {
    Preconditions.checkArgument(args.length >= 2, "usage: strings|hashes BYTES...");
    Path dir = Files.createTempDirectory("pmesh-redis");
    ExecutorService pool = Executors.newCachedThreadPool();
    ClientResources resources = ClientResources.builder().nettyCustomizer(new Unwatched()).build();
    try (RedisServer server = new RedisServer(dir);
        TestMesh mesh = TestMesh.start(POLICY)) {
      Enforcer client = mesh.enforcer("client");
      HostAndPort address = new HostAndPort(RedisServer.HOST, server.port());
      var config = DefaultJedisClientConfig.builder().timeoutMillis(60_000).build();
      RedisURI uri = RedisURI.create(RedisServer.HOST, server.port());
      try (RedisClient plainJedis = plainJedis(address, config);
          RedisClient jedis = new GuardedJedis(client, "cache", address, config).client();
          var plainLettuce = io.lettuce.core.RedisClient.create(resources, uri);
          var lettuce = GuardedLettuce.create(client, "cache", uri)) {
        for (String size : Arrays.asList(args).subList(1, args.length)) {
          byte[] value = new byte[Integer.parseInt(size)];
          new SplittableRandom(1).nextBytes(value);
          boolean hashes = args[0].equals("hashes");
          var codec = ByteArrayCodec.INSTANCE;
          compare(
              client,
              pool,
              "%s %s B".formatted(args[0], size),
              new Side(plainJedis, plainLettuce.connect(codec), keys("plain"), hashes, value),
              new Side(jedis, lettuce.connect(codec), keys("guard"), hashes, value));
        }
      }
    } finally {
      var unused = resources.shutdown();
      pool.shutdown();
      MoreFiles.deleteRecursively(dir, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  private static void compare(
      Enforcer client, ExecutorService pool, String what, Side plain, Side guarded)
      throws Exception {
    plain.keys.forEach(plain::put);
    try (Scope request = client.enter("entry")) {
      guarded.keys.forEach(guarded::put);
    }
    List<Map.Entry<String, Function<Side, Duel.Operation>>> ways =
        List.of(
            Map.entry("Jedis", side -> side::jedisAlone),
            Map.entry("Jedis pipeline", side -> side::jedisPipeline),
            Map.entry("Lettuce", side -> side::lettuceAlone),
            Map.entry("Lettuce async", side -> side::lettucePipeline));
    for (var way : ways) {
      Duel.Operation operation = way.getValue().apply(guarded);
      Duel.Operation inRequest =
          () -> {
            try (Scope request = client.enter("entry")) {
              operation.run();
            }
          };
      Duel.run(
          way.getKey() + ", " + what,
          Duel.onThreads(pool, THREADS, way.getValue().apply(plain)),
          Map.of("guarded", Duel.onThreads(pool, THREADS, inRequest)));
    }
  }

  private static List<byte[]> keys(String keyspace) {
    return IntStream.range(0, KEYS).mapToObj(i -> (keyspace + ":" + i).getBytes(UTF_8)).toList();
  }

  private static RedisClient plainJedis(HostAndPort address, DefaultJedisClientConfig config) {
    var sockets =
        new DefaultJedisSocketFactory(address, config) {
          @Override
          public Socket createSocket() {
            Runnable end = Agent.ownSocketsUntilRun();
            try {
              return super.createSocket();
            } finally {
              end.run();
            }
          }
        };
    return RedisClient.builder()
        .connectionProvider(new PooledConnectionProvider(new ConnectionFactory(sockets, config)))
        .build();
  }

  private static final class Unwatched implements NettyCustomizer {
    @Override
    public void afterChannelInitialized(Channel channel) {
      Agent.ownSocket(channel instanceof AbstractNioChannel nio ? nio.unsafe().ch() : channel);
    }
  }
}
