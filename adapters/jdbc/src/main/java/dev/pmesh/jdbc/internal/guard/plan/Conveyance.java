package dev.pmesh.jdbc.internal.guard.plan;

import dev.pmesh.jdbc.internal.store.Firing;
import dev.pmesh.jdbc.internal.store.Table;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Subjects;
import dev.pmesh.sql.Analysis.Kind;
import dev.pmesh.sql.Scan;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Whose data may go into the rows that triggers, a MERGE or writes inside WITH make, besides that
 * of each row's own member. See journal/bugs/indirect-copy-follows-other-member.md.
 *
 * @param assigned the columns that may be set in rows which the statement does not label
 */
public record Conveyance(
    Policy policy, Plan plan, List<Firing> firings, Map<Table, Set<String>> assigned) {

  /** As far as can be told before the labels of the inputs are read, and apart from the zone's. */
  public Subjects members(Parameters parameters) throws SQLException {
    Subjects all = Subjects.NOBODY;
    for (Firing firing : conveying()) {
      Map<Table, Whose> whose = whose();
      Whose own = whose.get(firing.table());
      // NEW and OLD may then be two members'.
      boolean handsOver =
          own != null
              && !firing.own()
              && assigned.getOrDefault(firing.table(), Set.of()).contains(own.column());
      if (readsAnybody(firing) || (handsOver && firing.readsRows())) {
        return Subjects.MIXED;
      } else if (firing.readsRows()
          && whose.containsKey(firing.table())
          && firing.touches().stream()
              .anyMatch(
                  it ->
                      it.writes() && whose.containsKey(it.table()) && !isTied(firing, it, whose))) {
        all =
            all.join(
                firing.own() && plan instanceof WritePlan write
                    ? Strangers.ofOwnRows(policy, write, parameters)
                    : Subjects.MIXED);
      }
    }
    if (plan instanceof WritePlan write) {
      return conveying().isEmpty()
          ? all
          : all.join(Strangers.intoOwnRows(policy, write, parameters));
    }
    return all.join(Strangers.intoRows(policy, plan, parameters, this::feeds));
  }

  /** Whether triggers put others' data into the statement's own rows, or hand those to others. */
  boolean shapesWithStrangers(Whose own) throws SQLException {
    for (Firing firing : shaping()) {
      boolean updates = plan instanceof WritePlan write && write.updates();
      if (readsAnybody(firing) || (updates && firing.sets().contains(own.column()))) {
        return true;
      }
    }
    return false;
  }

  /** Whether the rows that such triggers read have data that no column of theirs speaks for. */
  boolean shapesWithUnnamed(RowLabels rows) throws SQLException {
    Set<Table> read = read(shaping());
    int scans = plan.analysis().scans().size();
    return hasUnnamed(plan.footprint(), rows, i -> i >= scans && read.contains(table(i)));
  }

  /** The same for all rows whose values may go into others. */
  public boolean hasUnnamed(RowLabels rows) throws SQLException {
    return hasUnnamed(plan.reach(), rows, goesIntoOthers());
  }

  /** The same after the statement, whose own values may have given other tables a category. */
  public boolean hasGainedUnnamed(RowLabels rows) throws SQLException {
    Set<Table> raised = new HashSet<>();
    plan.written().forEach(written -> raised.add(written.table()));
    raised.removeAll(whose().keySet());
    return hasUnnamed(plan.reach(), rows, goesIntoOthers().and(i -> !raised.contains(table(i))));
  }

  private Predicate<Integer> goesIntoOthers() {
    List<Firing> conveying = conveying();
    Set<Table> read = read(conveying);
    read.addAll(conveying.isEmpty() ? Set.of() : read(shaping()));
    conveying.stream().filter(it -> !it.own()).forEach(it -> read.add(it.table()));
    List<Scan> scans = plan.analysis().scans();
    return i ->
        i >= scans.size()
            ? read.contains(table(i))
            : plan instanceof WritePlan ? !conveying.isEmpty() : feeds(scans.get(i));
  }

  private boolean hasUnnamed(Footprint footprint, RowLabels rows, Predicate<Integer> counts)
      throws SQLException {
    Footprint.Sources sources = footprint.sources(policy);
    Attribution anybody = new Attribution(Map.of(), Subjects.MIXED);
    for (int i = 0; i < footprint.inputs().size(); i++) {
      Subjects stored = sources.fixed().get(i).join(rows.get(i).label()).subjects();
      if (footprint.inputs().get(i).probed()
          && counts.test(i)
          && sources.kept(table(i), anybody, stored).hasMembers()) {
        return true;
      }
    }
    return false;
  }

  /** The rows that one part of a statement changes reach another part only by RETURNING. */
  private boolean feeds(Scan scan) {
    var changes = plan.analysis().changes();
    return !scan.target()
        || (changes.size() > 1
            && scan.place() == Scan.Place.RETURNED
            && changes.stream()
                .anyMatch(it -> it.table().equals(scan.table()) && it.kind() != Kind.INSERT));
  }

  private List<Firing> conveying() {
    return firings.stream()
        .filter(it -> it.writes() || !(it.own() || it.sets().isEmpty()))
        .toList();
  }

  private List<Firing> shaping() {
    return firings.stream().filter(it -> it.own() && !it.sets().isEmpty()).toList();
  }

  private static Set<Table> read(List<Firing> some) {
    Set<Table> tables = new HashSet<>();
    some.forEach(
        firing ->
            firing.touches().stream()
                .filter(it -> !it.writes())
                .forEach(it -> tables.add(it.table())));
    return tables;
  }

  private boolean readsAnybody(Firing firing) throws SQLException {
    Map<Table, Whose> whose = whose();
    return firing.touches().stream()
        .anyMatch(
            it -> !it.writes() && whose.containsKey(it.table()) && !isTied(firing, it, whose));
  }

  private static boolean isTied(Firing firing, Firing.Touch touch, Map<Table, Whose> whose) {
    Whose own = whose.get(firing.table());
    Whose other = whose.get(touch.table());
    return own != null
        && other != null
        && touch.ties().contains(new Firing.Tie(other.column(), own.column()));
  }

  private Map<Table, Whose> whose() throws SQLException {
    return plan.footprint().sources(policy).whose();
  }

  /** The statement's own inputs come first among those of its effects. */
  private Table table(int input) {
    return plan.reach().inputs().get(input).table();
  }
}
