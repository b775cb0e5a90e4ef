package dev.pmesh.pipeline;

import static java.util.Objects.requireNonNull;

import dev.pmesh.jdbc.failover.ShardDataSource;
import dev.pmesh.jdbc.internal.store.Queries;
import io.vertx.pgclient.PgException;
import io.vertx.pgclient.impl.PgConnectionImpl;
import io.vertx.sqlclient.RowSet;
import io.vertx.sqlclient.Tuple;
import java.net.InetSocketAddress;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One connection, on which statements are sent without waiting and answered in order. */
final class Pipe implements ShardDataSource.Line {
  static final String LOST = "08006";

  private static final String IDENTIFY =
      "SELECT pg_catalog.pg_is_in_recovery(), pg_catalog.current_setting('cluster_name')";
  private static final long CONNECT_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** Hears, on the loop, of each change that may let more be sent. */
  interface Owner {
    void hasRoom(Pipe pipe);

    /** The cause is null if the owner closed it. */
    void ended(Pipe pipe, @Nullable Throwable cause);
  }

  private final Owner owner;
  private final ArrayDeque<Request> sent = new ArrayDeque<>();
  private Runnable unwatch = () -> {};
  private @Nullable PgConnectionImpl connection;
  private @Nullable String serverName;
  private long lastUsed = System.nanoTime();
  private boolean closed;

  /** Whether the server has warned that no standby confirmed the commit that it answers next. */
  private boolean unconfirmed;

  private volatile boolean waiting = true;
  private volatile boolean answered;

  Pipe(Owner owner) {
    this.owner = owner;
  }

  void open(
      Dialer dialer, InetSocketAddress server, Map<String, String> settings, boolean standby) {
    if (!standby) {
      unwatch = dialer.watch(server, this);
    }
    var unused =
        dialer
            .dial(server, settings)
            .compose(opened -> adopt(opened).query(IDENTIFY).execute())
            .onComplete(
                (rows, failure) -> {
                  if (failure != null) {
                    end(failure);
                  } else if (rows.iterator().next().getBoolean(0) != standby) {
                    end(new SQLException("the server has another role now", LOST));
                  } else if (!closed) {
                    serverName = rows.iterator().next().getString(1);
                    waiting = false;
                    owner.hasRoom(this);
                  }
                });
  }

  private PgConnectionImpl adopt(PgConnectionImpl opened) {
    connection = opened;
    // Without a handler, the driver would log notices, which can quote rows.
    opened.noticeHandler(notice -> unconfirmed |= Queries.UNCONFIRMED.equals(notice.getRoutine()));
    opened.exceptionHandler(this::end);
    opened.closeHandler(none -> end(new SQLException("the server closed the connection", LOST)));
    if (closed) {
      hangUp(opened);
    }
    return opened;
  }

  boolean wasReady() {
    return serverName != null;
  }

  String serverName() {
    return requireNonNull(serverName);
  }

  /** How many statements wait for their answers. */
  int depth() {
    return sent.size();
  }

  void send(Request request) {
    if (closed) {
      request.onFailure().accept(new SQLException("the connection was lost", Request.UNSENT));
      return;
    }
    sent.add(request);
    waiting = true;
    var query = requireNonNull(connection).preparedQuery(request.text());
    List<Tuple> runs = request.values();
    var unused =
        (runs.size() == 1 ? query.execute(runs.get(0)) : query.executeBatch(new ArrayList<>(runs)))
            .onComplete((rows, failure) -> answer(request, rows, failure));
  }

  @SuppressWarnings("ReferenceEquality") // Two requests may be alike.
  private void answer(
      Request request, RowSet<io.vertx.sqlclient.Row> rows, @Nullable Throwable failure) {
    if (closed) {
      return;
    }
    // An error that ends a connection reaches all its statements, and says nothing of any one.
    if (sent.peek() != request
        || (failure != null && !Dialer.channelOf(requireNonNull(connection)).isActive())) {
      end(new SQLException("the connection was lost", LOST));
      return;
    }
    sent.remove();

    lastUsed = System.nanoTime();
    answered = true;
    waiting = !sent.isEmpty();
    if (unconfirmed) {
      unconfirmed = false;
      request.onFailure().accept(Failures.unknown(Queries.OUTCOME_UNKNOWN));
    } else if (failure instanceof PgException error) {
      request.onFailure().accept(new SQLException(error.getMessage(), error.getSqlState()));
    } else if (failure != null) {
      request.onFailure().accept(Failures.unknown(Queries.OUTCOME_UNKNOWN));
    } else {
      request.onAnswer().accept(rows);
    }
    owner.hasRoom(this);
  }

  /**
   * Ends it if it is overdue or idle. Cancelling a commit's wait for its standby would show readers
   * rows that a failover may undo, so a late statement costs the connection instead.
   */
  void tick(long now, Duration idle) {
    Request oldest = sent.peek();
    if (oldest != null ? oldest.isLate(now) : !wasReady() && now - lastUsed > CONNECT_NANOS) {
      end(Failures.late());
    } else if (oldest == null && wasReady() && now - lastUsed > idle.toNanos()) {
      end(null);
    }
  }

  void end(@Nullable Throwable cause) {
    if (closed) {
      return;
    }
    closed = true;
    unwatch.run();
    if (connection != null) {
      hangUp(connection);
    }
    owner.ended(this, cause);
    for (Request request; (request = sent.poll()) != null; ) {
      request.onFailure().accept(new SQLException("the connection was lost", LOST));
    }
  }

  /** The driver's own goodbye would wait behind the statements that are under way. */
  private void hangUp(PgConnectionImpl open) {
    if (sent.isEmpty() && wasReady()) {
      var unused = open.close();
    } else {
      var unused = Dialer.channelOf(open).pipeline().firstContext().close();
    }
  }

  @Override
  public boolean isSilent() {
    boolean silent = waiting && !answered;
    answered = false;
    return silent;
  }

  @Override
  public void cut() {
    Loop.run(() -> end(new SQLException("the primary was replaced", LOST)));
  }
}
