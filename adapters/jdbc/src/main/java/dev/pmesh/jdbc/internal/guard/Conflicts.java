package dev.pmesh.jdbc.internal.guard;

import com.google.common.base.Ascii;
import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.jdbc.StoredLabel;
import dev.pmesh.jdbc.internal.guard.check.Clearance;
import dev.pmesh.jdbc.internal.guard.check.Origins;
import dev.pmesh.jdbc.internal.guard.plan.Attribution;
import dev.pmesh.jdbc.internal.guard.plan.Footprint;
import dev.pmesh.jdbc.internal.guard.plan.Input;
import dev.pmesh.jdbc.internal.guard.plan.Parameters;
import dev.pmesh.jdbc.internal.guard.plan.Plan;
import dev.pmesh.jdbc.internal.guard.plan.RowLabels;
import dev.pmesh.jdbc.internal.guard.plan.Stop;
import dev.pmesh.jdbc.internal.guard.plan.Tombstones;
import dev.pmesh.jdbc.internal.guard.plan.Whose;
import dev.pmesh.jdbc.internal.guard.plan.WritePlan;
import dev.pmesh.jdbc.internal.guard.plan.WrittenKeys;
import dev.pmesh.jdbc.internal.store.Access;
import dev.pmesh.jdbc.internal.store.LockLabels;
import dev.pmesh.jdbc.internal.store.Queries.RowMapper;
import dev.pmesh.jdbc.internal.store.Table;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Labels deadlocks, failures to serialize and locks that are not free. Each tells of all that its
 * transaction has read, and of what others have written, locked or read there.
 */
final class Conflicts {
  private final Session session;
  private final Map<Table, Set<String>> columns = new HashMap<>();
  private final Set<Table> views = new HashSet<>();
  private final Set<Table> locked = new HashSet<>();

  /** The tables in which rows got keys on a snapshot that may be old. */
  private final Set<Table> keyed = new HashSet<>();

  private boolean advisory;
  private boolean serializableByDefault;
  private boolean begunSerializable;
  private boolean repeatableByDefault;
  private boolean begunRepeatable;

  Conflicts(Session session) {
    this.session = session;
  }

  void setDefaultIsolation(int level) {
    serializableByDefault = level == Connection.TRANSACTION_SERIALIZABLE;
    repeatableByDefault = level == Connection.TRANSACTION_REPEATABLE_READ;
  }

  /** Call with the text of each statement that controls a transaction. */
  void noteControl(String statement) {
    begunSerializable |= Ascii.toLowerCase(statement).contains("serializable");
    begunRepeatable |= Ascii.toLowerCase(statement).contains("repeatable");
  }

  /** Call once a transaction is over. */
  void forget() {
    begunSerializable = false;
    begunRepeatable = false;
    advisory = false;
    keyed.clear();
    if (!columns.isEmpty() || !views.isEmpty()) {
      columns.clear();
      views.clear();
      locked.clear();
    }
  }

  /** Call before a statement that may be one of several, or may have an old snapshot. */
  void track(Plans plans, Plan plan) throws SQLException {
    if (!session.transaction().isAbsent()) {
      remember(plan);
    }
    if (hasOneSnapshot()
        && plan instanceof WritePlan write
        && !write.table().relation().primaryKey().isEmpty()
        && (write.inserts() || write.write().changesKey())) {
      keyed.add(write.table());
    }
    labelHeldLocks(plans, plan);
  }

  /**
   * Call before each statement, and before its result is handed over. How long the transaction
   * keeps its locks, and for what else it waits meanwhile, can depend on all that it has read
   * since.
   */
  void labelHeldLocks(Plans plans, Plan plan) throws SQLException {
    Set<Table> held = isSerializable() ? columns.keySet() : locked;
    if ((advisory || !held.isEmpty())
        && !session.isOnStandby()
        && !session.transaction().isUntouched()) {
      Label label = session.readers().gate().zone().label().anonymous();
      // A conflict carries the high-water label too, which a write raises to all that it reads.
      Table written = plan instanceof WritePlan write ? write.table() : null;
      raise(
          plans,
          held.stream().filter(t -> t != written && !t.highWater().covers(label)).toList(),
          label);
      raiseIds(plans, advisory ? List.of(LockLabels.ADVISORY) : List.of(), label);
    }
  }

  /**
   * Call before a commit. It stops a transaction whose rows took {@link FreeKeys} that have a label
   * which its snapshot does not show.
   */
  void requireFreeKeysUnchanged() throws SQLException {
    Transaction transaction = session.transaction();
    for (Table table : keyed) {
      Access own = session.own().within(session.runner().timeoutSeconds);
      if (own.run("SELECT 1 WHERE pmesh.never_deleted(pmesh.shared_bit(?))", table.id())
          .isEmpty()) {
        String keys = transaction.isCallers() ? transaction.decision().keysOf(table) : null;
        Map<Long, Label> seen = ofFreeKeys(own, table, keys);
        Label everywhere = seen.getOrDefault(Tombstones.EVERY_SLOT, Label.PUBLIC);
        for (Map.Entry<Long, Label> now : ofFreeKeys(session.beside(), table, keys).entrySet()) {
          if (!everywhere
              .join(seen.getOrDefault(now.getKey(), Label.PUBLIC))
              .covers(now.getValue())) {
            throw Stop.INPUT_ROSE.exception();
          }
        }
      }
    }
  }

  /** By slot, for some keys or else for all. */
  private static Map<Long, Label> ofFreeKeys(Access access, Table table, @Nullable String keys)
      throws SQLException {
    Map<Long, Label> labels = new HashMap<>();
    RowMapper<Map.Entry<Long, Label>> read =
        row -> Map.entry(row.getLong(1), StoredLabel.parse(row.getString(2)).label());
    (keys == null
            ? access.list(new Tombstones(table).shared(), read)
            : access.list(new WrittenKeys(table).sharedTombstones().text(), read, keys))
        .forEach(found -> labels.merge(found.getKey(), found.getValue(), Label::join));
    return labels;
  }

  boolean hasOneSnapshot() {
    return isSerializable() || repeatableByDefault || begunRepeatable;
  }

  boolean isSerializable() {
    return serializableByDefault || begunSerializable;
  }

  /**
   * Checks a conflict's label, and joins it into the zone.
   *
   * @param plan null for a conflict at commit
   */
  void deliver(Plans plans, @Nullable Plan plan) throws SQLException {
    if (plan != null) {
      remember(plan);
    }
    Gate gate = session.readers().gate();
    List<Input> inputs = new ArrayList<>();
    columns.forEach(
        (table, read) ->
            inputs.add(
                new Input(table, gate.target(table.qualifiedName()).asStore(), read, null, true)));
    Footprint footprint = new Footprint(inputs, List.copyOf(views), plans.schema());
    Access access = session.beside();
    RowLabels rows = new RowLabels(footprint).addList(access.run(footprint.probe().text()).get(0));
    // It quotes no row, and so is no member's.
    Clearance clearance =
        new Clearance(session.readers().about(Attribution.NOBODY), footprint, rows);
    Label others =
        whole(
            plans.locks().read(access, access, gate.policy(), columns.keySet(), locked, advisory));
    // Not checked against the tables, which do not hold what those who lock them know.
    Zone zone = gate.zone();
    Label label = clearance.check(zone).join(others);
    session.readers().require(label, footprint.origin(), clearance.parts());
    session.readers().targets().forEach(to -> Origins.of(gate, footprint).countWhole(to, label));
    clearance.deliver();
    zone.join(label, footprint.origin());
  }

  /**
   * The label of the locks that a statement sees by SKIP LOCKED, or by trying an advisory one. That
   * tells what a conflict would. Others raise these before they lock, so an old snapshot does not
   * do.
   */
  Label seen(Plans plans, Plan plan) throws SQLException {
    Access access = hasOneSnapshot() || session.isOnStandby() ? session.beside() : session.own();
    List<Table> tables =
        plan.analysis().locking()
            ? plan.footprint().inputs().stream().map(Input::table).distinct().toList()
            : List.of();
    Policy policy = session.readers().gate().policy();
    boolean tries = plan.analysis().advisory();
    StoredLabel all = plans.locks().read(access, session.access(), policy, tables, tables, tries);
    int[] ids = tables.stream().mapToInt(Table::id).toArray();
    for (String stored :
        access.run("SELECT high_water FROM pmesh.tables WHERE id = ANY (?::int[])", (Object) ids)) {
      all = all.join(StoredLabel.parse(stored));
    }
    return whole(all);
  }

  private Label whole(StoredLabel ofLocks) throws SQLException {
    if (ofLocks.damaged()) {
      throw new SQLException("the label of a lock is damaged", "XX001");
    }
    return Whose.nobodys(session.readers().gate().policy(), ofLocks.label());
  }

  private void remember(Plan plan) {
    advisory |= plan.analysis().advisory();
    for (Input input : plan.reach().inputs()) {
      columns.computeIfAbsent(input.table(), table -> new HashSet<>()).addAll(input.columns());
      if (plan.analysis().locking()) {
        locked.add(input.table());
      }
    }
    views.addAll(plan.footprint().views());
    for (Input write : plan.written()) {
      columns.computeIfAbsent(write.table(), table -> new HashSet<>());
      locked.add(write.table());
    }
  }

  /** Which rows a statement locks depends on its zone, and on all that it reads. */
  void labelLocks(Plans plans, Plan plan, Parameters parameters, Label sources)
      throws SQLException {
    Footprint footprint = plan.footprint();
    List<Table> tables = footprint.inputs().stream().map(Input::table).distinct().toList();
    Label label = session.readers().gate().zone().label().join(sources);
    // One table's own rows are under its high-water label, which a conflict carries anyway.
    if (tables.size() > (plan.analysis().advisory() ? 0 : 1)) {
      RowLabels rows = session.probe(footprint, parameters);
      for (int i = 0; i < footprint.inputs().size(); i++) {
        label = label.join(rows.get(i).label());
      }
    }
    raise(plans, tables, label);
    link(plans, tables, plan.analysis().advisory());
    raiseIds(plans, plan.analysis().advisory() ? List.of(LockLabels.ADVISORY) : List.of(), label);
  }

  /** Raises the lock labels of some tables. Views have none. */
  void raise(Plans plans, List<Table> tables, Label label) throws SQLException {
    raiseIds(plans, tables.stream().map(Table::id).filter(id -> id > 0).toList(), label);
  }

  /** Call before a statement locks rows in some tables by what it reads in the others. */
  void link(Plans plans, List<Table> tables, boolean withAdvisory) throws SQLException {
    SortedSet<Integer> inputs =
        new TreeSet<>(tables.stream().map(Table::id).filter(id -> id > 0).toList());
    SortedSet<Integer> lockable = new TreeSet<>(inputs);
    if (withAdvisory) {
      lockable.add(LockLabels.ADVISORY);
    }
    List<List<Integer>> due = plans.locks().unlinked(lockable, inputs);
    if (!due.isEmpty()) {
      plans.locks().link(session.beside(), due);
    }
  }

  private void raiseIds(Plans plans, List<Integer> ids, Label lockers) throws SQLException {
    Label label = lockers.withoutSubjects();
    List<Integer> below = ids.isEmpty() ? ids : plans.locks().below(ids, label);
    if (!below.isEmpty()) {
      plans.locks().raise(session.beside(), session.database(), below, label);
    }
  }
}
