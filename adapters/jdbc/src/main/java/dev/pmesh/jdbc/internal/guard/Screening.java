package dev.pmesh.jdbc.internal.guard;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.pmesh.enforcer.Target;
import dev.pmesh.jdbc.internal.store.Table;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Members;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Screen;
import dev.pmesh.policy.Subjects;
import dev.pmesh.sql.Analysis;
import dev.pmesh.sql.Analysis.Kind;
import dev.pmesh.sql.Limits;
import dev.pmesh.sql.Scan;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Runs a statement under a policy that asks for consent. For a reader that needs it, the rows of
 * members who do not give it are left out wherever that only takes rows away. For any other, the
 * rows say whose they are. What neither can attribute has unknown members, and so is blocked. See
 * journal/consent-in-sql.md.
 */
final class Screening {
  /** So many members are cheaper to send along than a second try is. */
  private static final int FEW = 2000;

  private static final int TRIES = 3;

  private final Session session;
  private final Plans plans;
  private final Plan plan;
  private final Analysis analysis;
  private final Parameters parameters;
  private final Policy policy;
  private final Screen screen;
  private final Map<Table, Subjects> known = new HashMap<>();

  /** By scan, those that only their rows can attribute. */
  private final Map<Integer, Whose> byRows = new TreeMap<>();

  /** Those of them whose members each row of the result can name. */
  private final Map<Integer, Whose> shown = new TreeMap<>();

  /** The scans that leave out, or point out, the rows which hold {@link Strangers}' data. */
  private final Map<Integer, Whose> sifted = new TreeMap<>();

  /** Pinned scans, of which the result can only say whether their members have a marked row. */
  private final Map<Integer, Whose> vouched = new TreeMap<>();

  private final Map<Integer, ScreenedForm.Led> led = new TreeMap<>();

  /** Members whom the screen has been seen to turn away. */
  private final Set<Long> refused = new TreeSet<>();

  /** Members whom the statement lists. */
  private final Set<Long> listed = new TreeSet<>();

  private boolean allPinned = true;

  Screening(Session session, Plans plans, Plan plan, Parameters parameters) {
    this.session = session;
    this.plans = plans;
    this.plan = plan;
    this.analysis = plan.analysis();
    this.parameters = parameters;
    this.policy = session.readers().gate().policy();
    List<Target> readers = new ArrayList<>(session.readers().targets());
    plan.written().forEach(table -> readers.add(table.store()));
    if (analysis.created() != null) {
      readers.add(TableCreation.store(session, plans, analysis.created()));
    }
    Screen ofAll = policy.consent().screen(readers.stream().map(r -> r.under(policy)).toList());
    // While nobody would be left out, an observer has nothing to record.
    Screen enforced = enforced(policy, readers);
    this.screen =
        ofAll == enforced || (ofAll.admitsByDefault() && ofAll.exceptions().length == 0)
            ? ofAll
            : enforced;
  }

  /** One who only observes loses no row. */
  static Screen enforced(Policy policy, List<Target> readers) {
    return policy
        .consent()
        .screen(readers.stream().map(r -> r.under(policy)).filter(to -> !to.observes()).toList());
  }

  Outcome run(Execution execution) throws SQLException {
    return session
        .transaction()
        .erasures()
        .around(session.readers().gate(), plan, List.of(parameters), () -> runChecked(execution));
  }

  private Outcome runChecked(Execution execution) throws SQLException {
    sort(execution.permittedRowsOnly());
    if (!screen.isNeeded() || (sifted.isEmpty() && byRows.isEmpty())) {
      return runSorted(execution);
    }
    Map<Integer, Whose> sieves = new TreeMap<>(sifted);
    led.forEach((scan, leader) -> sieves.put(scan, leader.whose()));
    UnattributedRows others = new UnattributedRows(session, plan, parameters, sieves, byRows);
    // A query's own probe tells of marks, and it can run again.
    Outcome outcome = analysis.kind() == Kind.SELECT ? runSorted(execution) : null;
    SortedSet<Integer> scans =
        others.find(
            outcome != null
                ? Objects.requireNonNull(outcome.rows()).clearance().stored()
                : new RowLabels(plan.footprint())
                    .addList(session.runner().probe(plan.footprint(), parameters)));
    Subjects everybody = everybody();
    if (!scans.isEmpty() && (everybody != null || others.fillACopy(scans))) {
      session.runner().release();
      return runWhole(execution, everybody != null ? everybody : Subjects.MIXED);
    }
    outcome = outcome != null ? outcome : runSorted(execution);
    return scans.isEmpty() ? outcome : others.reported(outcome, scans);
  }

  /**
   * All members as a batch, which anybody's next choice ends. Null unless each of them consents,
   * and the statement can use rows that do not say whose they are.
   */
  private @Nullable Subjects everybody() throws SQLException {
    // First, so that a withdrawal in between ends it.
    Subjects all = screen.subjects().asBatch();
    return screen.isNeeded()
            && screen.admitsByDefault()
            && screen.exceptions().length == 0
            && !writesUnderConsent()
        ? all
        : null;
  }

  /** Whether it writes a table that takes only its rows' own members' data. */
  private boolean writesUnderConsent() throws SQLException {
    Map<Table, Whose> listed = plan.footprint().sources(policy).whose();
    return plan.written().stream()
        .anyMatch(
            it ->
                listed.containsKey(it.table()) && enforced(policy, List.of(it.store())).isNeeded());
  }

  /** Leaves no row out, and takes all for those of some members. */
  private Outcome runWhole(Execution execution, Subjects members) throws SQLException {
    Attribution pinned = Attribution.pinned(policy, plan, List.of(parameters));
    Map<Table, Subjects> all = Maps.toMap(listedTables(), table -> members);
    session.attribute(pinned.withMembers(all).withUnnamed(all));
    return execution.run(plan, parameters);
  }

  private Set<Table> listedTables() throws SQLException {
    return plan.footprint().sources(policy).whose().keySet();
  }

  private Outcome runSorted(Execution execution) throws SQLException {
    if (byRows.isEmpty()) {
      Attribution pinned = Attribution.pinned(policy, plan, List.of(parameters));
      Subjects everybody = analysis.kind() == Kind.SELECT && sifted.isEmpty() ? everybody() : null;
      if (everybody != null) {
        pinned = pinned.withUnnamed(Maps.toMap(listedTables(), table -> everybody));
      }
      session.attribute(sifted.isEmpty() ? pinned : Attribution.of(plan, pinned.known(), spared()));
      return execution.run(sifted.isEmpty() ? plan : form(byRows, true), parameters);
    }
    if (!screen.isNeeded()) {
      session.attribute(with(Subjects.NOBODY));
      Parameters all =
          vouched.isEmpty()
              ? parameters
              : parameters.withOwn(
                  analysis.parameterCount() + 1, new long[] {listed.iterator().next()});
      return attributed(execution.run(form(Map.of(), true), all));
    }
    // The result outlasts a withdrawal, as each row is checked and adds its members to the zone.
    Subjects all = screen.subjects();
    boolean named = analysis.kind() == Kind.SELECT && !mayHoldUnnamedMembers() && !showsGroups();
    session.attribute(with(named ? Subjects.NOBODY : all));
    Outcome outcome = runScreened(execution);
    if (outcome.rows() != null && outcome.rows().members() == null) {
      session
          .readers()
          .gate()
          .zone()
          .join(Label.PUBLIC.about(all.asBatch()), plan.footprint().origin());
    }
    return outcome;
  }

  private Plan form(Map<Integer, Whose> filtered, boolean exact) {
    Map<Integer, Whose> leftOut = screen.isNeeded() ? sifted : Map.of();
    return plans.screened(
        plan, new ScreenedForm(filtered, leftOut, led, shown, vouched, exact, null));
  }

  private Outcome runScreened(Execution execution) throws SQLException {
    Plan screened = form(byRows, !screen.admitsByDefault());
    boolean unnamed = mayHoldUnnamedMembers();
    boolean groups = showsGroups();
    if (unnamed || groups) {
      long[] exceptions =
          allPinned
              ? listed.stream().filter(m -> !refused.contains(m)).mapToLong(m -> m).toArray()
              : screen.exceptions();
      boolean byDefault = !allPinned && screen.admitsByDefault();
      Predicate<Screen> goesOn =
          allPinned
              ? newest -> Arrays.stream(exceptions).allMatch(newest::admits)
              : RowMembers.admitsAllOf(exceptions, byDefault);
      Outcome outcome = execution.run(screened, leavingOut(exceptions, byDefault));
      ResultSet rows = rows(outcome);
      return outcome.watching(
          new RowMembers(
              rows,
              groups ? 0 : shown.size(),
              groups ? new GroupMembers(rows, plan.width(), goesOn) : null,
              unnamed ? goesOn : null));
    }
    for (int tries = 0; tries < TRIES && (allPinned || mayTryFirst()); tries++) {
      long[] seen = refused.stream().mapToLong(member -> member).toArray();
      Outcome outcome = execution.run(screened, leavingOut(seen, true));
      if (allPinned || session.runner().streams() || !findsRefused(outcome)) {
        return watched(outcome);
      }
      session.runner().release();
    }
    return watched(
        execution.run(screened, leavingOut(screen.exceptions(), screen.admitsByDefault())));
  }

  private void sort(boolean permittedRowsOnly) throws SQLException {
    Footprint.Sources sources = plan.footprint().sources(policy);
    boolean query = analysis.kind() == Kind.SELECT && plan.width() < Limits.COLUMNS - Limits.INPUTS;
    boolean copies = analysis.kind() == Kind.CREATE_TABLE_AS || analysis.kind() == Kind.INSERT;
    Map<Scan, Whose> open = new HashMap<>();
    for (Scan scan : analysis.scans()) {
      Whose whose = sources.whose().get(table(scan.index()));
      if (whose == null) {
        continue;
      }
      List<Long> pinned = whose.pinned(scan, parameters);
      boolean outermost = scan.place() == Scan.Place.OUTERMOST;
      boolean sifts =
          screen.isNeeded()
              ? (query || copies)
                  && scan.omissible()
                  && !scan.target()
                  && (pinned == null || pinned.size() > 1 || !whose.isProbedAlone(scan))
              : query
                  && (outermost || (analysis.oneList() && Inheritance.areFew(plan, pinned)))
                  && (pinned == null || !whose.isProbedAlone(scan))
                  && !permittedRowsOnly
                  && !session.runner().streams();
      if (sifts) {
        sifted.put(scan.index(), whose);
      }
      if (sifts && !screen.isNeeded() && pinned != null) {
        // That they have no rows tells of them too.
        known.merge(table(scan.index()), ofPinned(scan, whose), Subjects::join);
      }
      if (sifts && (!screen.isNeeded() || pinned == null || pinned.size() > 1)) {
        byRows.put(scan.index(), whose);
        if (!screen.isNeeded() && !outermost) {
          vouched.put(scan.index(), whose);
        } else if (query && scan.place() != Scan.Place.LOST) {
          shown.put(scan.index(), whose);
        }
        allPinned &= pinned != null;
        if (pinned != null) {
          for (long member : pinned) {
            listed.add(member);
            if (screen.admitsByDefault()) {
              listed.add(Members.unpadded(member));
            }
          }
          listed.stream().filter(member -> !screen.admits(member)).forEach(refused::add);
        }
      } else {
        open.put(scan, whose);
      }
    }
    if (screen.isNeeded() && (query || copies)) {
      open.forEach((scan, whose) -> findLeader(scan, whose, sources));
    }
    // Rows that matter only beside those of the same member go with them, even under a negation.
    for (int before = -1; before != byRows.size(); ) {
      before = byRows.size();
      open.forEach(
          (scan, whose) -> {
            if (!scan.target()
                && scan.ties().stream().anyMatch(tie -> isToTheSameMember(tie, whose))) {
              byRows.put(scan.index(), whose);
            }
          });
    }
    open.keySet().removeIf(scan -> byRows.containsKey(scan.index()));
    open.forEach(
        (scan, whose) -> known.merge(table(scan.index()), ofPinned(scan, whose), Subjects::join));
  }

  /** A marked row that cannot be left out takes its own member's other rows along, and no more. */
  private void findLeader(Scan scan, Whose whose, Footprint.Sources sources) {
    for (Scan.Tie tie : scan.omissible() || scan.target() ? List.<Scan.Tie>of() : scan.ties()) {
      Scan leader = tie.scan() < 0 ? null : analysis.scans().get(tie.scan());
      Whose leads = leader == null ? null : sources.whose().get(table(leader.index()));
      if (leader != null
          && leads != null
          && leader.omissible()
          && !leader.target()
          && tie.column().equals(whose.column())
          && tie.leader().equals(leads.column())) {
        sifted.put(leader.index(), leads);
        led.put(scan.index(), new ScreenedForm.Led(leader.index(), whose));
        return;
      }
    }
  }

  /** The scans that give the result no marked row unawares. */
  private Set<Integer> spared() {
    return Sets.union(sifted.keySet(), led.keySet());
  }

  private Subjects ofPinned(Scan scan, Whose whose) {
    return Whose.subjects(policy, whose.pinned(scan, parameters), Attribution.unnamed(plan, scan));
  }

  private boolean isToTheSameMember(Scan.Tie tie, Whose own) {
    Whose leader = byRows.get(tie.scan());
    return leader != null
        && tie.column().equals(own.column())
        && tie.leader().equals(leader.column());
  }

  private Table table(int scan) {
    return plan.footprint().inputs().get(scan).table();
  }

  private Attribution with(Subjects ofRows) {
    Map<Table, Subjects> all = new HashMap<>(known);
    byRows.keySet().forEach(scan -> all.merge(table(scan), ofRows, Subjects::join));
    return Attribution.of(plan, all, spared());
  }

  /** Such a result cannot leave out one who withdraws while it runs, and so ends. */
  private boolean mayHoldUnnamedMembers() {
    return analysis.kind() == Kind.SELECT && !byRows.entrySet().stream().allMatch(this::isNamed);
  }

  private boolean showsGroups() {
    return shown.keySet().stream()
        .map(scan -> analysis.scans().get(scan).place())
        .anyMatch(Scan.Place::isGrouped);
  }

  private boolean isNamed(Map.Entry<Integer, Whose> scan) {
    return shown.containsKey(scan.getKey())
        || analysis.scans().get(scan.getKey()).ties().stream()
            .anyMatch(
                tie -> shown.containsKey(tie.scan()) && isToTheSameMember(tie, scan.getValue()));
  }

  /** Whether the server can do without a long list, as the result shows whom it must leave out. */
  private boolean mayTryFirst() throws SQLException {
    Runner runner = session.runner();
    return analysis.kind() == Kind.SELECT
        && analysis.extensible()
        && !analysis.locking()
        && !analysis.mayUse("offset")
        && !(runner.streams()
            && (runner.maxRows > 0 || analysis.mayUse("limit") || analysis.mayUse("fetch")))
        && screen.exceptions().length > FEW;
  }

  private boolean findsRefused(Outcome outcome) throws SQLException {
    int before = refused.size();
    ResultSet rows = rows(outcome);
    RowMembers members = new RowMembers(rows, shown.size());
    while (rows.next()) {
      Objects.requireNonNull(members.ofRow()).stream()
          .filter(m -> !screen.admits(m))
          .map(m -> screen.admitsByDefault() ? Members.unpadded(m) : m)
          .forEach(refused::add);
    }
    rows.beforeFirst();
    return refused.size() > before;
  }

  private Outcome attributed(Outcome outcome) throws SQLException {
    ResultSet rows = rows(outcome);
    RowMembers members = new RowMembers(rows, shown.size() + vouched.size());
    Subjects all = Subjects.NOBODY;
    while (!all.equals(Subjects.MIXED) && rows.next()) {
      all = all.join(Whose.subjects(policy, members.ofRow(), Subjects.MIXED));
    }
    rows.beforeFirst();
    Objects.requireNonNull(outcome.rows()).clearance().attribute(with(all));
    return outcome;
  }

  private Outcome watched(Outcome outcome) throws SQLException {
    return shown.isEmpty()
        ? outcome
        : outcome.watching(new RowMembers(rows(outcome), shown.size()));
  }

  private static ResultSet rows(Outcome outcome) {
    return Objects.requireNonNull(outcome.rows()).physical();
  }

  /** Adds the places at which keys turn from admitted to left out, or back. */
  private Parameters leavingOut(long[] exceptions, boolean admitsOthers) {
    long[] turns = new long[2 * exceptions.length + 1];
    int size = 0;
    if (!admitsOthers) {
      turns[size++] = Long.MIN_VALUE;
    }
    for (long member : exceptions) {
      if (size > 0 && turns[size - 1] == member) {
        size--;
      } else {
        turns[size++] = member;
      }
      if (member != Long.MAX_VALUE) {
        turns[size++] = member + 1;
      }
    }
    return parameters.withOwn(analysis.parameterCount() + 1, Arrays.copyOf(turns, size));
  }
}
