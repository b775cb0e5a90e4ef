package dev.pmesh.weaver.runtime;

import java.lang.reflect.Modifier;
import net.bytebuddy.description.type.TypeDescription;
import net.bytebuddy.dynamic.ClassFileLocator;
import net.bytebuddy.pool.TypePool;

/**
 * Takes a type that is absent for a plain class. A method may name one of an optional library's,
 * and the JVM loads its class all the same, so advice must not need more than the name.
 */
final class TolerantTypes extends TypePool.CacheProvider.Simple {
  private TolerantTypes() {}

  static TypePool of(ClassFileLocator files) {
    return new TypePool.Default.WithLazyResolution(
        new TolerantTypes(), files, TypePool.Default.ReaderMode.FAST);
  }

  @Override
  public TypePool.Resolution register(String name, TypePool.Resolution found) {
    TypeDescription.Generic object = TypeDescription.ForLoadedType.of(Object.class).asGenericType();
    return super.register(
        name,
        found.isResolved()
            ? found
            : new TypePool.Resolution.Simple(
                new TypeDescription.Latent(name, Modifier.PUBLIC, object)));
  }
}
