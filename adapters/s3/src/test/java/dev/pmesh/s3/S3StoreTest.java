package dev.pmesh.s3;

import static dev.pmesh.s3.Site.await;

import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.testkit.contract.StoreContract;
import dev.pmesh.testkit.contract.TransferContract.Step;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.core.async.AsyncRequestBody;
import software.amazon.awssdk.core.async.AsyncResponseTransformer;
import software.amazon.awssdk.services.s3.S3AsyncClient;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Object;

/** Through the asynchronous client. A backup is a copy with the objects' metadata. */
class S3StoreTest extends StoreContract {
  private static final String BUCKET = "profiles";
  private static Site site;

  private final Map<Enforcer, S3AsyncClient> clients = new HashMap<>();

  @BeforeAll
  static void startServer(@TempDir Path folder) throws IOException {
    site = new Site(folder, BUCKET, "backup");
  }

  @AfterAll
  static void stopServer() {
    site.close();
  }

  @AfterEach
  void closeClients() {
    // Each takes two seconds, for which nobody need wait.
    clients.values().forEach(client -> new Thread(client::close).start());
  }

  private static List<String> keys(S3Client plain, String bucket) {
    return plain.listObjectsV2(it -> it.bucket(bucket)).contents().stream()
        .map(S3Object::key)
        .toList();
  }

  private static void mirror(String from, String to) {
    try (S3Client plain = site.plain()) {
      keys(plain, to).forEach(key -> plain.deleteObject(it -> it.bucket(to).key(key)));
      for (String key : from == null ? List.<String>of() : keys(plain, from)) {
        plain.copyObject(
            it -> it.sourceBucket(from).sourceKey(key).destinationBucket(to).destinationKey(key));
      }
    }
  }

  @Override
  protected String createStore() {
    mirror(null, BUCKET);
    return "table:s3/" + BUCKET;
  }

  @Override
  protected Client connect(Enforcer enforcer) {
    S3AsyncClient s3 = clients.computeIfAbsent(enforcer, site::async);
    return new Client() {
      @Override
      public void put(String key, String value) {
        await(s3.putObject(it -> it.bucket(BUCKET).key(key), AsyncRequestBody.fromString(value)));
      }

      @Override
      public Optional<String> get(String key) {
        try {
          var bytes =
              s3.getObject(it -> it.bucket(BUCKET).key(key), AsyncResponseTransformer.toBytes());
          return Optional.of(await(bytes).asUtf8String());
        } catch (NoSuchKeyException none) {
          return Optional.empty();
        }
      }

      @Override
      public void remove(String key) {
        await(s3.deleteObject(it -> it.bucket(BUCKET).key(key)));
      }

      @Override
      public Collection<String> keys() {
        return await(s3.listObjectsV2(it -> it.bucket(BUCKET))).contents().stream()
            .map(S3Object::key)
            .toList();
      }

      @Override
      public void close() {}
    };
  }

  @Override
  protected Step backUp() {
    mirror(BUCKET, "backup");
    return () -> mirror("backup", BUCKET);
  }

  @Override
  protected void overwriteRaw(String key, String value, Fault fault) {
    String label = site.labelOf(BUCKET, key);
    String resized = label.replace(".7.", "." + value.length() + ".");
    site.putRaw(
        BUCKET,
        key,
        value,
        switch (fault) {
          case MISSING -> Map.of();
          case DAMAGED -> Map.of(Site.LABEL, resized);
          case COPIED -> Map.of(Site.LABEL, label);
        });
  }
}
