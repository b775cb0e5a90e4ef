package dev.pmesh.s3.internal;

import static java.util.Objects.requireNonNull;

import dev.pmesh.enforcer.Denial;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.adapter.Store;
import dev.pmesh.policy.Policy;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** Checks one object before its first byte, and again whenever the policy or a choice changes. */
final class Download {
  final Zone zone;
  private final Store store;
  private final String key;
  private volatile @Nullable Labelled object;
  private volatile @Nullable Policy checkedBy;

  Download(Zone zone, Store store, String key) {
    this.zone = zone;
    this.store = store;
    this.key = key;
  }

  /** Gives the response as the application may see it once {@link #check} has passed. */
  GetObjectResponse begin(GetObjectResponse response) {
    Long size = Labelled.wholeSize(response.contentLength(), response.contentRange(), false);
    object = Labelled.of(key, response.metadata(), size);
    checkedBy = null;
    return response.toBuilder().metadata(Labelled.without(response.metadata())).build();
  }

  /** A transformer may not see the server's error, which tells of the key before it is checked. */
  Throwable withoutNews(Throwable failure) {
    return Stages.cause(failure) instanceof S3Exception ? new Withheld(failure) : failure;
  }

  /** What a transformer hears of such an error. Its own future gives it back to the guard. */
  static final class Withheld extends RuntimeException {
    final transient Throwable error;

    Withheld(Throwable error) {
      super("the server has answered with an error, which the call's future has");
      this.error = error;
    }
  }

  /** Call it with each piece in hand. It does not wait. */
  @SuppressWarnings("ReferenceEquality") // A policy is replaced, and never changed.
  @Nullable Denial check() {
    try {
      Policy held = zone.boundary().policy();
      if (held == checkedBy) {
        return null;
      }
      Labelled found = requireNonNull(object);
      Denial denial = store.read(zone, found.item(), found.seal()).denial();
      checkedBy = denial == null ? held : null;
      return denial;
    } catch (RefusedException noLease) {
      return Denial.of(noLease);
    }
  }
}
