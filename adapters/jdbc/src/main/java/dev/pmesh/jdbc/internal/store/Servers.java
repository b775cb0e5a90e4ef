package dev.pmesh.jdbc.internal.store;

import dev.pmesh.jdbc.failover.ShardDataSource;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;
import org.postgresql.ds.PGSimpleDataSource;
import org.postgresql.ds.common.BaseDataSource;

/** The servers that a source of the driver names. Any other source counts as one server. */
public final class Servers {
  private final @Nullable BaseDataSource listed;
  private volatile DataSource current;
  private int first;

  Servers(DataSource source) {
    this.listed = source instanceof BaseDataSource driver ? driver : null;
    this.current = source;
  }

  /** Leads to the primary. */
  public DataSource primary() {
    return current;
  }

  /** Whether the source finds each new primary itself, and closes what leads to the old one. */
  boolean followsKeepers() {
    return listed instanceof ShardDataSource shard && shard.followsKeepers();
  }

  int count() {
    return listed == null ? 1 : listed.getServerNames().length;
  }

  /** Starts with the next server, since the driver takes the first that calls itself a primary. */
  synchronized void rotate() {
    if (listed instanceof ShardDataSource shard && shard.followsKeepers()) {
      shard.suspectPrimary();
    } else if (listed != null) {
      first = (first + 1) % count();
      current = copy(listed, first, count());
    }
  }

  /** Each server, if it is a standby. */
  List<DataSource> standbys() {
    List<DataSource> each = new ArrayList<>();
    for (int i = 0; listed != null && i < count(); i++) {
      PGSimpleDataSource one = copy(listed, i, 1);
      one.setTargetServerType("secondary");
      one.setLoginTimeout(Access.TIMEOUT_SECONDS / 2);
      one.setSocketTimeout(Access.TIMEOUT_SECONDS);
      each.add(one);
    }
    return each;
  }

  /** The same settings for some of the servers, starting at one. */
  public static PGSimpleDataSource copy(BaseDataSource source, int from, int count) {
    PGSimpleDataSource copy = new PGSimpleDataSource();
    try {
      copy.initializeFrom(source);
    } catch (IOException | ClassNotFoundException e) {
      throw new IllegalStateException("cannot copy the driver's settings", e);
    }
    String[] names = source.getServerNames();
    int[] ports = Arrays.copyOf(source.getPortNumbers(), names.length);
    int[] order = IntStream.range(from, from + count).map(i -> i % names.length).toArray();
    copy.setServerNames(Arrays.stream(order).mapToObj(i -> names[i]).toArray(String[]::new));
    copy.setPortNumbers(Arrays.stream(order).map(i -> ports[i]).toArray());
    return copy;
  }
}
