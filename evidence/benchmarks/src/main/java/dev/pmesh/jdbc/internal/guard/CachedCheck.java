package dev.pmesh.jdbc.internal.guard;

import static com.google.common.base.Verify.verify;

import com.google.common.math.Quantiles;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.jdbc.StoredLabel;
import dev.pmesh.jdbc.internal.guard.check.Clearance;
import dev.pmesh.jdbc.internal.guard.check.Readers;
import dev.pmesh.jdbc.internal.guard.plan.Footprint;
import dev.pmesh.jdbc.internal.guard.plan.ReadPlan;
import dev.pmesh.jdbc.internal.guard.plan.RowLabels;
import dev.pmesh.jdbc.internal.store.Database;
import dev.pmesh.policy.Label;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;
import javax.sql.DataSource;

/**
 * Times the guard's own work on a known query, without the database: open a zone, find the plan,
 * decode one label for each table, check each against its table, join them, check the reader, and
 * raise the zone. It lies in the guard's package to reach those steps.
 */
public final class CachedCheck {
  private static final int CALLS = 20_000;
  private static final int ROUNDS = 21;

  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private CachedCheck() {}

  /** The median time to analyse each statement once, with the look-ups of tables that it needs. */
  public static double analysisMillis(Guard guard, List<String> statements) throws SQLException {
    List<Double> millis = new ArrayList<>();
    for (String sql : statements) {
      long start = System.nanoTime();
      ReadPlan plan = (ReadPlan) guard.plans().analyze(sql, guard.database().spare(), table -> {});
      verify(plan.isKeyed() && plan.bare().parameters().size() == 2);
      millis.add((System.nanoTime() - start) / 1e6);
    }
    return Quantiles.median().compute(millis);
  }

  /** The median CPU time of one call. */
  public static double nanos(
      Enforcer enforcer, DataSource plain, String sql, Function<String, Label> labelOfTable)
      throws SQLException {
    try (Database database = new Database(plain, enforcer.gate())) {
      Guard guard = new Guard(enforcer.gate(), database, false);
      List<Label> labels =
          guard.plans().analyze(sql, database.spare(), table -> {}).footprint().inputs().stream()
              .map(input -> labelOfTable.apply(input.table().name()))
              .toList();
      String fromServer = labels.stream().map(StoredLabel::text).collect(Collectors.joining(";"));
      Label expected = Label.joinAll(labels);
      Readers readers = Readers.of(enforcer.gate(), null);
      double[] rounds = new double[ROUNDS];
      for (int round = 0; round < ROUNDS; round++) {
        long start = THREADS.getCurrentThreadCpuTime();
        for (int i = 0; i < CALLS; i++) {
          try (Scope zone = enforcer.enter("request")) {
            Footprint footprint = Objects.requireNonNull(guard.plans().cached(sql)).footprint();
            new Clearance(readers, footprint, new RowLabels(footprint).addList(fromServer))
                .deliver();
            verify(Zone.current().label().equals(expected));
          }
        }
        rounds[round] = (THREADS.getCurrentThreadCpuTime() - start) / (double) CALLS;
      }
      return Quantiles.median().compute(rounds);
    }
  }
}
