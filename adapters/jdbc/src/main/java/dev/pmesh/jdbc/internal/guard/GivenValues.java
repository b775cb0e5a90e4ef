package dev.pmesh.jdbc.internal.guard;

import dev.pmesh.enforcer.Zone;
import dev.pmesh.jdbc.internal.store.Table;
import dev.pmesh.policy.Label;

/** Who gives a value to a column still holds it, so a write raises its zone by that source. */
final class GivenValues {
  private Label sources = Label.PUBLIC;
  private String origin = "";

  /** Call before a write. */
  void note(Table table, Label ofValues) {
    sources = sources.join(ofValues);
    origin = table.name();
  }

  /** Those of the statement that is running. */
  Label sources() {
    return sources;
  }

  /**
   * Call after a statement, whatever its outcome. No sooner, or a second try or a batch's next
   * entry would give its whole row the label of one column.
   */
  void raiseWriter() {
    Label due = sources;
    if (!due.equals(Label.PUBLIC)) {
      sources = Label.PUBLIC;
      Zone.find().ifPresent(zone -> zone.joinHeld(due, origin));
    }
  }
}
