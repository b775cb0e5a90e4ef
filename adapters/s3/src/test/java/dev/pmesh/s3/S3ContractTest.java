package dev.pmesh.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.policy.Label;
import dev.pmesh.testkit.contract.HopContract;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;

/** A transfer is a put by the sender, and then a stream that the receiver opens and reads. */
class S3ContractTest extends HopContract {
  private static final String BUCKET = "mail";
  private static Site site;

  private Map<String, S3Client> clients;

  @BeforeAll
  static void startServer(@TempDir Path folder) throws IOException {
    site = new Site(folder, BUCKET);
  }

  @AfterAll
  static void stopServer() {
    site.close();
  }

  @Override
  protected String moreDestinations() {
    return "\"table:s3/mail\": {kind: table, carrier: true}";
  }

  @Override
  protected boolean carriesManyMembers() {
    return false;
  }

  @Override
  protected void start() {
    clients =
        Stream.of(SENDER, MATCHMAKING, RANKER, ADS)
            .collect(Collectors.toMap(it -> it, it -> site.blocking(mesh.enforcer(it))));
  }

  @Override
  protected void stop() {
    clients.values().forEach(S3Client::close);
  }

  @Override
  protected void transfer(String to, String payload) throws Exception {
    transferSlowly(to, payload, () -> {});
  }

  @Override
  protected void transferSlowly(String to, String payload, Step meanwhile) throws Exception {
    String key = UUID.randomUUID().toString();
    put(key, payload);
    receive(to, key, meanwhile);
  }

  @Override
  protected void transferWithFault(String to, String payload, Fault fault) throws Exception {
    String key = UUID.randomUUID().toString();
    withReligion(() -> put(key, payload));
    try (Scope scope = sender.enter("entry")) {
      put("harmless", payload);
    }
    String own = site.labelOf(BUCKET, key);
    String other = site.labelOf(BUCKET, "harmless");
    site.putRaw(
        BUCKET,
        key,
        payload,
        switch (fault) {
          case MISSING -> Map.of();
          case DAMAGED -> Map.of(Site.LABEL, own.substring(0, own.length() - 2));
          case DOUBLED -> Map.of(Site.LABEL, own + "," + other);
          case COPIED -> Map.of(Site.LABEL, other);
        });
    receive(to, key, () -> {});
  }

  private void put(String key, String payload) {
    clients
        .get(SENDER)
        .putObject(it -> it.bucket(BUCKET).key(key), RequestBody.fromString(payload));
  }

  /** In a request of the receiver's, which starts with no label. */
  private void receive(String to, String key, Step meanwhile) throws Exception {
    Zone zone = mesh.enforcer(to).boundary().open(Label.PUBLIC, "entry");
    try (Scope scope = zone.bind();
        InputStream body = clients.get(to).getObject(it -> it.bucket(BUCKET).key(key))) {
      meanwhile.run();
      arrived(to, new String(body.readAllBytes(), UTF_8));
    }
  }
}
