package dev.pmesh.sql;

import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds tables and views, one at a time, so that a large database need not be loaded whole. */
@FunctionalInterface
public interface Catalog {
  /**
   * Finds a relation by its exact, already case-folded name.
   *
   * @param schema null if the statement names none
   */
  Optional<Relation> find(@Nullable String schema, String name);

  /** Hears of names without a schema that are likely to be asked for, to fetch them together. */
  default void expect(Set<String> names) {}
}
