package dev.pmesh.http;

import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.spi.Registry;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The key of a service's {@link LockedAttributes}. The roots keep it, so it outlasts the private
 * key that it was first derived from.
 */
final class SessionKey {
  private final Enforcer enforcer;
  private volatile byte @Nullable [] kept;
  private volatile byte @Nullable [] padlock;

  SessionKey(Enforcer enforcer) {
    this.enforcer = enforcer;
  }

  Enforcer enforcer() {
    return enforcer;
  }

  /**
   * Only the first call asks the roots.
   *
   * @throws RefusedException if they cannot be reached
   */
  byte[] fetch() {
    byte[] key = kept;
    if (key == null) {
      if (!hasLease()) {
        throw new RefusedException(RefusedException.Reason.NO_LEASE);
      }
      Registry registry = enforcer.boundary().registry();
      String name = "sessions/" + enforcer.service();
      Optional<byte[]> stored = registry.get(name);
      while (stored.isEmpty()) {
        registry.compareAndSet(name, null, LockedAttributes.keyOf(enforcer.credentials()));
        stored = registry.get(name);
      }
      key = stored.get();
      padlock = Padlock.of(key);
      kept = key;
    }
    return key;
  }

  private boolean hasLease() {
    try {
      return enforcer.awaitLease(Duration.ZERO);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return false;
    }
  }

  /** Fetches it now, or else each second while it is wanted: a stop cannot wait for the roots. */
  void fetchWhile(BooleanSupplier wanted) {
    try {
      if (wanted.getAsBoolean()) {
        var unused = fetch();
      }
    } catch (RefusedException cutOff) {
      CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS).execute(() -> fetchWhile(wanted));
    }
  }

  /** Asks nobody, and is null until the key has been fetched. */
  byte @Nullable [] padlock() {
    return padlock;
  }
}
