package dev.pmesh.enforcer.internal.audit;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.pmesh.protocol.Cell;
import dev.pmesh.protocol.Member;
import dev.pmesh.protocol.audit.wire.AppendRequest;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Brings one batch onto two disks of one cell. Copies in different cells do not add up, because
 * wardens repair only within their own.
 *
 * <p>One warden may be spared. It is sent the batch only if another fails or lags, and otherwise
 * copies it by repair, along with all other writers' batches and with one sync.
 */
final class Delivery {
  static final long SLOW_NANOS = MILLISECONDS.toNanos(250);
  static final int COPIES = 2;
  private static final long SHORTEST_HEDGE_NANOS = MILLISECONDS.toNanos(1);

  private final AuditEnvironment environment;
  private final AppendRequest request;
  private final Cell first;
  private final Supplier<List<Cell>> route;
  private final @Nullable Spare spare;
  private final long deadlineNanos;
  private final long startNanos;
  private final CompletableFuture<Cell> result = new CompletableFuture<>();

  private final Set<String> stored = new HashSet<>();
  private final Set<String> waiting = new HashSet<>();
  private volatile List<Cell> cells;
  private @Nullable Member spared;
  private long lateNanos;
  private int attempts;
  private Runnable cancelTimer = () -> {};
  private Runnable cancelHedge = () -> {};
  private String lastProblem = "no warden answered";

  private Delivery(
      AuditEnvironment environment,
      AppendRequest request,
      List<Cell> cells,
      Supplier<List<Cell>> route,
      @Nullable Spare spare,
      long deadlineNanos) {
    this.environment = environment;
    this.request = request;
    this.cells = cells;
    this.first = cells.get(0);
    this.route = route;
    this.spare = spare;
    this.deadlineNanos = deadlineNanos;
    this.startNanos = environment.nanos();
    this.spared = spare == null ? null : spare.choose(first, startNanos);
  }

  /**
   * Tries the cells in turn, and round again, until the deadline. Yields the one that has it. If
   * the route has more cells by the time of a later attempt, it takes that.
   */
  static CompletableFuture<Cell> start(
      AuditEnvironment environment,
      AppendRequest request,
      List<Cell> cells,
      Supplier<List<Cell>> route,
      @Nullable Spare spare,
      long deadlineNanos) {
    if (cells.isEmpty()) {
      return CompletableFuture.failedFuture(new AuditUnavailableException("no cell is known yet"));
    }
    Delivery delivery = new Delivery(environment, request, cells, route, spare, deadlineNanos);
    delivery.attempt(0);
    return delivery.result;
  }

  /** The number makes a timer harmless that fires after an early failure has moved on. */
  private void attempt(int number) {
    try {
      tryNextCell(number);
    } catch (RuntimeException e) {
      // On a timer, nobody would hear of it, and the deadline would pass unnoticed.
      result.completeExceptionally(e);
    }
  }

  private void tryNextCell(int number) {
    if (number > 0) {
      hedge();
    }
    List<Cell> newer = number == 0 ? cells : route.get();
    if (newer.size() > cells.size()) {
      cells = newer;
    }
    Cell cell = cells.get(number % cells.size());
    List<Member> targets = new ArrayList<>();
    String problem = null;
    synchronized (this) {
      if (number != attempts || result.isDone()) {
        return;
      }
      attempts++;
      cancelTimer.run();
      long left = deadlineNanos - environment.nanos();
      if (left <= 0) {
        problem = lastProblem;
      } else {
        cancelTimer = environment.schedule(() -> attempt(number + 1), Math.min(left, SLOW_NANOS));
        for (Member warden : cell.wardens()) {
          if (!warden.equals(spared)
              && !stored.contains(warden.name())
              && waiting.add(warden.name())) {
            targets.add(warden);
          }
        }
      }
    }
    if (problem != null) {
      result.completeExceptionally(
          new AuditUnavailableException("no cell stored the record in time: " + problem));
    }
    for (Member warden : targets) {
      send(number, cell, warden);
    }
  }

  private void send(int number, Cell cell, Member warden) {
    var unused =
        environment
            .send(warden, request)
            .whenComplete((reply, failure) -> answered(number, cell, warden, failure));
  }

  /** Stops sparing a warden of the first cell. */
  private void hedge() {
    Member warden;
    synchronized (this) {
      warden = result.isDone() ? null : spared;
      spared = null;
      if (warden == null) {
        return;
      }
      waiting.add(warden.name());
    }
    send(0, first, warden);
  }

  private void answered(int number, Cell cell, Member warden, @Nullable Throwable failure) {
    if (failure != null) {
      hedge();
    }
    boolean durable;
    boolean hopeless;
    synchronized (this) {
      waiting.remove(warden.name());
      if (failure != null) {
        lastProblem = warden.name() + ": " + failure.getMessage();
      } else if (environment.nanos() - deadlineNanos > 0) {
        // By now the other copy may be lost, and its warden may have caught up without this one.
        return;
      } else {
        stored.add(warden.name());
      }
      int copies = count(cell, stored);
      hopeless = spared == null && copies + count(cell, waiting) < COPIES;
      durable = copies >= COPIES;
      if (durable) {
        cancelTimer.run();
        cancelHedge.run();
      }
      if (failure == null && spare != null) {
        time(spare, cell, copies);
      }
    }
    if (durable) {
      result.complete(cell);
    } else if (hopeless && number + 1 < cells.size()) {
      // Only the first round hurries on. Later ones wait for the timer, to spare ailing cells.
      attempt(number + 1);
    }
  }

  /** Judges the later copies by the first, which shows what the network and disks take just now. */
  private void time(Spare choice, Cell cell, int copies) {
    long now = environment.nanos();
    if (copies == 1) {
      // Another warden may be finishing an earlier sync, so it gets twice as long again.
      long delay = Math.max(SHORTEST_HEDGE_NANOS, 2 * (now - startNanos));
      lateNanos = now + delay;
      if (spared != null) {
        cancelHedge = environment.schedule(this::hedge, delay);
      }
    } else if (copies == COPIES) {
      choice.lagged(firstWithout(cell));
    } else if (now - lateNanos < 0) {
      choice.lagged(null);
    }
  }

  private @Nullable Member firstWithout(Cell cell) {
    for (Member warden : cell.wardens()) {
      if (!stored.contains(warden.name())) {
        return warden;
      }
    }
    return null;
  }

  private static int count(Cell cell, Set<String> names) {
    int count = 0;
    for (String name : names) {
      for (Member warden : cell.wardens()) {
        if (warden.name().equals(name)) {
          count++;
          break;
        }
      }
    }
    return count;
  }
}
