package dev.pmesh.s3;

import dev.pmesh.enforcer.adapter.ListedStores;
import dev.pmesh.enforcer.adapter.Sweep;
import dev.pmesh.policy.Policy;
import dev.pmesh.s3.internal.Guard;
import dev.pmesh.s3.internal.Labelled;
import dev.pmesh.s3.internal.ObjectItem;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.URL;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.ListObjectVersionsResponse;
import software.amazon.awssdk.services.s3.model.ObjectVersion;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;
import software.amazon.awssdk.services.s3.presigner.S3Presigner;

/**
 * An operator's work on buckets, past the guard: erasures, and the search for side doors. It reads
 * no object's content.
 */
public final class S3Admin {
  private static final int SAMPLE = 1_000;
  private static final int PATIENCE_MILLIS = 30_000;
  private static final int ATTEMPTS = 5;

  /** The answers to a conditional delete whose object has gone or been replaced. */
  private static final Set<Integer> OVERTAKEN = Set.of(404, 409, 412);

  private record Found(Labelled object, @Nullable String tag) {}

  private final Policy policy;
  private final S3Client s3;

  /** Takes the policy with the members' choices, and an operator's plain client. */
  public S3Admin(Policy policy, S3Client s3) {
    this.policy = policy;
    this.s3 = s3;
  }

  /** Those that a policy lists. */
  public static List<String> buckets(Policy policy) {
    return ListedStores.names(policy, Guard.BUCKETS);
  }

  /** A bucket's name in the policy. */
  public static String store(String bucket) {
    return Guard.BUCKETS.name(bucket);
  }

  /** Deletes every version, marker and unfinished upload of all who are erased. */
  public Sweep.Tally erase(String bucket) {
    Sweep sweep = new Sweep(policy, store(bucket));
    Sweep.Tally tally = new Sweep.Tally(0, 0);
    if (sweep.isNobodys()) {
      return tally;
    }
    // Some servers lose their place in a listing if its last key is deleted meanwhile.
    List<ObjectVersion> hers = new ArrayList<>();
    List<Runnable> deletes = new ArrayList<>();
    for (ListObjectVersionsResponse page :
        s3.listObjectVersionsPaginator(it -> it.bucket(bucket))) {
      for (var version : page.versions()) {
        Sweep.Finding finding = judge(sweep, bucket, version.key(), version.versionId());
        if (finding == Sweep.Finding.ERASED) {
          hers.add(version);
        } else {
          tally = tally.plus(Sweep.Tally.of(finding));
        }
      }
      page.deleteMarkers().stream()
          .filter(marker -> byKey(sweep, marker.key()) == Sweep.Finding.ERASED)
          .forEach(marker -> deletes.add(() -> delete(bucket, marker.key(), marker.versionId())));
    }
    // An upload shows its seal to nobody before its end, so only its key can tell whose it is.
    for (var upload : s3.listMultipartUploadsPaginator(it -> it.bucket(bucket)).uploads()) {
      Sweep.Finding finding = byKey(sweep, upload.key());
      tally = tally.plus(Sweep.Tally.of(finding));
      if (finding == Sweep.Finding.ERASED) {
        deletes.add(
            () ->
                s3.abortMultipartUpload(
                    it -> it.bucket(bucket).key(upload.key()).uploadId(upload.uploadId())));
      }
    }
    for (ObjectVersion version : hers) {
      tally =
          tally.plus(
              Sweep.Tally.of(deleteIfStillHers(sweep, bucket, version.key(), version.versionId())));
    }
    deletes.forEach(Runnable::run);
    return tally;
  }

  private static Sweep.Finding byKey(Sweep sweep, String key) {
    return sweep.judge(ObjectItem.of(key, ObjectItem.ANY_SIZE, null), null);
  }

  private boolean keyTells(String bucket) {
    return policy
        .consent()
        .subject(store(bucket))
        .filter(by -> !by.equals(ObjectItem.MEMBER))
        .isPresent();
  }

  private Sweep.Finding judge(Sweep sweep, String bucket, String key, @Nullable String version) {
    return keyTells(bucket) ? byKey(sweep, key) : judge(sweep, look(bucket, key, version));
  }

  private static Sweep.Finding judge(Sweep sweep, Optional<Found> found) {
    return found
        .map(Found::object)
        .map(object -> sweep.judge(object.item(), object.seal()))
        .orElse(Sweep.Finding.KEPT);
  }

  /** With no versioning, another's object may take the key at any time since it was listed. */
  private Sweep.Finding deleteIfStillHers(
      Sweep sweep, String bucket, String key, @Nullable String version) {
    if (keyTells(bucket) || !(version == null || version.equals("null"))) {
      delete(bucket, key, version);
      return Sweep.Finding.ERASED;
    }
    for (int attempt = 1; ; attempt++) {
      Optional<Found> found = look(bucket, key, version);
      Sweep.Finding now = judge(sweep, found);
      try {
        if (now == Sweep.Finding.ERASED) {
          deleteIfUnchanged(bucket, key, version, found.orElseThrow().tag());
        }
        return now;
      } catch (S3Exception e) {
        if (attempt == ATTEMPTS || !OVERTAKEN.contains(e.statusCode())) {
          throw e;
        }
      }
    }
  }

  private void deleteIfUnchanged(
      String bucket, String key, @Nullable String version, @Nullable String tag) {
    try {
      s3.deleteObject(it -> it.bucket(bucket).key(key).versionId(version).ifMatch(tag));
    } catch (S3Exception e) {
      if (e.statusCode() != HttpURLConnection.HTTP_NOT_IMPLEMENTED) {
        throw e;
      }
      delete(bucket, key, version); // The server has no conditional delete.
    }
  }

  /** Empty if it has gone since it was listed. One that needs its writer's key shows no seal. */
  private Optional<Found> look(String bucket, String key, @Nullable String version) {
    try {
      HeadObjectResponse head = s3.headObject(it -> it.bucket(bucket).key(key).versionId(version));
      return Optional.of(
          new Found(Labelled.of(key, head.metadata(), head.contentLength()), head.eTag()));
    } catch (S3Exception e) {
      if (e.statusCode() == HttpURLConnection.HTTP_NOT_FOUND) {
        return Optional.empty();
      } else if (e.statusCode() == HttpURLConnection.HTTP_BAD_REQUEST) {
        return Optional.of(new Found(Labelled.of(key, Map.of(), null), null));
      }
      throw e;
    }
  }

  private void delete(String bucket, String key, @Nullable String version) {
    s3.deleteObject(it -> it.bucket(bucket).key(key).versionId(version));
  }

  /**
   * One sentence for each way past the guard that it can see, and for objects with no label among
   * the first thousand.
   *
   * @param presigner has the operator's credentials, and the client's endpoint
   */
  public List<String> problems(String bucket, S3Presigner presigner) {
    List<String> problems = new ArrayList<>();
    List<S3Object> sample = s3.listObjectsV2(it -> it.bucket(bucket).maxKeys(SAMPLE)).contents();
    Sweep sweep = new Sweep(policy, store(bucket));
    long unlabelled =
        sample.stream()
            .flatMap(object -> look(bucket, object.key(), null).stream())
            .map(Found::object)
            .filter(object -> sweep.open(object.item(), object.seal()) == null)
            .count();
    if (unlabelled > 0) {
      problems.add(
          "%s has %d objects with no sound label, so a client with no guard writes there: move it to the guard, and put them again"
              .formatted(bucket, unlabelled));
    }
    // Its name goes into URLs, and so must be nobody's.
    String probe = "pmesh-doctor-" + UUID.randomUUID();
    URL open = s3.utilities().getUrl(it -> it.bucket(bucket).key(probe));
    if (isLetIn(open) || (!sample.isEmpty() && isLetIn(urlOf(bucket, sample.get(0))))) {
      problems.add(bucket + " answers clients with no credentials: block its public access");
    }
    URL signed =
        presigner
            .presignHeadObject(
                it ->
                    it.signatureDuration(Duration.ofMinutes(1))
                        .headObjectRequest(head -> head.bucket(bucket).key(probe)))
            .url();
    if (isLetIn(signed)) {
      problems.add(
          bucket
              + " takes presigned URLs, whose holders read with no check: have its policy deny requests whose s3:authType is not REST-HEADER");
    }
    return problems;
  }

  /** What the doctor cannot judge, and an operator must. */
  public List<String> conditions(String bucket) {
    try {
      return s3
          .getBucketReplication(it -> it.bucket(bucket))
          .replicationConfiguration()
          .rules()
          .stream()
          .map(
              rule ->
                  "%s is copied to %s: list that too"
                      .formatted(bucket, rule.destination().bucket()))
          .toList();
    } catch (S3Exception noneOrUnknown) {
      return noneOrUnknown.statusCode() == HttpURLConnection.HTTP_FORBIDDEN
          ? List.of("whether " + bucket + " is replicated cannot be examined")
          : List.of();
    } catch (SdkClientException unreadable) {
      return List.of("whether " + bucket + " is replicated cannot be examined");
    }
  }

  private URL urlOf(String bucket, S3Object object) {
    return s3.utilities().getUrl(it -> it.bucket(bucket).key(object.key()));
  }

  /** Whether a HEAD gets as far as the key, whether or not that is there. */
  private static boolean isLetIn(URL url) {
    try {
      HttpURLConnection request = (HttpURLConnection) url.openConnection();
      request.setRequestMethod("HEAD");
      request.setInstanceFollowRedirects(false);
      request.setConnectTimeout(PATIENCE_MILLIS);
      request.setReadTimeout(PATIENCE_MILLIS);
      int status = request.getResponseCode();
      request.disconnect();
      return status == HttpURLConnection.HTTP_OK || status == HttpURLConnection.HTTP_NOT_FOUND;
    } catch (IOException e) {
      throw new UncheckedIOException(e.getMessage(), e);
    }
  }
}
