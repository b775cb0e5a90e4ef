package dev.pmesh.cli.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.pmesh.stock.RedisServer;
import dev.pmesh.stock.SeaweedServer;
import dev.pmesh.stores.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import redis.clients.jedis.Jedis;
import software.amazon.awssdk.auth.credentials.SystemPropertyCredentialsProvider;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.S3Object;

class KeyedErasureTest extends OnALocalCluster {
  private static final String POLICY =
      """
      purposes: [product, ads]
      categories:
        profile: {owner: product, allow: ["*"]}
      destinations:
        app: {kind: service, purposes: [product]}
        "table:redis.cache/bio": {kind: table, carrier: true}
        "table:s3/photos": {kind: table, carrier: true}
      consent: {ads: opt_out}
      subjects: {"table:s3/photos": key, "table:redis.cache/bio": key}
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
      assertThat(pmesh(1, "consent", "erase", "--again", redis)).contains(", complete at");
      assertThat(plain.keys("*")).containsExactly("bio:2");
      eraseFromABucket(folder.resolve("s3"), redis);
    }
  }

  private void eraseFromABucket(Path folder, String redis) throws IOException {
    assumeTrue(SeaweedServer.isInstalled(), "SeaweedFS is not installed");
    System.setProperty("aws.disableEc2Metadata", "true");
    System.setProperty("aws.accessKeyId", SeaweedServer.ACCESS_KEY);
    System.setProperty("aws.secretAccessKey", SeaweedServer.SECRET_KEY);
    try (SeaweedServer server = new SeaweedServer(Files.createDirectories(folder));
        S3Client plain =
            S3Client.builder()
                .endpointOverride(server.endpoint())
                .forcePathStyle(true)
                .region(Region.US_EAST_1)
                .credentialsProvider(SystemPropertyCredentialsProvider.create())
                .build()) {
      String s3 = "--s3=" + server.endpoint();
      assertThat(pmesh(1, "consent", "erase", "1", redis)).contains("photos was not looked at");
      assertThat(pmesh(1, "consent", "erase", "1", redis, s3))
          .contains("The bucket photos at", "incomplete");
      plain.createBucket(it -> it.bucket("photos"));
      for (String key : List.of("1/a.jpg", "2/a.jpg")) {
        plain.putObject(it -> it.bucket("photos").key(key), RequestBody.fromString("x"));
      }
      assertThat(pmesh(0, "consent", "erase", "1", redis, s3)).contains("1 in table:s3/photos");
      assertThat(plain.listObjectsV2(it -> it.bucket("photos")).contents())
          .extracting(S3Object::key)
          .containsExactly("2/a.jpg");
      assertThat(pmesh(1, "doctor", s3)).contains("presigned URLs", "no sound label");
    }
  }
}
