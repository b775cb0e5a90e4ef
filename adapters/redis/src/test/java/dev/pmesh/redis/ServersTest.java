package dev.pmesh.redis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.adapter.Agent;
import dev.pmesh.stores.Ports;
import dev.pmesh.testkit.TestMesh;
import io.lettuce.core.RedisClient;
import io.lettuce.core.RedisCommandTimeoutException;
import io.lettuce.core.RedisException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import redis.clients.jedis.DefaultJedisClientConfig;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.JedisClientConfig;
import redis.clients.jedis.JedisPoolConfig;

/** Servers' settings and users, and servers that crash. */
class ServersTest {
  private static final String POLICY =
      """
      purposes: [product]
      categories: {}
      destinations:
        app: {kind: service, purposes: [product]}
        "table:redis.cache/k": {kind: table, carrier: true}
      sources:
        entry: []
      """;

  /** As the manual has it. */
  private static final String[] SERVICE = "on >secret ~* +@all -@admin".split(" ");

  private static TestMesh mesh;
  private static Enforcer app;

  @TempDir Path folder;

  @BeforeAll
  static void start() {
    Agent.doWithout();
    mesh = TestMesh.start(POLICY);
    app = mesh.enforcer("app");
  }

  @AfterAll
  static void stop() {
    mesh.close();
  }

  private static JedisClientConfig user(String name) {
    return DefaultJedisClientConfig.builder()
        .user(name)
        .password("secret")
        .timeoutMillis(60_000)
        .build();
  }

  @ParameterizedTest
  @CsvSource({
    "--cluster-enabled yes --cluster-port 0, connect to a standalone server",
    "--user default on nopass ~* +@all -@scripting, allow it +eval +evalsha",
    "--rename-command HELLO ELSEWHERE, upgrade it to 7.0"
  })
  void aServerThatCannotBeGuardedStopsTheStart(String options, String cure) {
    String free = "port " + Ports.free();
    try (Site site = new Site(folder, options.replace("port 0", free).split(" "));
        RedisClient lettuce = site.lettuce(app)) {
      assertThatThrownBy(() -> site.jedis(app).connect()).hasMessageContaining(cure);
      assertThatThrownBy(lettuce::connect).hasMessageContaining(cure);
    }
  }

  @Test
  @SuppressWarnings("deprecation") // Most programs still use JedisPool.
  void clientsGoOnAfterACrashThatLosesTheScript() {
    try (Site site = new Site(folder);
        RedisClient lettuce = site.lettuce(app);
        Scope request = app.enter("entry")) {
      JedisPoolConfig testing = new JedisPoolConfig();
      testing.setTestOnBorrow(true);
      var pool = site.jedis(app).pool(testing);
      var redis = lettuce.connect().sync();
      try (Jedis jedis = pool.getResource()) {
        assertThat(jedis.incr("k:n")).isEqualTo(1);
      }
      try (Jedis plain = site.plain()) {
        plain.save();
      }
      site.server.crash();
      assertThat(redis.incr("k:n")).isEqualTo(2);
      try (pool;
          Jedis jedis = pool.getResource()) {
        assertThat(jedis.incr("k:n")).isEqualTo(3);
      }
    }
  }

  @Test
  void noThreadGetsAnothersReplyOrWaitsForEverThroughCrashes() throws Exception {
    ExecutorService threads = Executors.newFixedThreadPool(4);
    AtomicBoolean crashing = new AtomicBoolean(true);
    try (Site site = new Site(folder);
        RedisClient lettuce = site.lettuce(app)) {
      var redis = lettuce.connect().sync();
      List<Future<?>> all = new ArrayList<>();
      for (String own : List.of("a", "b", "c", "d")) {
        Runnable round =
            () -> {
              try (Scope request = app.enter("entry")) {
                redis.hset("k:h" + own, "f", own);
                redis.set("k:s" + own, own);
                // A crash loses all keys.
                assertThat(redis.hget("k:h" + own, "f")).isIn(own, null);
                assertThat(redis.get("k:s" + own)).isIn(own, null);
              }
            };
        all.add(
            threads.submit(
                () -> {
                  while (crashing.get()) {
                    try {
                      round.run();
                    } catch (RedisException lost) {
                      // A command that is under way may fail.
                    }
                  }
                  round.run();
                }));
      }
      for (int crash = 0; crash < 4; crash++) {
        site.server.crash();
        try (Jedis plain = site.plain()) {
          await().atMost(Duration.ofMinutes(1)).until(() -> plain.dbSize() == 12);
        }
      }
      crashing.set(false);
      for (Future<?> each : all) {
        each.get(2, TimeUnit.MINUTES);
      }
    } finally {
      crashing.set(false);
      threads.shutdown();
    }
  }

  /** As with plain Lettuce, which drops such commands from its buffer. */
  @Test
  void aCommandThatWasGivenUpInAnOutageIsNotSentAfterIt() throws Exception {
    try (Site site = new Site(folder);
        RedisClient lettuce = site.lettuce(app);
        Scope request = app.enter("entry")) {
      var connection = lettuce.connect();
      var redis = connection.sync();
      redis.rpush("k:jobs", "one", "two", "three");
      redis.set("k:s", "old");
      try (Jedis plain = site.plain()) {
        plain.save();
      }
      site.server.close();
      await().atMost(Duration.ofMinutes(1)).until(() -> !connection.isOpen());
      var late = connection.async();
      var before = late.set("k:s", "given up");
      var first = late.lpop("k:jobs");
      Thread.sleep(200); // These two are in Lettuce's buffer, and the next in the guard's.
      var second = late.lpop("k:jobs");
      var kept = late.incr("k:n");
      List.of(before, first, second).forEach(command -> command.cancel(true));
      site.server.crash();
      assertThat(kept.get(1, TimeUnit.MINUTES)).isEqualTo(1);
      assertThat(redis.lrange("k:jobs", 0, -1)).containsExactly("one", "two", "three");
      assertThat(redis.get("k:s")).isEqualTo("old");
    }
  }

  @Test
  void anAsynchronousCommandTimesOutInAnOutage() {
    try (Site site = new Site(folder);
        RedisClient lettuce = site.lettuce(app);
        Scope request = app.enter("entry")) {
      var connection = lettuce.connect();
      var redis = connection.async();
      assertThat(connection.sync().incr("k:n")).isEqualTo(1);
      connection.setTimeout(Duration.ofMillis(300));
      site.server.close();
      await().atMost(Duration.ofMinutes(1)).until(() -> !connection.isOpen());
      for (var command : List.of(redis.get("k:n"), redis.incr("k:n"), redis.llen("k:l"))) {
        assertThatThrownBy(() -> command.get(30, TimeUnit.SECONDS))
            .hasCauseInstanceOf(RedisCommandTimeoutException.class);
      }
    }
  }

  @Test
  void aFullServerStillAnswersReadsAndPops() {
    try (Site site = new Site(folder);
        Jedis plain = site.plain();
        Jedis guarded = site.jedis(app).connect();
        Scope request = app.enter("entry")) {
      guarded.rpush("k:jobs", "one", "two");
      guarded.set("k:n", "1");
      plain.configSet("maxmemory", "1");
      var pipeline = guarded.pipelined();
      var there = pipeline.exists("k:n");
      var counted = pipeline.incr("k:n");
      var popped = pipeline.lpop("k:jobs");
      pipeline.sync();
      assertThat(there.get()).isTrue();
      assertThatThrownBy(counted::get).hasMessageContaining("OOM");
      assertThat(popped.get()).isEqualTo("one");
      assertThat(guarded.get("k:n")).isEqualTo("1");
      assertThat(guarded.lrange("k:jobs", 0, -1)).containsExactly("two");
      try (RedisClient lettuce = site.lettuce(app)) {
        assertThat(lettuce.connect().sync().llen("k:jobs")).isEqualTo(1);
      }
      try (Jedis other = site.jedis(app).connect()) {
        var both = other.pipelined();
        var overtaken = both.llen("k:jobs");
        both.del("k:jobs");
        both.sync();
        assertThatThrownBy(overtaken::get).as("rather than 0").hasMessageContaining("OOM");
      }
    }
  }

  @Test
  void theDoctorFindsSideDoorsUntilTheyAreClosed() {
    try (Site site = new Site(folder);
        Jedis plain = site.plain()) {
      plain.aclSetUser("ops", "on", ">secret", "~*", "+@all");
      plain.aclSetUser("app", "on", "nopass", "~*", "+@all");
      plain.set("k:1", "quaker");
      try (var admin = new RedisAdmin(mesh.policy(), "cache", site.address(), user("ops"))) {
        assertThat(String.join("\n", admin.problems()))
            .contains("clients with no password", "app needs no password", "app may run MONITOR")
            .contains("table:redis.cache/k has 1 keys with no sound label");
        plain.del("k:1");
        plain.aclSetUser("app", SERVICE);
        plain.aclSetUser("default", "off");
        try (Jedis guarded = new GuardedJedis(app, "cache", site.address(), user("app")).connect();
            Scope request = app.enter("entry")) {
          assertThat(guarded.sadd("k:2", "a")).isEqualTo(1);
        }
        assertThat(admin.problems()).isEmpty();
      }
    }
  }
}
