package dev.pmesh.jdbc.internal.guard.plan;

import dev.pmesh.policy.Label;
import dev.pmesh.policy.Subjects;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One run of a statement. A batch has several, each with members of its own.
 *
 * @param members those whose data may be in the values
 * @param strangers which of its rows that gives other members' data, once it is planned
 * @param categories those of its sender, if they are not the same for all entries
 */
public record Entry(
    Parameters values, Subjects members, Strangers strangers, @Nullable Label categories) {
  public Entry(Parameters values, Subjects members) {
    this(values, members, Strangers.NONE, null);
  }

  public Entry with(Label own) {
    return new Entry(values, members, strangers, own);
  }

  Entry with(Strangers found) {
    return new Entry(values, members, found, categories);
  }

  boolean isLabelledLike(Entry other) {
    return strangers.equals(other.strangers) && Objects.equals(categories, other.categories);
  }
}
