package dev.pmesh.s3.internal;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.adapter.Item;
import dev.pmesh.enforcer.adapter.Store;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.services.s3.model.HeadObjectRequest;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Request;

/** One zone's reads of one bucket, and what the server's errors tell it. */
record Bucket(Zone zone, Transport transport, String name, Store store) {
  /** A client that may not list gets 403 for a miss, and a removal's marker gives 405. */
  private static final Set<Integer> MISSES = Set.of(403, 404, 405);

  /** A condition or a range that does not fit the object. */
  private static final Set<Integer> MISFITS = Set.of(304, 409, 412, 416);

  /** These tell that an object or an upload is there or gone, and have no seal with them. */
  private static final Set<String> OF_SOME_OBJECT =
      Set.of("InvalidObjectState", "InvalidRequest", "NoSuchUpload", "BucketNotEmpty");

  static RefusedException untraceable(Zone zone, String what) {
    return zone.boundary()
        .refusal(RefusedException.Reason.UNTRACEABLE, "S3's " + what + " is not supported");
  }

  static String key(@Nullable String key) {
    if (key == null || key.isEmpty()) {
      throw new IllegalArgumentException("the request names no key");
    }
    // Some servers and proxies take such a path for another key, or another bucket.
    if (("/" + key + "/").contains("/../") || ("/" + key + "/").contains("/./")) {
      throw new IllegalArgumentException("a key may have no '.' or '..' between its slashes");
    }
    return key;
  }

  void ask(@Nullable String key) {
    store.ask(zone, ObjectItem.absent(key(key))).orThrow();
  }

  void askOfAll() {
    store.ask(zone, Item.of(null, null)).orThrow();
  }

  CompletableFuture<Object> get(GetObjectRequest request, Object transformer) {
    ask(request.key());
    Download checks = new Download(zone, store, request.key());
    return explainedRead(
        transport.download(request, transformer, checks), request.key(), request.versionId());
  }

  CompletableFuture<HeadObjectResponse> head(HeadObjectRequest request) {
    ask(request.key());
    return explainedRead(
            transport.send(request, HeadObjectResponse.class), request.key(), request.versionId())
        .thenApply(response -> read(request, response));
  }

  private HeadObjectResponse read(HeadObjectRequest request, HeadObjectResponse response) {
    boolean partial = request.range() != null || request.partNumber() != null;
    Long size = Labelled.wholeSize(response.contentLength(), response.contentRange(), partial);
    Labelled object = Labelled.of(request.key(), response.metadata(), size);
    store.read(zone, object.item(), object.seal()).orThrow();
    return response.toBuilder().metadata(Labelled.without(response.metadata())).build();
  }

  HeadObjectRequest headOf(String key, @Nullable String version) {
    return HeadObjectRequest.builder().bucket(name).key(key).versionId(version).build();
  }

  /** Raises the zone by what a key has now, or by its absence. */
  CompletableFuture<@Nullable Void> look(String key, @Nullable String version) {
    HeadObjectRequest request = headOf(key, version);
    return transport
        .send(request, HeadObjectResponse.class)
        .handle(
            (response, failure) -> {
              if (failure == null) {
                var unused = read(request, response);
              } else if (Stages.cause(failure) instanceof S3Exception error) {
                readError(error, key, true);
              } else {
                throw Stages.unchecked(failure);
              }
              return null;
            });
  }

  /** For a request about the bucket itself. */
  CompletableFuture<Object> describe(S3Request request) {
    askOfAll();
    return explained(transport.send(request, Object.class), null, null);
  }

  /** The same outcome, once the zone has the label of what an error tells. */
  <R> CompletableFuture<R> explained(
      CompletableFuture<R> sent, @Nullable String key, @Nullable String version) {
    return explained(sent, key, version, MISFITS::contains);
  }

  /** Servers differ in how they refuse to read an object that is there, as with a wrong key. */
  <R> CompletableFuture<R> explainedRead(
      CompletableFuture<R> sent, String key, @Nullable String version) {
    return explained(sent, key, version, status -> status < 500 && status != 404 && status != 405);
  }

  private <R> CompletableFuture<R> explained(
      CompletableFuture<R> sent,
      @Nullable String key,
      @Nullable String version,
      IntPredicate misfit) {
    return sent.exceptionallyCompose(
        failure -> {
          Throwable cause = Stages.cause(failure);
          CompletableFuture<@Nullable Void> read = completedFuture(null);
          if (cause instanceof S3Exception error) {
            if (key != null && misfit.test(error.statusCode())) {
              read = look(key, version);
            } else {
              readError(error, key, false);
            }
          }
          return read.thenCompose(done -> failedFuture(cause));
        });
  }

  /**
   * Takes an error that is no misfit.
   *
   * @param tells whether the caller learns of the key's object in any case
   */
  private void readError(S3Exception error, @Nullable String key, boolean tells) {
    String code = error.awsErrorDetails() == null ? null : error.awsErrorDetails().errorCode();
    boolean miss = MISSES.contains(error.statusCode());
    if ((code != null && OF_SOME_OBJECT.contains(code)) || (tells && !miss)) {
      store.readSummary(zone).orThrow();
    } else if (miss) {
      store.readAbsence(zone, key == null ? Item.of(null, null) : ObjectItem.absent(key)).orThrow();
    }
  }
}
