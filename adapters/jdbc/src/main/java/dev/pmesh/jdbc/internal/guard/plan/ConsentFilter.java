package dev.pmesh.jdbc.internal.guard.plan;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.pmesh.enforcer.Target;
import dev.pmesh.jdbc.internal.store.Table;
import dev.pmesh.policy.Consent;
import dev.pmesh.policy.Members;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Screen;
import dev.pmesh.policy.Subjects;
import dev.pmesh.sql.Analysis;
import dev.pmesh.sql.Analysis.Kind;
import dev.pmesh.sql.KeyRange;
import dev.pmesh.sql.Limits;
import dev.pmesh.sql.Scan;
import java.lang.ref.WeakReference;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * What consent needs of a statement. For a reader that needs it, the rows of members who do not
 * give it are left out wherever that only takes rows away, and from all scans of a read that has no
 * other rows which could name them. For any other, the rows say whose they are. What neither can
 * attribute has unknown members, and so is blocked.
 */
public final class ConsentFilter {
  /** Looking more keys up would take longer than a statement should, whatever the list's length. */
  private static final long MOST_KEYS = 1 << 22;

  private final List<Entry> entries;
  private final Mode mode;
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

  /** Those of {@link #byRows} that are not just tied to another. */
  private final List<Scan> leaders = new ArrayList<>();

  /** Those of them that are not omissible. */
  private final Set<Integer> whole = new HashSet<>();

  public ConsentFilter(Steps steps, Screen screen, Mode mode) throws SQLException {
    this.plan = steps.plan();
    this.analysis = plan.analysis();
    this.entries = steps.entries();
    this.parameters = steps.values();
    this.policy = steps.policy();
    this.screen = screen;
    this.mode = mode;
    sort();
  }

  /** Tells whose rows a statement's readers, and the tables that it writes, are to get. */
  public static Screen screen(Policy policy, List<Target> readers) {
    return Screens.of(policy, readers).fitting();
  }

  /** Those of some readers under one version of the policy: for all, and for the enforced ones. */
  record Screens(Consent consent, List<Target> readers, Screen ofAll, Screen ofEnforced) {
    static Screens of(Policy policy, List<Target> readers) {
      Consent consent = policy.consent();
      Screen ofAll = consent.screen(readers.stream().map(r -> r.under(policy)).toList());
      return new Screens(consent, readers, ofAll, enforced(policy, readers));
    }

    /** Kept with a plan, as finding them took a seventh of the time to send a lookup. */
    static Screens of(Policy policy, List<Target> readers, Plan plan) {
      Screens known = plan.screens.get();
      if (known == null || known.consent != policy.consent() || !known.readers.equals(readers)) {
        known = of(policy, readers);
        plan.screens = new WeakReference<>(known);
      }
      return known;
    }

    /** While nobody would be left out, an observer has nothing to record. */
    Screen fitting() {
      return ofAll.admitsAll() ? ofAll : ofEnforced;
    }
  }

  /** One who only observes loses no row. */
  public static Screen enforced(Policy policy, List<Target> readers) {
    return policy
        .consent()
        .screen(readers.stream().map(r -> r.under(policy)).filter(to -> !to.observes()).toList());
  }

  /**
   * All members as a batch, which anybody's next choice ends. Null unless each of them consents.
   */
  private static @Nullable Subjects everybody(Screen screen) {
    if (!screen.admitsAll()) {
      return null;
    }
    // First, so that a withdrawal in between ends it.
    Subjects all = screen.isNeeded() ? screen.subjects().asBatch() : null;
    return screen.admitsAll() ? all : null;
  }

  /** The same, and null if it writes a table that takes only its rows' own members' data. */
  public @Nullable Subjects everybody() throws SQLException {
    Map<Table, Whose> listed = plan.footprint().sources(policy).whose();
    return plan.written().stream()
            .anyMatch(
                it ->
                    listed.containsKey(it.table())
                        && enforced(policy, List.of(it.store())).isNeeded())
        ? null
        : everybody(screen);
  }

  /** For a statement that is not filtered. While all consent, a query may read marked rows. */
  static Attribution unfiltered(Policy policy, Plan plan, List<Entry> entries, Mode mode)
      throws SQLException {
    Attribution pinned = Attribution.pinned(policy, plan, entries);
    Set<Table> listed = plan.footprint().sources(policy).whose().keySet();
    boolean reads = plan.analysis().kind() == Kind.SELECT && !listed.isEmpty();
    Subjects all = reads ? everybody(Screens.of(policy, mode.readers(), plan).fitting()) : null;
    return all == null ? pinned : pinned.withUnnamed(Maps.toMap(listed, table -> all));
  }

  /** For a statement of which no scan is among {@link #byRows}. */
  public Attribution pinned() throws SQLException {
    return sifted.isEmpty()
        ? unfiltered(policy, plan, entries, mode)
        : Attribution.of(plan, Attribution.pinned(policy, plan, entries).known(), spared());
  }

  /** For a run that leaves no row out, and takes all for those of some members. */
  public Attribution ofAllRows(Subjects members) throws SQLException {
    Set<Table> listed = plan.footprint().sources(policy).whose().keySet();
    Map<Table, Subjects> all = Maps.toMap(listed, table -> members);
    return Attribution.pinned(policy, plan, entries).withMembers(all).withUnnamed(all);
  }

  public boolean leavesRowsOut() {
    return screen.isNeeded() && !(sifted.isEmpty() && byRows.isEmpty());
  }

  public Map<Integer, Whose> byRows() {
    return byRows;
  }

  /** By scan, where marked rows are left out or take their members' rows along. */
  public Map<Integer, Whose> sieves() {
    Map<Integer, Whose> sieves = new TreeMap<>(sifted);
    led.forEach((scan, leader) -> sieves.put(scan, leader.whose()));
    return sieves;
  }

  /** How many members each row of the result names. */
  public int shown() {
    return shown.size() + vouched.size();
  }

  /**
   * A member whom the statement lists, for the scans that can only say whether they have a mark.
   */
  public long[] vouchedFor() {
    return vouched.entrySet().stream()
        .flatMap(
            it ->
                requireNonNull(it.getValue().pinned(analysis.scans().get(it.getKey()), parameters))
                    .stream())
        .limit(1)
        .mapToLong(member -> member)
        .toArray();
  }

  /**
   * The only members whose rows can matter, in order. Null unless it lists them, or spans so few.
   */
  public long @Nullable [] keys(long most) {
    LongStream.Builder all = LongStream.builder();
    for (Scan scan : leaders) {
      long[] keys =
          requireNonNull(byRows.get(scan.index()))
              .spanned(scan, parameters, Math.min(most, MOST_KEYS) / leaders.size());
      if (keys == null) {
        return null;
      }
      for (long key : keys) {
        all.add(key);
        if (screen.admitsByDefault() && Members.unpadded(key) != key) {
          all.add(Members.unpadded(key));
        }
      }
    }
    return all.build().sorted().distinct().toArray();
  }

  /** Null unless it is a query that could run again unnoticed, and may read a little more. */
  public @Nullable Census census() {
    return analysis.kind() == Kind.SELECT
            && !(analysis.locking() || analysis.advisory() || mode.standby() || mode.serializable())
            && plan.bare().parameters().size() < Limits.PARAMETERS / 4
        ? Census.of(plan, byRows, parameters)
        : null;
  }

  /** Whether the ways to write a number must be told apart. */
  public boolean isExact() {
    return byRows.isEmpty() || !screen.admitsByDefault();
  }

  public Plan form() {
    return form(Admitted.Kind.TURNS, null);
  }

  /** The statement as it is to run. If it has {@link #byRows}, it takes more parameters. */
  public Plan form(Admitted.Kind kind, @Nullable Census census) {
    Census counted = census == null ? Census.NONE : census;
    if (sifted.isEmpty() && byRows.isEmpty()) {
      return plan;
    }
    return plan.in(
        screen.isNeeded()
            ? new ScreenedForm(byRows, sifted, led, shown, vouched, isExact(), kind, counted)
            : new ScreenedForm(Map.of(), Map.of(), led, shown, vouched, true, kind, counted));
  }

  private void sort() throws SQLException {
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
                  && !mode.permittedRowsOnly()
                  && !mode.streams();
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
        leaders.add(scan);
      } else {
        open.put(scan, whose);
      }
    }
    if (screen.isNeeded() && (query || copies)) {
      open.forEach((scan, whose) -> findLeader(scan, whose, sources));
    }
    Map<Integer, Whose> others = new TreeMap<>();
    open.forEach((scan, whose) -> others.put(scan.index(), whose));
    // Rows that matter only beside those of the same member go with them, even under a negation.
    addTied(plan, others, byRows);
    if (screen.isNeeded() && (query || copies) && hasOnlyFilteredRows(sources)) {
      filterTheRest(others, sources);
    }
    open.keySet().removeIf(scan -> byRows.containsKey(scan.index()));
    open.forEach(
        (scan, whose) -> known.merge(table(scan.index()), ofPinned(scan, whose), Subjects::join));
  }

  /** Unless the statement could take a member's absence from one of them for a fact about her. */
  private void filterTheRest(Map<Integer, Whose> open, Footprint.Sources sources) {
    Map<Integer, Whose> all = new TreeMap<>(byRows);
    List<Scan> untied = new ArrayList<>();
    open.forEach(
        (index, whose) -> {
          Scan scan = analysis.scans().get(index);
          if (!scan.target() && !all.containsKey(index) && !listsMembers(scan, whose)) {
            all.put(index, whose);
            untied.add(scan);
            addTied(plan, open, all);
          }
        });
    if (Sets.difference(all.keySet(), byRows.keySet()).stream()
        .allMatch(scan -> matchesOnlyMembers(scan, sources))) {
      byRows.putAll(all);
      leaders.addAll(untied);
      untied.forEach(scan -> whole.add(scan.index()));
    }
  }

  /** Any other value may be her id, as in the row of one who likes her, and stay when she goes. */
  private boolean matchesOnlyMembers(int scan, Footprint.Sources sources) {
    return analysis.scans().get(scan).matches().stream()
        .filter(match -> namesMembers(scan, match.column(), sources))
        .allMatch(match -> namesMembers(match.scan(), match.leader(), sources));
  }

  private boolean namesMembers(int scan, String column, Footprint.Sources sources) {
    Whose whose =
        scan < 0 || analysis.scans().get(scan).target() ? null : sources.whose().get(table(scan));
    return whose != null && whose.column().equals(column);
  }

  private static boolean listsMembers(Scan scan, Whose whose) {
    KeyRange limit = scan.limits().get(whose.column());
    return limit != null && !(limit.bounds().get(0).values() instanceof KeyRange.Between);
  }

  /**
   * Whether no row could name one who is left out, but those that are left out with her. The result
   * is then that of a database which never had her, whatever it negates or sums up.
   */
  private boolean hasOnlyFilteredRows(Footprint.Sources sources) {
    for (Scan scan : analysis.scans()) {
      Table table = table(scan.index());
      boolean written = plan.written().stream().anyMatch(it -> it.table().equals(table));
      if (!scan.target()
          && (written
              || !(sources.whose().containsKey(table) || sources.impersonal().contains(table)))) {
        return false;
      }
    }
    return !analysis.locking() && !analysis.listsRows();
  }

  /** Adds those of some scans that are tied to the same member as one of others, in any steps. */
  static void addTied(Plan plan, Map<Integer, Whose> some, Map<Integer, Whose> others) {
    for (int before = -1; before != others.size(); ) {
      before = others.size();
      some.forEach(
          (index, whose) -> {
            Scan scan = plan.analysis().scans().get(index);
            if (!scan.target()
                && scan.ties().stream().anyMatch(tie -> isToTheSameMember(tie, whose, others))) {
              others.put(index, whose);
            }
          });
    }
  }

  /** Whether leaving out rows of a scan could add to the result, or change its other rows. */
  public boolean readsWhole(int scan) {
    return whole.contains(scan);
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

  private static boolean isToTheSameMember(Scan.Tie tie, Whose own, Map<Integer, Whose> leaders) {
    Whose leader = leaders.get(tie.scan());
    return leader != null
        && tie.column().equals(own.column())
        && tie.leader().equals(leader.column());
  }

  private Table table(int scan) {
    return plan.footprint().inputs().get(scan).table();
  }

  /** With some members for the scans that only their rows can attribute. */
  public Attribution with(Subjects ofRows) {
    Map<Table, Subjects> all = new HashMap<>(known);
    byRows.keySet().forEach(scan -> all.merge(table(scan), ofRows, Subjects::join));
    return Attribution.of(plan, all, spared());
  }

  /** Such a result cannot leave out one who withdraws while it runs, and so ends. */
  public boolean mayHoldUnnamedMembers() {
    return analysis.kind() == Kind.SELECT && !byRows.entrySet().stream().allMatch(this::isNamed);
  }

  /** So may one whose groups show values, as opposed to totals. */
  public boolean mayEndAtAnyWithdrawal() {
    return mayHoldUnnamedMembers()
        || shown.keySet().stream()
            .anyMatch(scan -> analysis.scans().get(scan).place() == Scan.Place.GROUPED);
  }

  public boolean showsGroups() {
    return shown.keySet().stream()
        .map(scan -> analysis.scans().get(scan).place())
        .anyMatch(Scan.Place::isGrouped);
  }

  private boolean isNamed(Map.Entry<Integer, Whose> scan) {
    return shown.containsKey(scan.getKey())
        || analysis.scans().get(scan.getKey()).ties().stream()
            .anyMatch(tie -> isToTheSameMember(tie, scan.getValue(), shown));
  }

  /** Whether the server can do without a long list, as the result shows whom it must leave out. */
  public boolean mayTryFirst(int maxRows) {
    return analysis.extensible()
        && !analysis.locking()
        && !analysis.mayUse("offset")
        && !(mode.streams()
            && (maxRows > 0 || analysis.mayUse("limit") || analysis.mayUse("fetch")));
  }
}
