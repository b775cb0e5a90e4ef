package dev.pmesh.pipeline;

import com.google.common.base.Preconditions;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.jdbc.GuardedDataSource;
import dev.pmesh.jdbc.Postgres;
import dev.pmesh.jdbc.internal.guard.Guard;
import dev.pmesh.jdbc.internal.store.Login;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;
import org.postgresql.ds.PGSimpleDataSource;

/**
 * A client of an enrolled PostgreSQL database that never blocks its caller. Each statement commits
 * by itself, under the label of the zone that asks, as on a {@link GuardedDataSource}. Lookups and
 * writes by key share a few connections with those of all other requests. Other SQL takes turns on
 * a small pool. Statements run in no order, unless one waits for another's stage.
 *
 * <p>A stage completes in the zone that asked, raised by what it read, and on a thread that serves
 * other requests too: what depends on it must not block. It fails with an {@link SQLException}, or
 * with the enforcer's block or refusal. A call in no zone throws its refusal at once.
 */
public final class SqlClient implements AutoCloseable {
  private final Sender sender;
  private final long timeoutNanos;

  /** Work on a connection, which may block. */
  public interface Task<T extends @Nullable Object> {
    T run(Connection connection) throws SQLException;
  }

  private SqlClient(Sender sender, Duration timeout) {
    this.sender = sender;
    this.timeoutNanos = timeout.toNanos();
  }

  /** Takes the servers, the login and the TLS from a source such as {@link Postgres}'s. */
  public static Builder newBuilder(PGSimpleDataSource source) {
    return new Builder(source);
  }

  /** Runs a statement with a value for each {@code ?}, and gives its rows. */
  public CompletionStage<List<Row>> query(String sql, @Nullable Object... values) {
    return send(sql, values, (rows, count) -> rows);
  }

  /** Gives the number of rows, once they are committed. After SQL state 40003 they may be. */
  public CompletionStage<Long> update(String sql, @Nullable Object... values) {
    return send(sql, values, (rows, count) -> count);
  }

  /**
   * Lends one of the pool's connections to a transaction or a batch, on a thread of the pool's and
   * in this zone. What the task leaves uncommitted is rolled back.
   */
  public <T extends @Nullable Object> CompletionStage<T> withConnection(Task<T> task) {
    return sender.lend(task, deadline());
  }

  /**
   * Makes a writer of batches, for a statement whose first parameter is the row's key. Keep it: the
   * order of a key's rows holds within one writer.
   */
  public BatchWriter newWriter(String sql) {
    return newWriter(sql, Duration.ZERO, 1);
  }

  /**
   * Makes a writer that gathers batches, and starts their statements only once in each period. Many
   * writers of small batches then cost a database far less. Do not wait for each batch's stage.
   *
   * @param writers about how many write to the table. The more there are, the fewer rows each locks
   *     at once, and the longer some wait after an outage, so that they do not all return together.
   */
  public BatchWriter newWriter(String sql, Duration period, int writers) {
    Preconditions.checkArgument(writers > 0, "there must be a writer, not %s", writers);
    Preconditions.checkArgument(
        !period.isNegative() && period.compareTo(Duration.ofSeconds(10)) <= 0,
        "a writer's period must be from 0 to 10 s, not %s",
        period);
    Gate gate = sender instanceof GuardedSender guarded ? guarded.guard().gate() : null;
    return new BatchWriter(this, sql, gate, new Pace(period.toMillis(), writers));
  }

  private <T> CompletionStage<T> send(
      String sql, @Nullable Object[] values, Statement.Result<T> result) {
    int seconds = (int) Math.ceil(timeoutNanos / 1e9);
    return sender.send(new Statement<>(sql, Values.copyOf(values), result, deadline(), seconds));
  }

  private long deadline() {
    return System.nanoTime() + timeoutNanos;
  }

  /** Ends its connections. Statements that are under way fail. */
  @Override
  public void close() {
    sender.close();
  }

  /** A client's limits. It opens no connection until its first statement. */
  public static final class Builder {
    private final PGSimpleDataSource source;
    private Duration timeout = Duration.ofSeconds(10);
    private int poolSize = 4;
    private int maxWaiting = 4096;

    private Builder(PGSimpleDataSource source) {
      this.source = source;
    }

    /**
     * How long a statement may take. On the pool, it may wait so long and then run so long. By
     * default 10 s.
     */
    @CanIgnoreReturnValue
    public Builder timeout(Duration limit) {
      Preconditions.checkArgument(
          limit.compareTo(Duration.ZERO) > 0 && limit.compareTo(Duration.ofDays(1)) <= 0,
          "a timeout must be positive and at most a day, not %s",
          limit);
      timeout = limit;
      return this;
    }

    /** The most connections for all that is not pipelined. By default 4. */
    @CanIgnoreReturnValue
    public Builder poolSize(int connections) {
      Preconditions.checkArgument(
          connections > 0, "a pool needs a connection, not %s", connections);
      poolSize = connections;
      return this;
    }

    /**
     * How many reads, how many writes and how many for the pool may wait, by default 4,096 each.
     * One more fails with SQL state 53000.
     */
    @CanIgnoreReturnValue
    public Builder maxWaiting(int statements) {
      Preconditions.checkArgument(
          statements > 0, "at least 1 must be able to wait, not %s", statements);
      maxWaiting = statements;
      return this;
    }

    public SqlClient build(Enforcer enforcer) {
      // Its threads and the driver's objects serve all requests, and not one that may be making it.
      try (Scope none = Custody.NONE.resume(Custody.Tenure.CALLBACK)) {
        GuardedDataSource guarded = new GuardedDataSource(enforcer, source);
        Guard guard = guarded.unwrap(Guard.class);
        guard.setUpEach(Values::askForText);

        Primary primary =
            new Primary(new Dialer(source), new GuardedSender.Source(guard), maxWaiting);
        Copies copies = new Copies(primary, guard.database().clock());
        guard.database().renewLeaseBy(copies::ping);
        return new SqlClient(
            new GuardedSender(
                guarded, guard, primary, copies, pool(guarded), ConcurrentHashMap.newKeySet()),
            timeout);
      } catch (SQLException e) {
        throw new AssertionError("every guarded source has a guard", e);
      }
    }

    /**
     * The same client for a program with no enforcer. It takes only a source of {@link Postgres}'s,
     * whose servers let no unguarded client at an enrolled table.
     */
    public SqlClient buildUnguarded() {
      Preconditions.checkArgument(
          Dialer.hasMeshTls(source), "an unguarded client needs a source from Postgres.dataSource");
      Primary primary = new Primary(new Dialer(source), last -> Login.plain(source), maxWaiting);
      return new SqlClient(new PlainSender(primary, new Hedging(primary), pool(source)), timeout);
    }

    private Pool pool(DataSource connections) {
      return new Pool(connections, poolSize, maxWaiting, timeout);
    }
  }
}
