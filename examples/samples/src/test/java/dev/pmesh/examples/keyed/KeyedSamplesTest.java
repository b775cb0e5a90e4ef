package dev.pmesh.examples.keyed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.policy.Label;
import dev.pmesh.stock.RedisServer;
import dev.pmesh.testkit.TestMesh;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import redis.clients.jedis.DefaultJedisClientConfig;
import redis.clients.jedis.HostAndPort;

class KeyedSamplesTest {
  private static final String POLICY =
      """
      purposes: [matchmaking, ads]
      categories:
        religion: {owner: privacy, allow: [matchmaking]}
      destinations:
        profiles: {kind: service, carrier: true}
        ads: {kind: service, purposes: [ads]}
        "table:redis.cache/bio": {kind: table, carrier: true}
        "table:redis.cache/visits": {kind: table, carrier: true}
      sources:
        home: []
        edit: [religion]
      """;

  private final TestMesh mesh = TestMesh.start(POLICY);
  private final Enforcer profiles = mesh.enforcer("profiles");
  private final Enforcer ads = mesh.enforcer("ads");

  @TempDir Path folder;

  @AfterEach
  void stop() {
    mesh.close();
  }

  @Test
  void aFaithInRedisClosesItsKeyAndNoOther() {
    assumeTrue(RedisServer.isInstalled(), "redis-server is not installed");
    var config = DefaultJedisClientConfig.builder().timeoutMillis(60_000).build();
    try (RedisServer server = new RedisServer(folder)) {
      HostAndPort address = new HostAndPort(RedisServer.HOST, server.port());
      try (BioCache own = new BioCache(profiles, address, config);
          BioCache advertisers = new BioCache(ads, address, config)) {
        try (Scope request = profiles.enter("home")) {
          own.bio(2, member -> "likes hills");
        }
        try (Scope request = profiles.enter("edit")) {
          own.bio(1, member -> "a quaker");
        }
        try (Scope request = profiles.enter("home")) {
          assertThat(own.bio(2, member -> "lost")).isEqualTo("likes hills");
          assertThat(own.countVisit("home")).isEqualTo(1);
          assertThat(Zone.current().label()).isEqualTo(Label.PUBLIC);
        }
        try (Scope request = ads.enter("home")) {
          assertThat(advertisers.bio(2, member -> "lost")).isEqualTo("likes hills");
          assertThatThrownBy(() -> advertisers.bio(1, member -> "lost"))
              .isInstanceOf(BlockedException.class);
        }
      }
    }
  }
}
