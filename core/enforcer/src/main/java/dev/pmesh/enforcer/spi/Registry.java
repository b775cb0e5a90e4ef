package dev.pmesh.enforcer.spi;

import dev.pmesh.policy.Label;
import dev.pmesh.protocol.Format;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Facts about stores that must outlive those stores' disks. Every call is linearizable, blocks, and
 * throws {@code RefusedException} if the roots cannot be reached.
 */
public interface Registry {
  /** Joins a label into the one kept under a key, and returns the result. */
  Label raise(String key, Label label);

  Map<String, Label> labels(String prefix);

  Optional<byte[]> get(String key);

  /**
   * The one call that is not linearizable: it gives a value that the key had at most so long
   * before. A fleet that polls a key in this way shares a few reads of the roots.
   */
  default Optional<byte[]> get(String key, Duration maxAge) {
    return get(key);
  }

  /**
   * Whether a copy may stay in use although it cannot be read again, since whoever has changed the
   * key after that time still waits to be {@linkplain #announce heard}. It does not block, and
   * holds only for a key that this process has been polling with {@link #get(String, Duration)}.
   *
   * @param sinceNanos the earliest {@code HolderClock} reading at which the copy can have been made
   */
  default boolean isReserved(String key, long sinceNanos) {
    return false;
  }

  /**
   * Call after changing a key whose copies may be {@linkplain #isReserved reserved}. The result
   * asks the roots whether no earlier copy is any more. A silent enforcer delays that by its
   * reserve.
   */
  default BooleanSupplier announce(String key) {
    return () -> true;
  }

  /**
   * Whether the roots were restored or rolled back, and this key's value has not been written
   * since. A later value may then be lost, and so may raises of labels. Ask after the {@link #get}.
   */
  boolean mayBeOutdated(String key);

  /**
   * A number that changes when this process hears that the roots were restored or rolled back. It
   * does not block, and is empty if only {@link #mayBeOutdated} can tell.
   */
  default OptionalLong lastRestore() {
    return OptionalLong.empty();
  }

  /**
   * Whether every process that can still act reads this version of a format. It does not block, and
   * once true it stays so. Until then, write the version before.
   */
  default boolean mayWrite(Format format, int version) {
    return version <= format.baseline();
  }

  /** Sets a value if the present one is the expected one. Null expects that there is none. */
  boolean compareAndSet(String key, byte @Nullable [] expected, byte[] value);

  /**
   * The same, but fails while the key {@linkplain #mayBeOutdated may be outdated}, as a restore can
   * bring the expected value back. A registry that can be restored must do both in one step.
   */
  default boolean compareAndSetIfCurrent(String key, byte @Nullable [] expected, byte[] value) {
    return !mayBeOutdated(key) && compareAndSet(key, expected, value);
  }
}
