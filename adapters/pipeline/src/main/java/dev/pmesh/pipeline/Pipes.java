package dev.pmesh.pipeline;

import com.google.common.collect.ImmutableList;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The pipes to the primary for one kind of statement, and those that wait for room. A server runs a
 * pipe's statements in series, so another is opened when all are backed up.
 */
final class Pipes implements Pipe.Owner {
  /**
   * The measurements are in journal/pipelined-sql.md.
   *
   * @param least how many pipes there may always be
   * @param most how many an {@link Allowance} can make that
   * @param slowMicros the time for a statement beyond which more pipes would not help its server
   * @param crowded the depth of every pipe at which another is opened
   * @param full the depth at which statements wait here, where a lost connection leaves no doubt
   */
  record Size(int least, int most, int slowMicros, int crowded, int full) {
    static final Size READS = new Size(1, 2, 400, 64, 256);
    static final Size WRITES = new Size(2, 32, 40_000, 2, 2);

    /** For writes that can share a commit, which they do by waiting here. */
    static final Size SHARED = new Size(2, 2, 40_000, 1, 1);
  }

  /** With a longer queue the newest go first. Else overload would make every statement late. */
  private static final long BACKED_UP_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Commits that are shared hold several rows, and can deadlock if those are busy. */
  private static final long UNSHARED_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final int MAX_SHARING = 64;
  private static final Duration LAST_IDLES = Duration.ofMinutes(1);
  private static final Duration OTHERS_IDLE = Duration.ofSeconds(10);

  private final Primary primary;
  private final Size size;
  private final Allowance allowance;
  private final int maxWaiting;
  private final List<Pipe> pipes = new ArrayList<>();
  private final ArrayDeque<Request> backlog = new ArrayDeque<>();
  private long arrived;
  private boolean used;

  private @Nullable Pipe newest;
  private long openedAt;

  /** A server that was slow to give one more pipe, or gave none, is not asked again at once. */
  private long growsFrom = System.nanoTime();

  private long lastClash = System.nanoTime() - UNSHARED_NANOS;
  private long sharesFrom = System.nanoTime();

  Pipes(Primary primary, Size size, int maxWaiting) {
    this.maxWaiting = maxWaiting;
    this.primary = primary;
    this.size = size;
    this.allowance = new Allowance(size.least, size.most, size.slowMicros, System.nanoTime());
  }

  void send(Request request) {
    if (backlog.size() >= maxWaiting) {
      request.giveUp(Failures.overload());
      return;
    }
    backlog.add(request);
    arrived++;
    used = true;
    drain();
  }

  boolean trySendAhead(Request request) {
    Optional<Pipe> ready = pipes.stream().filter(Pipe::wasReady).findFirst();
    ready.ifPresent(pipe -> pipe.send(request));
    return ready.isPresent();
  }

  void drain() {
    while (!backlog.isEmpty()) {
      Pipe best = null;
      boolean opening = false;
      for (Pipe pipe : pipes) {
        opening |= !pipe.wasReady();
        if (pipe.wasReady() && (best == null || pipe.depth() < best.depth())) {
          best = pipe;
        }
      }
      boolean shares = shares(backlog.element());
      Size fitting = shares ? Size.SHARED : size;
      int most = shares ? fitting.most : allowance.pipes();
      if (!opening
          && pipes.size() < most
          && (best == null
              || (best.depth() >= fitting.crowded && System.nanoTime() - growsFrom >= 0))) {
        openAnother();
      }
      if (best == null || best.depth() >= fitting.full || backlog.isEmpty()) {
        return;
      }
      allowance.noteSent();
      best.send(next());
    }
  }

  private boolean shares(Request request) {
    return request.commitsBy() != null && System.nanoTime() - sharesFrom >= 0;
  }

  private Request next() {
    boolean backedUp =
        backlog.getLast().deadline() - backlog.getFirst().deadline() > BACKED_UP_NANOS;
    Request first = backedUp ? backlog.removeLast() : backlog.removeFirst();
    if (!shares(first) || backlog.isEmpty()) {
      return first;
    }
    List<Request> all = new ArrayList<>(List.of(first));
    backlog.removeIf(
        other -> all.size() < MAX_SHARING && first.mayShareWith(other) && all.add(other));
    return all.size() == 1 ? first : Request.together(all, this::sendAlone);
  }

  private void sendAlone(List<Request> each, SQLException failure) {
    if ("55P03".equals(failure.getSQLState())) {
      long now = System.nanoTime();
      sharesFrom = now - lastClash < UNSHARED_NANOS / 5 ? now + UNSHARED_NANOS : sharesFrom;
      lastClash = now;
    }
    each.forEach(this::send);
  }

  /** Takes an open pipe in place of all that it has. */
  void replaceAllBy(Pipe open) {
    endUnless(pipe -> false);
    pipes.add(open);
    drain();
  }

  /** For a new primary, while the guard has yet to verify it. */
  void openAheadOfNeed() {
    if (used && pipes.isEmpty()) {
      openAnother();
    }
  }

  private void openAnother() {
    Pipe pipe = new Pipe(this);
    pipes.add(pipe);
    newest = pipe;
    openedAt = System.nanoTime();
    primary.open(pipe);
  }

  @Override
  public void hasRoom(Pipe pipe) {
    if (pipe == newest) {
      newest = null;
      long now = System.nanoTime();
      growsFrom = now + Math.min(2 * (now - openedAt), TimeUnit.SECONDS.toNanos(pipes.size() - 1));
    }
    primary.answered();
    drain();
  }

  @Override
  public void ended(Pipe pipe, @Nullable Throwable cause) {
    pipes.remove(pipe);
    if (!pipe.wasReady()) {
      growsFrom = System.nanoTime() + TimeUnit.SECONDS.toNanos(1);
    }
    if (cause != null) {
      primary.lost(this, pipe, cause);
    }
    Loop.run(this::drain);
  }

  /** Says whether anything is left to look after. */
  boolean tick(long now) {
    allowance.tick(now);
    List<Request> late = new ArrayList<>();
    backlog.removeIf(request -> request.isLate(now) && late.add(request));
    late.forEach(request -> request.giveUp(Failures.late()));
    for (Pipe pipe : ImmutableList.copyOf(pipes).reverse()) {
      pipe.tick(now, pipes.size() <= size.least ? LAST_IDLES : OTHERS_IDLE);
    }
    return !pipes.isEmpty() || !backlog.isEmpty();
  }

  /** Whether any has been waiting here since this was last asked. */
  boolean areStuck() {
    boolean stuck = backlog.size() > arrived;
    arrived = 0;
    return stuck;
  }

  void turnAwayIfCutOff(SQLException unsent) {
    if (pipes.stream().noneMatch(Pipe::wasReady)) {
      turnAway(unsent);
    }
  }

  void turnAway(SQLException unsent) {
    for (Request request; (request = backlog.poll()) != null; ) {
      request.onFailure().accept(unsent);
    }
  }

  void endUnless(Predicate<Pipe> kept) {
    List.copyOf(pipes).stream().filter(kept.negate()).forEach(pipe -> pipe.end(null));
  }
}
