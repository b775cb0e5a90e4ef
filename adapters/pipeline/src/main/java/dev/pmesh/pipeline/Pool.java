package dev.pmesh.pipeline;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.zaxxer.hikari.HikariConfig;
import com.zaxxer.hikari.HikariDataSource;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;

/** A few JDBC connections, with a thread each, for all that no pipe takes. Idle, it has neither. */
final class Pool {
  private static final int IDLE_SECONDS = 60;
  private static final int LEAST_LOGIN_SECONDS = 10;

  private final HikariDataSource connections;
  private final ThreadPoolExecutor threads;

  Pool(DataSource source, int size, int waiting, Duration timeout) {
    HikariConfig config = new HikariConfig();
    config.setDataSource(source);
    config.setMaximumPoolSize(size);
    config.setMinimumIdle(0);
    config.setIdleTimeout(1000L * IDLE_SECONDS);
    // The least that the pool accepts.
    config.setConnectionTimeout(Math.max(250, timeout.toMillis()));
    config.setValidationTimeout(1000);
    config.setInitializationFailTimeout(-1);
    connections = startLeavingLoginsTime(config, source);
    threads =
        new ThreadPoolExecutor(
            size,
            size,
            IDLE_SECONDS,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(waiting),
            new ThreadFactoryBuilder().setDaemon(true).setNameFormat("pmesh-sql-%d").build());
    threads.allowCoreThreadTimeOut(true);
  }

  /**
   * Hikari makes its own timeout the source's for logins, the guard's too. A server that needs
   * longer would do the whole work of each, only to find it given up and asked for again.
   */
  private static HikariDataSource startLeavingLoginsTime(HikariConfig config, DataSource source) {
    try {
      int chosen = source.getLoginTimeout();
      var started = new HikariDataSource(config);
      source.setLoginTimeout(
          Math.max(LEAST_LOGIN_SECONDS, Math.max(chosen, source.getLoginTimeout())));
      return started;
    } catch (SQLException e) {
      throw new AssertionError("the driver's source only keeps the number", e);
    }
  }

  void run(Runnable task, Consumer<Throwable> onRejection) {
    try {
      threads.execute(task);
    } catch (RejectedExecutionException e) {
      onRejection.accept(threads.isShutdown() ? Failures.closed() : Failures.overload());
    }
  }

  /** For its own threads. The connection is free again before either of the two hears. */
  <T extends @Nullable Object> void lend(
      SqlClient.Task<T> task, long deadline, Consumer<T> onResult, Consumer<Throwable> onFailure) {
    T result;
    try (Connection connection = borrow(deadline)) {
      result = task.run(connection);
    } catch (SQLException | RuntimeException | Error e) {
      onFailure.accept(e);
      return;
    }
    onResult.accept(result);
  }

  private Connection borrow(long deadline) throws SQLException {
    if (System.nanoTime() - deadline >= 0) {
      throw Failures.late();
    }
    if (threads.isShutdown()) {
      throw Failures.closed();
    }
    return connections.getConnection();
  }

  void close() {
    threads.shutdown();
    connections.close();
  }
}
