package dev.pmesh.redis;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.adapter.Agent;
import dev.pmesh.testkit.TestMesh;
import io.lettuce.core.RedisClient;
import io.lettuce.core.ScanArgs;
import io.lettuce.core.SetArgs;
import io.lettuce.core.TransactionResult;
import io.lettuce.core.api.sync.RedisCommands;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import redis.clients.jedis.Connection;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.Protocol;

/** A guarded client gets the answers that a plain one gets in another database. */
class SameAnswersTest {
  static {
    // The agent would take the plain clients for exits.
    Agent.doWithout();
  }

  private static final String POLICY =
      """
      purposes: [matchmaking]
      categories:
        religion: {owner: privacy, allow: [matchmaking]}
        city: {owner: privacy, allow: ["*"]}
      destinations:
        app: {kind: service, purposes: [matchmaking]}
        "table:redis.cache/k": {kind: table, carrier: true}
      sources:
        entry: []
      """;

  /** K is a key, V a value and N a small number. */
  private static final List<String> COMMANDS =
      """
      GET K;STRLEN K;GETRANGE K N N;MGET K K K;SET K V;SET K N;SET K V EX 9000;SET K V NX;SET K V XX GET
      SET K N KEEPTTL;SETEX K 9000 V;PSETEX K 9000000 N;MSET K V K N;SETNX K V;GETSET K V;GETDEL K
      MSETNX K V K V;INCR K;INCRBY K 4611686018427387001;INCRBYFLOAT K 1.5;DECR K;DECRBY K N;APPEND K V
      SETRANGE K 2 V;DEL K K;DEL K;UNLINK K;EXPIRE K 9000;EXPIRE K 0;PEXPIREAT K 9000000000000 NX
      GETEX K PERSIST;PERSIST K;TYPE K;EXISTS K K;TOUCH K;HGET K V;HMGET K V V;HGETALL K;HKEYS K;HVALS K
      HLEN K;HEXISTS K V;HSTRLEN K V;HSCAN K 0;HSET K V N V V;HSETNX K V V;HINCRBY K n 4611686018427387001
      HINCRBYFLOAT K f 0.5;HDEL K V V;LRANGE K N N;LINDEX K N;LLEN K;LPOS K V;LPUSH K V V;RPUSH K V
      LPUSHX K V;LSET K N V;LINSERT K BEFORE V V;LPOP K;RPOP K 2;LREM K 0 V;LTRIM K N N;SMEMBERS K
      SISMEMBER K N;SMISMEMBER K N N;SCARD K;SADD K N N;SREM K N N;SUNION K K;SINTER K K;SDIFF K K
      SINTERCARD 2 K K;ZADD K N V 1.5 V;ZINCRBY K N V;ZRANGE K 0 -1 WITHSCORES;ZSCORE K V;ZMSCORE K V V
      ZRANK K V;ZCARD K;ZCOUNT K N N;ZREM K V;ZPOPMIN K;ZPOPMAX K 2;ZREMRANGEBYSCORE K N N;ZUNION 2 K K
      RENAME K K;RENAMENX K K;LMOVE K K LEFT RIGHT;RPOPLPUSH K K;SMOVE K K N;COPY K K;COPY K K REPLACE
      ZRANGESTORE K K 0 1;SUNIONSTORE K K K;SDIFFSTORE K K K;ZINTERSTORE K 2 K K;ZUNIONSTORE K 1 K
      """
          .lines()
          .flatMap(line -> Arrays.stream(line.split(";")))
          .toList();

  private static Site site;
  private static TestMesh mesh;
  private static Enforcer app;

  @BeforeAll
  static void start(@TempDir Path folder) {
    site =
        new Site(folder, "--hash-max-listpack-value", "1000", "--zset-max-listpack-value", "1000");
    mesh = TestMesh.start(POLICY);
    app = mesh.enforcer("app");
  }

  @AfterAll
  static void stop() {
    mesh.close();
    site.close();
  }

  @BeforeEach
  void empty() {
    site.empty();
  }

  /** Each request has one of three labels, so that many commands are sent back at first. */
  @ParameterizedTest
  @ValueSource(strings = {"alone", "pipeline", "transaction", "watched"})
  void randomCommands(String way) {
    Random random = new Random(way.length());
    try (Jedis guarded = site.jedis(app).connect();
        Jedis plain = site.plain()) {
      plain.select(1);
      for (int round = 0; round < (way.equals("alone") ? 3000 : 250); round++) {
        List<String> commands = new ArrayList<>();
        IntStream.range(0, way.equals("alone") ? 1 : 12).forEach(i -> commands.add(draw(random)));
        if (way.equals("transaction") || way.equals("watched")) {
          commands.add(0, "MULTI");
          commands.add("EXEC");
        }
        if (way.equals("watched")) {
          commands.add(0, "WATCH k:1 k:2");
        }
        List<String> expected;
        try (Scope request = app.enter("entry")) {
          expected = run(plain.getConnection(), commands);
        }
        String[][] labels = {{}, {"religion"}, {"city"}};
        try (Scope request = app.enter("entry", mesh.label(labels[random.nextInt(3)]))) {
          assertThat(run(guarded.getConnection(), commands)).as("%s", commands).isEqualTo(expected);
        }
      }
      try (Scope request = app.enter("entry")) {
        assertThat(guarded.keys("*")).isNotEmpty().isEqualTo(plain.keys("*"));
      }
    }
  }

  private static String draw(Random random) {
    List<String> values = List.of("a", "b", "ü", "x".repeat(300));
    return String.join(
        " ",
        Arrays.stream(COMMANDS.get(random.nextInt(COMMANDS.size())).split(" "))
            .map(
                word ->
                    switch (word) {
                      case "K" -> "k:" + random.nextInt(8);
                      case "V" -> values.get(random.nextInt(values.size()));
                      case "N" -> String.valueOf(random.nextInt(7) - 3);
                      default -> word;
                    })
            .toList());
  }

  private static List<String> run(Connection connection, List<String> commands) {
    for (String command : commands) {
      String[] words = command.split(" ", -1);
      connection.sendCommand(
          Protocol.Command.valueOf(words[0]), Arrays.copyOfRange(words, 1, words.length));
    }
    return connection.getMany(commands.size()).stream().map(SameAnswersTest::show).toList();
  }

  private static String show(Object reply) {
    return reply instanceof List<?> items
        ? items.stream().map(SameAnswersTest::show).toList().toString()
        : reply instanceof byte[] bytes ? "'" + new String(bytes, UTF_8) : String.valueOf(reply);
  }

  @Test
  void lettucesOwnTypes() {
    List<Function<RedisCommands<String, String>, Object>> steps =
        List.of(
            redis -> redis.set("k:1", "one", SetArgs.Builder.ex(9000)),
            redis -> redis.set("k:1", "two", SetArgs.Builder.nx()),
            redis -> redis.mget("k:1", "k:none"),
            redis -> redis.incrby("k:n", Long.MAX_VALUE - 7),
            redis -> redis.incrbyfloat("k:f", 0.25),
            redis -> redis.hset("k:h", Map.of("a", "1")),
            redis -> redis.hgetall("k:h"),
            redis -> redis.hmget("k:h", "a", "b"),
            redis -> redis.hscan("k:h").getMap(),
            redis -> redis.zadd("k:z", 1.5, "a"),
            redis -> redis.zrangeWithScores("k:z", 0, -1),
            redis -> redis.zscore("k:z", "none"),
            redis -> redis.zpopmin("k:z"),
            redis -> redis.sadd("k:s", "a"),
            redis -> redis.smembers("k:s"),
            redis -> redis.sismember("k:s", "a"),
            redis -> redis.lpop("k:none", 2),
            redis -> redis.lrange("k:none", 0, -1),
            redis -> redis.expire("k:h", 9000),
            redis -> redis.incr("k:h"),
            redis -> redis.scan(ScanArgs.Builder.matches("k:h*").limit(1000)).getKeys(),
            redis -> redis.hgetall("k:1"),
            redis -> redis.ping(),
            redis -> {
              redis.watch("k:1");
              redis.multi();
              redis.get("k:1");
              redis.hgetall("k:h");
              redis.incr("k:1");
              redis.lrange("k:none", 0, -1);
              TransactionResult result = redis.exec();
              return result.stream().map(String::valueOf).toList();
            },
            redis -> {
              redis.watch("k:1");
              redis.set("k:1", "changed");
              redis.hgetall("k:h");
              redis.multi();
              redis.set("k:1", "lost");
              return redis.exec().wasDiscarded() + redis.get("k:1");
            },
            redis -> {
              redis.multi();
              redis.set("k:1", "discarded");
              return redis.discard() + redis.get("k:1");
            });
    try (RedisClient guardedClient = site.lettuce(app);
        RedisClient plainClient = site.plainLettuce()) {
      RedisCommands<String, String> guarded = guardedClient.connect().sync();
      RedisCommands<String, String> plain = plainClient.connect().sync();
      plain.select(1);
      List<String> expected = steps.stream().map(step -> outcome(step, plain)).toList();
      try (Scope request = app.enter("entry")) {
        assertThat(steps.stream().map(step -> outcome(step, guarded))).isEqualTo(expected);
      }
    }
  }

  private static String outcome(
      Function<RedisCommands<String, String>, Object> step, RedisCommands<String, String> redis) {
    try {
      return String.valueOf(step.apply(redis));
    } catch (RuntimeException e) {
      return e.toString();
    }
  }
}
