package dev.pmesh.trino.query;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.collect.ImmutableListMultimap;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Qualifier;
import dev.pmesh.policy.Section;
import java.util.List;

/** The sources that name a field inside a column of the lake, and so label all of that column. */
final class FieldSources {
  /** Those of {@code CATALOG.SCHEMA.TABLE.COLUMN}. */
  private static final int PARTS = 4;

  private static final LoadingCache<Section<?>, ImmutableListMultimap<String, String>> BY_COLUMN =
      CacheBuilder.newBuilder().weakKeys().build(CacheLoader.from(FieldSources::byColumn));

  private FieldSources() {}

  /** Takes a column's name with its qualifier. */
  static List<String> inside(Policy policy, String column) {
    return BY_COLUMN.getUnchecked(policy.rules().sources()).get(column);
  }

  private static ImmutableListMultimap<String, String> byColumn(Section<?> sources) {
    ImmutableListMultimap.Builder<String, String> found = ImmutableListMultimap.builder();
    for (String listed : sources.names()) {
      String name =
          Qualifier.of(listed).equals(Qualifier.NONE) ? Qualifier.TABLE.name(listed) : listed;
      // A column's own name may have dots too.
      int parts = 1;
      for (int dot = name.indexOf('.'); dot >= 0; dot = name.indexOf('.', dot + 1), parts++) {
        if (parts >= PARTS) {
          found.put(name.substring(0, dot), listed);
        }
      }
    }
    return found.build();
  }
}
