package dev.pmesh.tidewell.run;

import dev.pmesh.cluster.Place;
import dev.pmesh.jdbc.Postgres;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.tidewell.plan.RunClock;
import dev.pmesh.tidewell.report.PrimaryLoad;
import dev.pmesh.tidewell.report.Usage;
import dev.pmesh.tidewell.store.Sql;
import dev.pmesh.tidewell.workload.Workload;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.postgresql.ds.PGSimpleDataSource;
import org.slf4j.LoggerFactory;

/**
 * Asks one database server for its statistics each second, on a thread of its own, since a fault
 * may freeze it. So the counts do not depend on what any client says.
 */
final class CopyMeter {
  private static final int PATIENCE_SECONDS = 3;
  private static final String STATISTICS =
      """
      SELECT pg_is_in_recovery(), numbackends, sessions,
        (SELECT sum(pg_stat_get_numscans(indexrelid)) FROM pg_index
          WHERE indisprimary AND indrelid = ANY (?::text[]::regclass[])),
        pg_snapshot_xmax(pg_current_snapshot())::text::bigint, wal_bytes, wal_fpi,
        ARRAY(SELECT CASE WHEN state <> 'active' THEN 'Client'
            ELSE coalesce(wait_event, 'Running') END
          FROM pg_stat_get_activity(NULL)
          WHERE backend_type = 'client backend' AND state <> 'idle' AND pid <> pg_backend_pid())
      FROM pg_stat_wal, pg_stat_database WHERE datname = current_database()""";

  /** Its load counts from the server's start, but for the backends that are busy now. */
  private record Sample(
      boolean standby, int backends, long sessions, long lookups, PrimaryLoad load) {
    static Sample of(ResultSet row) throws SQLException {
      Map<String, Long> busy =
          Stream.of((String[]) row.getArray(8).getArray())
              .collect(Collectors.groupingBy(wait -> wait, Collectors.counting()));
      var load = new PrimaryLoad(row.getLong(5), row.getLong(6), row.getLong(7), busy);
      return new Sample(row.getBoolean(1), row.getInt(2), row.getLong(3), row.getLong(4), load);
    }

    PrimaryLoad loadSince(Sample before) {
      return new PrimaryLoad(
          Math.max(0, load.writes() - before.load.writes()),
          Math.max(0, load.logBytes() - before.load.logBytes()),
          Math.max(0, load.pageImages() - before.load.pageImages()),
          load.busy());
    }
  }

  private final Workload workload;
  private final RunClock clock;
  private final int shard;
  private final PGSimpleDataSource server;
  private final NavigableMap<Double, Sample> samples = new ConcurrentSkipListMap<>();

  CopyMeter(Workload workload, RunClock clock, Place copy, Credentials operator) {
    this.workload = workload;
    this.clock = clock;
    this.shard = copy.group();
    this.server = Postgres.dataSource(List.of(copy.address()), operator);
    server.setTargetServerType("any");
    server.setConnectTimeout(PATIENCE_SECONDS);
    server.setSocketTimeout(PATIENCE_SECONDS);
  }

  void follow(long start) {
    Thread thread = new Thread(() -> sampleUntilTheEnd(start), "copy-meter");
    thread.setDaemon(true);
    thread.start();
  }

  private void sampleUntilTheEnd(long start) {
    clock.sleepUntil(start - RunClock.micros(1));
    while (nextSecond(start) <= workload.duration()) {
      try (Connection connection = server.getConnection();
          PreparedStatement query = connection.prepareStatement(STATISTICS)) {
        query.setObject(
            1, workload.tables().values().stream().map(Sql::name).toArray(String[]::new));
        for (double second = nextSecond(start);
            second <= workload.duration();
            second = nextSecond(start)) {
          clock.sleepUntil(start + RunClock.micros(second));
          try (ResultSet row = query.executeQuery()) {
            row.next();
            samples.put(second, Sample.of(row));
          }
        }
      } catch (SQLException e) {
        LoggerFactory.getLogger(CopyMeter.class).debug("A copy of shard {} is away", shard, e);
        clock.sleep(1);
      }
    }
  }

  private double nextSecond(long start) {
    return Math.floor((clock.micros() - start) / 1e6) + 1;
  }

  Usage.Copy during(Workload.Span span) {
    List<Sample> some = List.copyOf(samples.subMap(span.from(), true, span.to(), true).values());
    long connections = 0;
    long asStandby = 0;
    long reads = 0;
    PrimaryLoad asPrimary = PrimaryLoad.NONE;
    for (int i = 1; i < some.size(); i++) {
      Sample before = some.get(i - 1);
      Sample after = some.get(i);
      // A crash sets the statistics back.
      long opened = Math.max(0, after.sessions - before.sessions);
      connections += opened;
      if (before.standby && after.standby) {
        asStandby += opened;
        reads += Math.max(0, after.lookups - before.lookups);
      } else if (!before.standby && !after.standby) {
        asPrimary = asPrimary.plus(after.loadSince(before));
      }
    }
    var backends = some.stream().mapToInt(Sample::backends).summaryStatistics();
    return new Usage.Copy(
        shard,
        some.isEmpty() ? 0 : backends.getMin(),
        Math.max(0, backends.getMax()),
        connections,
        asStandby,
        reads,
        asPrimary);
  }
}
