package dev.pmesh.jdbc.internal.guard;

import dev.pmesh.policy.Label;
import dev.pmesh.sql.Analysis.Kind;
import dev.pmesh.sql.Script;
import dev.pmesh.sql.UntraceableException;
import java.sql.BatchUpdateException;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Statements that take effect together or not at all. */
final class Batch {
  private static final Set<String> CONTROLS =
      Set.of("begin", "start", "commit", "end", "rollback", "abort", "savepoint", "release");

  private final Session session;
  private final Runner runner;
  private final List<String> texts = new ArrayList<>();
  private final List<Parameters> entries = new ArrayList<>();

  /** Of the zones that added entries, whose text may hold their data. */
  private Label added = Label.PUBLIC;

  private @Nullable List<Outcome> returned;

  Batch(Session session, Runner runner) {
    this.session = session;
    this.runner = runner;
  }

  void add(String sql, Parameters parameters) {
    added = added.join(session.readers().gate().zone().label());
    texts.add(sql);
    entries.add(parameters);
  }

  /** Has each entry of a prepared statement run as this one, which returns its keys. */
  void returnKeysBy(String sql) {
    Collections.fill(texts, sql);
    returned = new ArrayList<>();
  }

  List<Outcome> keys() {
    return returned == null ? List.of() : returned;
  }

  long[] run() throws SQLException {
    try {
      return runAll();
    } catch (BatchUpdateException e) {
      throw e;
    } catch (SQLException e) {
      long[] counts = new long[entries.size()];
      Arrays.fill(counts, Statement.EXECUTE_FAILED);
      BatchUpdateException failed =
          new BatchUpdateException(e.getMessage(), e.getSQLState(), e.getErrorCode(), counts, e);
      failed.setNextException(e);
      throw failed;
    }
  }

  private long[] runAll() throws SQLException {
    session.readers().gate().zone().join(added, "a batch's entry");
    String first = texts.get(0);
    if (texts.stream().allMatch(first::equals)) {
      try {
        Optional<long[]> pipelined = session.pipeline(first, entries);
        if (pipelined.isPresent()) {
          return pipelined.get();
        }
      } catch (SQLException e) {
        if (!session.untraced().takes(first, e)) {
          throw e;
        }
      }
    }
    session.transaction().forgetIfOver();
    // A savepoint around the batch would not outlast such entries, or they would not outlast it.
    return texts.stream().anyMatch(Batch::mayControl)
        ? session.transaction().unsaved(this::together)
        : together();
  }

  private long[] together() throws SQLException {
    if (controlsItsTransaction()) {
      return oneByOne();
    }
    return session.transaction().atomically(this::oneByOne, () -> session.commit("COMMIT"));
  }

  /**
   * Whether the first entry begins a transaction, or the last ends one that the caller began. In
   * any other place, that would have a part of the batch take effect alone.
   */
  private boolean controlsItsTransaction() throws SQLException {
    boolean open = !session.transaction().isAbsent();
    boolean controls = false;
    for (int i = 0; i < texts.size(); i++) {
      if (!mayControl(texts.get(i))) {
        continue;
      }
      Kind kind = session.planned(texts.get(i), (plans, plan) -> plan.analysis().kind());
      boolean ends = kind == Kind.COMMIT || kind == Kind.ROLLBACK;
      if (ends ? i < texts.size() - 1 : kind == Kind.BEGIN && i > 0 && !open) {
        throw Facade.unsupported("beginning or ending a transaction in the middle of a batch");
      }
      controls |= ends ? open : kind == Kind.BEGIN && i == 0;
      open |= kind == Kind.BEGIN;
    }
    return controls;
  }

  private static boolean mayControl(String sql) {
    try {
      return !Collections.disjoint(Script.verbs(sql), CONTROLS);
    } catch (UntraceableException refusedInItsTurn) {
      return false;
    }
  }

  private long[] oneByOne() throws SQLException {
    long[] counts = new long[entries.size()];
    for (int i = 0; i < counts.length; i++) {
      if (i > 0 && !texts.get(i).equals(texts.get(i - 1))) {
        session.given().raiseWriter();
      }
      Outcome outcome = session.execute(texts.get(i), entries.get(i));
      counts[i] = Math.max(0, outcome.count());
      if (returned == null) {
        runner.release();
      } else {
        returned.add(outcome);
      }
    }
    return counts;
  }
}
