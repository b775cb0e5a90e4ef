package dev.pmesh.jdbc.internal.guard;

import static dev.pmesh.jdbc.internal.guard.plan.BatchArrays.PORTION;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import com.google.common.collect.ObjectArrays;
import dev.pmesh.jdbc.internal.guard.plan.ArrayType;
import dev.pmesh.jdbc.internal.guard.plan.BatchArrays;
import dev.pmesh.jdbc.internal.guard.plan.Entry;
import dev.pmesh.jdbc.internal.guard.plan.Leftovers;
import dev.pmesh.jdbc.internal.guard.plan.Parameters;
import dev.pmesh.jdbc.internal.guard.plan.RowLabels;
import dev.pmesh.jdbc.internal.guard.plan.Step.Phase;
import dev.pmesh.jdbc.internal.guard.plan.Steps;
import dev.pmesh.jdbc.internal.guard.plan.Steps.Way;
import dev.pmesh.jdbc.internal.guard.plan.Stop;
import dev.pmesh.jdbc.internal.guard.plan.WritePlan;
import dev.pmesh.jdbc.internal.guard.plan.WriteSql;
import dev.pmesh.jdbc.internal.guard.plan.WriteSql.Form;
import dev.pmesh.jdbc.internal.guard.plan.WriteSql.Sent;
import dev.pmesh.jdbc.internal.guard.plan.WrittenKeys;
import dev.pmesh.jdbc.internal.store.Queries;
import dev.pmesh.policy.Policy;
import dev.pmesh.sql.Sql;
import java.sql.ParameterMetaData;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Sends a planned write or batch over JDBC, in the cheapest form that takes its entries, and reads
 * each form's result into an {@link Answer}. It has no rule of its own.
 */
final class WriteSender {
  /** Fewer entries gain nothing by being combined under a savepoint. */
  private static final int FEW = 8;

  private static final Sql SET_LABEL = Sql.of("SELECT set_config('pmesh.label', ?, true)", -1);

  /** As the driver names a built-in type, or one of another schema. */
  private static final Pattern TYPE = Pattern.compile("\\w+|\"\\w+\"\\.\"\\w+\"");

  private final Run run;
  private final Steps steps;
  private final Session session;
  private final Runner runner;
  private final Transaction transaction;
  private final long[] counts;
  private boolean combines = true;

  WriteSender(Run run) {
    this.run = run;
    this.steps = run.steps();
    this.session = run.session();
    this.runner = session.runner();
    this.transaction = session.transaction();
    this.counts = new long[steps.entries().size()];
  }

  /** Gives each entry's count. One that is blocked, or whose result is, changes nothing. */
  long[] send() throws SQLException {
    run.perform(Phase.BEFORE);
    try {
      if (steps.way() == Way.SELF_COMMIT && commitAlone()) {
        return counts;
      }
      return transaction.atomically(
          () -> {
            run.perform(Phase.OPENING);
            for (int from = 0; from < counts.length; from += PORTION) {
              send(steps.entries().subList(from, Math.min(from + PORTION, counts.length)), from);
            }
            run.perform(Phase.CLOSING);
            return counts;
          });
    } catch (SQLException e) {
      throw run.afterFailure(e);
    }
  }

  private void send(List<Entry> portion, int from) throws SQLException {
    // The driver's own savepoints would get in the way of the one that a combined write has.
    if (portion.size() > 1
        && (transaction.unsaved(() -> combined(portion, from)) || pipelined(portion, from))) {
      return;
    }
    for (int i = 0; i < portion.size(); i++) {
      Answer answer = steps.plan() instanceof WritePlan ? single(portion.get(i)) : compound();
      run.judge(answer);
      counts[from + i] = answer.count();
      if (counts.length > 1) {
        runner.release();
      }
    }
  }

  /** If false, nothing has changed. */
  private boolean commitAlone() throws SQLException {
    WritePlan plan = run.write();
    BatchArrays arrays = arrays(steps.entries());
    combines = arrays != null;
    SelfCommit commit = arrays == null && counts.length > 1 ? null : run.beginSelfCommit();
    if (commit == null) {
      return false;
    }
    Form form = steps.form().as(SelfCommit.sent(session.database()), arrays);
    Object[] own = with(commit.own(run.own(steps.entries().get(0))), arrays);
    commit.leaveFenceWhile(runner::commitWaitsForALock);
    ResultSet rows;
    try {
      rows = runner.commitImpatiently(plan.sql().in(form), steps.values(), own).getResultSet();
    } catch (SQLException e) {
      if (arrays != null && Stop.of(e) == Stop.LATE) {
        plan.arrays().noteLate(counts.length);
      }
      if (commit.failed(e) || (arrays != null && givesWayAfter(e))) {
        return false;
      }
      throw e;
    } catch (RuntimeException | Error e) {
      commit.failed(new SQLException("", Queries.OUTCOME_UNKNOWN));
      throw e;
    }

    Answer answer = read(rows, form, new RowLabels(plan.footprint()), List.of());
    if (answer.count() > 0) {
      Arrays.fill(counts, 1);
      run.committed(commit, answer, answer.keys());
      return true;
    }
    commit.metNoRow();
    if (plan.isBlind() || !new Leftovers(plan).areNone(session.readers().gate().policy())) {
      return false;
    }
    Sql confirmed = Sql.concat(plan.footprint().probe(), ", (" + Transaction.CONFIRM + ")");
    answer.inputs().addList(Runner.text(runner.commit(confirmed, steps.values()).getResultSet()));
    run.committedNothing(answer);
    return true;
  }

  private Answer single(Entry entry) throws SQLException {
    WritePlan plan = run.write();
    Form form = steps.form();
    Sql sql = plan.sql().in(form);
    Object[] own = run.own(entry);
    if (!sql.parameters().containsAll(WriteSql.LABEL.parameters())) {
      runner.runOwn(SET_LABEL, own);
    }
    if (plan.isSelfLabelled()) {
      ResultSet rows = runner.run(sql, entry.values(), own).getResultSet();
      return read(rows, form, new RowLabels(plan.footprint()), List.of(entry));
    }
    Answer both = session.probed(sql, plan, entry.values(), own);
    return read(requireNonNull(both.rows()), form, both.inputs(), List.of());
  }

  private Answer compound() throws SQLException {
    Answer both = session.probed(steps.plan().bare(), steps.plan(), steps.values());
    ResultSet rows = both.rows();
    return rows == null ? both : new Answer(rows, Runner.count(rows), both.inputs());
  }

  /**
   * Reads either layout of {@link WriteSql}, and rewinds the rows.
   *
   * @param missed the entries that have missed if there are no rows
   */
  private Answer read(ResultSet rows, Form form, RowLabels in, List<Entry> missed)
      throws SQLException {
    WritePlan plan = run.write();
    // A write that commits by itself has its position where another has its keys.
    boolean keyed = form.hasKeys() || form.commits();
    long count = 0;
    Collection<String> written = new HashSet<>();
    String keys = "";
    if (plan.sql().isSummed(form)) {
      count = Long.parseLong(Runner.text(rows));
      if (count > 0) {
        written =
            plan.sql().listsLabels() ? Splitter.on(';').splitToList(rows.getString(2)) : written;
        keys = keyed ? rows.getString(3) : "";
      }
    } else {
      List<String> each = new ArrayList<>();
      for (; rows.next(); count++) {
        written.add(rows.getString(plan.width() + 1));
        if (keyed) {
          each.add(rows.getString(plan.width() + 2));
        }
      }
      rows.beforeFirst();
      keys = each.size() == 1 ? each.get(0) : String.join(",", each);
    }
    if (form.arrays() != null) {
      plan.arrays().noteHit();
    }
    return new Answer(rows, count, in, written, keys, count == 0 ? missed : List.of());
  }

  /** Writes a row for each entry in one statement, under a savepoint. If false, it wrote none. */
  private boolean combined(List<Entry> portion, int from) throws SQLException {
    // The server keeps track of few savepoints, so beyond the first only large batches get one.
    boolean pays =
        !transaction.isCallers()
            || portion.size() >= BatchArrays.LARGE
            || (portion.size() >= FEW && transaction.takeSavepoint());
    BatchArrays arrays = combines && pays ? arrays(portion) : null;
    if (arrays == null) {
      return false;
    }
    Form form = steps.form().as(Sent.IN_TRANSACTION, arrays);
    Entry first = portion.get(0);
    Object[] own = with(Arrays.copyOf(run.own(first), 5), arrays);
    ResultSet sum;
    try {
      sum = runner.runAsAttempt(run.write().sql().in(form), first.values(), own);
    } catch (SQLException e) {
      if (!run.write().arrays().givesWayAfter(e)) {
        throw e;
      } else if (transaction.hasFailed()) {
        runner.undoAttempt();
      }
      return false;
    }
    run.judge(read(sum, form, new RowLabels(run.write().footprint()), List.of()));
    Arrays.fill(counts, from, from + portion.size(), 1);
    return true;
  }

  /**
   * Has the driver send entries ahead without reading, as many as leave room for one short row
   * each. More would fill the socket both ways. And no probe could complete an insert's label.
   */
  private boolean pipelined(List<Entry> portion, int from) throws SQLException {
    WritePlan plan = run.write();
    Policy policy = session.readers().gate().policy();
    if (!plan.isShort() || (plan.isBlind() && !plan.whole().takesAnyRow(policy))) {
      return false;
    }
    Form form = steps.form().as(Sent.PIPELINED, null);
    List<String> labels = new ArrayList<>();
    List<String> keys = new ArrayList<>();
    long[] each =
        runner.batch(
            plan.sql().in(form),
            portion,
            run::own,
            row -> labels.add(row.getString(1)) && form.hasKeys() && keys.add(row.getString(2)));
    Set<String> written = new HashSet<>();
    List<Entry> missed = new ArrayList<>();
    for (int i = 0, next = 0; i < each.length; i++) {
      String row = each[i] == 1 ? labels.get(next++) : null;
      if (row == null) {
        missed.add(portion.get(i));
      } else if (row.length() <= WriteSql.PIPELINED_LABEL_LENGTH) {
        written.add(row);
      } else if (!plan.isBlind()) {
        written.add(runner.probe(plan.footprint(), portion.get(i).values()));
      }
    }
    boolean whole = keys.stream().allMatch(key -> key.length() <= WrittenKeys.BATCH_LENGTH);
    RowLabels inputs = new RowLabels(plan.footprint());
    String all = whole ? String.join(",", keys) : null;
    run.judge(new Answer(null, labels.size(), inputs, written, all, missed));
    System.arraycopy(each, 0, counts, from, each.length);
    return true;
  }

  private boolean givesWayAfter(SQLException error) {
    combines = !run.write().arrays().givesWayAfter(error);
    return !combines;
  }

  private static Object[] with(Object[] own, @Nullable BatchArrays batch) {
    return batch == null
        ? own
        : ObjectArrays.concat(
            ObjectArrays.concat(own, batch.arrays().get(0).length),
            batch.arrays().toArray(),
            Object.class);
  }

  /** Null if these entries are to be sent one by one. */
  private @Nullable BatchArrays arrays(List<Entry> entries) throws SQLException {
    BatchArrays.Maker maker = run.write().arrays();
    BatchArrays arrays =
        entries.size() < 2 ? null : maker.of(entries, runner.encoder.typesStrings(), run::own);
    if (arrays == null || !arrays.shape().types().contains(ArrayType.UNSPECIFIED)) {
      return arrays;
    }
    List<ArrayType> types = arrays.shape().types();
    if (!maker.casts.containsKey(types)) {
      runner.attempt(
          () -> maker.casts.put(types, casts(types, entries.get(0).values())),
          maker::givesWayAfter);
    }
    Map<Integer, String> casts = maker.casts.get(types);
    return casts == null ? null : arrays.with(casts);
  }

  /** For each untyped parameter, a cast to the one type that the server gives it in the write. */
  private Map<Integer, String> casts(List<ArrayType> types, Parameters values) throws SQLException {
    Sql statement = steps.plan().bare();
    ParameterMetaData described = runner.describe(statement, values).getParameterMetaData();
    Map<Integer, String> casts = new HashMap<>();
    for (int i = 0; i < statement.parameters().size(); i++) {
      int number = statement.parameters().get(i);
      if (types.get(number - 1) == ArrayType.UNSPECIFIED) {
        String type = described.getParameterTypeName(i + 1);
        // In quotes, as a bare bit or char would mean a length of one.
        String cast = "::" + (type.startsWith("\"") ? type : Sql.quote(type));
        if (!TYPE.matcher(type).matches()
            || (type.startsWith("\"") && !isEnum(type))
            || !cast.equals(casts.computeIfAbsent(number, n -> cast))) {
          throw new SQLException("a parameter has no one type", "42P08");
        }
      }
    }
    return casts;
  }

  /**
   * Of a schema's own types, only these are sure to take a value alike in a cast and as a
   * parameter. A cast to a domain cuts a value to that one's length, where a write would fail.
   */
  private boolean isEnum(String type) throws SQLException {
    Sql kind = Sql.of("SELECT typtype FROM pg_type WHERE oid = ?::text::regtype", -1);
    return Runner.text(runner.run(kind, new Parameters(), type).getResultSet()).equals("e");
  }
}
