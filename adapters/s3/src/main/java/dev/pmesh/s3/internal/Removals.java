package dev.pmesh.s3.internal;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.pmesh.enforcer.adapter.Item;
import dev.pmesh.enforcer.adapter.Store;
import dev.pmesh.policy.Label;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.services.s3.model.DeleteObjectRequest;
import software.amazon.awssdk.services.s3.model.DeleteObjectsRequest;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.ListObjectVersionsRequest;
import software.amazon.awssdk.services.s3.model.ListObjectVersionsResponse;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.ObjectVersion;
import software.amazon.awssdk.services.s3.model.S3Request;

/** Deletes objects and versions. A later miss has the label of the zone that did so. */
record Removals(Bucket bucket) {
  private static final String UNCOVERS =
      "to delete a version would bring back an older one that lacks the request's label: delete that first";

  CompletableFuture<Object> delete(DeleteObjectRequest request) {
    refuseIf(
        request.ifMatch() != null
            || request.ifMatchSize() != null
            || request.ifMatchLastModifiedTime() != null);
    var one = ObjectIdentifier.builder().key(request.key()).versionId(request.versionId()).build();
    return delete(request, List.of(one));
  }

  CompletableFuture<Object> delete(DeleteObjectsRequest request) {
    List<ObjectIdentifier> all = request.delete() == null ? List.of() : request.delete().objects();
    refuseIf(
        all.stream()
            .anyMatch(
                it -> it.eTag() != null || it.size() != null || it.lastModifiedTime() != null));
    return delete(request, all);
  }

  private void refuseIf(boolean conditional) {
    if (conditional) {
      throw Bucket.untraceable(bucket.zone(), "conditional delete");
    }
  }

  /** Whether it succeeds tells whether the bucket was empty. */
  CompletableFuture<Object> deleteBucket(S3Request request) {
    bucket.store().readSummary(bucket.zone()).orThrow();
    bucket.store().prepare(bucket.zone(), bucket.zone().label(), Item.of(null, null)).orThrow();
    return bucket.explained(bucket.transport().send(request, Object.class), null, null);
  }

  private CompletableFuture<Object> delete(S3Request request, List<ObjectIdentifier> objects) {
    Label label = bucket.zone().label();
    bucket.askOfAll();
    for (ObjectIdentifier object : objects) {
      ObjectItem removal = ObjectItem.absent(Bucket.key(object.key()));
      bucket.store().prepare(bucket.zone(), label, removal).orThrow();
    }
    CompletableFuture<@Nullable Void> checked = completedFuture(null);
    if (!Label.PUBLIC.covers(label.withoutSubjects())) {
      var versions =
          objects.stream()
              .filter(object -> object.versionId() != null)
              .collect(
                  Collectors.groupingBy(
                      ObjectIdentifier::key,
                      Collectors.mapping(ObjectIdentifier::versionId, Collectors.toSet())));
      for (var going : versions.entrySet()) {
        checked = checked.thenCompose(done -> checkOlder(going.getKey(), going.getValue(), label));
      }
    }
    return checked.thenCompose(
        done -> bucket.explained(bucket.transport().send(request, Object.class), null, null));
  }

  /**
   * Whoever gets an older version in place of these learns of their removal, and takes no label of
   * removals for it. So that version's own label must cover the remover's.
   */
  private CompletableFuture<@Nullable Void> checkOlder(String key, Set<String> going, Label label) {
    var listing = ListObjectVersionsRequest.builder().bucket(bucket.name()).prefix(key).build();
    return bucket
        .transport()
        .send(listing, ListObjectVersionsResponse.class)
        .thenCompose(
            found -> {
              if (Boolean.TRUE.equals(found.isTruncated()) && key.equals(found.nextKeyMarker())) {
                throw Bucket.untraceable(
                    bucket.zone(),
                    "delete of one of over 1,000 versions by a request that holds data");
              }
              // A listing does not say where a marker lies among the versions.
              boolean afterOne =
                  found.deleteMarkers().stream()
                      .anyMatch(it -> it.key().equals(key) && going.contains(it.versionId()));
              boolean ofMarker = afterOne;
              CompletableFuture<@Nullable Void> checked = completedFuture(null);
              for (ObjectVersion version : found.versions()) {
                if (!version.key().equals(key)) {
                  continue;
                }
                boolean goes = going.contains(Objects.toString(version.versionId()));
                if (!goes && (afterOne || ofMarker)) {
                  checked = checked.thenCompose(done -> requireCover(version, label));
                }
                afterOne = goes;
              }
              return checked;
            });
  }

  private CompletableFuture<@Nullable Void> requireCover(ObjectVersion older, Label label) {
    Store store = bucket.store();
    return bucket
        .transport()
        .send(bucket.headOf(older.key(), older.versionId()), HeadObjectResponse.class)
        .thenApply(
            head -> {
              Labelled object = Labelled.of(older.key(), head.metadata(), head.contentLength());
              byte[] seal = object.seal();
              // One with no sound label is shown to nobody.
              Label own = seal == null ? null : store.open(object.item(), ByteBuffer.wrap(seal));
              if (own != null
                  && !store
                      .rules()
                      .labelOf(object.item(), own)
                      .withoutSubjects()
                      .covers(label.withoutSubjects())) {
                throw store.reject(object.item(), UNCOVERS).await();
              }
              return null;
            });
  }
}
