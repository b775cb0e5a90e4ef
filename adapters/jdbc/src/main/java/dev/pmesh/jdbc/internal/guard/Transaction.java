package dev.pmesh.jdbc.internal.guard;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pmesh.enforcer.Target;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.jdbc.StoredLabel;
import dev.pmesh.jdbc.internal.guard.check.Holdings;
import dev.pmesh.jdbc.internal.guard.plan.Footprint;
import dev.pmesh.jdbc.internal.guard.plan.Input;
import dev.pmesh.jdbc.internal.guard.plan.Plan;
import dev.pmesh.jdbc.internal.guard.plan.RowLabels;
import dev.pmesh.jdbc.internal.store.Queries;
import dev.pmesh.jdbc.internal.store.Queries.Work;
import dev.pmesh.jdbc.internal.store.Table;
import dev.pmesh.policy.Label;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.TransactionState;
import org.postgresql.jdbc.AutoSave;

/** A connection's transaction, and what it has written. */
final class Transaction {
  /**
   * Makes a commit wait for the standby although it changed no row. PostgreSQL waits only after a
   * write to its log, and what this transaction found may be a commit whose own wait was cut short.
   */
  static final String CONFIRM =
      "SELECT pg_logical_emit_message(true, 'pmesh', ''::text)"
          + " WHERE current_setting('synchronous_standby_names') <> ''";

  static final String RAISE_FLOOR = "SELECT pmesh.raise_floor(?, ?)";

  /**
   * Has the server end a transaction of the guard's own if this process freezes in it. Its kernel
   * would go on answering, and others would wait for locks that the program never meant to hold.
   */
  static final String LIMIT_IDLING = "SET LOCAL idle_in_transaction_session_timeout = '10s'";

  private static final int MOST_SAVEPOINTS = 32;

  /** How a mapper such as Hibernate gets an id for the row that it is about to insert. */
  private static final Pattern DRAW =
      Pattern.compile("(?i)\\s*select\\s+nextval\\s*\\('[^']*'\\)[\\s;]*");

  private final Session session;
  private final Connection physical;
  private final BaseConnection driver;
  private final Conflicts conflicts;
  private final Decision decision;
  private final Holdings holdings = new Holdings();
  private final Map<Target, Label> labels = new HashMap<>();
  private final Map<Target, Input> tables = new HashMap<>();
  private final Ending ending;
  private @Nullable List<String> opening = new ArrayList<>();
  private Label settings = Label.PUBLIC;
  private boolean guards;
  private boolean brief;
  private @Nullable Duration longestRest;
  private long mostKeyBytes;
  private boolean limited;
  private boolean onlyDrawn;
  private int savepoints;

  Transaction(Session session, Connection physical) throws SQLException {
    this.session = session;
    this.physical = physical;
    this.driver = physical.unwrap(BaseConnection.class);
    this.conflicts = new Conflicts(session);
    this.decision = new Decision(session.given());
    this.ending = new Ending(session, physical, this);
  }

  Ending ending() {
    return ending;
  }

  /** The label that this service has brought to each table. */
  Set<Map.Entry<Target, Label>> sent() {
    return labels.entrySet();
  }

  Conflicts conflicts() {
    return conflicts;
  }

  Decision decision() {
    return decision;
  }

  Holdings holdings() {
    return holdings;
  }

  /** Whether it is for the caller to end it, and not for the guard. */
  boolean isCallers() throws SQLException {
    return !guards && !isAbsent();
  }

  boolean hasFailed() {
    return driver.getTransactionState() == TransactionState.FAILED;
  }

  boolean hasWritten() {
    return !labels.isEmpty();
  }

  /** Whether a statement would commit by itself. */
  boolean isAbsent() throws SQLException {
    return isUntouched() && physical.getAutoCommit();
  }

  /** Whether rolling back would lose nothing. */
  boolean isUntouched() {
    return driver.getTransactionState() == TransactionState.IDLE;
  }

  /** Whether it can be begun anew unnoticed. No rollback takes back a sequence's values. */
  boolean hasNothingToLose() {
    return isUntouched() || (onlyDrawn && !hasFailed());
  }

  /** Call after a query of no table, if there was nothing to lose before it. */
  void noteOpeningQuery(String sql) {
    onlyDrawn = DRAW.matcher(sql).matches();
  }

  /** Call before each statement. */
  void forgetIfOver() {
    onlyDrawn = false;
    if (isUntouched()) {
      conflicts.forget();
      labels.clear();
      tables.clear();
      ending.forget();
      savepoints = 0;
      settings = Label.PUBLIC;
      decision.forget();
      holdings.forget();
      opening = new ArrayList<>();

      limited = false;
    }
  }

  /** Does work outside the transaction, if that has not begun. Otherwise it is a part of it. */
  @CanIgnoreReturnValue
  <T> T beforeItBegins(Work<T> work) throws SQLException {
    boolean due = isUntouched() && !physical.getAutoCommit();
    if (due) {
      physical.setAutoCommit(true);
    }
    try {
      return work.run();
    } finally {
      if (due && !physical.isClosed()) {
        physical.setAutoCommit(false);
      }
    }
  }

  /** On a standby, the statements that began it and set its savepoints, until it has a snapshot. */
  @Nullable List<String> opening() {
    return opening;
  }

  /** On a standby, whether it has begun and is in order, but has run no query. */
  boolean isOnlyOpened() {
    return opening != null && driver.getTransactionState() == TransactionState.OPEN;
  }

  /** Call after a statement that begins it or has to do with a savepoint. */
  void noteControl(String statement) {
    if (opening != null && session.isOnStandby()) {
      opening.add(statement);
    }
  }

  /**
   * Call before the caller changes a setting. One that outlasts the transaction could keep no
   * label.
   */
  void noteSetting(boolean local) throws SQLException {
    if (local) {
      settings = settings.join(session.readers().gate().zone().label());
    } else if (Zone.find().filter(zone -> !zone.label().equals(Label.PUBLIC)).isPresent()) {
      throw new SQLException("SET in a zone with a label cannot be traced: use SET LOCAL", "42000");
    } else if (!isAbsent()) {
      // It would tell whether the transaction was committed.
      throw new SQLException(
          "SET in a transaction cannot be traced: use SET LOCAL, or autocommit", "42000");
    }
  }

  /** The label of what was set in it. */
  Label settings() {
    return isUntouched() ? Label.PUBLIC : settings;
  }

  /**
   * Call before a statement, which another zone may run, and which can tell what was set, and what
   * was written where no row has the label.
   */
  void joinSettings(Plan plan) {
    for (int i = 0;
        !labels.isEmpty() && !plan.isBlind() && i < plan.footprint().inputs().size();
        i++) {
      Table table = plan.footprint().inputs().get(i).table();
      Label due = ending.floorOf(table);
      if (!due.equals(Label.PUBLIC)) {
        session.readers().gain(due, table.name());
      }
    }
    if (!settings.equals(Label.PUBLIC)) {
      session.readers().gate().zone().join(settings, "a transaction's setting");
    }
  }

  /** As {@link #beforeItBegins}, also if it has begun but has run no query. For standbys. */
  void beforeItsSnapshot(Work<?> work) throws SQLException {
    List<String> begun = opening;
    if (begun == null || !isOnlyOpened()) {
      beforeItBegins(work);
    } else {
      Queries.run(physical, "ROLLBACK");
      try {
        beforeItBegins(work);
      } finally {
        for (int i = 0; i < begun.size() && !physical.isClosed(); i++) {
          Queries.run(physical, begun.get(i));
        }
      }
    }
    opening = isAbsent() ? new ArrayList<>() : null;
  }

  /** Call before taking locks. Not sooner, as a transaction that has begun is not run again. */
  void limitIdling() throws SQLException {
    if (!guards && !brief) {
      limitRests();
    } else if (!limited) {
      Queries.run(physical, LIMIT_IDLING);
      limited = true;
    }
  }

  /** Each time, as a rollback to a savepoint undoes it. A shorter limit of the server's stays. */
  private void limitRests() throws SQLException {
    if (longestRest != null) {
      Queries.run(
          physical,
          "SELECT set_config(name, least(nullif(reset_val::int, 0), %d)::text, true)"
                  .formatted(longestRest.toMillis())
              + " FROM pg_settings WHERE name = 'idle_in_transaction_session_timeout'");
    }
  }

  /** Whether the guard may set one more savepoint of the 64 that the server keeps track of. */
  boolean takeSavepoint() {
    return savepoints++ < MOST_SAVEPOINTS;
  }

  /** Whether the query engine runs it for another. */
  boolean isRelayed() {
    return longestRest != null;
  }

  void setLongestRest(Duration rest) {
    longestRest = rest;
  }

  void setMostKeyBytes(long bytes) {
    mostKeyBytes = bytes;
  }

  /** How much room there is for the keys that one statement writes, or 0 if that has no limit. */
  long mostKeyBytes() {
    return mostKeyBytes;
  }

  void setBrief(boolean brief) throws SQLException {
    this.brief = brief;
    if (!brief && limited && driver.getTransactionState() == TransactionState.OPEN) {
      Queries.run(physical, "SET LOCAL idle_in_transaction_session_timeout TO DEFAULT");
      limitRests();
      limited = false;
    }
  }

  /** Call before the write. */
  void wrote(Input table, Label label) throws SQLException {
    limitIdling();
    created(table.store(), label);
    tables.put(table.store(), table);
  }

  void created(Target table, Label label) {
    labels.merge(table, label, Label::join);
  }

  /**
   * The labels to which a probe's answer is added. A snapshot shows this transaction's own rows,
   * but may be older than the rise of the high-water label that covers them.
   */
  RowLabels ownWrites(Footprint footprint) {
    RowLabels own = new RowLabels(footprint);
    for (int i = 0; !labels.isEmpty() && i < footprint.inputs().size(); i++) {
      Input input = footprint.inputs().get(i);
      Label written = labels.get(input.store());
      own.add(i, new StoredLabel(ending.floorOf(input.table()), false, false));
      if (written != null && input.probed() && input.range() == null) {
        own.add(i, new StoredLabel(written, false, false));
      }
    }
    return own;
  }

  /** The tables on which a deferred constraint could fail. */
  Collection<Input> tables() {
    return tables.values();
  }

  /**
   * Runs work whose effect must not be committed if it throws: in a transaction of its own, or else
   * in the caller's, which then fails as it would on any error.
   */
  <T> T atomically(Work<T> work) throws SQLException {
    return atomically(work, () -> commit("COMMIT"));
  }

  <T> T atomically(Work<T> work, Work<?> commit) throws SQLException {
    if (isAbsent()) {
      guards = true;
      limited = false;
      // In auto-commit mode, the driver leaves it to the session's setting to refuse a write.
      boolean hinted =
          physical.isReadOnly()
              && "off".equals(driver.getParameterStatus("default_transaction_read_only"));
      try {
        if (hinted) {
          physical.setReadOnly(false);
        }
        return Queries.inTransaction(physical, work, commit);
      } finally {
        guards = false;
        if (hinted && !physical.isClosed()) {
          physical.setReadOnly(true);
        }
      }
    }
    if (!guards && !hasFailed() && driver.getAutosave() == AutoSave.ALWAYS) {
      return saved(() -> atomically(work));
    }
    boolean done = false;
    try {
      T result = work.run();
      done = true;
      return result;
    } finally {
      if (!done) {
        fail();
      }
    }
  }

  /** Runs work without the driver's savepoints, so that a failure fails the transaction. */
  <T> T unsaved(Work<T> work) throws SQLException {
    AutoSave setting = driver.getAutosave();
    driver.setAutosave(setting == AutoSave.ALWAYS ? AutoSave.NEVER : setting);
    try {
      return work.run();
    } finally {
      driver.setAutosave(setting);
    }
  }

  /**
   * Runs work under one savepoint, and goes back to that if it throws. The driver's own would undo
   * only its last statement.
   */
  <T> T saved(Work<T> work) throws SQLException {
    return unsaved(() -> savedAsOne(work));
  }

  private <T> T savedAsOne(Work<T> work) throws SQLException {
    Queries.run(physical, "SAVEPOINT pmesh_work");
    T result;
    try {
      result = work.run();
    } catch (SQLException | RuntimeException e) {
      try {
        Queries.run(physical, "ROLLBACK TO pmesh_work; RELEASE pmesh_work");
      } catch (SQLException staysFailed) {
        e.addSuppressed(staysFailed);
      }
      throw e;
    }
    Queries.run(physical, "RELEASE pmesh_work");
    return result;
  }

  /** Leaves the caller only the choice between rolling back wholly and to a savepoint. */
  void fail() throws SQLException {
    if (driver.getTransactionState() == TransactionState.OPEN) {
      reject();
      // A driver that saves before each statement has now undone only that one.
      if (driver.getTransactionState() == TransactionState.OPEN) {
        failAnew();
      }
    }
  }

  /**
   * Puts a failed transaction in this one's place, with no savepoint for the driver to go back to.
   */
  private void failAnew() throws SQLException {
    try {
      rollback();
      unsaved(
          () -> {
            if (isAbsent()) {
              Queries.run(physical, "BEGIN");
            }
            reject();
            return true;
          });
    } finally {
      if (!hasFailed()) {
        physical.close();
      }
    }
  }

  /** Has the server do what it would have done, had it turned a statement down itself. */
  void reject() throws SQLException {
    if (!physical.isClosed() && !isAbsent() && !hasFailed()) {
      try {
        Queries.run(physical, "SELECT pmesh.fail('25P02')");
      } catch (SQLException intended) {
        // The caller gets the error that led here.
      }
    }
  }

  /** Commits, or else rolls back and throws. */
  Outcome commit(String statement) throws SQLException {
    if (!isUntouched()) {
      ending.commit(statement);
    }
    return Outcome.count(0);
  }

  void rollback() throws SQLException {
    ending.rollback();
  }

  /** Call when it ends, whichever way. */
  void noteEnd() {
    decision.forget();
    opening = new ArrayList<>();
  }

  /** Whether its connection is gone, so that the guard's work for it shares the spare one. */
  boolean isCutOff() throws SQLException {
    return physical.isClosed();
  }
}
