package dev.pmesh.pipeline;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import dev.pmesh.jdbc.failover.ShardDataSource;
import dev.pmesh.jdbc.internal.store.GuardRole;
import dev.pmesh.jdbc.internal.store.Queries;
import io.vertx.pgclient.PgException;
import io.vertx.pgclient.impl.PgConnectionImpl;
import io.vertx.sqlclient.PreparedStatement;
import io.vertx.sqlclient.RowSet;
import io.vertx.sqlclient.Tuple;
import java.net.InetSocketAddress;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One connection, on which statements are sent without waiting and answered in order. On the
 * primary, a query that has yet to be prepared lets later ones go ahead.
 */
final class Pipe implements ShardDataSource.Line, ShardDataSource.Lookout {
  static final String LOST = "08006";

  /**
   * It also has the server end a statement whose pipe is closed, or slow ones would pile up. A
   * commit that waits for a standby is not ended so.
   */
  private static final String IDENTIFY =
      """
      SELECT pg_catalog.pg_is_in_recovery(), pg_catalog.current_setting('cluster_name'),
        CASE WHEN pg_catalog.version() OPERATOR(pg_catalog.~~) '%linux%'
          THEN pg_catalog.set_config('client_connection_check_interval', '2s', false) END""";

  private static final long ANSWER_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long COMMIT_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** Hears, on the loop, of each change that may let more be sent. */
  interface Owner {
    void hasRoom(Pipe pipe);

    /** The cause is null if the owner closed it. */
    void ended(Pipe pipe, @Nullable Throwable cause);
  }

  /** It keeps its place after its caller has been told, as the answer still comes. */
  private static final class Sent {
    final Request request;
    boolean over;

    Sent(Request request) {
      this.request = request;
    }

    void fail(SQLException failure) {
      if (!over) {
        over = true;
        request.onFailure().accept(failure);
      }
    }
  }

  private Owner owner;
  private final ArrayDeque<Sent> sent = new ArrayDeque<>();
  private final Set<Sent> unprepared = new LinkedHashSet<>();
  private Runnable unwatch = () -> {};
  private @Nullable PgConnectionImpl connection;
  private @Nullable PreparedQueries queries;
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
    if (closed) {
      return;
    } else if (!standby) {
      unwatch = dialer.watch(server, this);
    }
    String first =
        IDENTIFY + (settings.containsKey("pmesh.guard") ? ", " + GuardRole.KEEP_LOG_QUIET : "");
    var unused =
        dialer
            .dial(server, settings)
            .compose(opened -> adopt(opened, standby).query(first).execute())
            .onComplete(
                (rows, failure) -> {
                  if (failure != null) {
                    end(failure);
                  } else if (rows.iterator().next().getBoolean(0) != standby) {
                    end(new SQLException("the server has another role now", LOST));
                  } else if (!closed) {
                    serverName = rows.iterator().next().getString(1);
                    waiting = false;
                    unwatch = standby ? dialer.lookOutFrom(server, this) : unwatch;
                    owner.hasRoom(this);
                  }
                });
  }

  private PgConnectionImpl adopt(PgConnectionImpl opened, boolean standby) {
    connection = opened;
    // A standby's reads must follow the question of how far it has replayed.
    queries = standby ? null : new PreparedQueries(opened);
    // Without a handler, the driver would log notices, which can quote rows.
    opened.noticeHandler(notice -> unconfirmed |= Queries.UNCONFIRMED.equals(notice.getRoutine()));
    opened.exceptionHandler(this::end);
    opened.closeHandler(none -> end(new SQLException("the server closed the connection", LOST)));
    if (closed) {
      hangUp(opened);
    }
    return opened;
  }

  /** Makes a standby's pipe one to the primary, which its server has become. */
  void promote(Owner next, Dialer dialer, InetSocketAddress server) {
    owner = next;
    unwatch.run();
    unwatch = dialer.watch(server, this);
    queries = new PreparedQueries(requireNonNull(connection));
  }

  /** Whether an error says only that its pipe has ended, or is being ended by the server. */
  static boolean isEnding(@Nullable String state) {
    return LOST.equals(state) || "57P01".equals(state);
  }

  boolean wasReady() {
    return serverName != null;
  }

  String serverName() {
    return requireNonNull(serverName);
  }

  /** How many statements wait for their answers. */
  int depth() {
    return sent.size() + unprepared.size();
  }

  void send(Request request) {
    if (closed) {
      request.onFailure().accept(new SQLException("the connection was lost", Request.UNSENT));
      return;
    }
    if (depth() == 0) {
      lastUsed = System.nanoTime();
    }
    Sent one = new Sent(request);
    waiting = true;
    PreparedQueries known = queries;
    if (known == null || request.writes()) {
      execute(one, null);
      return;
    }
    unprepared.add(one);
    var unused =
        known
            .of(request.text())
            .onComplete(
                (prepared, failure) -> {
                  if (unprepared.remove(one) && !closed) {
                    // The driver has a second try with the values' types, and else gives the error.
                    execute(one, failure == null ? prepared : null);
                  }
                });
  }

  private void execute(Sent one, @Nullable PreparedStatement prepared) {
    sent.add(one);
    var query =
        prepared != null
            ? prepared.query()
            : requireNonNull(connection).preparedQuery(one.request.text());
    List<Tuple> runs = one.request.values();
    var unused =
        (runs.size() == 1 ? query.execute(runs.get(0)) : query.executeBatch(new ArrayList<>(runs)))
            .onComplete((rows, failure) -> answer(one, rows, failure));
  }

  private void answer(Sent one, RowSet<io.vertx.sqlclient.Row> rows, @Nullable Throwable failure) {
    if (closed) {
      return;
    }
    // An error that ends a connection reaches all its statements, and says nothing of any one.
    if (sent.peek() != one
        || (failure != null && !Dialer.channelOf(requireNonNull(connection)).isActive())) {
      end(new SQLException("the connection was lost", LOST));
      return;
    }
    sent.remove();

    lastUsed = System.nanoTime();
    answered = true;
    waiting = depth() > 0;
    if (failure != null && queries != null) {
      // A migration may have changed its columns, or made it possible to prepare.
      queries.forget(one.request.text());
    }
    if (unconfirmed) {
      unconfirmed = false;
      one.fail(Failures.unknown(Queries.OUTCOME_UNKNOWN));
    } else if (failure instanceof PgException error) {
      one.fail(new SQLException(error.getMessage(), error.getSqlState()));
    } else if (failure != null) {
      one.fail(Failures.unknown(Queries.OUTCOME_UNKNOWN));
    } else if (!one.over) {
      one.request.onAnswer().accept(rows);
    }
    owner.hasRoom(this);
  }

  /**
   * Fails the statements that are late, and keeps the connection: a server that is merely busy can
   * least afford a new one. Nothing is cancelled, which would show readers an unconfirmed commit.
   */
  void tick(long now, Duration idle) {
    List<Sent> all = unanswered();
    for (Sent one : all) {
      if (one.request.isLate(now)) {
        one.fail(Failures.unknown(Request.UNSENT));
      }
    }
    Sent oldest = all.isEmpty() ? null : all.get(0);
    long patience = oldest != null && oldest.request.writes() ? COMMIT_NANOS : ANSWER_NANOS;
    if ((oldest != null ? oldest.over : !wasReady()) && now - lastUsed > patience) {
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
    List<Sent> all = unanswered();
    sent.clear();
    unprepared.clear();
    all.forEach(one -> one.fail(new SQLException("the connection was lost", LOST)));
  }

  private List<Sent> unanswered() {
    return ImmutableList.copyOf(Iterables.concat(sent, unprepared));
  }

  /** The driver's own goodbye would wait behind the statements that are under way. */
  private void hangUp(PgConnectionImpl open) {
    if (depth() == 0 && wasReady()) {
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
  public Future<List<String>> ask(String query, Duration patience) {
    CompletableFuture<List<String>> answer = new CompletableFuture<>();
    Request request =
        Request.own(
            query,
            patience,
            rows -> answer.complete(rows.stream().map(row -> row.getString(0)).toList()),
            answer::completeExceptionally);
    Loop.run(() -> send(request));
    return answer;
  }

  @Override
  public void cut() {
    Loop.run(() -> end(new SQLException("the primary was replaced", LOST)));
  }
}
