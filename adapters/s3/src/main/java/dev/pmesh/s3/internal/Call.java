package dev.pmesh.s3.internal;

import static java.util.Objects.requireNonNull;

import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.adapter.ListedStores;
import dev.pmesh.policy.Label;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.services.s3.model.AbortMultipartUploadRequest;
import software.amazon.awssdk.services.s3.model.CompleteMultipartUploadRequest;
import software.amazon.awssdk.services.s3.model.CopyObjectRequest;
import software.amazon.awssdk.services.s3.model.CreateMultipartUploadRequest;
import software.amazon.awssdk.services.s3.model.DeleteObjectRequest;
import software.amazon.awssdk.services.s3.model.DeleteObjectsRequest;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.services.s3.model.HeadObjectRequest;
import software.amazon.awssdk.services.s3.model.ListMultipartUploadsRequest;
import software.amazon.awssdk.services.s3.model.ListObjectVersionsRequest;
import software.amazon.awssdk.services.s3.model.ListObjectsRequest;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.ListPartsRequest;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.S3Request;
import software.amazon.awssdk.services.s3.model.UploadPartCopyRequest;
import software.amazon.awssdk.services.s3.model.UploadPartRequest;

/** One call of the application's. An operation that is not named here cannot be traced. */
record Call(Zone zone, ListedStores buckets, Transport transport) {
  CompletableFuture<?> run(S3Request request, @Nullable Object stream) {
    String name = Operations.name(request.getClass());
    refuseOverrides(request);
    return switch (name) {
      case "getObject" -> bucketOf(request).get((GetObjectRequest) request, requireNonNull(stream));
      case "headObject" -> bucketOf(request).head((HeadObjectRequest) request);
      case "putObject" -> writes(request).put((PutObjectRequest) request, requireNonNull(stream));
      case "copyObject" -> writes(request).copy((CopyObjectRequest) request);
      case "deleteObject" -> removals(request).delete((DeleteObjectRequest) request);
      case "deleteObjects" -> removals(request).delete((DeleteObjectsRequest) request);
      case "deleteBucket" -> removals(request).deleteBucket(request);
      case "listObjects" -> listings(request).list((ListObjectsRequest) request);
      case "listObjectsV2" -> listings(request).list((ListObjectsV2Request) request);
      case "listObjectVersions" -> listings(request).list((ListObjectVersionsRequest) request);
      case "listMultipartUploads" -> listings(request).list((ListMultipartUploadsRequest) request);
      case "createMultipartUpload" -> parts(request).create((CreateMultipartUploadRequest) request);
      case "uploadPart" ->
          parts(request).upload((UploadPartRequest) request, requireNonNull(stream));
      case "uploadPartCopy" -> parts(request).copy((UploadPartCopyRequest) request);
      case "listParts" -> parts(request).list((ListPartsRequest) request);
      case "completeMultipartUpload" ->
          parts(request).complete((CompleteMultipartUploadRequest) request);
      case "abortMultipartUpload" -> parts(request).abort((AbortMultipartUploadRequest) request);
      case "headBucket", "getBucketLocation", "getBucketVersioning" ->
          bucketOf(request).describe(request);
      case "createBucket", "putBucketVersioning", "listBuckets" -> {
        if (!Label.PUBLIC.covers(zone.label())) {
          throw Bucket.untraceable(zone, name + " by a request that holds data");
        } else if (Writes.letsOthersIn(request)) {
          throw Bucket.untraceable(zone, name + " with an ACL");
        }
        yield name.equals("listBuckets")
            ? transport.send(request, Object.class)
            : bucketOf(request).describe(request);
      }
      default -> throw Bucket.untraceable(zone, name);
    };
  }

  /** Each could take a request elsewhere, or change what it does, behind the guard's back. */
  private void refuseOverrides(S3Request request) {
    if (request
        .overrideConfiguration()
        .filter(
            own ->
                !own.headers().isEmpty()
                    || !own.rawQueryParameters().isEmpty()
                    || !own.plugins().isEmpty()
                    || own.endpointProvider().isPresent())
        .isPresent()) {
      throw Bucket.untraceable(
          zone, "request with headers, parameters, plugins or an endpoint of its own");
    }
  }

  Bucket bucket(@Nullable String name) {
    if (name == null) {
      throw new IllegalArgumentException("the request names no bucket");
    }
    return new Bucket(zone, transport, name, buckets.get(zone, name).orThrow());
  }

  private Bucket bucketOf(S3Request request) {
    return bucket(
        request
            .getValueForField("Bucket", String.class)
            .or(() -> request.getValueForField("DestinationBucket", String.class))
            .orElse(null));
  }

  private Writes writes(S3Request request) {
    return new Writes(this, bucketOf(request));
  }

  private Removals removals(S3Request request) {
    return new Removals(bucketOf(request));
  }

  private Listings listings(S3Request request) {
    return new Listings(bucketOf(request));
  }

  private Multipart parts(S3Request request) {
    return new Multipart(writes(request));
  }
}
