package dev.pmesh.jdbc.internal.guard;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import com.google.common.collect.ObjectArrays;
import com.google.common.primitives.Longs;
import dev.pmesh.jdbc.StoredLabel;
import dev.pmesh.jdbc.internal.guard.Combination.Setting;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.sql.Sql;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Runs a batch of a self-labelled plan without RETURNING. All entries get one label. */
final class BatchWrite {
  /**
   * In the caller's transaction a {@link Combination} needs a savepoint. That costs a place in the
   * server's small cache of subtransactions, so beyond the first few only batches of this size get
   * one.
   */
  private static final int LARGE = 200;

  /** Fewer entries gain nothing by being combined under a savepoint. */
  private static final int FEW = 8;

  /** So many entries of up to 1 KB fit into one combination. */
  private static final int PORTION = 4000;

  private final Writes writes;
  private final WritePlan plan;
  private final Runner runner;
  private final Transaction transaction;
  private final Label label;

  BatchWrite(Writes writes) throws SQLException {
    this.writes = writes;
    this.plan = writes.plan();
    this.runner = writes.runner();
    this.transaction = writes.session().transaction();
    this.label = writes.prepareRowLocal();
  }

  long[] run(List<Parameters> entries) throws SQLException {
    for (Parameters entry : entries) {
      if (writes.strangers(entry).arePossible()) {
        return transaction.atomically(() -> eachUnderItsLabel(entries));
      }
    }
    if (transaction.isAbsent() && committedAsOne(entries)) {
      return ones(entries);
    }
    return transaction.atomically(
        () -> {
          transaction.wrote(plan.whole(), label);
          if (!transaction.isCallers()
              || entries.size() < FEW
              || (entries.size() < LARGE && !transaction.takeSavepoint())) {
            return pipelined(entries);
          }
          List<long[]> counts = new ArrayList<>();
          for (List<Parameters> portion : Lists.partition(entries, PORTION)) {
            counts.add(writtenAsOne(portion) ? ones(portion) : pipelined(portion));
          }
          return Longs.concat(counts.toArray(long[][]::new));
        });
  }

  private long[] eachUnderItsLabel(List<Parameters> entries) throws SQLException {
    long[] counts = new long[entries.size()];
    for (int i = 0; i < counts.length; i++) {
      counts[i] = writes.run(entries.get(i)).count();
      runner.release();
    }
    return counts;
  }

  /** Writes one row for each entry in one statement, and commits. If false, nothing has changed. */
  private boolean committedAsOne(List<Parameters> entries) throws SQLException {
    Entries arrays = plan.combination().entries(entries, runner.typesStrings());
    try {
      return arrays != null
          && (committedAtOnce(arrays, entries.size())
              || transaction.atomically(
                  () -> {
                    transaction.wrote(plan.whole(), label);
                    combined(arrays, entries.size(), false);
                    return true;
                  }));
    } catch (SQLException e) {
      if (!plan.combination().givesWayAfter(e)) {
        throw e;
      }
      return false;
    }
  }

  private boolean committedAtOnce(Entries arrays, int count) throws SQLException {
    if (count >= LARGE || !plan.table().neighbours().isEmpty() || !writes.mayBeShort()) {
      return false;
    }
    Setting setting =
        writes.session().database().lastCommit().isWanted() ? Setting.WITNESSED : Setting.ALONE;
    Sql sql = plan.combination().sql(runner, arrays, setting);
    Outcome outcome =
        writes.atOnce(
            sql, arrays.first(), label, own -> arrays.after(ObjectArrays.concat(own, count)));
    if (outcome != null) {
      plan.combination().noteHit();
    }
    return outcome != null;
  }

  /** As {@link #committedAsOne}, in the caller's transaction, which goes on either way. */
  private boolean writtenAsOne(List<Parameters> entries) throws SQLException {
    Combination combination = plan.combination();
    Entries arrays = combination.entries(entries, runner.typesStrings());
    if (arrays == null || !combination.isReadyFor(arrays, Setting.TRACKED)) {
      return arrays != null
          && runner.attempt(
              () -> combined(arrays, entries.size(), false), combination::givesWayAfter);
    }
    try {
      combined(arrays, entries.size(), true);
      return true;
    } catch (SQLException e) {
      if (!combination.givesWayAfter(e)) {
        throw e;
      }
      if (transaction.hasFailed()) {
        runner.undoAttempt();
      }
      return false;
    }
  }

  private void combined(Entries arrays, int count, boolean saved) throws SQLException {
    boolean tracked = transaction.isCallers();
    Sql sql = plan.combination().sql(runner, arrays, tracked ? Setting.TRACKED : Setting.OWN);
    Object[] own = arrays.after(StoredLabel.text(label), null, null, null, count);
    ResultSet result =
        saved
            ? runner.runAsAttempt(sql, arrays.first(), own)
            : runner.run(sql, arrays.first(), own).getResultSet();
    List<String> written = Splitter.on(';').splitToList(Runner.text(result));
    if (!plan.isBlind()) {
      RowLabels labels = new RowLabels(plan.footprint());
      written.forEach(labels::addList);
      deliver(labels);
    }
    writes.requireSuitable(written);
    if (tracked) {
      writes.leaveToCaller(label, result.getString(2));
    }
    plan.combination().noteHit();
  }

  /**
   * The driver sends entries ahead without reading, as many as leave room for one short row each.
   * More would fill the socket both ways. And no probe could complete an insert's label.
   */
  private boolean fitsAPipeline() {
    Policy policy = writes.session().readers().gate().policy();
    return plan.writesOneRow()
        && WritePlan.takesLabel(plan.labelled())
        && (!plan.isBlind() || plan.whole().store().under(policy).carrier());
  }

  private long[] oneByOne(List<Parameters> entries) throws SQLException {
    long[] counts = new long[entries.size()];
    for (int i = 0; i < counts.length; i++) {
      counts[i] = writes.selfLabelled(entries.get(i), label).count();
      runner.release();
    }
    if (Arrays.stream(counts).allMatch(count -> count == 0)) {
      transaction.ending().confirmAtCommit();
    }
    return counts;
  }

  private long[] pipelined(List<Parameters> entries) throws SQLException {
    if (!fitsAPipeline()) {
      return oneByOne(entries);
    }
    boolean tracked = transaction.isCallers();
    List<String> written = new ArrayList<>();
    List<String> keys = new ArrayList<>();
    long[] counts =
        runner.batch(
            plan.batched(tracked),
            entries,
            row -> written.add(row.getString(1)) && tracked && keys.add(row.getString(2)),
            StoredLabel.text(label));
    if (!plan.isBlind()) {
      deliverCounts(entries, counts, written);
    }
    if (written.isEmpty()) {
      transaction.ending().confirmAtCommit();
    } else if (tracked) {
      boolean whole = keys.stream().allMatch(key -> key.length() <= WrittenKeys.BATCH_LENGTH);
      writes.leaveToCaller(label, whole ? String.join(",", keys) : null);
    }
    return counts;
  }

  private void deliverCounts(List<Parameters> entries, long[] counts, List<String> written)
      throws SQLException {
    RowLabels labels = new RowLabels(plan.footprint());
    Set<String> whole = new HashSet<>();
    int next = 0;
    for (int i = 0; i < counts.length; i++) {
      String row = counts[i] == 1 ? written.get(next++) : null;
      if (row == null || row.length() > WritePlan.BATCH_LABEL_LENGTH) {
        row = runner.probe(plan.footprint(), entries.get(i));
      }
      labels.addList(row);
      if (counts[i] == 1) {
        whole.add(row);
      }
    }
    deliver(labels);
    writes.requireSuitable(whole);
    for (int i = 0; i < counts.length; i++) {
      if (counts[i] == 0) {
        writes.leftovers().label(labels, entries.get(i), label);
      }
    }
  }

  private void deliver(RowLabels labels) throws SQLException {
    plan.table().covered(labels.get(plan.target()).label());
    writes.clearance(labels).deliver();
  }

  private static long[] ones(List<Parameters> entries) {
    long[] ones = new long[entries.size()];
    Arrays.fill(ones, 1);
    return ones;
  }
}
