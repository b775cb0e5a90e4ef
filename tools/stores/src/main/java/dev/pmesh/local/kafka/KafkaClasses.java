package dev.pmesh.local.kafka;

import java.lang.invoke.MethodHandles;
import net.bytebuddy.ByteBuddy;
import net.bytebuddy.dynamic.ClassFileLocator;
import net.bytebuddy.dynamic.DynamicType;
import net.bytebuddy.dynamic.scaffold.TypeValidation;
import net.bytebuddy.pool.TypePool;

/** Defines edited copies of Kafka's classes, before Kafka loads its own. */
public final class KafkaClasses {
  private final ClassFileLocator classes =
      ClassFileLocator.ForClassLoader.of(KafkaClasses.class.getClassLoader());
  private final TypePool types = TypePool.Default.WithLazyResolution.of(classes);

  public DynamicType.Builder<?> edit(String name) {
    return new ByteBuddy()
        .with(TypeValidation.DISABLED)
        .redefine(types.describe(name).resolve(), classes);
  }

  /**
   * Fails with a {@link LinkageError} if Kafka's own class has been loaded.
   *
   * @param neighbour any other class of the same package
   */
  public void define(Class<?> neighbour, DynamicType.Builder<?> edited) {
    try {
      MethodHandles.privateLookupIn(neighbour, MethodHandles.lookup())
          .defineClass(edited.make(types).getBytes());
    } catch (IllegalAccessException e) {
      throw new IllegalStateException("Kafka must be on the class path, not in a module", e);
    }
  }
}
