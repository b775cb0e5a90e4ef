package dev.pmesh.jdbc.internal.guard;

import dev.pmesh.jdbc.internal.store.Access;
import dev.pmesh.jdbc.internal.store.Schema;
import dev.pmesh.jdbc.internal.store.Table;
import dev.pmesh.sql.Catalog;
import dev.pmesh.sql.Relation;
import java.sql.SQLException;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The analyzer's view of a database. */
record Lookups(Schema schema, Access access, Consumer<Table> met) implements Catalog {
  /** Carries a database's error through the analyzer. */
  static final class Failed extends RuntimeException {
    final SQLException cause;

    Failed(SQLException cause) {
      super(cause);
      this.cause = cause;
    }
  }

  @Override
  public Optional<Relation> find(@Nullable String in, String name) {
    try {
      Optional<Table> found =
          schema.find(access, Objects.requireNonNullElse(in, Relation.DEFAULT_SCHEMA), name);
      found.ifPresent(met);
      return found.map(Table::relation);
    } catch (SQLException e) {
      throw new Failed(e);
    }
  }

  @Override
  public void expect(Set<String> names) {
    try {
      schema.prefetch(access, Relation.DEFAULT_SCHEMA, names);
    } catch (SQLException e) {
      throw new Failed(e);
    }
  }
}
