package dev.pmesh.jdbc.internal.guard;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.Target;
import dev.pmesh.jdbc.StoredLabel;
import dev.pmesh.jdbc.internal.guard.check.Clearance;
import dev.pmesh.jdbc.internal.guard.check.GivenValues;
import dev.pmesh.jdbc.internal.guard.check.Origins;
import dev.pmesh.jdbc.internal.guard.check.Readers;
import dev.pmesh.jdbc.internal.guard.check.TableChecks;
import dev.pmesh.jdbc.internal.guard.plan.CopyRecords;
import dev.pmesh.jdbc.internal.guard.plan.Entry;
import dev.pmesh.jdbc.internal.guard.plan.ErasedMembers;
import dev.pmesh.jdbc.internal.guard.plan.Footprint;
import dev.pmesh.jdbc.internal.guard.plan.IndirectWrites;
import dev.pmesh.jdbc.internal.guard.plan.Inheritance;
import dev.pmesh.jdbc.internal.guard.plan.Input;
import dev.pmesh.jdbc.internal.guard.plan.Plan;
import dev.pmesh.jdbc.internal.guard.plan.RowLabels;
import dev.pmesh.jdbc.internal.guard.plan.Step;
import dev.pmesh.jdbc.internal.guard.plan.Step.Alone;
import dev.pmesh.jdbc.internal.guard.plan.Step.Phase;
import dev.pmesh.jdbc.internal.guard.plan.Steps;
import dev.pmesh.jdbc.internal.guard.plan.Stop;
import dev.pmesh.jdbc.internal.guard.plan.Strangers;
import dev.pmesh.jdbc.internal.guard.plan.WritePlan;
import dev.pmesh.jdbc.internal.store.Copies;
import dev.pmesh.jdbc.internal.store.Database;
import dev.pmesh.jdbc.internal.store.Table;
import dev.pmesh.policy.Choices;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Subjects;
import dev.pmesh.protocol.audit.AuditEvent;
import dev.pmesh.sql.Change;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Performs the {@link Steps} of one statement or batch. Each duty has its one implementation here,
 * whichever driver sends the SQL. A step asks for the {@link #session} only if it has to wait or to
 * record a block, so a driver with no connection of its own gets as far as needs neither.
 */
final class Run {
  private static final String LOCKS = "the locks of others";

  /** Nothing has changed or been delivered, and the statement must run on a guarded connection. */
  static final class NeedsSession extends RuntimeException {
    NeedsSession() {
      super(null, null, false, false);
    }
  }

  private final @Nullable Session session;
  private final Plans plans;
  private final Database database;
  private final Readers readers;
  private final Gate gate;
  private final GivenValues given;
  private final Steps steps;
  private Plan plan;

  private RowLabels before;
  private Set<Integer> inherited = Set.of();
  private @Nullable Label uncounted;
  private @Nullable Clearance copied;
  private @Nullable IndirectLabels indirect;
  private Label freeKeys = Label.PUBLIC;
  private String guardMode = "";

  /** The label to write, the same with the mark if an entry needs that, and whether all do. */
  private Label label = Label.PUBLIC;

  private Label marked = Label.PUBLIC;
  private boolean marksAll;

  /** If the entries have senders' categories of their own, the label to write for each of those. */
  private Map<Label, Label> bySender = Map.of();

  /** What every entry's label has. */
  private Label least = Label.PUBLIC;

  /** The last answer, what each of its rows holds at least, and the check of its result. */
  private Answer answer;

  private Label held = Label.PUBLIC;
  private @Nullable Clearance clearance;

  Run(
      @Nullable Session session,
      Plans plans,
      Database database,
      Readers readers,
      GivenValues given,
      Steps steps) {
    this.session = session;
    this.plans = plans;
    this.database = database;
    this.readers = readers;
    this.gate = readers.gate();
    this.given = given;
    this.steps = steps;
    this.plan = steps.plan();
    this.before = new RowLabels(plan.footprint());
    this.answer = new Answer(null, -1, before);
  }

  Steps steps() {
    return steps;
  }

  /** The planned one, or the form of it that the labels of its inputs call for. */
  WritePlan write() {
    return (WritePlan) plan;
  }

  /** The first two of the guard's parameters: an entry's label, and the member whom it spares. */
  Object[] own(Entry entry) {
    Strangers strangers = entry.strangers();
    Label own = marksAll || strangers.all() ? marked : label;
    if (entry.categories() != null) {
      own = requireNonNull(bySender.get(entry.categories())).about(own.subjects());
    }
    return new Object[] {StoredLabel.text(own), strangers.some() ? strangers.spared() : null};
  }

  void perform(Phase phase) throws SQLException {
    for (Step step : steps.duties()) {
      if (step.phase == phase) {
        perform(step);
      }
    }
  }

  /** Performs the steps that an answer calls for. */
  void judge(Answer next) throws SQLException {
    judge(next, false);
  }

  private void judge(Answer next, boolean committed) throws SQLException {
    answer = next;
    held = steps.entries().size() == 1 ? marked : least;
    for (Step step : steps.duties()) {
      if (step.phase == Phase.ANSWER && (!committed || step.alone == Alone.AFTERWARDS)) {
        perform(step);
      }
    }
  }

  /** The last answer, as the caller may have it. */
  Outcome outcome() {
    ResultSet rows = answer.rows();
    return rows == null || clearance == null
        ? Outcome.count(answer.count())
        : Outcome.of(plan, rows, clearance, answer.count());
  }

  /** Call after the steps before a write. Null if it must run in a transaction after all. */
  @Nullable SelfCommit beginSelfCommit() throws SQLException {
    if (session != null || !database.clock().hasSample()) {
      session().serverClock();
    }
    return SelfCommit.begin(gate, database, write(), marked, steps.policy());
  }

  /** Call once such a write has committed rows. */
  void committed(SelfCommit commit, Answer rows, @Nullable String position) throws SQLException {
    commit.committed(
        bySender.isEmpty() ? marked : least, rows.written(), position, () -> judge(rows, true));
  }

  /** Call once it has met no row, with a probe's labels, unless it then has to give way. */
  void committedNothing(Answer none) throws SQLException {
    judge(none, true);
  }

  private void perform(Step step) throws SQLException {
    switch (step) {
      case CHECK_TYPES -> {
        for (Entry entry : steps.entries()) {
          session().requireListedTypes(plans, entry.values());
        }
      }
      case PARSE_ANEW -> session().runner().unprepared = true;
      case AWAIT_SWEEP -> session().requireSwept(plan.footprint());
      case BLOCK_ERASED -> blockErased();
      case GAIN_LOCK_LABELS -> readers.gain(conflicts().seen(plans, plan), LOCKS);
      case GAIN_SOURCES -> gate.zone().join(checkSources(), plan.footprint().origin());
      case AWAIT_REPLAY -> session().awaitReplay(plans);
      case TRACK_USE -> conflicts().track(plans, plan);
      case LABEL_LOCKS -> conflicts().labelLocks(plans, plan, steps.values(), checkSources());
      case NOTE_GIVEN -> noteGiven();
      case PROBE_INPUTS -> before = session().probe(probed(), steps.values());
      case CHECK_TABLE -> checkTable(write().isRowLocal() ? Label.PUBLIC : readLabel(before));
      case CHECK_SOURCES -> checkSources();
      case EXPECT_INDIRECT -> indirect = new IndirectLabels(session(), plans, steps, before);
      case RAISE_HIGH_WATER -> raiseHighWater();
      case COUNT_FLOWS, COUNT_FLOWS_LATE -> countFlows();
      case MARK_ROWS -> markRows();
      case LABEL_CHOICE -> leftovers().labelChoice(label);
      case EXPECT_FREE_KEYS -> freeKeys = leftovers().expectKeys(before, steps.values(), freeKeys);
      case WATCH_INDIRECT -> requireNonNull(indirect).watch();
      case WATCH_MEMBERS -> watchMembers();
      case NOTE_WRITE -> transaction().wrote(write().whole(), marked);
      case CATCH_UP -> catchUp();
      case READ_TARGET -> readTarget();
      case DELIVER -> deliver();
      case HOLD_ROWS -> holdRows();
      case LABEL_LEFTOVERS -> labelLeftovers();
      case CONFIRM_NO_CHANGE -> transaction().ending().confirmAtCommitIf(answer.count() == 0);
      case KEEP_KEYS -> transaction().decision().wrote(gate, write().whole(), held, answer.keys());
      case LABEL_HELD_LOCKS -> conflicts().labelHeldLocks(plans, plan);
      case CHECK_MEMBERS -> checkMembers();
      case LABEL_INDIRECT -> requireNonNull(indirect).label();
      case RECORD_COPIES -> recordCopies();
      case AWAIT_PRIMARY -> session().awaitPrimary(plans);
      case LABEL_SEEN_LOCKS -> labelSeenLocks();
      case RECHECK_ERASED -> recheckErased();
    }
  }

  /** Gives the least label that the result can have. */
  @CanIgnoreReturnValue
  private Label checkSources() throws SQLException {
    Policy policy = gate.policy();
    Footprint footprint = plan.footprint();
    Label least = footprint.sources(policy).all();
    if (!readers.allow(policy, least)) {
      plans.requireFresh(session().access(), footprint.relations());
      new Clearance(readers, footprint, new RowLabels(footprint)).check(gate.zone());
    }
    return least;
  }

  private void noteGiven() throws SQLException {
    Policy policy = gate.policy();
    if (plan instanceof WritePlan write) {
      for (Entry entry : steps.entries()) {
        given.note(readers, write.table(), write.sources().ofValues(policy, entry.values()));
      }
      return;
    }
    for (Change change : plan.analysis().changes()) {
      for (Input whole : plan.written()) {
        Table table = whole.table();
        if (table.relation().equals(change.table()) && !change.columns().isEmpty()) {
          Label ofColumns = table.source(policy, change.columns());
          transaction().holdings().add(gate, whole, Label.PUBLIC, ofColumns);
          given.note(readers, table, ofColumns.join(table.source(policy).orElse(Label.PUBLIC)));
        }
      }
    }
  }

  /** The statement's own inputs come first among those of its effects. */
  private Footprint probed() {
    IndirectWrites effects = plan.indirect();
    return effects == null ? plan.footprint() : effects.footprint();
  }

  /** New rows take the label of those that they are derived from, as these are now. */
  private Label readLabel(RowLabels inputs) throws SQLException {
    copied = new Clearance(readers, plan.footprint(), inputs);
    return copied.check(gate.zone());
  }

  private void checkTable(Label read) throws SQLException {
    TableChecks table = checks();
    Label sent = gate.zone().label();
    uncounted = sent;
    if (steps.entries().get(0).categories() != null) {
      labelBySender(sent);
    }
    if (!table.maySend(sent)) {
      session();
      sent = table.send();
      uncounted = null;
    }
    Policy policy = gate.policy();
    label = write().labelFrom(policy, sent.join(read));
    marked = label;
    least = bySender.isEmpty() ? label : write().labelFrom(policy, Label.PUBLIC);
    Label whole = write().held(policy, label);
    if (!table.mayHold(policy, whole)) {
      Footprint footprint = plan.footprint();
      plans.requireFresh(session().access(), footprint.relations());
      String origin = footprint.inputs().isEmpty() ? gate.self().name() : footprint.origin();
      List<AuditEvent.Entry> parts = new ArrayList<>(gate.zone().trail());
      parts.add(new AuditEvent.Entry(origin, label));
      parts.add(new AuditEvent.Entry(write().table().name(), whole));
      table.requireHeld(whole, origin, parts);
    }
  }

  /**
   * The checks go by the label of all senders together. If that is forbidden each one's may not be,
   * so no block is recorded.
   */
  private void labelBySender(Label sent) throws SQLException {
    Policy policy = gate.policy();
    bySender = new HashMap<>();
    for (Entry entry : steps.entries()) {
      Label own = requireNonNull(entry.categories());
      if (!bySender.containsKey(own)) {
        bySender.put(own, write().labelFrom(policy, own));
      }
    }
    if (!Label.joinAll(List.copyOf(bySender.keySet())).covers(sent.apartFromConsent())
        || !checks().maySend(sent)
        || !checks().mayHold(policy, write().held(policy, write().labelFrom(policy, sent)))) {
      throw Facade.unsupported("this write, for senders of different categories at once");
    }
  }

  private void raiseHighWater() throws SQLException {
    if (!database.tryNoteWrite()) {
      session().database().noteWrite();
    }
    if (!isAdmitted(label)) {
      tableLabels().raiseHighWater(label);
    }
  }

  /** Whether {@link TableLabels#raiseHighWater} would have nothing to do. */
  private boolean isAdmitted(Label row) {
    Input whole = write().whole();
    return whole.table().highWater().covers(row.anonymous())
        && whole.suitsOpenSink(gate.policy(), row);
  }

  private void countFlows() {
    Target store = write().whole().store();
    Origins origins = Origins.of(gate, plan.footprint());
    if (!bySender.isEmpty()) {
      bySender.forEach(
          (sent, written) -> countFlows(origins, store, sent.about(label.subjects()), written));
    } else {
      countFlows(origins, store, uncounted, label);
    }
  }

  private void countFlows(Origins origins, Target store, @Nullable Label sent, Label written) {
    if (sent != null) {
      origins.countSent(store, sent);
    }
    if (copied != null) {
      copied.countInto(store);
    } else if (write().target() >= 0) {
      // A row's new values may still come from its other columns.
      origins.count(write().target(), store, written);
    }
  }

  private void markRows() throws SQLException {
    boolean any = steps.entries().stream().anyMatch(entry -> entry.strangers().all());
    if (!any && haveStrangers(before)) {
      Inheritance form = Inheritance.of(gate.policy(), write(), steps.values());
      inherited = form.scans().keySet();
      marksAll = haveStrangers(before);
      plan = marksAll ? plan : plan.in(form);
    }
    if (any || marksAll) {
      Label allowed = checks().tryMarked(label);
      marked = allowed != null && isAdmitted(allowed) ? allowed : tableLabels().mark(label);
    }
  }

  private boolean haveStrangers(RowLabels inputs) throws SQLException {
    return Strangers.areAmong(gate.policy(), plan, inputs, readers.attribution(), inherited);
  }

  /** Gives the error to throw. The server may have met the table's first row to mark. */
  SQLException afterFailure(SQLException error) throws SQLException {
    if (!Strangers.FIRST_MET.equals(error.getSQLState()) || !(plan instanceof WritePlan)) {
      return error;
    }
    var unused = tableLabels().mark(Label.PUBLIC);
    return Stop.INPUT_ROSE.exception();
  }

  private void catchUp() throws SQLException {
    Label read = write().isRowLocal() ? held : readLabel(answer.inputs());
    if (!held.subjects().equals(Subjects.STRANGERS) && haveStrangers(answer.inputs())) {
      throw Stop.INPUT_ROSE.exception();
    } else if (held.covers(read)) {
      return;
    } else if (!steps.form().hasKeys() || !write().canCatchUp() || answer.keys() == null) {
      write().noteRisingInputs();
      throw Stop.INPUT_ROSE.exception();
    }
    checkTable(held.join(read));
    for (Step again :
        List.of(Step.RAISE_HIGH_WATER, Step.COUNT_FLOWS, Step.LABEL_CHOICE, Step.NOTE_WRITE)) {
      if (steps.duties().contains(again)) {
        perform(again);
      }
    }
    held = label;
    if (!Rechecks.raise(session().runner(), write().table(), label, "[" + answer.keys() + "]")) {
      throw Stop.INPUT_ROSE.exception();
    }
  }

  private void readTarget() throws SQLException {
    WritePlan write = write();
    RowLabels inputs = answer.inputs();
    for (String row : write.target() < 0 ? List.<String>of() : answer.written()) {
      inputs.add(write.target(), StoredLabel.parse(row));
      write.table().covered(StoredLabel.parse(row).label());
    }
    for (Entry entry : answer.missed()) {
      inputs.addList(session().runner().probe(plan.footprint(), entry.values()));
    }
    if (write.isSelfLabelled() && steps.entries().size() == 1 && answer.count() <= 1) {
      held = held.join(inputs.get(write.target()).label());
    }
  }

  private void deliver() throws SQLException {
    clearance = new Clearance(readers, plan.footprint(), answer.inputs());
    // A write that has committed cannot be handed on, so its block is recorded in any case.
    if (session == null && !plan.writes() && !clearance.wouldDeliver()) {
      throw new NeedsSession();
    }
    clearance.deliver();
  }

  private void holdRows() throws SQLException {
    WritePlan write = write();
    Label ofColumns = write.sources().ofColumns(gate.policy());
    if (write.isSelfLabelled() || write.target() < 0) {
      // Each has taken in its key's tombstone.
      for (String text : answer.written()) {
        Label row = StoredLabel.parse(text).label();
        write.table().covered(row);
        transaction().holdings().add(gate, write.whole(), held.join(row), ofColumns);
      }
    } else if (answer.count() > 0) {
      Label rows = answer.inputs().get(write.target()).label();
      transaction().holdings().add(gate, write.whole(), held.join(rows), ofColumns);
    }
  }

  private void labelLeftovers() throws SQLException {
    for (Entry entry : write().isSelfLabelled() ? answer.missed() : steps.entries()) {
      freeKeys = leftovers().expectKeys(answer.inputs(), entry.values(), freeKeys);
      leftovers().label(answer.inputs(), entry.values(), held);
    }
  }

  private void labelSeenLocks() throws SQLException {
    Label seen = conflicts().seen(plans, plan);
    if (plan.writes() && !gate.zone().label().covers(seen)) {
      throw Stop.INPUT_ROSE.exception();
    }
    readers.gain(seen, LOCKS);
    for (Input whole : plan.written()) {
      TableLabels table = new TableLabels(session(), plans, whole);
      table.admit(seen);
      table.leftAnyRow(seen, seen);
    }
  }

  private void recordCopies() throws SQLException {
    for (CopyRecords.Due due : CopyRecords.due(steps.plan(), steps.policy())) {
      if (Copies.note(session().own(), due.table().relation(), due.kind(), due.links())) {
        CopyRecords.noteCommitted(steps.plan(), due);
      }
    }
  }

  private void blockErased() throws SQLException {
    if (ErasedMembers.areNamed(gate.policy(), plan, steps.entries())) {
      session();
      throw checks().reject(ErasedMembers.RULE);
    }
  }

  private void recheckErased() throws SQLException {
    Policy now = gate.policy();
    Choices planned = steps.policy().choices();
    if (!now.choices().hasSameErasures(planned)) {
      blockErased();
      if (!planned.hasErasures() && !ErasedMembers.unnamed(now, plan, steps.entries()).isEmpty()) {
        // Nothing has listed whose rows it wrote.
        throw Stop.INPUT_ROSE.exception();
      }
    }
  }

  private void watchMembers() throws SQLException {
    long[] oids = unnamed().stream().mapToLong(input -> input.table().oid()).toArray();
    guardMode = session().own().run(ErasedMembers.WATCH, (Object) oids).get(0);
  }

  private void checkMembers() throws SQLException {
    List<String> met = session().own().run(ErasedMembers.MET, guardMode);
    if (met.stream().anyMatch(gate.policy().consent()::isErased)) {
      throw new TableChecks(gate, unnamed().get(0).store()).reject(ErasedMembers.RULE);
    }
  }

  private List<Input> unnamed() throws SQLException {
    return ErasedMembers.unnamed(steps.policy(), plan, steps.entries());
  }

  @CanIgnoreReturnValue
  Session session() {
    if (session == null) {
      throw new NeedsSession();
    }
    return session;
  }

  private Transaction transaction() {
    return session().transaction();
  }

  private Conflicts conflicts() {
    return transaction().conflicts();
  }

  private TableChecks checks() {
    return new TableChecks(gate, write().whole().store());
  }

  private TableLabels tableLabels() {
    return new TableLabels(session(), plans, write().whole());
  }

  private LeftoverLabels leftovers() {
    return new LeftoverLabels(session(), plans, write());
  }
}
