package dev.pmesh.redis;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.FlowException;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.policy.Label;
import dev.pmesh.redis.spring.GuardedRedisConnectionFactory;
import dev.pmesh.stock.RedisServer;
import dev.pmesh.testkit.TestMesh;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.springframework.cache.Cache;
import org.springframework.data.redis.cache.RedisCacheManager;
import org.springframework.data.redis.connection.RedisStandaloneConfiguration;
import org.springframework.data.redis.connection.lettuce.LettuceClientConfiguration;
import org.springframework.data.redis.core.ReactiveStringRedisTemplate;
import org.springframework.data.redis.core.RedisCallback;
import org.springframework.data.redis.core.ScanOptions;
import org.springframework.data.redis.core.StringRedisTemplate;

class SpringRedisTest {
  private static final String POLICY =
      """
      purposes: [matchmaking, ads]
      categories:
        religion: {owner: privacy, allow: [matchmaking]}
      destinations:
        app: {kind: service, carrier: true}
        ads: {kind: service, purposes: [ads]}
        "table:redis.cache/k": {kind: table, carrier: true}
        "table:redis.cache/tx": {kind: table, carrier: true}
        "table:redis.cache/cold": {kind: table, carrier: true}
        "table:redis.cache/bios": {kind: table, carrier: true}
      sources:
        entry: []
        edit: [religion]
      """;

  private static Site site;
  private static TestMesh mesh;
  private static GuardedRedisConnectionFactory app;
  private static GuardedRedisConnectionFactory ads;

  @BeforeAll
  static void start(@TempDir Path folder) {
    site = new Site(folder, "--requirepass", "secret");
    mesh = TestMesh.start(POLICY);
    app = factory("app");
    ads = factory("ads");
  }

  private static GuardedRedisConnectionFactory factory(String service) {
    var address = new RedisStandaloneConfiguration(RedisServer.HOST, site.server.port());
    address.setPassword("secret");
    var factory =
        new GuardedRedisConnectionFactory(
            mesh.enforcer(service),
            "cache",
            address,
            LettuceClientConfiguration.defaultConfiguration());
    factory.afterPropertiesSet();
    factory.start();
    return factory;
  }

  @AfterAll
  static void stop() {
    app.destroy();
    ads.destroy();
    mesh.close();
    site.close();
  }

  @Test
  void aTemplateKeepsEachKeysLabel() {
    StringRedisTemplate own = new StringRedisTemplate(app);
    StringRedisTemplate advertisers = new StringRedisTemplate(ads);
    try (Scope request = mesh.enforcer("app").enter("entry")) {
      own.opsForHash().putAll("k:banner", Map.of("text", "sale"));
    }
    try (Scope request = mesh.enforcer("app").enter("edit")) {
      own.opsForValue().set("k:faith", "quaker", Duration.ofHours(1));
    }
    try (Scope request = mesh.enforcer("app").enter("entry")) {
      RedisCallback<Object> two =
          connection -> {
            byte[] key = "k:banner".getBytes(UTF_8);
            connection.hashCommands().hIncrBy(key, "views".getBytes(UTF_8), 1);
            connection.hashCommands().hGet(key, "text".getBytes(UTF_8));
            return null;
          };
      assertThat(own.executePipelined(two)).isEqualTo(List.of(1L, "sale"));
      assertThat(Zone.current().label()).isEqualTo(Label.PUBLIC);
      assertThat(own.opsForValue().get("k:faith")).isEqualTo("quaker");
      assertThat(Zone.current().label()).isEqualTo(mesh.label("religion"));
    }
    try (Scope request = mesh.enforcer("ads").enter("entry")) {
      assertThat(advertisers.opsForHash().get("k:banner", "text")).isEqualTo("sale");
      assertBlocked(() -> advertisers.opsForValue().get("k:faith"));
    }
  }

  @Test
  void aCacheKeepsEachEntrysLabel() {
    Cache own = cache(app);
    try (Scope request = mesh.enforcer("app").enter("entry")) {
      own.put(2, "likes hills");
    }
    try (Scope request = mesh.enforcer("app").enter("edit")) {
      own.put(1, "a quaker");
      // By default Spring does not wait for its writes.
      await()
          .atMost(Duration.ofMinutes(1))
          .pollInSameThread()
          .until(() -> own.get(1) != null && own.get(2) != null);
    }
    try (Scope request = mesh.enforcer("app").enter("entry")) {
      assertThat(own.get(2, String.class)).isEqualTo("likes hills");
      assertThat(Zone.current().label()).isEqualTo(Label.PUBLIC);
    }
    Cache advertisers = cache(ads);
    try (Scope request = mesh.enforcer("ads").enter("entry")) {
      assertThat(advertisers.get(2, String.class)).isEqualTo("likes hills");
      assertBlocked(() -> advertisers.get(1));
    }
    try (Scope request = mesh.enforcer("app").enter("entry")) {
      own.clear();
      await().atMost(Duration.ofMinutes(1)).pollInSameThread().until(() -> own.get(1) == null);
    }
  }

  @Test
  void aTemplatesTransactionsAndScansWork() {
    StringRedisTemplate own = new StringRedisTemplate(app);
    try (Scope request = mesh.enforcer("app").enter("edit")) {
      own.opsForValue().set("tx:watched", "quaker");
    }
    try (Scope request = mesh.enforcer("app").enter("entry")) {
      RedisCallback<List<Object>> both =
          connection -> {
            byte[] key = "tx:decided".getBytes(UTF_8);
            connection.watch("tx:watched".getBytes(UTF_8));
            connection.multi();
            connection.keyCommands().del(key);
            connection.listCommands().rPush(key, key);
            connection.keyCommands().expire(key, 9000);
            return connection.exec();
          };
      assertThat(own.execute(both)).isEqualTo(List.of(0L, 1L, true));
      assertThat(own.opsForValue().setIfAbsent("tx:lock", "x", Duration.ofHours(1))).isTrue();
      assertThat(own.opsForValue().getAndDelete("tx:lock")).isEqualTo("x");
      try (var keys = own.scan(ScanOptions.scanOptions().match("tx:dec*").build())) {
        assertThat(keys.stream().distinct()).containsExactly("tx:decided");
      }
    }
    try (Scope request = mesh.enforcer("app").enter("entry")) {
      assertThat(own.opsForList().size("tx:decided")).isEqualTo(1);
      assertThat(Zone.current().label()).isEqualTo(mesh.label("religion"));
    }
  }

  /** Whoever comes first opens the connection that the others' writes wait for. */
  @Test
  void writesThatWaitForAConnectionKeepTheirOwnLabels() {
    for (String first : List.of("entry", "edit")) {
      GuardedRedisConnectionFactory cold = factory("app");
      Cache own = RedisCacheManager.create(cold).getCache("cold");
      var reactive = new ReactiveStringRedisTemplate(cold);
      List<String> sources = List.of(first, "edit", "entry", "edit", "entry");
      for (int i = 0; i < sources.size(); i++) {
        try (Scope request = mesh.enforcer("app").enter(sources.get(i))) {
          own.put(first + i, "x");
          reactive.opsForList().rightPush("cold:" + first + i, "x").subscribe();
        }
      }
      for (int i = 0; i < sources.size(); i++) {
        Label expected = sources.get(i).equals("edit") ? mesh.label("religion") : Label.PUBLIC;
        String key = first + i;
        try (Scope request = mesh.enforcer("app").enter("entry")) {
          await()
              .atMost(Duration.ofMinutes(1))
              .pollInSameThread()
              .until(() -> own.get(key) != null && reactive.hasKey("cold:" + key).block());
        }
        try (Scope request = mesh.enforcer("app").enter("entry")) {
          assertThat(own.retrieve(key).join()).isNotNull();
          assertThat(Zone.current().label()).as(key).isEqualTo(expected);
        }
        try (Scope request = mesh.enforcer("app").enter("entry")) {
          assertThat(reactive.opsForList().range("cold:" + key, 0, -1).blockLast()).isEqualTo("x");
          assertThat(Zone.current().label()).as(key).isEqualTo(expected);
        }
      }
      cold.destroy();
    }
  }

  private static Cache cache(GuardedRedisConnectionFactory factory) {
    return RedisCacheManager.create(factory).getCache("bios");
  }

  private static void assertBlocked(Runnable attempt) {
    Throwable thrown = catchThrowable(attempt::run);
    assertThat(thrown).isNotNull();
    assertThat(FlowException.behind(thrown)).isInstanceOf(BlockedException.class);
  }
}
