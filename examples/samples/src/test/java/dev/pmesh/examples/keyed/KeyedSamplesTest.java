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
import dev.pmesh.stock.SeaweedServer;
import dev.pmesh.testkit.TestMesh;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import redis.clients.jedis.DefaultJedisClientConfig;
import redis.clients.jedis.HostAndPort;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;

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
        "table:s3/photos": {kind: table, carrier: true}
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

  @Test
  void aFaithInABucketClosesItsObjectAndNoOther() throws IOException {
    assumeTrue(SeaweedServer.isInstalled(), "SeaweedFS is not installed");
    System.setProperty("aws.disableEc2Metadata", "true");
    var keys = AwsBasicCredentials.create(SeaweedServer.ACCESS_KEY, SeaweedServer.SECRET_KEY);
    try (SeaweedServer server = new SeaweedServer(folder)) {
      S3ClientBuilder settings =
          S3Client.builder()
              .endpointOverride(server.endpoint())
              .forcePathStyle(true)
              .region(Region.US_EAST_1)
              .credentialsProvider(StaticCredentialsProvider.create(keys));
      try (Photos own = new Photos(profiles, settings);
          Photos advertisers = new Photos(ads, settings)) {
        try (Scope request = profiles.enter("home")) {
          own.createBucket();
        }
        try (Scope request = profiles.enter("edit")) {
          own.save(1, "meeting-house.jpg", new byte[] {1});
        }
        try (Scope request = profiles.enter("home")) {
          own.save(1, "hills.jpg", new byte[] {2});
          assertThat(Zone.current().label()).isEqualTo(Label.PUBLIC);
        }
        try (Scope request = ads.enter("home")) {
          assertThat(advertisers.load(1, "hills.jpg")).containsExactly(2);
          assertThatThrownBy(() -> advertisers.load(1, "meeting-house.jpg"))
              .isInstanceOf(BlockedException.class);
        }
      }
    }
  }
}
