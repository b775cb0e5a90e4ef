package dev.pmesh.jdbc.internal.guard.check;

import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.RefusedException.Reason;
import dev.pmesh.enforcer.Target;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.jdbc.internal.guard.plan.Attribution;
import dev.pmesh.jdbc.internal.guard.plan.Footprint;
import dev.pmesh.jdbc.internal.guard.plan.Footprint.Sources;
import dev.pmesh.jdbc.internal.guard.plan.Input;
import dev.pmesh.jdbc.internal.guard.plan.RowLabels;
import dev.pmesh.jdbc.internal.guard.plan.Whose;
import dev.pmesh.jdbc.internal.store.Table;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Verdict;
import dev.pmesh.protocol.audit.AuditEvent;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The check of one result, which is made again when the policy or the reading zone changes. */
public final class Clearance {
  private static final String NO_LABEL = "missing or damaged label";

  private final Readers readers;
  private final Footprint footprint;
  private final RowLabels rows;
  private final Label[] labels;
  private Label label = Label.PUBLIC;
  private Attribution attribution;
  private long checkedEdition = -1;
  private long checkedVersion = -1;
  private long countedVersion = -1;
  private boolean current;
  private @Nullable Zone joined;

  public Clearance(Readers readers, Footprint footprint, RowLabels rows) {
    this.readers = readers;
    this.footprint = footprint;
    this.rows = rows;
    this.attribution = readers.attribution();
    this.labels = new Label[footprint.inputs().size() + 1];
  }

  /** Call before any part of the result becomes visible. It throws, or raises the current zone. */
  public Clearance deliver() throws SQLException {
    current = false;
    Zone zone = readers.gate().zone();
    check(zone);
    if (countedVersion != checkedVersion) {
      // What goes on to another reader is checked and counted when it is sent.
      countInto(readers.gate().self());
      countedVersion = checkedVersion;
    }
    current = true;
    if (zone != joined) {
      List<Input> inputs = footprint.inputs();
      for (int i = 0; i < inputs.size(); i++) {
        join(zone, labels[i], inputs.get(i).table().name());
      }
      join(zone, label, footprint.origin());
      joined = zone;
    }
    return this;
  }

  private void join(Zone zone, Label gained, String origin) {
    if (attribution.echo()) {
      Readers.joinWritten(zone, gained, origin);
    } else {
      zone.join(gained, origin);
    }
  }

  /** False if {@link #deliver} may turn it down, which takes a wait for the audit. */
  public boolean wouldDeliver() throws SQLException {
    Sources sources = footprint.sources(readers.gate().policy());
    for (int i = 0; i < footprint.inputs().size(); i++) {
      Table table = footprint.inputs().get(i).table();
      if (table.isInDoubt() || !sources.isWhole(table.floor(), i)) {
        return false;
      }
    }
    return wouldPass();
  }

  /**
   * Call before each value of a row that was delivered. Only another zone needs a new check.
   *
   * @return whether it made one
   */
  public boolean deliverAgain() throws SQLException {
    boolean due = !current || readers.gate().zone() != joined;
    if (due) {
      deliver();
    }
    return due;
  }

  /** Delivers it again, now that its rows have said whose they are. */
  public void attribute(Attribution members) throws SQLException {
    attribution = members;
    checkedEdition = -1;
    deliver();
  }

  /** The labels that the inputs' rows have in the database. */
  public RowLabels stored() {
    return rows;
  }

  /** The label of one input, or after the last one that of the views. Check first. */
  public Label part(int input) {
    return labels[input];
  }

  /** Checks without delivering, and gives the result's label. */
  public Label check(Zone zone) throws SQLException {
    Policy policy = readers.gate().policy();
    if (policy.edition() != checkedEdition) {
      judge(policy, footprint.sources(policy), zone);
      checkedVersion = policy.version();
      checkedEdition = policy.edition();
      joined = null;
    }
    return label;
  }

  /** Whether the result would be allowed. Nothing is audited or counted. */
  public boolean wouldPass() throws SQLException {
    Policy policy = readers.gate().policy();
    Sources sources = footprint.sources(policy);
    Label all = sources.views();
    for (int i = 0; i < footprint.inputs().size(); i++) {
      Label part = sources.fixed().get(i).join(rows.get(i).label());
      Input input = footprint.inputs().get(i);
      if (!sources.isWhole(rows.get(i), i)
          || input.store().under(policy).check(Whose.nobodys(policy, part)) != Verdict.ALLOW) {
        return false;
      }
      all = all.join(sources.about(input.table(), attribution, part));
    }
    return readers.allow(policy, all);
  }

  private void judge(Policy policy, Sources sources, Zone zone) {
    Gate gate = readers.gate();
    List<Input> inputs = footprint.inputs();
    for (int i = 0; i < inputs.size(); i++) {
      Input input = inputs.get(i);
      String table = input.table().name();
      labels[i] = sources.fixed().get(i).join(rows.get(i).label());
      if (!sources.isWhole(rows.get(i), i) || !sources.isWhole(input.table().floor(), i)) {
        boolean damaged = rows.get(i).damaged() || input.table().floor().damaged();
        Label observed =
            gate.observeUnlabelled(
                input.table().qualifiedName(),
                damaged ? "damaged label" : AuditEvent.NO_SOURCE,
                zone.id());
        if (observed == null) {
          throw damaged
              ? gate.reject(table, gate.self().name(), NO_LABEL, zone.id()).await()
              : gate.rejectUnsourced(Origins.of(gate, footprint).of(i), NO_LABEL, zone.id())
                  .await();
        }
        labels[i] = labels[i].join(observed);
      }
      Label held = Whose.nobodys(policy, labels[i]);
      if (input.store().under(policy).check(held) != Verdict.ALLOW) {
        gate.check(held, input.store(), table, zone.id());
      }
      labels[i] = sources.about(input.table(), attribution, labels[i]);
    }
    labels[inputs.size()] = sources.views();
    label = inputs.size() == 1 ? labels[0].join(labels[1]) : Label.joinAll(Arrays.asList(labels));
    for (Target reader : readers.targets()) {
      if (reader.under(policy).check(label) != Verdict.ALLOW) {
        gate.check(label, reader, culprit(policy, reader), zone.id(), parts());
      }
    }
    for (int i = 0; i < inputs.size(); i++) {
      requireNoDoubt(inputs.get(i).table(), sources, i);
    }
  }

  /**
   * After a crash with no witness, rows may have had a higher label than they show. To guess at it
   * would block allowed flows and label their copies for good, so such a result has to wait.
   */
  private void requireNoDoubt(Table table, Sources sources, int input) {
    if (table.isInDoubt()
        && !(sources.isWhole(table.doubt(), input)
            && labels[input].withoutSubjects().covers(table.doubt().label().withoutSubjects()))) {
      throw readers.refuse(
          Reason.IN_DOUBT,
          "rows of " + table.name() + " wait for an operator: see 'pmesh sql vouch'");
    }
  }

  /** Counts a flow from each input to a reader, or to a table that is written. Check first. */
  public void countInto(Target target) {
    Origins origins = Origins.of(readers.gate(), footprint);
    int inputs = labels.length - 1;
    boolean seenWhole = inputs == 0;
    for (int i = 0; i < inputs; i++) {
      Label part = labels[i].join(labels[inputs]);
      origins.count(i, target, part);
      seenWhole = seenWhole || part.covers(label);
    }
    if (!seenWhole) {
      origins.countWhole(target, label);
    }
  }

  /** What each table and view has given to the result. Check first. */
  public List<AuditEvent.Entry> parts() {
    return footprint.parts(Arrays.asList(labels));
  }

  /** The first table that is forbidden by itself, for the audit. */
  private String culprit(Policy policy, Target reader) {
    for (int i = 0; i < footprint.inputs().size(); i++) {
      if (reader.under(policy).check(labels[i]) == Verdict.BLOCK) {
        return footprint.inputs().get(i).table().name();
      }
    }
    return footprint.origin();
  }
}
