package dev.pmesh.query.session;

import com.google.common.util.concurrent.MoreExecutors;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import dev.pmesh.protocol.internal.link.Chores;
import dev.pmesh.query.wire.Framer;
import dev.pmesh.query.wire.Link;
import java.security.SecureRandom;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/** All sessions of an engine: admits them, gives each a thread, and stops their statements. */
public final class Sessions implements Framer.Listener, AutoCloseable {
  private static final int MAX_SESSIONS = 500;
  private static final long SUPERVISION_MILLIS = 100;

  private final Admission admission;
  private final Warehouse warehouse;
  private final ServerVersion version;
  private final Map<Integer, Session> open = new ConcurrentHashMap<>();
  private final Semaphore places = new Semaphore(MAX_SESSIONS);
  private final AtomicInteger processIds = new AtomicInteger();
  private final SecureRandom secrets = new SecureRandom();
  private final ExecutorService threads = Executors.newCachedThreadPool(daemons("pmesh-query-%d"));
  private final ScheduledExecutorService supervisor =
      Executors.newSingleThreadScheduledExecutor(daemons("pmesh-query-supervisor"));

  /** Says who is at the other end of a connection. */
  public interface Admission {
    dev.pmesh.enforcer.adapter.Link admit(Link link) throws SQLException;
  }

  /**
   * Starts with no sessions.
   *
   * @param warehouse a pool of guarded connections
   */
  public Sessions(Admission admission, Warehouse warehouse) {
    this.admission = admission;
    this.warehouse = warehouse;
    this.version = new ServerVersion(warehouse, threads);
    Future<?> unused =
        supervisor.scheduleWithFixedDelay(
            Chores.lasting(
                "Supervising the sessions", () -> open.values().forEach(Session::supervise)),
            SUPERVISION_MILLIS,
            SUPERVISION_MILLIS,
            TimeUnit.MILLISECONDS);
  }

  @Override
  public void connected(Link link) {
    dev.pmesh.enforcer.adapter.Link peer;
    try {
      peer = admission.admit(link);
    } catch (SQLException stranger) {
      link.reject(stranger.getSQLState(), String.valueOf(stranger.getMessage()));
      return;
    }
    if (!places.tryAcquire()) {
      link.reject("53300", "the limit on an engine's sessions is " + MAX_SESSIONS);
    } else {
      threads.execute(
          () ->
              serve(
                  new Session(
                      link,
                      peer,
                      warehouse,
                      version,
                      processIds.incrementAndGet(),
                      secrets.nextInt())));
    }
  }

  private void serve(Session session) {
    open.put(session.processId, session);
    try {
      session.serve();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      open.remove(session.processId);
      places.release();
    }
  }

  @Override
  public void cancel(int processId, int secret, Runnable done) {
    Session session = open.get(processId);
    if (session == null || session.secret != secret) {
      done.run();
      return;
    }
    supervisor.execute(
        () -> {
          try {
            session.cancel();
          } finally {
            done.run();
          }
        });
  }

  @Override
  public void close() {
    open.values().forEach(Session::abort);
    MoreExecutors.shutdownAndAwaitTermination(threads, Duration.ofSeconds(10));
    supervisor.shutdownNow();
  }

  private static ThreadFactory daemons(String name) {
    return new ThreadFactoryBuilder().setNameFormat(name).setDaemon(true).build();
  }
}
