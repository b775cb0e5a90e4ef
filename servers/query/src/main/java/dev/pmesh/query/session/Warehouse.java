package dev.pmesh.query.session;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.zaxxer.hikari.HikariConfig;
import com.zaxxer.hikari.HikariDataSource;
import dev.pmesh.jdbc.GuardedDataSource;
import java.util.function.Function;
import java.util.function.Supplier;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;

/** Where statements run. */
public final class Warehouse implements AutoCloseable {
  private final Supplier<GuardedDataSource> guarding;
  private final Function<DataSource, HikariConfig> pooling;
  private final long portionBytes;
  private @Nullable GuardedDataSource guard;
  private @Nullable HikariDataSource pool;

  /** {@code portionBytes} is the most that a connection can fetch at once. */
  public Warehouse(
      Supplier<GuardedDataSource> guarding,
      Function<DataSource, HikariConfig> pooling,
      long portionBytes) {
    this.guarding = guarding;
    this.pooling = pooling;
    this.portionBytes = portionBytes;
  }

  /** The guarded connections. They are made late, as a sidecar's program may never need them. */
  @CanIgnoreReturnValue
  public synchronized DataSource pool() {
    if (pool == null) {
      guard = guarding.get();
      pool = new HikariDataSource(pooling.apply(guard));
    }
    return pool;
  }

  long portionBytes() {
    return portionBytes;
  }

  @Override
  public synchronized void close() {
    try (GuardedDataSource last = guard) {
      if (pool != null) {
        pool.close();
      }
    }
  }
}
