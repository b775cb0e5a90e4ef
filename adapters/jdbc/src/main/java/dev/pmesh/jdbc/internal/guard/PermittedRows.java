package dev.pmesh.jdbc.internal.guard;

import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.Origin;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.jdbc.StoredLabel;
import dev.pmesh.jdbc.internal.guard.check.Clearance;
import dev.pmesh.jdbc.internal.guard.check.Origins;
import dev.pmesh.jdbc.internal.guard.plan.Footprint;
import dev.pmesh.jdbc.internal.guard.plan.Footprint.Sources;
import dev.pmesh.jdbc.internal.guard.plan.Input;
import dev.pmesh.jdbc.internal.guard.plan.Parameters;
import dev.pmesh.jdbc.internal.guard.plan.ReadPlan;
import dev.pmesh.jdbc.internal.guard.plan.RowLabels;
import dev.pmesh.jdbc.internal.guard.plan.Stop;
import dev.pmesh.jdbc.internal.guard.plan.Tombstones;
import dev.pmesh.jdbc.internal.guard.plan.Whose;
import dev.pmesh.jdbc.internal.store.ChoiceLabels;
import dev.pmesh.policy.Destination;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Verdict;
import dev.pmesh.protocol.audit.AuditEvent;
import dev.pmesh.protocol.audit.FlowCount;
import dev.pmesh.sql.KeyRange;
import dev.pmesh.sql.Rewrite;
import dev.pmesh.sql.Scan;
import dev.pmesh.sql.Sql;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Runs a query over only those rows that its readers may see, and audits the rest. The result also
 * carries the label of each write that took rows out of their sight: a delete or a change of key,
 * an update that chose among the rows, and any rise of a row's label but an opt-out.
 *
 * <p>A table that is not {@linkplain Scan#omissible omissible} is read and labelled as without this
 * mode.
 */
final class PermittedRows {
  private final Session session;
  private final Runner runner;
  private final ReadPlan plan;
  private final Parameters parameters;
  private final Gate gate;
  private final Policy policy;
  private final Sources sources;
  private final RowLabels labels;
  private final List<AuditEvent> omissions = new ArrayList<>();

  /** Of all that is admitted so far: a rule may forbid two categories only together. */
  private Label admitted;

  PermittedRows(Session session, Runner runner, ReadPlan plan, Parameters parameters)
      throws SQLException {
    this.session = session;
    this.runner = runner;
    this.plan = plan;
    this.parameters = parameters;
    this.gate = session.readers().gate();
    this.policy = gate.policy();
    this.sources = plan.footprint().sources(policy);
    this.labels = new RowLabels(plan.footprint());
    this.admitted = sources.all();
  }

  Outcome run() throws SQLException {

    boolean streamed = runner.streams();
    boolean oneSnapshot = session.transaction().isAbsent() && !plan.analysis().locking();
    return session
        .transaction()
        .atomically(
            () -> {
              String isolation = "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; ";
              runner.run(
                  Sql.of((oneSnapshot ? isolation : "") + "SELECT " + plan.footprint().check()),
                  parameters);
              if (plan.analysis().locking()) {
                session.transaction().limitIdling();
              }
              List<String[]> lists = new ArrayList<>();
              for (int i = 0; i < plan.footprint().inputs().size(); i++) {
                lists.addAll(isOmissible(i) ? choose(i) : List.of(new String[0], new String[0]));
              }
              ResultSet rows =
                  runner
                      .query(filtered(oneSnapshot), streamed, parameters, lists.toArray())
                      .getResultSet();
              addRemovals();
              RowLabels all = session.probe(plan.footprint(), parameters);
              for (int i = 0; i < plan.footprint().inputs().size(); i++) {
                if (!isOmissible(i)) {
                  labels.add(i, all.get(i));
                }
              }
              Clearance clearance = new Clearance(session.readers(), plan.footprint(), labels);
              clearance.check(gate.zone());
              omissions.forEach(gate::record);
              return warned(Outcome.of(plan, rows, clearance.deliver(), -1), all);
            });
  }

  private boolean isOmissible(int input) {
    return plan.analysis().scans().get(input).omissible();
  }

  /**
   * Warns wherever the ordinary mode would have blocked. To warn only of rows that are there would
   * tell them from deleted ones.
   */
  private Outcome warned(Outcome partial, RowLabels all) throws SQLException {
    Footprint footprint = plan.footprint();

    return omissions.isEmpty() && new Clearance(session.readers(), footprint, all).wouldPass()
        ? partial
        : partial.warning("permitted rows only: the result may lack rows of " + footprint.origin());
  }

  /** The stored labels that one input's rows may have, and then those that were left out. */
  private List<String[]> choose(int index) throws SQLException {
    Input input = plan.footprint().inputs().get(index);

    Destination store = input.store().under(policy);
    Sql census =
        Sql.builder()
            .add("SELECT r." + StoredLabel.COLUMN + ", count(*)")
            .add(input.rows())
            .add(" GROUP BY 1 ORDER BY 2 DESC, 1")
            .build();
    List<String> permitted = new ArrayList<>();
    List<String> refused = new ArrayList<>();
    Label omitted = Label.PUBLIC;
    long count = 0;
    for (ResultSet kinds = runner.run(census, parameters).getResultSet(); kinds.next(); ) {
      StoredLabel row = StoredLabel.parse(kinds.getString(1));
      Label held = sources.fixed().get(index).join(labels.get(index).label()).join(row.label());
      if (!policy.knows(row.label())) {
        throw gate.refuse(RefusedException.Reason.STALE_POLICY).await();
      }
      if (sources.isWhole(row, index)
          && store.check(Whose.nobodys(policy, held)) == Verdict.ALLOW
          && session.readers().allow(policy, Whose.nobodys(policy, admitted.join(row.label())))) {
        permitted.add(kinds.getString(1));
        admitted = admitted.join(row.label());
        labels.add(index, row);
      } else {
        refused.add(kinds.getString(1));
        if (sources.isWhole(row, index)) {
          Origin origin = Origins.of(gate, plan.footprint()).of(index);
          gate.count(origin, session.readers().last(), held, FlowCount.Outcome.OMITTED);
        }
        addRises(index, kinds.getString(1), row.label());
        omitted = omitted.join(row.label());
        count += kinds.getLong(2);
      }
    }
    if (count > 0) {
      omissions.add(omission(input, omitted, count));
    }
    return List.of(permitted.toArray(String[]::new), refused.toArray(String[]::new));
  }

  /** Call after the query, so that it finds every write that the query saw. */
  private void addRemovals() throws SQLException {
    List<Input> inputs = plan.footprint().inputs();
    List<Sql> queries = new ArrayList<>();
    for (int i = 0; i < inputs.size(); i++) {
      Input input = inputs.get(i);
      String columns = "SELECT DISTINCT " + i + ", had, label";
      queries.add(Sql.concat(columns, new Tombstones(input.table()).in(input.range())));
      queries.add(Sql.of(columns + ChoiceLabels.stored(input.table())));
      queries.add(Sql.of("SELECT " + i + ", '-', " + input.floor()));
      if (!input.table().relation().primaryKey().isEmpty()) {
        queries.add(missedTombstones(i, input));
      }
    }
    if (queries.isEmpty()) {
      return;
    }
    Sql all = Sql.builder().join(" UNION ALL ", queries).build();
    for (ResultSet found = runner.run(all, parameters).getResultSet(); found.next(); ) {
      StoredLabel last = StoredLabel.parse(found.getString(3));
      if (wasHidden(StoredLabel.parse(found.getString(2)).label())) {
        addRises(found.getInt(1), found.getString(2), last.label());
      } else {
        labels.add(found.getInt(1), last);
      }
    }
  }

  /** A row that has not taken in its key's tombstone is there because of what that stands for. */
  private static Sql missedTombstones(int index, Input input) {
    String own = "r." + StoredLabel.COLUMN;
    return Sql.concat(
        "SELECT DISTINCT " + index + ", own, buried FROM (SELECT " + own + " own, ",
        new Tombstones(input.table()).labelOf("r"),
        " buried",
        input.rows(),
        " OFFSET 0) k WHERE NOT pmesh.never_deleted(" + input.table().id() + ")",
        " AND NOT pmesh.covers(own || ',-', buried)");
  }

  /**
   * For a row that is missing from the result, adds what its label gained while it was in sight.
   * Whoever raised it may have chosen it by that.
   *
   * @param last its label now, which a correction may have lowered
   */
  private void addRises(int index, String history, Label last) {
    List<StoredLabel> steps = StoredLabel.steps(history);
    Label held = steps.get(0).label();
    int next = 1;
    while (next < steps.size() && !wasHidden(held)) {
      held = held.join(steps.get(next++).label());
    }
    if (next > 1) {
      Label optOuts = policy.optOuts();
      List<Label> told =
          held.parts().stream().filter(p -> last.covers(p) && !optOuts.covers(p)).toList();
      labels.add(index, new StoredLabel(Label.joinAll(told), false, false));
    }
  }

  /** The absence of a row that would be left out anyway tells nothing. */
  private boolean wasHidden(Label row) {
    return policy.knows(row)
        && !session.readers().allow(policy, Whose.nobodys(policy, sources.all().join(row)));
  }

  private AuditEvent omission(Input input, Label omitted, long count) {
    Destination reader = session.readers().last().under(policy);
    Label all = Whose.nobodys(policy, admitted.join(omitted));
    String rule =
        reader.check(all) == Verdict.BLOCK ? reader.why(all).rule() : "permitted rows only";
    return session.readers().omission(input.table(), omitted, rule, count);
  }

  private Sql filtered(boolean oneSnapshot) {
    return plan.analysis()
        .render(
            new Rewrite() {
              @Override
              public @Nullable Sql rowFilter(Scan scan) {
                if (!scan.omissible()) {
                  return null;
                }
                Sql permitted = listed(scan, -1 - 2 * scan.index());
                return oneSnapshot ? permitted : orStop(scan, permitted);
              }
            });
  }

  /** A label that is newer than the census stops the query, as its row may well be permitted. */
  private static Sql orStop(Scan scan, Sql permitted) {
    Sql.Builder filter = Sql.builder().add("CASE WHEN ").add(permitted);
    filter.add(" THEN true WHEN ").add(listed(scan, -2 - 2 * scan.index()));
    filter.add(" THEN false WHEN ");
    // The server may test the label first, and the census saw only the range.
    KeyRange range = scan.range();
    filter.add(range == null ? Sql.of("true") : range.predicate(scan.alias()));
    return filter.add(" THEN " + Stop.INPUT_ROSE.call() + " IS NULL END").build();
  }

  private static Sql listed(Scan scan, int parameter) {
    return Sql.of(scan.alias() + "." + StoredLabel.COLUMN + " = ANY (?::text[])", parameter);
  }
}
