package dev.pmesh.weaver.runtime;

import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.stream.Stream;
import net.bytebuddy.description.method.MethodDescription;
import net.bytebuddy.description.method.MethodList;
import net.bytebuddy.description.type.TypeDescription;

/**
 * An advice class with the methods that it inherits, described as visible to all. The bridge calls
 * it through a handle, but the Byte Buddy that Spring Boot 3 picks still insists that the
 * instrumented class can see it.
 */
final class AsIfPublic extends TypeDescription.ForLoadedType {
  private final Class<?> advice;

  AsIfPublic(Class<?> advice) {
    super(advice);
    this.advice = advice;
  }

  @Override
  public MethodList<MethodDescription.InDefinedShape> getDeclaredMethods() {
    return new MethodList.Explicit<>(
        Stream.<Class<?>>iterate(advice, type -> type != Object.class, Class::getSuperclass)
            .flatMap(type -> Arrays.stream(type.getDeclaredMethods()))
            .map(AsIfPublic::visible)
            .toList());
  }

  private static MethodDescription.InDefinedShape visible(Method method) {
    return new MethodDescription.ForLoadedMethod(method) {
      @Override
      public boolean isVisibleTo(TypeDescription instrumented) {
        return true;
      }
    };
  }
}
