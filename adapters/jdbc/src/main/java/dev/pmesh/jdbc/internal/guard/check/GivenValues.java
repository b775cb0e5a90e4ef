package dev.pmesh.jdbc.internal.guard.check;

import dev.pmesh.enforcer.Zone;
import dev.pmesh.jdbc.internal.store.Table;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Subjects;
import org.jspecify.annotations.Nullable;

/** Who gives a value to a column still holds it, so a write raises its zone by that source. */
public final class GivenValues {
  private Label sources = Label.PUBLIC;
  private String origin = "";

  /** Call before a write. */
  public void note(Readers statement, Table table, Label ofValues) {
    sources = sources.join(attributed(statement, table, ofValues));
    origin = table.name();
  }

  /** A zone that knows whose data it holds has these values from them. Else they are the rows'. */
  private static Label attributed(Readers statement, Table table, Label ofValues) {
    if (!statement.gate().policy().consent().isUsed() || ofValues.equals(Label.PUBLIC)) {
      return ofValues;
    }
    boolean knows = !statement.gate().zone().label().subjects().equals(Subjects.NOBODY);
    return ofValues.about(knows ? Subjects.NOBODY : statement.attribution().of(table));
  }

  /** Those of the statement that is running. */
  public Label sources() {
    return sources;
  }

  /**
   * Call after a statement, whatever its outcome. No sooner, or a second try or a batch's next
   * entry would give its whole row the label of one column.
   */
  public void raiseWriter() {
    if (!sources.equals(Label.PUBLIC)) {
      raise(Zone.find().orElse(null));
    }
  }

  public void raise(@Nullable Zone writer) {
    if (writer != null && !sources.equals(Label.PUBLIC)) {
      writer.joinHeld(sources, origin);
    }
    sources = Label.PUBLIC;
  }
}
