package dev.pmesh.s3.internal;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import software.amazon.awssdk.services.s3.model.CommonPrefix;
import software.amazon.awssdk.services.s3.model.DeleteMarkerEntry;
import software.amazon.awssdk.services.s3.model.ListMultipartUploadsRequest;
import software.amazon.awssdk.services.s3.model.ListMultipartUploadsResponse;
import software.amazon.awssdk.services.s3.model.ListObjectVersionsRequest;
import software.amazon.awssdk.services.s3.model.ListObjectVersionsResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsRequest;
import software.amazon.awssdk.services.s3.model.ListObjectsResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.MultipartUpload;
import software.amazon.awssdk.services.s3.model.ObjectVersion;
import software.amazon.awssdk.services.s3.model.S3Object;
import software.amazon.awssdk.services.s3.model.S3Request;

/** A listing has its bucket's store-wide label, and leaves out erased members' keys. */
record Listings(Bucket bucket) {
  CompletableFuture<ListObjectsResponse> list(ListObjectsRequest request) {
    return send(request, ListObjectsResponse.class)
        .thenApply(
            page ->
                page.toBuilder()
                    .contents(shown(page.contents(), S3Object::key))
                    .commonPrefixes(shown(page.commonPrefixes(), CommonPrefix::prefix))
                    .build());
  }

  CompletableFuture<ListObjectsV2Response> list(ListObjectsV2Request request) {
    return send(request, ListObjectsV2Response.class)
        .thenApply(
            page -> {
              List<S3Object> objects = shown(page.contents(), S3Object::key);
              List<CommonPrefix> folders = shown(page.commonPrefixes(), CommonPrefix::prefix);
              return page.toBuilder()
                  .contents(objects)
                  .commonPrefixes(folders)
                  .keyCount(objects.size() + folders.size())
                  .build();
            });
  }

  CompletableFuture<ListObjectVersionsResponse> list(ListObjectVersionsRequest request) {
    return send(request, ListObjectVersionsResponse.class)
        .thenApply(
            page ->
                page.toBuilder()
                    .versions(shown(page.versions(), ObjectVersion::key))
                    .deleteMarkers(shown(page.deleteMarkers(), DeleteMarkerEntry::key))
                    .commonPrefixes(shown(page.commonPrefixes(), CommonPrefix::prefix))
                    .build());
  }

  CompletableFuture<ListMultipartUploadsResponse> list(ListMultipartUploadsRequest request) {
    return send(request, ListMultipartUploadsResponse.class)
        .thenApply(
            page ->
                page.toBuilder()
                    .uploads(shown(page.uploads(), MultipartUpload::key))
                    .commonPrefixes(shown(page.commonPrefixes(), CommonPrefix::prefix))
                    .build());
  }

  private <R> CompletableFuture<R> send(S3Request request, Class<R> response) {
    bucket.askOfAll();
    return bucket.explained(bucket.transport().send(request, response), null, null);
  }

  /** Gives the same list if none is left out, so that the SDK still knows one that was absent. */
  private <T> List<T> shown(List<T> entries, Function<T, String> key) {
    List<T> shown =
        bucket
            .store()
            .readKeys(bucket.zone(), entries, entry -> ObjectItem.absent(key.apply(entry)))
            .orThrow();
    return shown.size() == entries.size() ? entries : shown;
  }
}
