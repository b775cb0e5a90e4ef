package dev.pmesh.jdbc.internal.guard.plan;

import dev.pmesh.jdbc.internal.store.Copies;
import dev.pmesh.jdbc.internal.store.Copies.Link;
import dev.pmesh.jdbc.internal.store.Copies.Tie;
import dev.pmesh.jdbc.internal.store.Firing;
import dev.pmesh.jdbc.internal.store.Table;
import dev.pmesh.policy.Policy;
import dev.pmesh.sql.Analysis.Kind;
import dev.pmesh.sql.Change;
import dev.pmesh.sql.Relation;
import dev.pmesh.sql.Scan;
import dev.pmesh.sql.Write;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * What a statement takes from table to table, to be recorded in {@link Copies} by the transaction
 * that does it. Writes to a table under {@code subjects} need no record, as an erasure searches it
 * anyway.
 */
public final class CopyRecords {

  public record Due(Table table, Copies.Kind kind, List<Link> links) {}

  private CopyRecords() {}

  public static List<Due> due(Plan plan, Policy policy) throws SQLException {
    if (!policy.consent().isUsed()) {
      return List.of();
    }
    List<Due> all = plan.unrecorded.get();
    Footprint.Sources sources = plan.footprint().sources(policy);
    return all.isEmpty() ? all : all.stream().filter(it -> !isListed(it.table, sources)).toList();
  }

  public static void noteCommitted(Plan plan, Due done) {
    plan.unrecorded.get().remove(done);
  }

  private static boolean isListed(Table table, Footprint.Sources sources) {
    return sources.whose().containsKey(table)
        || sources.impersonal().contains(table)
        || sources.aggregates().contains(table);
  }

  static List<Due> of(Plan plan) {
    List<Due> all = new ArrayList<>();
    Write write = plan.analysis().write();
    for (Change change : plan.analysis().changes()) {
      List<Link> links = new ArrayList<>(links(plan, change.table()));
      if (change.kind() == Kind.UPDATE) {
        change.columns().stream()
            .filter(column -> write == null || !write.proposed().contains(column))
            .forEach(column -> links.add(new Link(Tie.SET, -1, 0, "", "", column)));
      }
      if (change.kind() != Kind.DELETE && !links.isEmpty()) {
        Copies.Kind kind = change.kind() == Kind.INSERT ? Copies.Kind.INSERT : Copies.Kind.UPDATE;
        all.add(new Due(table(plan, change.table()), kind, links));
      }
    }
    IndirectWrites indirect = plan.indirect();
    if (indirect != null) {
      indirect.firings().forEach(firing -> all.addAll(of(firing)));
    }
    return all;
  }

  private static Table table(Plan plan, Relation relation) {
    return plan.footprint().relations().stream()
        .filter(table -> table.relation().sqlName().equals(relation.sqlName()))
        .findFirst()
        .orElseThrow();
  }

  /** A trigger's writes take from its own row, and from all that it reads. */
  private static List<Due> of(Firing firing) {
    List<Link> read = new ArrayList<>();
    firing.touches().stream()
        .filter(touch -> !touch.writes())
        .forEach(touch -> read.add(link(Tie.READ, read.size() + 1, touch.table(), "", "")));
    List<Due> all = new ArrayList<>();
    if (!firing.sets().isEmpty() && !read.isEmpty()) {
      all.add(new Due(firing.table(), Copies.Kind.UPDATE, read));
    }
    for (Firing.Touch touch : firing.touches()) {
      List<Link> links = new ArrayList<>(read);
      if (firing.readsRows()) {
        links.add(link(Tie.READ, 0, firing.table(), "", ""));
        touch.ties().stream()
            .sorted(Comparator.comparing(Firing.Tie::toString))
            .forEach(
                tie -> links.add(link(Tie.COPIED, 0, firing.table(), tie.field(), tie.column())));
      }
      if (touch.writes() && !links.isEmpty()) {
        all.add(new Due(touch.table(), Copies.Kind.INSERT, links));
      }
    }
    return all;
  }

  /** Of the statement's own scans, but for that of the very rows which it changes. */
  public static List<Link> links(Plan plan, Relation written) {
    Set<Link> links = new LinkedHashSet<>();
    List<Scan> scans =
        plan.analysis().scans().stream()
            .filter(scan -> !isOfWrittenRows(scan, written) || isFedBack(plan, scan))
            .toList();
    boolean mixes =
        scans.stream()
            .flatMap(it -> it.ties().stream())
            .anyMatch(it -> it.scan() == Scan.Tie.MIXED);
    for (Scan scan : scans) {
      if (!scan.columns().isEmpty()) {
        links.add(link(Tie.READ, plan, scan, "", ""));
      }
      for (Scan.Tie tie : scan.ties()) {
        if (tie.scan() < 0) {
          Tie kind = mixes || meetsAnyRow(plan, tie) ? Tie.MIXED : Tie.COPIED;
          links.add(link(kind, plan, scan, tie.column(), tie.leader()));
        } else if (plan.analysis().kind() != Kind.INSERT
            && isOfWrittenRows(plan.analysis().scans().get(tie.scan()), written)) {
          links.add(link(Tie.JOINED, plan, scan, tie.column(), tie.leader()));
        }
      }
    }
    for (int before = -1; before != links.size(); ) {
      before = links.size();
      for (Scan scan : scans) {
        for (Scan.Tie tie : scan.ties()) {
          links.addAll(
              links.stream()
                  .filter(it -> it.tie() == Tie.COPIED || it.tie() == Tie.JOINED)
                  .filter(it -> it.scan() == tie.scan() && it.sourceColumn().equals(tie.leader()))
                  .map(it -> link(Tie.JOINED, plan, scan, tie.column(), it.column()))
                  .toList());
        }
      }
    }
    return links.stream().sorted(Comparator.comparing(Link::toString)).toList();
  }

  private static boolean isOfWrittenRows(Scan scan, Relation written) {
    return scan.target() && scan.table().equals(written);
  }

  /** Whether a write inside WITH returns its rows, which another may put into the same table. */
  private static boolean isFedBack(Plan plan, Scan scan) {
    return plan.analysis().kind() == Kind.COMPOUND
        && scan.place() == Scan.Place.RETURNED
        && plan.analysis().changes().stream().filter(it -> it.table().equals(scan.table())).count()
            > 1;
  }

  /** Whether an upsert may update a row that has another value in the column. */
  private static boolean meetsAnyRow(Plan plan, Scan.Tie tie) {
    Write write = plan.analysis().write();
    return write != null
        && write.onConflict() == Write.OnConflict.DO_UPDATE
        && !(write.conflictOnKey() && write.table().primaryKey().contains(tie.leader()));
  }

  private static Link link(Tie tie, Plan plan, Scan scan, String from, String to) {
    return link(tie, scan.index(), plan.footprint().inputs().get(scan.index()).table(), from, to);
  }

  private static Link link(Tie tie, int scan, Table source, String from, String to) {
    return new Link(tie, scan, source.id(), source.name(), from, to);
  }
}
