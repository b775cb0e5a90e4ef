package dev.pmesh.s3.internal;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.base.CharMatcher;
import com.google.common.base.Preconditions;
import dev.pmesh.enforcer.Denial;
import dev.pmesh.enforcer.adapter.Item;
import dev.pmesh.enforcer.adapter.Store;
import dev.pmesh.policy.Label;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.services.s3.model.CopyObjectRequest;
import software.amazon.awssdk.services.s3.model.CopyObjectResponse;
import software.amazon.awssdk.services.s3.model.HeadObjectRequest;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.MetadataDirective;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.PutObjectResponse;
import software.amazon.awssdk.services.s3.model.S3Request;
import software.amazon.awssdk.services.s3.model.TaggingDirective;

/** Puts and copies whole objects, each with its seal among its metadata. */
record Writes(Call call, Bucket bucket) {
  private static final String OUTGROWN =
      "an upload has the label that its request had at the start: read its data before that";
  private static final String SHARED =
      "an ACL lets others read with no check, so only a public object of no member's may have one";
  private static final Set<String> OWNERS_ONLY =
      Set.of("private", "bucket-owner-read", "bucket-owner-full-control");
  private static final List<String> GRANTS =
      List.of("GrantFullControl", "GrantRead", "GrantReadACP", "GrantWrite", "GrantWriteACP");

  CompletableFuture<PutObjectResponse> put(PutObjectRequest request, Object body) {
    if (request.writeOffsetBytes() != null) {
      throw Bucket.untraceable(bucket.zone(), "append to an object");
    }
    String key = Bucket.key(request.key());
    Long length =
        request.contentLength() != null ? request.contentLength() : bucket.transport().length(body);
    long size = length == null ? ObjectItem.ANY_SIZE : length;
    ObjectItem item = item(key, size, request.metadata()).expiring(request.tagging() != null);
    return ifConditional(key, request.ifMatch(), request.ifNoneMatch())
        .thenCompose(
            looked ->
                upload(
                    key,
                    item,
                    body,
                    PutObjectResponse.class,
                    label ->
                        request.toBuilder()
                            .metadata(sealed(request, label, item, size, request.metadata()))
                            .build()));
  }

  /**
   * Sends a body under the zone's label of now. A file shows its label only once it is opened, and
   * is then sent again.
   *
   * @param checked gives the request that has passed its check under a label
   */
  <R> CompletableFuture<R> upload(
      String key,
      ObjectItem item,
      Object body,
      Class<R> response,
      Function<Label, S3Request> checked) {
    return bucket.explained(
        upload(item, body, response, checked, bucket.transport().isFile(body)), key, null);
  }

  private <R> CompletableFuture<R> upload(
      ObjectItem item,
      Object body,
      Class<R> response,
      Function<Label, S3Request> checked,
      boolean mayRepeat) {
    Label label = bucket.zone().label();
    Upload watch = new Upload(bucket.zone(), label, bucket.store(), item);
    return bucket
        .transport()
        .upload(checked.apply(label), body, watch, response)
        .exceptionallyCompose(
            failure -> {
              Denial denial = watch.denial();
              if (denial != null) {
                return failedFuture(denial.await());
              } else if (!watch.isOutgrown()) {
                return failedFuture(failure);
              }
              return mayRepeat
                  ? upload(item, body, response, checked, false)
                  : failedFuture(outgrown());
            });
  }

  RuntimeException outgrown() {
    return bucket.store().reject(Item.of(null, null), OUTGROWN).await();
  }

  /** Whether a conditional write takes place depends on what its key has, so that is read first. */
  CompletableFuture<@Nullable Void> ifConditional(
      String key, @Nullable String ifMatch, @Nullable String ifNoneMatch) {
    if (ifMatch == null && ifNoneMatch == null) {
      return completedFuture(null);
    }
    bucket.ask(key);
    return bucket.look(key, null);
  }

  static ObjectItem item(String key, long size, Map<String, String> metadata) {
    String member = Labelled.find(metadata, ObjectItem.MEMBER);
    Preconditions.checkArgument(
        member == null || CharMatcher.inRange('!', '~').matchesAllOf(member),
        "the metadata 'member' may have only ASCII and no space, as servers change any other");
    return ObjectItem.of(key, size, member);
  }

  private Map<String, String> sealed(
      S3Request request, Label label, ObjectItem item, long size, Map<String, String> metadata) {
    return Labelled.with(metadata, size, prepare(request, label, item).seal(item));
  }

  /** Checks a request that makes an object. Those whom its ACL lets in read with no check. */
  Store.Write prepare(S3Request request, Label label, ObjectItem item) {
    Store store = bucket.store();
    if (letsOthersIn(request) && !Label.PUBLIC.covers(store.rules().labelOf(item, label))) {
      throw store.reject(Item.of(null, null), SHARED).await();
    }
    return store.prepare(bucket.zone(), label, item).orThrow();
  }

  static boolean letsOthersIn(S3Request request) {
    return request
            .getValueForField("ACL", String.class)
            .filter(acl -> !OWNERS_ONLY.contains(acl))
            .isPresent()
        || GRANTS.stream()
            .anyMatch(name -> request.getValueForField(name, String.class).isPresent());
  }

  /** The source is read into the zone, and the server copies only what was read. */
  CompletableFuture<CopyObjectResponse> copy(CopyObjectRequest request) {
    String key = Bucket.key(request.destinationKey());
    HeadObjectRequest source = sourceOf(request);
    return ifConditional(key, request.ifMatch(), request.ifNoneMatch())
        .thenCompose(looked -> readSource(source))
        .thenCompose(
            found -> copied(source, key, copyOf(request, key, found), CopyObjectResponse.class));
  }

  /** Both kinds of copy name their source by the same fields. */
  static HeadObjectRequest sourceOf(S3Request copy) {
    Function<String, @Nullable String> field =
        name -> copy.getValueForField(name, String.class).orElse(null);
    return HeadObjectRequest.builder()
        .bucket(field.apply("SourceBucket"))
        .key(field.apply("SourceKey"))
        .versionId(field.apply("SourceVersionId"))
        .ifMatch(field.apply("CopySourceIfMatch"))
        .sseCustomerAlgorithm(field.apply("CopySourceSSECustomerAlgorithm"))
        .sseCustomerKey(field.apply("CopySourceSSECustomerKey"))
        .sseCustomerKeyMD5(field.apply("CopySourceSSECustomerKeyMD5"))
        .build();
  }

  CompletableFuture<HeadObjectResponse> readSource(HeadObjectRequest source) {
    Preconditions.checkArgument(
        source.bucket() != null, "name what is copied with sourceBucket and sourceKey");
    return call.bucket(source.bucket()).head(source);
  }

  /** An error may tell of either key. */
  <R> CompletableFuture<R> copied(
      HeadObjectRequest source, String key, S3Request request, Class<R> response) {
    CompletableFuture<R> sent = bucket.transport().send(request, response);
    Bucket from = call.bucket(source.bucket());
    return bucket.explained(from.explainedRead(sent, source.key(), source.versionId()), key, null);
  }

  @SuppressWarnings("deprecation") // A copy takes the header Expires in no other form.
  private CopyObjectRequest copyOf(
      CopyObjectRequest request, String key, HeadObjectResponse found) {
    CopyObjectRequest.Builder copy = request.toBuilder().copySourceIfMatch(found.eTag());
    boolean replaces = request.metadataDirective() == MetadataDirective.REPLACE;
    if (!replaces) {
      copy.contentType(found.contentType())
          .contentEncoding(found.contentEncoding())
          .contentLanguage(found.contentLanguage())
          .contentDisposition(found.contentDisposition())
          .cacheControl(found.cacheControl())
          .expires(found.expires());
    }
    Map<String, String> metadata = replaces ? request.metadata() : found.metadata();
    boolean tagged =
        request.taggingDirective() == TaggingDirective.REPLACE
            ? request.tagging() != null
            : found.tagCount() != null && found.tagCount() > 0;
    long size = found.contentLength();
    ObjectItem item = item(key, size, metadata).expiring(tagged);
    return copy.metadataDirective(MetadataDirective.REPLACE)
        .metadata(sealed(request, bucket.zone().label(), item, size, metadata))
        .build();
  }
}
