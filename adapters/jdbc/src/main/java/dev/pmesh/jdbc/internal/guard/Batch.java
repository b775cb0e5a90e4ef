package dev.pmesh.jdbc.internal.guard;

import dev.pmesh.enforcer.Zone;
import dev.pmesh.jdbc.internal.guard.check.Readers;
import dev.pmesh.jdbc.internal.guard.plan.Entry;
import dev.pmesh.jdbc.internal.guard.plan.Parameters;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Subjects;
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

  private static final String ORIGIN = "a batch's entry";

  private final Session session;
  private final Runner runner;
  private final List<String> texts = new ArrayList<>();
  private final List<Added> entries = new ArrayList<>();

  /** An entry, the zone that added it, and that one's label and members at the time. */
  private record Added(Parameters values, Zone zone, Label label, Subjects members) {}

  private @Nullable List<Outcome> returned;

  Batch(Session session, Runner runner) {
    this.session = session;
    this.runner = runner;
  }

  void add(String sql, Parameters parameters) {
    Zone zone = session.readers().gate().zone();
    texts.add(sql);
    entries.add(new Added(parameters, zone, zone.label(), zone.learnt().subjects()));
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

  /**
   * The entries stand or fall together, so each has the categories of all, unless they are of a
   * {@link SharedBatch}, whose senders each try again after a failure. But one zone's members do
   * not go into the rows of another's entry, nor come with the counts to the zone that runs it.
   */
  private long[] runAll() throws SQLException {
    Readers readers = session.readers();
    Zone zone = readers.gate().zone();
    // First, as a value from no zone may raise the zone of a service that only observes.
    List<Label> foreign = entries.stream().map(it -> readers.ofOthers(it.values, it.zone)).toList();
    Subjects own = zone.learnt().subjects().join(session.transaction().settings().subjects());
    List<Entry> each = new ArrayList<>(entries.size());
    List<Label> categories = new ArrayList<>(entries.size());
    Label added = Label.PUBLIC;
    for (Added entry : entries) {
      Label others = foreign.get(each.size());
      categories.add(entry.label.apartFromConsent().join(others.apartFromConsent()));
      each.add(new Entry(entry.values, own.join(entry.members).join(others.subjects())));
      added = added.join(entry.label).join(others);
    }
    SharedBatch senders = zone.owner() instanceof SharedBatch owner ? owner : null;
    boolean shared = senders != null;
    if (shared && !categories.stream().allMatch(categories.get(0)::equals)) {
      Label common = zone.label().apartFromConsent();
      for (int i = 0; i < each.size(); i++) {
        each.set(i, each.get(i).with(categories.get(i).join(common)));
      }
    }
    Readers.joinWritten(zone, added, ORIGIN);
    Optional<long[]> counts = Optional.empty();
    String first = texts.get(0);
    try {
      counts = texts.stream().allMatch(first::equals) ? session.batch(first, each, shared) : counts;
    } catch (SQLException e) {
      if (!session.untraced().takes(first, e)) {
        throw e;
      }
    } finally {
      if (senders != null) {
        senders.gave(session.given().sources().apartFromConsent());
      }
      if (counts.isEmpty()) {
        // An error may quote any entry, and one by one each may read another's rows.
        zone.join(added, ORIGIN);
      }
    }
    if (counts.isPresent()) {
      return counts.get();
    } else if (shared) {
      throw Facade.unsupported("a statement that reads, for several senders at once");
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
      Outcome outcome = session.execute(texts.get(i), entries.get(i).values);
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
