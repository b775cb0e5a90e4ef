package dev.pmesh.s3.internal;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pmesh.enforcer.adapter.Store;
import dev.pmesh.policy.Label;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.services.s3.model.AbortMultipartUploadRequest;
import software.amazon.awssdk.services.s3.model.CompleteMultipartUploadRequest;
import software.amazon.awssdk.services.s3.model.CompleteMultipartUploadResponse;
import software.amazon.awssdk.services.s3.model.CreateMultipartUploadRequest;
import software.amazon.awssdk.services.s3.model.CreateMultipartUploadResponse;
import software.amazon.awssdk.services.s3.model.HeadObjectRequest;
import software.amazon.awssdk.services.s3.model.ListPartsRequest;
import software.amazon.awssdk.services.s3.model.ListPartsResponse;
import software.amazon.awssdk.services.s3.model.S3Request;
import software.amazon.awssdk.services.s3.model.UploadPartCopyRequest;
import software.amazon.awssdk.services.s3.model.UploadPartCopyResponse;
import software.amazon.awssdk.services.s3.model.UploadPartRequest;
import software.amazon.awssdk.services.s3.model.UploadPartResponse;

/**
 * Uploads in parts. S3 fixes an upload's metadata at its start, and shows it to nobody before the
 * end. So the id that the application gets has the seal too, and any process can tell by it whether
 * a part fits under the upload's label.
 */
record Multipart(Writes writes) {
  /** The seal, the member from the metadata if there is one, and the server's id. */
  private static final Pattern ID = Pattern.compile("pm1\\.([\\w-]+)\\.([\\w-]*)\\.(.+)");

  /** An upload whose id has a sound seal. */
  private record Begun(String id, ObjectItem item, Label label) {}

  private Bucket bucket() {
    return writes.bucket();
  }

  CompletableFuture<CreateMultipartUploadResponse> create(CreateMultipartUploadRequest request) {
    Bucket bucket = bucket();
    String key = Bucket.key(request.key());
    ObjectItem item =
        Writes.item(key, ObjectItem.ANY_SIZE, request.metadata())
            .expiring(request.tagging() != null);
    Store.Write write = writes.prepare(request, bucket.zone().label(), item);
    var metadata = Labelled.with(request.metadata(), ObjectItem.ANY_SIZE, write.seal(item));
    String member = Labelled.find(metadata, ObjectItem.MEMBER);
    return send(
            request.toBuilder().metadata(metadata).build(),
            key,
            CreateMultipartUploadResponse.class)
        .thenApply(
            begun -> {
              String id =
                  "pm1.%s.%s.%s"
                      .formatted(
                          Labelled.encode(write.seal(item.inUpload(begun.uploadId()))),
                          // The first byte tells an empty member from none.
                          member == null ? "" : Labelled.encode(("=" + member).getBytes(UTF_8)),
                          begun.uploadId());
              return begun.toBuilder().uploadId(id).build();
            });
  }

  private <R> CompletableFuture<R> send(S3Request request, String key, Class<R> response) {
    return bucket().explained(bucket().transport().send(request, response), key, null);
  }

  private Begun open(@Nullable String key, @Nullable String id) {
    Matcher parts = ID.matcher(id == null ? "" : id);
    if (parts.matches()) {
      String named = new String(Labelled.decode(parts.group(2)), UTF_8);
      String member = named.isEmpty() ? null : named.substring(1);
      ObjectItem item = ObjectItem.of(Bucket.key(key), ObjectItem.ANY_SIZE, member);
      ByteBuffer seal = ByteBuffer.wrap(Labelled.decode(parts.group(1)));
      Label label = bucket().store().open(item.inUpload(parts.group(3)), seal);
      if (label != null) {
        return new Begun(parts.group(3), item, label);
      }
    }
    throw new IllegalArgumentException(
        "that is not the id which a guarded createMultipartUpload gave for this key");
  }

  /** Checks that a zone's label may go into an upload. */
  private void add(Begun upload, Label label) {
    Store store = bucket().store();
    store.prepare(bucket().zone(), label, upload.item).orThrow();
    Store.Rules rules = store.rules();
    if (!rules.labelOf(upload.item, upload.label).covers(rules.labelOf(upload.item, label))) {
      throw writes.outgrown();
    }
  }

  CompletableFuture<UploadPartResponse> upload(UploadPartRequest request, Object body) {
    Begun upload = open(request.key(), request.uploadId());
    return writes.upload(
        request.key(),
        upload.item,
        body,
        UploadPartResponse.class,
        label -> {
          add(upload, label);
          return request.toBuilder().uploadId(upload.id).build();
        });
  }

  CompletableFuture<UploadPartCopyResponse> copy(UploadPartCopyRequest request) {
    Begun upload = open(request.destinationKey(), request.uploadId());
    HeadObjectRequest source = Writes.sourceOf(request);
    return writes
        .readSource(source)
        .thenCompose(
            found -> {
              add(upload, bucket().zone().label());
              var pinned = request.toBuilder().uploadId(upload.id).copySourceIfMatch(found.eTag());
              return writes.copied(
                  source, request.destinationKey(), pinned.build(), UploadPartCopyResponse.class);
            });
  }

  CompletableFuture<ListPartsResponse> list(ListPartsRequest request) {
    Begun upload = open(request.key(), request.uploadId());
    bucket().ask(request.key());
    return send(
            request.toBuilder().uploadId(upload.id).build(), request.key(), ListPartsResponse.class)
        .handle(
            (parts, failure) -> {
              read(upload, failure);
              return parts.toBuilder().uploadId(request.uploadId()).build();
            });
  }

  CompletableFuture<CompleteMultipartUploadResponse> complete(
      CompleteMultipartUploadRequest request) {
    Begun upload = open(request.key(), request.uploadId());
    return writes
        .ifConditional(request.key(), request.ifMatch(), request.ifNoneMatch())
        .thenCompose(
            looked -> {
              add(upload, bucket().zone().label());
              // Its outcome tells of the parts, and must not be blocked once the object is there.
              read(upload, null);
              var own = request.toBuilder().uploadId(upload.id).build();
              return send(own, request.key(), CompleteMultipartUploadResponse.class);
            });
  }

  private void read(Begun upload, @Nullable Throwable failure) {
    bucket().store().readLabelled(bucket().zone(), upload.item, upload.label).orThrow();
    if (failure != null) {
      throw Stages.unchecked(failure);
    }
  }

  /** It also takes the server's own id, as a listing of uploads gives it. */
  CompletableFuture<Object> abort(AbortMultipartUploadRequest request) {
    Bucket bucket = bucket();
    Matcher parts = ID.matcher(String.valueOf(request.uploadId()));
    // Only a listing can tell of it, so it is no removal.
    ObjectItem item = ObjectItem.of(Bucket.key(request.key()), ObjectItem.ANY_SIZE, null);
    bucket.store().prepare(bucket.zone(), bucket.zone().label(), item).orThrow();
    String id = parts.matches() ? parts.group(3) : request.uploadId();
    return send(request.toBuilder().uploadId(id).build(), request.key(), Object.class);
  }
}
