package dev.pmesh.trino.query;

import dev.pmesh.policy.Consent;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Subjects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Whose a table's rows are.
 *
 * @param column the one that names each row's member, if any
 * @param others those who have data there that no column accounts for
 */
public record Whose(@Nullable String column, Subjects others) {
  public static final Whose NOBODY = new Whose(null, Subjects.NOBODY);

  /** The column that the policy's {@code subjects} give a table, if they give one. */
  public static Optional<String> listedColumn(Policy policy, String table) {
    return policy
        .consent()
        .subject(table)
        .filter(by -> !by.equals(Consent.NONE) && !by.equals(Consent.AGGREGATES));
  }
}
