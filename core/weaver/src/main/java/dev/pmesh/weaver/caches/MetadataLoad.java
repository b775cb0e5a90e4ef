package dev.pmesh.weaver.caches;

import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Custody.Tenure;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.policy.Label;
import dev.pmesh.weaver.authors.Author;
import dev.pmesh.weaver.authors.Profile;
import dev.pmesh.weaver.runtime.Members;
import java.lang.reflect.Field;
import java.lang.reflect.Member;
import java.lang.reflect.Type;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A library's load of facts about a class or method. It is given none of the request's data, so it
 * runs in a zone of its own, and the entry has only the label of what it reads there.
 */
public final class MetadataLoad implements AutoCloseable {
  private static final String CAFFEINES_OWN =
      "com.github.benmanes.caffeine.cache.LocalLoadingCache$$Lambda";
  private static final List<String> CACHES =
      List.of("com.google.common.cache.", "com.github.benmanes.caffeine.");

  private final Scope scope =
      Custody.current().apart(Label.PUBLIC, Ledger.ORIGIN).resume(Tenure.CALLBACK);

  private MetadataLoad() {}

  /**
   * Null for any other load.
   *
   * @param builtIn whether the cache is known to have been built with this loader
   */
  public static @Nullable MetadataLoad begin(Object key, Object loader, boolean builtIn) {
    boolean isMetadata =
        (key instanceof Type || key instanceof Member) && key.getClass().getClassLoader() == null;
    return isMetadata
            && holdsNoData(loader, builtIn || loader.getClass().getName().startsWith(CAFFEINES_OWN))
        ? new MetadataLoad()
        : null;
  }

  /** A loader that comes with the call may have captured the caller's data. */
  private static boolean holdsNoData(@Nullable Object loader, boolean builtIn) {
    if (loader == null) {
      return false;
    }
    Class<?> type = loader.getClass();
    List<Field> fields = Members.instanceFields(type);
    if (Author.isIn(type, CACHES)) {
      return fields.size() == 1
          && fields.get(0).trySetAccessible()
          && holdsNoData(Profile.read(fields.get(0), loader), builtIn);
    }
    return type.getClassLoader() != null
        && Author.of(type) == Author.LIBRARY
        && (builtIn || fields.isEmpty() || loader instanceof Enum);
  }

  /** The caller gains what the load has read, which an exception may hold too. */
  @Override
  public void close() {
    Label read = Custody.ofResults();
    scope.close();
    Custody.gain(read, Ledger.ORIGIN);
  }
}
