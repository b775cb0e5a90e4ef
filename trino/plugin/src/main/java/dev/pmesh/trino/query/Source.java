package dev.pmesh.trino.query;

import dev.pmesh.enforcer.adapter.Boundary;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Subjects;
import io.trino.spi.type.Type;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A table or view as one query has found it. */
public interface Source {
  /** As the policy has it, with its qualifier. */
  String name();

  /** In order, or null if the query has met it with several lists of columns. */
  @Nullable List<String> columns();

  /** Null if it has no such column. */
  @Nullable Type type(String column);

  /** Of which rows it has, and in what order. Every read takes that. */
  Taint rows();

  /** Of one column's values. A hidden column has {@link #whole}. */
  Taint column(String name);

  /** Of all that it has ever held. */
  Taint whole();

  /** Whose its data is, for a read with this label. */
  Whose whose(Policy policy, Label read);

  /** The tables, itself included, whose rows went into it while they had no entry in subjects. */
  Set<String> unlisted(Policy policy);

  /** Whether it has rows of its own, which reach nobody once it may no longer hold them. */
  default boolean isStore() {
    return true;
  }

  /** Those of the rows that a scan gives, if the source screens them itself. */
  default @Nullable Subjects screened() {
    return null;
  }

  /** Asks again for labels that it cannot work out by itself, as the policy has changed. */
  default void refresh() {}

  /** Throws unless it may be read at all. */
  default void requireLabelled(Boundary boundary) {}
}
