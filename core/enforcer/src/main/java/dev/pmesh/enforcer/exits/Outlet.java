package dev.pmesh.enforcer.exits;

import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Term;
import dev.pmesh.enforcer.internal.carry.JavaAgent;
import dev.pmesh.enforcer.internal.deadlines.KernelTimer;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Sockets that a library writes without blocking, with the bytes of any of some {@linkplain
 * HandOver#resting resting} hand-overs. For adapters. The agent sets the timers of all of them for
 * each write, and fails the write if one has no lease.
 */
public final class Outlet {
  private static final int FEW = 4;

  private final boolean told;
  private final Set<HandOver> handOvers = ConcurrentHashMap.newKeySet();
  private final AtomicReference<@Nullable Survey> survey = new AtomicReference<>();

  /**
   * Whether one term has checked all the hand-overs. While it lasts, its timer serves them all. To
   * wake each for each write would make a backlog slow its own draining.
   */
  private static final class Survey {
    final Term term;
    volatile boolean coversAll;

    Survey(Term term) {
      this.term = term;
    }
  }

  public Outlet() {
    this(false);
  }

  private Outlet(boolean told) {
    this.told = told;
  }

  /**
   * One that needs no agent, as its owner makes each write under {@link #wakeAll} or {@link
   * #wakeEach}. All outlets of its hand-overs must be such.
   */
  public static Outlet toldOfWrites() {
    return new Outlet(true);
  }

  boolean isTold() {
    return told;
  }

  /** Adds one of the JDK's socket channels or one of Netty's channels, before it has any data. */
  public void addSocket(Object channel) {
    JavaAgent.get().watch(channel, this);
  }

  void add(HandOver handOver) {
    handOvers.add(handOver);
    Survey last = survey.get();
    if (last != null && !handOver.isUnder(last.term)) {
      survey.compareAndSet(last, null);
    }
  }

  void remove(HandOver handOver) {
    handOvers.remove(handOver);
  }

  /**
   * Sets the timers for a write that does not wait, and gives what ends them, if any.
   *
   * @throws IOException if the write must not be made
   */
  public @Nullable Runnable wakeAll() throws IOException {
    if (handOvers.size() <= FEW || !KernelTimer.AVAILABLE) {
      return handOvers.isEmpty() ? null : wakeEach();
    }
    Survey last = survey.get();
    KernelTimer timer =
        last != null && last.coversAll && last.term.leftNanos() >= HandOver.MARGIN_NANOS
            ? KernelTimer.at(last.term.deadlineNanos())
            : null;
    return timer == null ? wakeAndSurvey() : timer::release;
  }

  /** The survey is shown first, so that it or {@link #add} sees each newcomer. */
  private Runnable wakeAndSurvey() throws IOException {
    Runnable rest = wakeEach();
    handOvers.stream()
        .findAny()
        .ifPresent(
            any -> {
              Survey next = new Survey(Term.of(any.gate()));
              survey.set(next);
              next.coversAll = handOvers.stream().allMatch(each -> each.isUnder(next.term));
            });
    return rest;
  }

  /** The same for a write that may take long. These timers move on with the lease. */
  public Runnable wakeEach() throws IOException {
    List<HandOver> woken = new ArrayList<>();
    Runnable rest = () -> woken.forEach(HandOver::rest);
    for (HandOver handOver : handOvers) {
      if (handOver.wake()) {
        woken.add(handOver);
      } else if (!handOver.isClosed()) {
        rest.run();
        throw new IOException(new RefusedException(RefusedException.Reason.NO_LEASE));
      }
    }
    return rest;
  }
}
