package dev.pmesh.weaver.runtime;

import java.lang.reflect.AccessibleObject;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** Reads one field or getter of a library's classes that are not public. */
public final class Members extends ClassValue<AccessibleObject> {
  private final String name;

  public Members(String name) {
    this.name = name;
  }

  /** Those that the class inherits too. */
  public static List<Field> instanceFields(Class<?> type) {
    return Stream.<Class<?>>iterate(type, Objects::nonNull, Class::getSuperclass)
        .flatMap(above -> Arrays.stream(above.getDeclaredFields()))
        .filter(field -> !Modifier.isStatic(field.getModifiers()))
        .toList();
  }

  public Object of(Object holder) {
    try {
      AccessibleObject member = get(holder.getClass());
      return member instanceof Method getter ? getter.invoke(holder) : ((Field) member).get(holder);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot read " + name + " of " + holder.getClass(), e);
    }
  }

  @Override
  protected AccessibleObject computeValue(Class<?> type) {
    if (type == Object.class) {
      throw new LinkageError("this version of a cache has no member named " + name);
    }
    AccessibleObject member =
        Stream.<AccessibleObject>concat(
                Arrays.stream(type.getDeclaredMethods())
                    .filter(m -> m.getName().equals(name) && m.getParameterCount() == 0),
                Arrays.stream(type.getDeclaredFields()).filter(f -> f.getName().equals(name)))
            .findFirst()
            .orElseGet(() -> get(type.getSuperclass()));
    member.setAccessible(true);
    return member;
  }
}
