package dev.pmesh.enforcer.link;

import com.google.common.collect.Comparators;
import dev.pmesh.protocol.internal.link.LeaseLine;
import dev.pmesh.protocol.internal.link.LeaseThread;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps an enforcer's two lease lines on wardens that serve it. Runs on its lease thread, whose one
 * timer it is.
 */
final class WardenLines {
  private static final int LINES = 2;

  private static final Duration REVIEW = Duration.ofSeconds(1);
  private static final int RENEWALS_A_TERM = 4;
  private static final Duration FROZEN = Duration.ofSeconds(15);
  private static final Duration BARREN = Duration.ofSeconds(3);
  private static final int LONGEST_ROAMING_GAP = 32;
  private static final Duration LOOK_AGAIN = Duration.ofMillis(100);
  private static final Duration HEAD_START = Duration.ofSeconds(1);
  private static final int FIRST_SEARCH = 3;
  private static final int REVIEWS_A_SEARCH = 6;

  private final LeaseLine.Origin origin;
  private final WardenChoice choice;
  private final Runnable onAllFailing;
  private final List<LeaseLine> lines = new ArrayList<>();
  private final List<LeaseLine> windingDown = new ArrayList<>();
  private final Backoff backoff = new Backoff();
  private volatile List<String> answering = List.of();
  private volatile boolean paired;
  private long renewedNanos = System.nanoTime();
  private long reviewedNanos = renewedNanos;
  private int turn;
  private int resting;
  private int shortReviews;
  private long dialledNanos;
  private int barrenReviews;
  private boolean running = true;

  WardenLines(LeaseLine.Origin origin, WardenChoice choice, Runnable onAllFailing) {
    this.origin = origin;
    this.choice = choice;
    this.onAllFailing = onAllFailing;
    origin.thread().repeat(this::untilTick, () -> running, this::tick);
  }

  /** A little uneven, so that holders that started together drift apart. */
  private Duration untilTick() {
    Duration period = Comparators.min(REVIEW, origin.term().dividedBy(RENEWALS_A_TERM));
    Duration uneven = paired ? period.dividedBy(5) : period;
    return period.minus(uneven).plus(LeaseThread.jitter(uneven));
  }

  private void tick() {
    long now = System.nanoTime();
    long halfAReview = REVIEW.toNanos() / 2;
    if (now - reviewedNanos >= halfAReview) {
      review();
      reviewedNanos = now;
    }
    origin.holder().tick();
    if (now - renewedNanos >= origin.term().toNanos() / RENEWALS_A_TERM - halfAReview) {
      renewedNanos = now;
      renewInTurn();
    }
  }

  /** With a reserve, one line's grant will do while that line serves. */
  private void renewInTurn() {
    List<LeaseLine> due = List.copyOf(lines);
    turn = (turn + 1) % Math.max(1, due.size());
    if (origin.holder().mayRenewSeldom() && due.stream().allMatch(LeaseLine::generous)) {
      due = due.stream().skip(turn).limit(1).toList();
    }
    due.forEach(LeaseLine::renewOrGiveUp);
  }

  /** Dials until there are two lines, as soon as there are wardens to dial. */
  void fill() {
    while (running && lines.size() + resting < LINES) {
      if (awaitsFirstLine() || !dial()) {
        if (!choice.addresses().isEmpty()) {
          rest(LeaseThread.jitter(LOOK_AGAIN));
        }
        return;
      }
    }
  }

  /**
   * One line is enough for a lease. So when a whole fleet dials at once, all get their first
   * handshake before any starts a second.
   */
  private boolean awaitsFirstLine() {
    return !lines.isEmpty()
        && lines.stream().noneMatch(LeaseLine::generous)
        && System.nanoTime() - dialledNanos < HEAD_START.toNanos();
  }

  void renew() {
    lines.forEach(LeaseLine::renew);
    origin.holder().tick();
  }

  /** Completes once the wardens have read all that was sent, or have had a second to. */
  CompletableFuture<Void> finish() {
    running = false;
    windingDown.addAll(lines);
    return CompletableFuture.allOf(
        windingDown.stream().map(LeaseLine::finish).toArray(CompletableFuture<?>[]::new));
  }

  /** The wardens that had answered at the last review. May be read from any thread. */
  List<String> answering() {
    return answering;
  }

  /** Whether two wardens were answering promptly at the last review. For any thread. */
  boolean isPaired() {
    return paired;
  }

  List<String> inUse() {
    return lines.stream().map(LeaseLine::address).toList();
  }

  private void lost(LeaseLine line) {
    drop(line);
    if (line.answered()) {
      backoff.succeeded();
    }
    rest(backoff.after(!line.answered() && line.silentFor(Backoff.SLOW)));
  }

  /** Leaves a line's place empty for a while. */
  private void rest(Duration pause) {
    resting++;
    origin
        .thread()
        .after(
            pause,
            () -> {
              resting--;
              fill();
            });
  }

  private void drop(LeaseLine line) {
    paired = false;
    lines.remove(line);
    windingDown.removeIf(LeaseLine::ended);
    windingDown.add(line);
    choice.failed(line.address(), System.nanoTime());
  }

  /** Changes at most one line, so that the others go on serving. */
  private void review() {
    answering = lines.stream().filter(LeaseLine::answered).map(LeaseLine::address).toList();
    paired = lines.stream().filter(l -> l.answered() && !l.silentFor(REVIEW)).count() >= LINES;
    if (lines.stream().anyMatch(LeaseLine::generous)) {
      barrenReviews = 0;
      shortReviews = 0;
      lines.stream().filter(this::isSpare).findFirst().ifPresent(this::move);
      return;
    }
    // Not from now: after a pause of this process, what has come meanwhile may be still unread.
    long lately = reviewedNanos - REVIEW.toNanos();
    if (lines.stream().anyMatch(line -> line.busySince(lately))) {
      // Another line would add a handshake, and a third copy of each edition, to the overload.
      return;
    }
    if (lines.size() < LINES && ++shortReviews % REVIEWS_A_SEARCH == FIRST_SEARCH) {
      onAllFailing.run();
    }
    if (choice.addresses().size() > LINES && lines.stream().anyMatch(LeaseLine::answered)) {
      roam();
    }
  }

  /** Whether a line is worth giving up, which it never is unless another one serves. */
  private boolean isSpare(LeaseLine line) {
    if (lines.stream().noneMatch(other -> other != line && other.generous())) {
      return false;
    }
    return line.silentFor(FROZEN)
        || line.barrenFor(BARREN)
        || (lines.size() > LINES
            && line == lines.get(LINES)
            && lines.stream().allMatch(LeaseLine::generous))
        || (line.generous()
            && lines.size() == LINES
            && choice.shouldLeave(line.address(), inUse(), System.nanoTime()));
  }

  /**
   * Wardens that are frozen or cut off from the roots look just like an outage, in which moving
   * only costs handshakes. So both lines stay, and a third tries other wardens, ever less often. It
   * goes to other cells first.
   */
  private void roam() {
    barrenReviews++;
    if (Integer.bitCount(barrenReviews) > 1 && barrenReviews % LONGEST_ROAMING_GAP != 0) {
      return;
    }
    long now = System.nanoTime();
    lines.forEach(line -> choice.cellFailed(line.address(), now));
    if (lines.size() > LINES) {
      LeaseLine rover = lines.get(LINES);
      if (choice.addresses().size() == lines.size()
          || (!rover.answered() && !rover.silentFor(FROZEN))) {
        return;
      }
      rover.windDown();
      drop(rover);
    }
    dial();
  }

  /** Whether there was a warden to dial. */
  private boolean dial() {
    List<String> inUse = inUse();
    long now = System.nanoTime();
    Optional<String> best =
        choice.best(address -> !inUse.contains(address) && !origin.channels().isDown(address), now);
    if (best.isPresent()) {
      dialledNanos = now;
      lines.add(new LeaseLine(origin, best.get(), this::lost));
    }
    return best.isPresent();
  }

  private void move(LeaseLine line) {
    line.windDown();
    drop(line);
    fill();
  }
}
