package dev.pmesh.cli.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.pmesh.stock.RedisServer;
import dev.pmesh.stores.Ports;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import redis.clients.jedis.Jedis;

class KeyedErasureTest extends OnALocalCluster {
  private static final String POLICY =
      """
      purposes: [product, ads]
      categories:
        profile: {owner: product, allow: ["*"]}
      destinations:
        app: {kind: service, purposes: [product]}
        "table:redis.cache/bio": {kind: table, carrier: true}
      consent: {ads: opt_out}
      subjects: {"table:redis.cache/bio": key}
      """;

  @Test
  void anErasureReachesEachStoreOrFailsForIt(@TempDir Path folder) throws Exception {
    assumeTrue(RedisServer.isInstalled(), "redis-server is not installed");
    String topology = file("topology.json", "{\"queues\": 0, \"shards\": 0}");
    pmesh(0, "up", "--topology", topology, "--policy", file("policy.yaml", POLICY));
    try (RedisServer server = new RedisServer(folder);
        Jedis plain = new Jedis(RedisServer.HOST, server.port(), 60_000)) {
      String redis = "--redis=cache=redis://127.0.0.1:" + server.port();
      plain.mset("bio:1", "hers", "bio:2", "his", "other:1", "anybody's");

      assertThat(pmesh(1, "consent", "erase", "1")).contains("name it with --redis cache=URL");
      assertThat(pmesh(3, "consent", "show", "1")).contains("Redis server cache may have keys");
      assertThat(
              pmesh(1, "consent", "erase", "1", "--redis=cache=redis://127.0.0.1:" + Ports.free()))
          .contains("Redis cache at", "incomplete");
      assertThat(pmesh(1, "consent", "erase", "1", redis.replace("cache", "typo")))
          .contains("only of [cache]");
      assertThat(pmesh(2, "consent", "erase", "1", "--redis=cache")).contains("NAME=redis://");
      assertThat(pmesh(1, "consent", "erase", "1", redis))
          .contains("1 in table:redis.cache/bio", "table:redis.cache/* has 1 items of unknown");
      assertThat(pmesh(1, "doctor", redis)).contains("no password", "no sound label");

      plain.del("other:1");
      plain.set("bio:1", "restored");
      assertThat(pmesh(0, "consent", "erase", "--again", redis)).contains(", complete at");
      assertThat(plain.keys("*")).containsExactly("bio:2");
    }
  }
}
