package dev.pmesh.jdbc.internal.guard.check;

import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.Origin;
import dev.pmesh.enforcer.Target;
import dev.pmesh.jdbc.internal.guard.plan.Footprint;
import dev.pmesh.jdbc.internal.guard.plan.Input;
import dev.pmesh.jdbc.internal.store.Table;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Qualifier;
import dev.pmesh.protocol.audit.FlowCount.Outcome;
import java.util.ArrayList;
import java.util.List;

/** Counts where a statement takes data from, table by table and with the columns that it reads. */
public final class Origins {

  private final Gate gate;
  private final List<Input> inputs;
  private final List<Origin> origins = new ArrayList<>();
  private final Origin service;

  /** A footprint serves one enforcer. A race makes two that count alike. */
  public static Origins of(Gate gate, Footprint footprint) {
    if (footprint.origins instanceof Origins known) {
      return known;
    }
    Origins made = new Origins(gate, footprint.inputs(), footprint.views());
    footprint.origins = made;
    return made;
  }

  private Origins(Gate gate, List<Input> inputs, List<Table> views) {
    this.gate = gate;
    this.inputs = inputs;
    this.service = new Origin(gate.self().name(), List.of());
    List<String> ofViews = new ArrayList<>();
    for (Table view : views) {
      ofViews.add(view.name());
      ofViews.addAll(view.sourceNames(view.relation().columnNames()));
    }
    for (Input input : inputs) {
      Table table = input.table();
      List<String> through = new ArrayList<>(ofViews);
      through.addAll(table.sourceNames(input.columns()));
      origins.add(new Origin(table.qualifiedName(), through));
      table.listOnce().ifPresent(open -> describe(input, open));
    }
  }

  /** Tells the roots which new sources can have no earlier copies, and which have older names. */
  private void describe(Input input, List<String> openColumns) {
    Table table = input.table();
    gate.count(
        new Origin(table.qualifiedName(), openColumns),
        input.store(),
        Label.PUBLIC,
        Outcome.LISTED);
    Qualifier database = Qualifier.of(table.qualifiedName());
    table
        .renamings()
        .forEach(
            (now, former) ->
                gate.count(
                    new Origin(database.name(now), former),
                    input.store(),
                    Label.PUBLIC,
                    Outcome.RENAMED));
  }

  public Origin of(int input) {
    return origins.get(input);
  }

  /** Counts an allowed flow from one input to a reader or a table. */
  public void count(int input, Target to, Label label) {
    boolean stays = inputs.get(input).store() == to;
    gate.count(origins.get(input), to, label, stays ? Outcome.DERIVED : Outcome.ALLOWED);
  }

  /**
   * Counts a result whose label is above that of each input, as a rule may forbid only the whole.
   */
  public void countWhole(Target reader, Label label) {
    gate.count(service, reader, label, Outcome.DERIVED);
  }

  /** Counts what the service sends to a table, as {@link Gate#send} does. */
  public void countSent(Target table, Label label) {
    gate.count(service, table, label, Outcome.ALLOWED);
  }
}
