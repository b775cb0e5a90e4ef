package dev.pmesh.weaver.heap;

import java.lang.reflect.Field;
import java.security.ProtectionDomain;
import org.jspecify.annotations.Nullable;

/**
 * The methods of the JDK's internal {@code Unsafe} that {@link Hooks} uses. No code can be compiled
 * against that class, so {@link Linkage} puts its name in place of this one's.
 */
abstract class RawMemory {
  @SuppressWarnings("DoNotCallSuggester") // The copy calls the JDK's in its place.
  static RawMemory getUnsafe() {
    throw new LinkageError("only the copy of Hooks in java.lang may run");
  }

  abstract boolean getBoolean(Object holder, long offset);

  abstract int getInt(Object holder, long offset);

  abstract long getLong(@Nullable Object holder, long offset);

  abstract long getLongVolatile(@Nullable Object holder, long offset);

  abstract void putInt(Object holder, long offset, int value);

  abstract void putLong(Object holder, long offset, long value);

  abstract boolean compareAndSetLong(@Nullable Object holder, long offset, long old, long value);

  abstract @Nullable Object getReference(Object holder, long offset);

  abstract void putReference(Object holder, long offset, Object value);

  abstract boolean compareAndSetReference(
      Object holder, long offset, @Nullable Object old, Object value);

  abstract long objectFieldOffset(Field field);

  abstract long objectFieldOffset(Class<?> type, String field);

  abstract Object allocateInstance(Class<?> type) throws InstantiationException;

  abstract Class<?> defineClass(
      @Nullable String name,
      byte[] file,
      int start,
      int length,
      ClassLoader loader,
      ProtectionDomain domain);
}
