package dev.pmesh.weaver.runtime;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.lang.reflect.Field;
import java.net.Socket;
import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reaches the objects of a library that the agent is not compiled against. */
public final class Reflected {
  private Reflected() {}

  /** Calls a public method that has no parameters and gives a value. */
  public static Object call(Object target, String method) {
    try {
      return target.getClass().getMethod(method).invoke(target);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("the agent does not know this version of " + target.getClass(), e);
    }
  }

  /** Follows the fields of these names. Null if one is missing. */
  public static @Nullable Object field(Object owner, String... path) {
    Object found = owner;
    for (int i = 0; found != null && i < path.length; i++) {
      Optional<Field> field = find(found.getClass(), path[i]);
      try {
        found = field.isEmpty() ? null : field.get().get(found);
      } catch (IllegalAccessException e) {
        throw new LinkageError(e.getMessage(), e);
      }
    }
    return found;
  }

  /** Sets a field, if the owner has it. */
  public static void set(Object owner, String name, Object value) {
    Optional<Field> field = find(owner.getClass(), name);
    try {
      if (field.isPresent()) {
        field.get().set(owner, value);
      }
    } catch (IllegalAccessException e) {
      throw new LinkageError(e.getMessage(), e);
    }
  }

  /** The object that the guard knows a socket by. The caller must {@link Weaver#open} java.net. */
  public static Object implOf(Socket socket) {
    Object outer = requireNonNull(field(socket, "impl"));
    return requireNonNullElse(field(outer, "delegate"), outer);
  }

  private static Optional<Field> find(Class<?> owner, String name) {
    return Stream.<Class<?>>iterate(owner, Objects::nonNull, Class::getSuperclass)
        .flatMap(type -> Arrays.stream(type.getDeclaredFields()))
        .filter(field -> field.getName().equals(name) && field.trySetAccessible())
        .findFirst();
  }
}
