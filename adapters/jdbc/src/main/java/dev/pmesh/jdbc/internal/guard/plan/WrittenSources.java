package dev.pmesh.jdbc.internal.guard.plan;

import dev.pmesh.enforcer.PerVersion;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.sql.Write;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/** What the policy's sources say about the columns that a write sets. */
public final class WrittenSources extends PerVersion<WrittenSources.Found, SQLException> {
  private final Input whole;
  private final Write write;

  /**
   * The table's source, the join of its written columns', each column that has one, and what any
   * written row is held under.
   */
  record Found(Label table, Label columns, List<Sourced> each, Label held) {}

  /** A column's source, and its {@linkplain Write#values values}. */
  record Sourced(Label source, List<Integer> values) {}

  WrittenSources(Input whole, Write write) {
    this.whole = whole;
    this.write = write;
  }

  public Label ofColumns(Policy policy) throws SQLException {
    return under(policy).columns;
  }

  /**
   * The label of what the writer holds. A null is no data, and a mapper such as Hibernate names
   * every column. The table's own source speaks for each of them.
   */
  public Label ofValues(Policy policy, Parameters parameters) throws SQLException {
    Found found = under(policy);
    Label held = write.values().isEmpty() ? Label.PUBLIC : found.table;
    for (Sourced column : found.each) {
      if (column.values.stream()
          .anyMatch(number -> number == Write.NO_PARAMETER || !parameters.isNull(number))) {
        held = held.join(column.source);
      }
    }
    return held;
  }

  @Override
  protected Found lookUp(Policy policy) throws SQLException {
    List<Sourced> each = new ArrayList<>();
    for (String column : write.columns()) {
      Label source = whole.table().source(policy, List.of(column));
      // A column that a tightening has closed must stay open to the write that empties it.
      if (!source.equals(Label.PUBLIC)
          && whole.store().under(policy).letsThrough(Whose.nobodys(policy, source))) {
        each.add(new Sourced(source, write.values().get(column)));
      }
    }
    Label columns = Label.joinAll(each.stream().map(Sourced::source).toList());
    return new Found(
        whole.table().source(policy).orElse(Label.PUBLIC),
        columns,
        each,
        Whose.nobodys(policy, whole.held(policy, columns)));
  }
}
