package dev.pmesh.s3;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.FlowException;
import dev.pmesh.s3.internal.OwnHttp;
import dev.pmesh.stock.SeaweedServer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3AsyncClient;
import software.amazon.awssdk.services.s3.S3BaseClientBuilder;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3Configuration;
import software.amazon.awssdk.services.s3.presigner.S3Presigner;

/** A server, and the ways to it. */
final class Site implements AutoCloseable {
  static final String LABEL = "pmesh-label";

  private static final StaticCredentialsProvider KEYS =
      StaticCredentialsProvider.create(
          AwsBasicCredentials.create(SeaweedServer.ACCESS_KEY, SeaweedServer.SECRET_KEY));

  static {
    System.setProperty("aws.disableEc2Metadata", "true");
  }

  final SeaweedServer server;

  Site(Path folder, String... buckets) throws IOException {
    assumeTrue(SeaweedServer.isInstalled(), "SeaweedFS is not installed");
    server = new SeaweedServer(folder);
    try (S3Client plain = plain()) {
      for (String bucket : buckets) {
        plain.createBucket(it -> it.bucket(bucket));
      }
    }
  }

  <B extends S3BaseClientBuilder<B, ?>> B here(B builder) {
    return builder
        .endpointOverride(server.endpoint())
        .forcePathStyle(true)
        .region(Region.US_EAST_1)
        .credentialsProvider(KEYS);
  }

  /** An operator's, past the guard and the agent. */
  S3Client plain() {
    return here(S3Client.builder())
        .httpClientBuilder(new OwnHttp(Apache5HttpClient.builder()))
        .build();
  }

  S3Presigner presigner() {
    return S3Presigner.builder()
        .endpointOverride(server.endpoint())
        .serviceConfiguration(S3Configuration.builder().pathStyleAccessEnabled(true).build())
        .region(Region.US_EAST_1)
        .credentialsProvider(KEYS)
        .build();
  }

  S3Client blocking(Enforcer enforcer) {
    return GuardedS3.client(enforcer, here(S3Client.builder()));
  }

  S3AsyncClient async(Enforcer enforcer) {
    return GuardedS3.asyncClient(enforcer, here(S3AsyncClient.builder()));
  }

  void putRaw(String bucket, String key, String text, Map<String, String> metadata) {
    try (S3Client plain = plain()) {
      plain.putObject(
          it -> it.bucket(bucket).key(key).metadata(metadata), RequestBody.fromString(text));
    }
  }

  String labelOf(String bucket, String key) {
    try (S3Client plain = plain()) {
      return plain.headObject(it -> it.bucket(bucket).key(key)).metadata().get(LABEL);
    }
  }

  static <T> T await(CompletableFuture<T> future) {
    try {
      return future.join();
    } catch (CompletionException e) {
      FlowException denied = FlowException.behind(e);
      throw denied != null ? denied : e.getCause() instanceof RuntimeException own ? own : e;
    }
  }

  @Override
  public void close() {
    server.close();
  }
}
