package dev.pmesh.s3;

import static dev.pmesh.s3.Site.await;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.FlowException;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.adapter.Agent;
import dev.pmesh.enforcer.adapter.Sweep;
import dev.pmesh.enforcer.exits.Exits;
import dev.pmesh.expected.ExpectedFailure;
import dev.pmesh.policy.Label;
import dev.pmesh.s3.internal.OwnHttp;
import dev.pmesh.testkit.TestMesh;
import dev.pmesh.testkit.contract.TransferContract.Step;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.zip.GZIPOutputStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.core.async.AsyncRequestBody;
import software.amazon.awssdk.core.async.AsyncResponseTransformer;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.services.s3.S3AsyncClient;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.BucketVersioningStatus;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.CopyObjectRequest;
import software.amazon.awssdk.services.s3.model.DeleteObjectRequest;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.services.s3.model.ListMultipartUploadsRequest;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.ObjectCannedACL;
import software.amazon.awssdk.services.s3.model.ObjectVersion;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;
import software.amazon.awssdk.services.s3.model.UploadPartCopyRequest;
import software.amazon.awssdk.services.s3.presigner.S3Presigner;
import software.amazon.awssdk.utils.Md5Utils;

/** What the contracts leave out: all that S3 adds to keys and values. */
@Timeout(120)
class ObjectLabelsTest {
  private static final String POLICY =
      """
      purposes: [matchmaking, ads]
      categories:
        religion: {owner: privacy, allow: [matchmaking]}
        city: {owner: privacy, allow: ["*"]}
      destinations:
        app: {kind: service, carrier: true}
        ads: {kind: service, purposes: [ads]}
        "table:s3/docs": {kind: table, carrier: true}
        "table:s3/history": {kind: table, carrier: true}
        "table:s3/latest": {kind: table, carrier: true}
        "table:s3/photos": {kind: table, carrier: true}
        "table:s3/tagged": {kind: table, carrier: true}
        "file:%s/*": {kind: sink, purposes: [matchmaking], stateless: true}
      sources:
        entry: []
      consent: {ads: opt_out}
      subjects: {"table:s3/photos": part2, "table:s3/tagged": member}
      """;
  private static final String DOCS = "docs";
  private static final byte[] KEY = "k".repeat(32).getBytes(UTF_8);
  private static final byte[] WRONG_KEY = "w".repeat(32).getBytes(UTF_8);

  @TempDir static Path files;

  private static Site site;
  private static TestMesh mesh;
  private static Exits exits;
  private static S3Client app;
  private static S3Client ads;
  private static S3AsyncClient async;
  private static S3Client plain;

  @BeforeAll
  static void start(@TempDir Path folder) throws IOException {
    site = new Site(folder, DOCS, "history", "latest", "photos", "tagged");
    mesh = TestMesh.start(POLICY.formatted(files));
    exits = Exits.guard(mesh.enforcer("app").gate());
    app = site.blocking(mesh.enforcer("app"));
    ads = site.blocking(mesh.enforcer("ads"));
    async = site.async(mesh.enforcer("app"));
    plain = site.plain();
    for (String bucket : List.of("history", "photos")) {
      plain.putBucketVersioning(
          it ->
              it.bucket(bucket)
                  .versioningConfiguration(on -> on.status(BucketVersioningStatus.ENABLED)));
    }
  }

  @AfterAll
  static void stop() {
    List.of(app, ads, async, plain).forEach(client -> client.close());
    exits.close();
    mesh.close();
    Exits.forgetClosed();
    site.close();
  }

  private static void as(String service, Label label, Step step) throws Exception {
    try (Scope request = mesh.enforcer(service).enter("entry", label)) {
      step.run();
    }
  }

  private static void open(Step step) throws Exception {
    as("app", Label.PUBLIC, step);
  }

  private static void secret(Step step) throws Exception {
    as("app", mesh.label("religion"), step);
  }

  private static void advertising(Step step) throws Exception {
    as("ads", Label.PUBLIC, step);
  }

  private static String put(String bucket, String key, String text) {
    return app.putObject(it -> it.bucket(bucket).key(key), RequestBody.fromString(text))
        .versionId();
  }

  private static String get(S3Client client, String bucket, String key) {
    return client.getObjectAsBytes(it -> it.bucket(bucket).key(key)).asUtf8String();
  }

  private static void assertBlocked(ThrowingCallable attempt) {
    assertThatThrownBy(attempt).isInstanceOf(BlockedException.class);
  }

  private static void assertHas(String key, String text, String... categories) throws Exception {
    open(
        () -> {
          assertThat(get(app, DOCS, key)).isEqualTo(text);
          assertThat(Zone.current().label().withoutSubjects()).isEqualTo(mesh.label(categories));
        });
  }

  private static void assertAbsent(String key) {
    assertThatThrownBy(() -> get(plain, DOCS, key)).isInstanceOf(NoSuchKeyException.class);
  }

  @Test
  void rangesHeadsAndFailedConditionsHaveTheObjectsLabel() throws Exception {
    secret(() -> put(DOCS, "faith", "quaker"));
    var metadata = Map.of("colour", "red");
    open(
        () ->
            app.putObject(
                it -> it.bucket(DOCS).key("ü x+/sale").metadata(metadata),
                RequestBody.fromString("on sale")));
    for (String key : List.of("ü x+/sale", "faith")) {
      List<ThrowingCallable> probes =
          List.of(
              () ->
                  assertThat(
                          ads.getObjectAsBytes(it -> it.bucket(DOCS).key(key).range("bytes=3-4"))
                              .asUtf8String())
                      .isEqualTo("sa"),
              () ->
                  assertThat(ads.headObject(it -> it.bucket(DOCS).key(key)).metadata())
                      .isEqualTo(metadata),
              () -> ads.waiter().waitUntilObjectExists(it -> it.bucket(DOCS).key(key)),
              () -> ads.getObject(it -> it.bucket(DOCS).key(key).range("bytes=99-")),
              () -> ads.getObject(it -> it.bucket(DOCS).key(key).ifMatch("\"other\"")),
              () ->
                  ads.putObject(
                      it -> it.bucket(DOCS).key(key).ifNoneMatch("*"), RequestBody.empty()));
      for (int i = 0; i < probes.size(); i++) {
        int which = i;
        advertising(
            () -> {
              Throwable thrown = catchThrowable(probes.get(which));
              if (key.equals("faith")) {
                assertThat(FlowException.behind(thrown)).isInstanceOf(BlockedException.class);
              } else if (which < 3) {
                assertThat(thrown).isNull();
              } else {
                assertThat(thrown).isInstanceOf(S3Exception.class);
              }
            });
      }
    }
  }

  @Test
  void anyErrorThatTellsOfAnObjectHasItsLabel() throws Exception {
    secret(
        () -> {
          put(DOCS, "unparted", "quaker");
          putLocked(DOCS, "locked");
        });
    List<ThrowingCallable> probes =
        List.of(
            () -> app.headObject(it -> it.bucket(DOCS).key("locked")),
            () -> get(app, DOCS, "locked"),
            () -> copy(app, "locked", "unlocked"),
            () ->
                app.getObject(
                    it ->
                        it.bucket(DOCS)
                            .key("locked")
                            .sseCustomerAlgorithm("AES256")
                            .sseCustomerKey(base64(WRONG_KEY))
                            .sseCustomerKeyMD5(base64(Md5Utils.computeMD5Hash(WRONG_KEY)))),
            () -> app.getObject(it -> it.bucket(DOCS).key("unparted").ifMatch("x").partNumber(9)),
            () -> app.getObject(it -> it.bucket(DOCS).key("unparted").range("bytes=9-1")));
    List<String> unlabelled = new ArrayList<>();
    for (ThrowingCallable probe : probes) {
      open(
          () -> {
            Throwable thrown = catchThrowable(probe);
            if (!Zone.current().label().covers(mesh.label("religion"))) {
              unlabelled.add(probes.indexOf(probe) + ": " + thrown);
            }
          });
    }
    assertThat(unlabelled).isEmpty();
    advertising(
        () ->
            assertThatThrownBy(() -> get(ads, DOCS, "never"))
                .isInstanceOf(NoSuchKeyException.class));
  }

  /** With a key of the client's own, so that not even its metadata can be read without that. */
  private static void putLocked(String bucket, String key) {
    app.putObject(
        it ->
            it.bucket(bucket)
                .key(key)
                .sseCustomerAlgorithm("AES256")
                .sseCustomerKey(base64(KEY))
                .sseCustomerKeyMD5(base64(Md5Utils.computeMD5Hash(KEY))),
        RequestBody.fromString("quaker"));
  }

  private static String base64(byte[] bytes) {
    return Base64.getEncoder().encodeToString(bytes);
  }

  @Test
  void onlyAPublicObjectMayBeOpenedToOthers() throws Exception {
    Path file = files.resolve("shared");
    secret(() -> Files.writeString(file, "quaker"));
    secret(() -> put(DOCS, "private", "quaker"));
    var all = ObjectCannedACL.PUBLIC_READ;
    RequestBody body = RequestBody.fromString("x");
    secret(
        () -> {
          assertBlocked(() -> app.putObject(it -> it.bucket(DOCS).key("shared").acl(all), body));
          assertBlocked(
              () -> app.putObject(it -> it.bucket(DOCS).key("shared").grantRead("id=1"), body));
          assertBlocked(
              () -> app.createMultipartUpload(it -> it.bucket(DOCS).key("shared").acl(all)));
          app.putObject(it -> it.bucket(DOCS).key("owned").acl("bucket-owner-full-control"), body);
        });
    List<ThrowingCallable> attempts =
        List.of(
            () -> app.putObject(it -> it.bucket(DOCS).key("shared").acl(all), file),
            () -> app.putObject(it -> it.bucket("photos").key("of/9/a").acl(all), body),
            () ->
                app.copyObject(
                    it ->
                        it.sourceBucket(DOCS)
                            .sourceKey("private")
                            .destinationBucket(DOCS)
                            .destinationKey("shared")
                            .acl(all)));
    for (ThrowingCallable attempt : attempts) {
      open(() -> assertBlocked(attempt));
    }
    assertAbsent("shared");
    open(
        () -> {
          assertThatThrownBy(() -> app.createBucket(it -> it.bucket(DOCS).acl("public-read")))
              .isInstanceOf(RefusedException.class);
          app.putObject(it -> it.bucket(DOCS).key("shared").acl(all), body);
        });
    assertHas("shared", "x");
  }

  @Test
  void aSourceThatIsReplacedAfterItsCheckIsNotCopied() throws Exception {
    var replacing =
        new ExecutionInterceptor() {
          @Override
          public void beforeExecution(Context.BeforeExecution call, ExecutionAttributes all) {
            if (call.request() instanceof CopyObjectRequest
                || call.request() instanceof UploadPartCopyRequest) {
              try (Scope request = mesh.enforcer("app").enter("entry", mesh.label("religion"))) {
                put(DOCS, "raced", "quaker");
              }
            }
          }
        };
    var builder =
        site.here(S3Client.builder())
            .overrideConfiguration(it -> it.addExecutionInterceptor(replacing));
    try (S3Client slow = GuardedS3.client(mesh.enforcer("app"), builder)) {
      open(
          () -> {
            put(DOCS, "raced", "a sale");
            assertThatThrownBy(() -> copy(slow, "raced", "raced2")).isInstanceOf(S3Exception.class);
          });
      assertAbsent("raced2");
      open(
          () -> {
            put(DOCS, "raced", "a sale");
            String id = slow.createMultipartUpload(it -> it.bucket(DOCS).key("raced2")).uploadId();
            assertThatThrownBy(
                    () ->
                        slow.uploadPartCopy(
                            it ->
                                it.sourceBucket(DOCS)
                                    .sourceKey("raced")
                                    .destinationBucket(DOCS)
                                    .destinationKey("raced2")
                                    .uploadId(id)
                                    .partNumber(1)))
                .isInstanceOf(S3Exception.class);
          });
    }
  }

  @Test
  void aRequestMayReadOnWhileItsBytesAreUploaded() throws Exception {
    open(
        () -> {
          var body = AsyncRequestBody.fromBytes(new byte[4 << 20]);
          var stored = async.putObject(it -> it.bucket(DOCS).key("meanwhile"), body);
          Zone.current().join(mesh.label("religion"), "its next read");
          await(stored);
        });
    assertThat(get(plain, DOCS, "meanwhile")).hasSize(4 << 20);
  }

  @Test
  void anUploadEndsWhenItsMemberIsErased() throws Exception {
    for (String member : List.of("90", "91")) {
      String key = "by/" + member + "/late";
      InputStream slow =
          new ByteArrayInputStream(new byte[1 << 20]) {
            @Override
            public synchronized int read(byte[] into, int offset, int length) {
              if (pos == 0) {
                mesh.erase(member.equals("90") ? 90 : 93);
              }
              return super.read(into, offset, length);
            }
          };
      RequestBody body = RequestBody.fromInputStream(slow, 1 << 20);
      Step upload = () -> app.putObject(it -> it.bucket("photos").key(key), body);
      open(member.equals("90") ? () -> assertBlocked(upload::run) : upload);
    }
    open(
        () -> {
          var body = AsyncRequestBody.forBlockingOutputStream(6L);
          var stored = async.putObject(it -> it.bucket("photos").key("by/92/late"), body);
          mesh.erase(92);
          var unused =
              catchThrowable(
                  () -> {
                    try (OutputStream out = body.outputStream()) {
                      out.write("quaker".getBytes(UTF_8));
                    }
                  });
          assertBlocked(() -> await(stored));
        });
    assertThat(plain.listObjectsV2(it -> it.bucket("photos").prefix("by/")).contents())
        .extracting(S3Object::key)
        .containsExactly("by/91/late");
  }

  @Test
  void aDownloadInPartsTakesNoPartOfALaterObject() throws Exception {
    byte[] large = new byte[11 << 20];
    var builder = site.here(S3AsyncClient.builder()).multipartEnabled(true);
    try (S3AsyncClient parts = GuardedS3.asyncClient(mesh.enforcer("app"), builder)) {
      Step upload =
          () ->
              await(
                  parts.putObject(
                      it -> it.bucket(DOCS).key("changing"), AsyncRequestBody.fromBytes(large)));
      open(upload);
      var replacing =
          new ExecutionInterceptor() {
            @Override
            public void beforeExecution(Context.BeforeExecution call, ExecutionAttributes all) {
              if (call.request() instanceof GetObjectRequest get
                  && Integer.valueOf(2).equals(get.partNumber())) {
                Arrays.fill(large, (byte) 'q');
                assertThat(catchThrowable(() -> secret(upload))).isNull();
              }
            }
          };
      var slow =
          site.here(S3AsyncClient.builder())
              .multipartEnabled(true)
              .overrideConfiguration(it -> it.addExecutionInterceptor(replacing));
      try (S3AsyncClient reader = GuardedS3.asyncClient(mesh.enforcer("ads"), slow)) {
        for (int attempt = 0; attempt < 2; attempt++) {
          advertising(
              () ->
                  assertBlocked(
                      () ->
                          await(
                              reader.getObject(
                                  it -> it.bucket(DOCS).key("changing"),
                                  AsyncResponseTransformer.toBytes()))));
        }
      }
    }
  }

  @Test
  void objectsAsPeopleStoreThemOpenAgain() throws Exception {
    var zipped = new ByteArrayOutputStream();
    try (OutputStream out = new GZIPOutputStream(zipped)) {
      out.write("sale ".repeat(9000).getBytes(UTF_8));
    }
    for (String key : List.of("z.json", "a//b", "/lead", "q?versionId=1&%20#", "a\\b")) {
      byte[] content = zipped.toByteArray();
      open(
          () -> {
            app.putObject(
                it -> it.bucket(DOCS).key(key).contentEncoding("gzip").contentType("text/plain"),
                RequestBody.fromBytes(content));
            assertThat(app.getObjectAsBytes(it -> it.bucket(DOCS).key(key)).asByteArray())
                .as(key)
                .isEqualTo(content);
          });
    }
  }

  @Test
  void aPlainClientsReplacementOfTheSameSizeKeepsTheLabel() throws Exception {
    open(() -> put(DOCS, "rewritten", "a sale"));
    site.putRaw(DOCS, "rewritten", "quaker", Map.of(Site.LABEL, site.labelOf(DOCS, "rewritten")));
    ExpectedFailure.of(
        "keyed-seal-misses-plain-writes",
        () -> advertising(() -> assertBlocked(() -> get(ads, DOCS, "rewritten"))));
  }

  @Test
  void theSdksOwnCopyInPartsKeepsItsLabel() throws Exception {
    secret(() -> put(DOCS, "big", "q".repeat(11 << 20)));
    try (S3AsyncClient parts =
        GuardedS3.asyncClient(
            mesh.enforcer("app"), site.here(S3AsyncClient.builder()).multipartEnabled(true))) {
      open(
          () ->
              await(
                  parts.copyObject(
                      it ->
                          it.sourceBucket(DOCS)
                              .sourceKey("big")
                              .destinationBucket(DOCS)
                              .destinationKey("big2"))));
    }
    open(
        () -> {
          assertThat(app.headObject(it -> it.bucket(DOCS).key("big2")).contentLength())
              .isEqualTo(11 << 20);
          assertThat(Zone.current().label()).isEqualTo(mesh.label("religion"));
        });
  }

  @Test
  void anErasurePassesOverWhatItCannotReadAndWhatIsNoLongerHers() throws Exception {
    Label city = mesh.label("city");
    as(
        "app",
        city.about(mesh.enforcer("app").consent().of(80).subjects()),
        () -> List.of("a", "b", "d").forEach(key -> put("latest", key, "hers")));
    mesh.erase(80);
    var replacing =
        new ExecutionInterceptor() {
          @Override
          public void beforeExecution(Context.BeforeExecution call, ExecutionAttributes all) {
            if (call.request() instanceof ListMultipartUploadsRequest) {
              try (Scope request = mesh.enforcer("app").enter("entry")) {
                put("latest", "b", "newer");
              }
            } else if (call.request() instanceof DeleteObjectRequest delete
                && delete.key().equals("d")) {
              try (Scope request = mesh.enforcer("app").enter("entry")) {
                put("latest", "d", "at the last moment");
              }
            }
          }
        };
    open(() -> putLocked("latest", "c"));
    try (S3Client slow =
        site.here(S3Client.builder())
            .httpClientBuilder(new OwnHttp(Apache5HttpClient.builder()))
            .overrideConfiguration(it -> it.addExecutionInterceptor(replacing))
            .build()) {
      assertThat(new S3Admin(mesh.policy(), slow).erase("latest")).isEqualTo(new Sweep.Tally(1, 1));
    }
    assertThat(plain.listObjectsV2(it -> it.bucket("latest")).contents())
        .extracting(S3Object::key)
        .containsExactly("b", "c", "d");
  }

  @Test
  void aCopyHasItsSourcesLabelAndItsCopiers() throws Exception {
    secret(
        () ->
            app.putObject(
                it ->
                    it.bucket(DOCS).key("a").contentType("text/x-faith").metadata(Map.of("n", "1")),
                RequestBody.fromString("quaker")));
    open(() -> put(DOCS, "b", "sale"));
    open(() -> copy(app, "a", "a2"));
    open(() -> copy(app, "b", "b2"));
    secret(() -> copy(app, "b", "b3"));
    advertising(() -> assertBlocked(() -> copy(ads, "a", "a3")));
    assertHas("a2", "quaker", "religion");
    assertHas("b2", "sale");
    assertHas("b3", "sale", "religion");
    assertAbsent("a3");
    open(
        () -> {
          var head = app.headObject(it -> it.bucket(DOCS).key("a2"));
          assertThat(head.contentType()).isEqualTo("text/x-faith");
          assertThat(head.metadata()).isEqualTo(Map.of("n", "1"));
        });
    copy(plain, "b", "b4");
    open(() -> assertBlocked(() -> get(app, DOCS, "b4")));
  }

  private static void copy(S3Client client, String from, String to) {
    client.copyObject(
        it -> it.sourceBucket(DOCS).sourceKey(from).destinationBucket(DOCS).destinationKey(to));
  }

  @Test
  void aPartMustFitUnderTheLabelThatItsUploadBeganWith() throws Exception {
    secret(() -> put(DOCS, "piece", "quaker"));
    for (String[] categories : new String[][] {{"religion"}, {}}) {
      String key = "whole" + categories.length;
      as(
          "app",
          mesh.label(categories),
          () -> {
            String id = app.createMultipartUpload(it -> it.bucket(DOCS).key(key)).uploadId();
            String tag =
                app.uploadPart(
                        it -> it.bucket(DOCS).key(key).uploadId(id).partNumber(1),
                        RequestBody.fromString("first"))
                    .eTag();
            assertThat(app.listParts(it -> it.bucket(DOCS).key(key).uploadId(id)).parts())
                .hasSize(1);
            Step copy =
                () ->
                    app.uploadPartCopy(
                        it ->
                            it.sourceBucket(DOCS)
                                .sourceKey("piece")
                                .destinationBucket(DOCS)
                                .destinationKey(key)
                                .uploadId(id)
                                .partNumber(2));
            var unused =
                mesh.enforcer("app")
                    .subZone(
                        () -> {
                          if (categories.length > 0) {
                            copy.run();
                          } else {
                            assertBlocked(copy::run);
                            assertBlocked(
                                () ->
                                    app.uploadPart(
                                        it -> it.bucket(DOCS).key(key).uploadId(id).partNumber(1),
                                        RequestBody.fromString("quaker")));
                          }
                          return null;
                        });
            assertThatThrownBy(() -> app.listParts(it -> it.bucket(DOCS).key("other").uploadId(id)))
                .hasMessageContaining("not the id");
            var part = CompletedPart.builder().partNumber(1).eTag(tag).build();
            app.completeMultipartUpload(
                it ->
                    it.bucket(DOCS).key(key).uploadId(id).multipartUpload(all -> all.parts(part)));
          });
      assertHas(key, "first", categories);
    }
  }

  @Test
  void theSdksOwnUploadInPartsKeepsItsLabel() throws Exception {
    byte[] large = new byte[11 << 20];
    new Random(1).nextBytes(large);
    try (S3AsyncClient parts =
        GuardedS3.asyncClient(
            mesh.enforcer("app"), site.here(S3AsyncClient.builder()).multipartEnabled(true))) {
      secret(
          () ->
              await(
                  parts.putObject(
                      it -> it.bucket(DOCS).key("large"), AsyncRequestBody.fromBytes(large))));
      open(
          () -> {
            var read =
                parts.getObject(
                    it -> it.bucket(DOCS).key("large"), AsyncResponseTransformer.toBytes());
            assertThat(Arrays.equals(await(read).asByteArray(), large)).isTrue();
            assertThat(Zone.current().label()).isEqualTo(mesh.label("religion"));
          });
    }
    advertising(() -> assertBlocked(() -> get(ads, DOCS, "large")));
  }

  @Test
  void aFileIsUploadedUnderItsOwnLabel() throws Exception {
    Path file = files.resolve("faith");
    secret(() -> Files.writeString(file, "quaker"));
    open(() -> app.putObject(it -> it.bucket(DOCS).key("file1"), file));
    open(() -> await(async.putObject(it -> it.bucket(DOCS).key("file2"), file)));
    assertHas("file1", "quaker", "religion");
    assertHas("file2", "quaker", "religion");
  }

  @Test
  void aStreamThatReadsMoreOnItsWayIsNotStored() throws Exception {
    ExecutorService pool = Executors.newSingleThreadExecutor();
    open(
        () ->
            assertBlocked(
                () ->
                    app.putObject(
                        it -> it.bucket(DOCS).key("lazy"),
                        RequestBody.fromInputStream(lazy(), 6))));
    open(
        () ->
            assertBlocked(
                () ->
                    await(
                        async.putObject(
                            it -> it.bucket(DOCS).key("lazy"),
                            AsyncRequestBody.fromInputStream(lazy(), 6L, pool)))));
    assertAbsent("lazy");
    secret(
        () ->
            await(
                async.putObject(
                    it -> it.bucket(DOCS).key("lazy"),
                    AsyncRequestBody.fromInputStream(lazy(), 6L, pool))));
    assertHas("lazy", "quaker", "religion");
    pool.shutdown();
  }

  @Test
  void anOutputStreamThatGetsMoreOnItsWayIsNotStored() throws Exception {
    for (String key : List.of("written", "outgrown")) {
      open(
          () -> {
            var body = AsyncRequestBody.forBlockingOutputStream(6L);
            var stored = async.putObject(it -> it.bucket(DOCS).key(key), body);
            if (key.equals("outgrown")) {
              Zone.current().join(mesh.label("religion"), "a late read");
            }
            Throwable cutShort =
                catchThrowable(
                    () -> {
                      try (OutputStream out = body.outputStream()) {
                        out.write("quaker".getBytes(UTF_8));
                      }
                    });
            if (key.equals("outgrown")) {
              assertBlocked(() -> await(stored));
            } else {
              assertThat(cutShort).isNull();
              await(stored);
            }
          });
    }
    assertHas("written", "quaker");
    assertAbsent("outgrown");
  }

  private static InputStream lazy() {
    Zone zone = Zone.current();
    return new ByteArrayInputStream("quaker".getBytes(UTF_8)) {
      @Override
      public synchronized int read(byte[] into, int offset, int length) {
        zone.join(mesh.label("religion"), "a late read");
        return super.read(into, offset, length);
      }
    };
  }

  @Test
  void anAsynchronousDownloadStopsAtAWithdrawal() throws Exception {
    as("app", mesh.label("city"), () -> put("photos", "of/8/large", "x".repeat(1 << 20)));
    try (S3AsyncClient reader = site.async(mesh.enforcer("ads"))) {
      advertising(
          () -> {
            var pieces =
                await(
                    reader.getObject(
                        it -> it.bucket("photos").key("of/8/large"),
                        AsyncResponseTransformer.toPublisher()));
            mesh.withdraw(8, "ads");
            List<Integer> sizes = new ArrayList<>();
            assertBlocked(() -> await(pieces.subscribe(piece -> sizes.add(piece.remaining()))));
            assertThat(sizes).isEmpty();
          });
    }
  }

  @Test
  void eachVersionHasItsOwnLabelAndNoRemovalUncoversALowerOne() throws Exception {
    List<String> ids = new ArrayList<>();
    open(() -> put("history", "k", "sale"));
    secret(() -> put("history", "k", "quaker"));
    plain
        .listObjectVersions(it -> it.bucket("history"))
        .versions()
        .forEach(it -> ids.add(it.versionId()));
    advertising(
        () -> {
          assertBlocked(() -> get(ads, "history", "k"));
          assertThat(
                  ads.getObjectAsBytes(it -> it.bucket("history").key("k").versionId(ids.get(1)))
                      .asUtf8String())
              .isEqualTo("sale");
          assertBlocked(() -> ads.listObjectVersions(it -> it.bucket("history")));
        });
    secret(
        () -> {
          assertBlocked(
              () -> app.deleteObject(it -> it.bucket("history").key("k").versionId(ids.get(0))));
          app.deleteObject(it -> it.bucket("history").key("k").versionId(ids.get(1)));
          app.deleteObject(it -> it.bucket("history").key("k").versionId(ids.get(0)));
        });
    advertising(() -> assertBlocked(() -> get(ads, "history", "k")));
  }

  @Test
  @SuppressWarnings("InputStreamSlowMultibyteRead") // It has one byte.
  void aBodysOwnSocketAndALaterPlainClientAreStillExits() throws Exception {
    var builder = site.here(S3Client.builder());
    List<Boolean> outcomes = new ArrayList<>();
    InputStream calling =
        new InputStream() {
          @Override
          public int read() {
            int port = site.server.endpoint().getPort();
            outcomes.add(
                catchThrowable(() -> new Socket(InetAddress.getLoopbackAddress(), port).close())
                    != null);
            return 1;
          }
        };
    try (S3Client guarded = GuardedS3.client(mesh.enforcer("app"), builder);
        S3Client later = builder.build()) {
      secret(
          () -> {
            guarded.putObject(
                it -> it.bucket(DOCS).key("c"), RequestBody.fromInputStream(calling, 1));
            assertThat(outcomes).as("whether each was denied").containsOnly(true);
            assertThatThrownBy(() -> later.headBucket(it -> it.bucket(DOCS)))
                .hasMessageContaining("no adapter guards this connection");
          });
    }
  }

  @Test
  void whatCannotBeTracedIsRefusedByName() throws Exception {
    open(
        () -> {
          assertThatThrownBy(() -> app.getObjectTagging(it -> it.bucket(DOCS).key("a")))
              .isInstanceOf(RefusedException.class)
              .hasMessageContaining("getObjectTagging");
          assertThatThrownBy(() -> await(async.getObjectAcl(it -> it.bucket(DOCS).key("a"))))
              .hasMessageContaining("getObjectAcl");
          assertThatThrownBy(
                  () ->
                      app.headObject(
                          it ->
                              it.bucket(DOCS)
                                  .key("a")
                                  .overrideConfiguration(own -> own.putHeader("a", "b"))))
              .hasMessageContaining("headers");
          assertThatThrownBy(() -> get(app, DOCS, "../photos/a")).hasMessageContaining("'..'");
          assertBlocked(() -> app.headBucket(it -> it.bucket("unlisted")));
          app.headBucket(it -> it.bucket(DOCS));
        });
    secret(() -> assertBlocked(() -> put("quakers", "a", "b")));
    assertThat(mesh.audit().toString().contains("table:s3/unlisted")).isTrue();
    assertThat(mesh.audit().toString().contains("quakers")).isFalse();
  }

  @Test
  void anErasureDeletesEveryVersionAndUploadOfHers() throws Exception {
    as(
        "app",
        mesh.label("city"),
        () -> {
          List.of("of/70/a", "of/70/a", "of/member=70/b", "of/70.json", "of/71/a")
              .forEach(key -> put("photos", key, "x"));
          app.deleteObject(it -> it.bucket("photos").key("of/70/a"));
          app.createMultipartUpload(it -> it.bucket("photos").key("of/70/c"));
          app.putObject(
              it -> it.bucket("tagged").key("hers").metadata(Map.of("Member", "70")),
              RequestBody.empty());
          put("tagged", "anybody's", "x");
        });
    mesh.erase(70);
    open(
        () -> {
          assertBlocked(() -> get(app, "tagged", "hers"));
          assertThat(
                  app.listObjectsV2Paginator(it -> it.bucket("photos").prefix("of/7").maxKeys(1))
                      .contents())
              .extracting(S3Object::key)
              .containsExactly("of/71/a");
        });
    S3Admin admin = new S3Admin(mesh.policy(), plain);
    assertThat(admin.erase("photos")).isEqualTo(new Sweep.Tally(5, 0));
    assertThat(admin.erase("tagged")).isEqualTo(new Sweep.Tally(1, 1));
    var left = plain.listObjectVersions(it -> it.bucket("photos").prefix("of/7"));
    assertThat(left.versions()).extracting(ObjectVersion::key).containsExactly("of/71/a");
    assertThat(left.deleteMarkers()).isEmpty();
    assertThat(plain.listMultipartUploads(it -> it.bucket("photos")).uploads()).isEmpty();
  }

  @Test
  void theDoctorFindsSideDoorsUntilTheyAreClosed() {
    plain.createBucket(it -> it.bucket("doors"));
    site.putRaw("doors", "raw", "quaker", Map.of());
    String rule =
        """
        {"Version": "2012-10-17", "Statement": [{"Effect": "%s", "Principal": "*", "Action": "s3:GetObject",
          "Resource": "arn:aws:s3:::doors/*"%s}]}
        """;
    plain.putBucketPolicy(it -> it.bucket("doors").policy(rule.formatted("Allow", "")));
    S3Admin admin = new S3Admin(mesh.policy(), plain);
    Runnable end = Agent.ownSocketsUntilRun();
    try (S3Presigner presigner = site.presigner()) {
      assertThat(String.join("\n", admin.problems("doors", presigner)))
          .contains("1 objects with no sound label", "no credentials", "presigned URLs");
      plain.deleteObject(it -> it.bucket("doors").key("raw"));
      String presigned =
          ", \"Condition\": {\"StringNotEquals\": {\"s3:authType\": \"REST-HEADER\"}}";
      plain.putBucketPolicy(it -> it.bucket("doors").policy(rule.formatted("Deny", presigned)));
      assertThat(admin.problems("doors", presigner)).isEmpty();
      assertThat(admin.conditions("doors")).isEmpty();
    } finally {
      end.run();
    }
  }

  @Test
  void anObjectThatTheFirstFormatStoredStillOpens() throws Exception {
    site.putRaw(DOCS, "old", "sale", Map.of(Site.LABEL, "1.4.AwAAABAAuWuHPg"));
    assertHas("old", "sale");
  }
}
