package dev.pmesh.benchmarks.hops;

import com.google.common.base.Preconditions;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.s3.GuardedS3;
import dev.pmesh.stock.SeaweedServer;
import dev.pmesh.testkit.TestMesh;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.core.async.AsyncRequestBody;
import software.amazon.awssdk.core.async.AsyncResponseTransformer;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3AsyncClient;
import software.amazon.awssdk.services.s3.S3BaseClientBuilder;
import software.amazon.awssdk.services.s3.S3Client;

/**
 * The guarded clients of the AWS SDK against plain ones, on SeaweedFS. Four threads make four gets
 * to a put, and a few of 50 keys get most of them. Arguments: the objects' sizes in bytes.
 */
public final class S3Throughput {
  private static final String POLICY =
      """
      purposes: [matchmaking]
      categories:
        religion: {owner: privacy, allow: [matchmaking]}
      destinations:
        client: {kind: service, purposes: [matchmaking]}
        "table:s3/guard": {kind: table, carrier: true}
      sources:
        entry: [religion]
      """;
  private static final int KEYS = 50;
  private static final int THREADS = 4;

  private S3Throughput() {}

  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  private record Side(S3Client blocking, S3AsyncClient async, String bucket, byte[] value) {
    void put(String key) {
      blocking.putObject(it -> it.bucket(bucket).key(key), RequestBody.fromBytes(value));
    }

    void run(boolean blocks) {
      ThreadLocalRandom random = ThreadLocalRandom.current();
      boolean reads = random.nextInt(5) > 0;
      // SeaweedFS makes two writers of one key sleep, which would hide all else.
      String key =
          reads
              ? String.valueOf((int) (KEYS * Math.pow(random.nextDouble(), 3)))
              : Thread.currentThread().getName();
      if (reads) {
        var found =
            blocks
                ? blocking.getObjectAsBytes(it -> it.bucket(bucket).key(key))
                : async
                    .getObject(it -> it.bucket(bucket).key(key), AsyncResponseTransformer.toBytes())
                    .join();
        Preconditions.checkState(Arrays.equals(found.asByteArrayUnsafe(), value));
      } else if (blocks) {
        put(key);
      } else {
        async.putObject(it -> it.bucket(bucket).key(key), AsyncRequestBody.fromBytes(value)).join();
      }
    }
  }

  public static void main(String[] args) throws Exception {
    Preconditions.checkArgument(args.length >= 1, "usage: BYTES...");
    System.setProperty("aws.disableEc2Metadata", "true");
    Path dir = Files.createTempDirectory("pmesh-s3");
    ExecutorService pool = Executors.newCachedThreadPool();
    try (SeaweedServer server = new SeaweedServer(dir);
        TestMesh mesh = TestMesh.start(POLICY);
        S3Client plain = at(server, S3Client.builder()).build();
        S3AsyncClient plainAsync = at(server, S3AsyncClient.builder()).build();
        S3Client guarded =
            GuardedS3.client(mesh.enforcer("client"), at(server, S3Client.builder()));
        S3AsyncClient guardedAsync =
            GuardedS3.asyncClient(mesh.enforcer("client"), at(server, S3AsyncClient.builder()))) {
      plain.createBucket(it -> it.bucket("plain"));
      plain.createBucket(it -> it.bucket("guard"));
      for (String size : args) {
        byte[] value = new byte[Integer.parseInt(size)];
        new SplittableRandom(1).nextBytes(value);
        compare(
            mesh.enforcer("client"),
            pool,
            new Side(plain, plainAsync, "plain", value),
            new Side(guarded, guardedAsync, "guard", value));
      }
    } finally {
      pool.shutdown();
      MoreFiles.deleteRecursively(dir, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  private static void compare(Enforcer client, ExecutorService pool, Side plain, Side guarded)
      throws Exception {
    for (int key = 0; key < KEYS; key++) {
      plain.put(String.valueOf(key));
      try (Scope request = client.enter("entry")) {
        guarded.put(String.valueOf(key));
      }
    }
    for (boolean blocks : new boolean[] {true, false}) {
      Duel.Operation inRequest =
          () -> {
            try (Scope request = client.enter("entry")) {
              guarded.run(blocks);
            }
          };
      Duel.run(
          "S3 %s %d B".formatted(blocks ? "blocking" : "async", plain.value.length),
          Duel.onThreads(pool, THREADS, () -> plain.run(blocks)),
          Map.of("guarded", Duel.onThreads(pool, THREADS, inRequest)));
    }
  }

  private static <B extends S3BaseClientBuilder<B, ?>> B at(SeaweedServer server, B builder) {
    var keys = AwsBasicCredentials.create(SeaweedServer.ACCESS_KEY, SeaweedServer.SECRET_KEY);
    return builder
        .endpointOverride(server.endpoint())
        .forcePathStyle(true)
        .region(Region.US_EAST_1)
        .credentialsProvider(StaticCredentialsProvider.create(keys));
  }
}
