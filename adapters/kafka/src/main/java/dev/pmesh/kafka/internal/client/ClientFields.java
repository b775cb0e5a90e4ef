package dev.pmesh.kafka.internal.client;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.lang.reflect.Field;
import java.util.Arrays;

/** Reaches what Kafka's clients keep to themselves. With another version, it says so. */
public final class ClientFields {
  private ClientFields() {}

  /** Follows the fields of these names, one after the other. */
  public static Object read(Object owner, String... path) {
    try {
      Object found = owner;
      for (String name : path) {
        found = field(found.getClass(), name).get(found);
      }
      return found;
    } catch (ReflectiveOperationException e) {
      throw otherVersion(e);
    }
  }

  /** Whether this version has the field. */
  static boolean has(Object owner, String name) {
    return Arrays.stream(owner.getClass().getDeclaredFields())
        .anyMatch(field -> field.getName().equals(name));
  }

  public static void write(Object owner, String name, Object value) {
    try {
      field(owner.getClass(), name).set(owner, value);
    } catch (ReflectiveOperationException e) {
      throw otherVersion(e);
    }
  }

  /** For a field that is read for each record. */
  public static VarHandle handle(Class<?> owner, String name) {
    try {
      return MethodHandles.privateLookupIn(owner, MethodHandles.lookup())
          .unreflectVarHandle(field(owner, name));
    } catch (ReflectiveOperationException e) {
      throw otherVersion(e);
    }
  }

  private static Field field(Class<?> owner, String name) throws NoSuchFieldException {
    for (Class<?> type = owner; type != null; type = type.getSuperclass()) {
      for (Field field : type.getDeclaredFields()) {
        if (field.getName().equals(name)) {
          field.setAccessible(true);
          return field;
        }
      }
    }
    throw new NoSuchFieldException(owner.getName() + "." + name);
  }

  private static LinkageError otherVersion(ReflectiveOperationException cause) {
    return new LinkageError("use the version of kafka-clients that pmesh-kafka depends on", cause);
  }
}
