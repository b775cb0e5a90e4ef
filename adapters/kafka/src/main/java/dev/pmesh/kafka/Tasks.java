package dev.pmesh.kafka;

import dev.pmesh.enforcer.internal.carry.Errand;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How one consumer waits for the tasks that its handler hands on. A late task cannot be told from
 * an endless or a dropped one, so the wait has a limit. Tasks from a place in the code whose task
 * has outlasted that are not waited for, until one from there has run.
 */
final class Tasks {
  static final Duration LIMIT = Duration.ofSeconds(30);

  private static final Logger LOG = LoggerFactory.getLogger(Tasks.class);
  private static final int FRAMES_OF_A_PLACE = 4;
  private static final List<String> PLUMBING =
      List.of(
          "java.",
          "jdk.",
          "dev.pmesh.enforcer.",
          "dev.pmesh.weaver.",
          "dev.pmesh.grpc.",
          "io.grpc.",
          "com.google.common.util.concurrent.");

  /** Consumers may share a pool, so one's tasks can be waiting behind another's. */
  private static final Ends ENDS = new Ends();

  final Ends ends;

  /** The limit for a call that the consumer does not go past. */
  final long inCallNanos;

  private final BooleanSupplier closing;

  private final Map<List<StackTraceElement>, Excuse> excuses = new ConcurrentHashMap<>();

  /** The calls that the consumer has gone past, oldest first, while their tasks may remain. */
  private final Queue<Attempt> passed = new ConcurrentLinkedQueue<>();

  private volatile boolean stateful;

  /** When the tasks of a call that had waited for long last ended. */
  volatile long progressNanos = System.nanoTime();

  /** When the wait for a call's tasks last ran out. */
  volatile long gaveUpNanos = System.nanoTime();

  static final class Task {
    private final Errand errand;
    final long bornNanos;

    /** Cheap until it is read. */
    private final Throwable origin = new Throwable();

    Task(Errand errand) {
      this.errand = errand;
      this.bornNanos = errand.bornNanos();
    }

    boolean isOver() {
      return errand.isOver();
    }

    /** One that was called off does not show that tasks from its place end by themselves. */
    private boolean hasRun() {
      return isOver() && !errand.wasCalledOff();
    }

    boolean runsHere() {
      return errand.runsHere();
    }

    OptionalLong endedNanos() {
      return errand.endedNanos();
    }

    void leave() {
      errand.keepZoneFor(Duration.ZERO);
    }

    boolean needsItsCall() {
      return errand.needsItsRequest() && !isOver();
    }

    private List<StackTraceElement> place() {
      return Arrays.stream(origin.getStackTrace())
          .dropWhile(frame -> !isPlumbing(frame))
          .filter(frame -> !isPlumbing(frame))
          .limit(FRAMES_OF_A_PLACE)
          .toList();
    }

    private static boolean isPlumbing(StackTraceElement frame) {
      return PLUMBING.stream().anyMatch(frame.getClassName()::startsWith);
    }
  }

  /** When tasks of what age have ended. */
  static final class Ends {
    static final Duration BETWEEN_LOOKS = Duration.ofMillis(100);

    final Turns turns = new Turns(LIMIT);
    private final List<Errand> threads = new ArrayList<>();
    private long lookedNanos = System.nanoTime();

    /** Nobody tells of a thread's end, and after a rebalance nobody looks at its call. */
    synchronized void watch(Errand thread) {
      lookIfDue();
      threads.add(thread);
    }

    synchronized void lookIfDue() {
      if (System.nanoTime() - lookedNanos > BETWEEN_LOOKS.toNanos()) {
        look();
      }
    }

    /** A thread that has ended had its turn at the last look, as it may have ended just after. */
    synchronized void look() {
      long now = System.nanoTime();
      threads.removeIf(
          thread -> {
            boolean over = thread.isOver();
            if (over) {
              turns.note(thread.bornNanos(), lookedNanos);
            }
            return over;
          });
      lookedNanos = now;
    }
  }

  /** Whether the tasks from one place are left to themselves. */
  private static final class Excuse {
    private static final int MOST_WITNESSES = 64;

    /** Some of them, which show whether they end. Empty while they are waited for. */
    private final Queue<Task> witnesses = new ArrayDeque<>();

    private boolean granted;

    synchronized boolean grant(Task outlasting) {
      if (covers(outlasting)) {
        return false;
      }
      granted = true;
      witnesses.add(outlasting);
      return true;
    }

    synchronized boolean covers(Task task) {
      if (!granted || witnesses.stream().anyMatch(Task::hasRun)) {
        granted = false;
        witnesses.clear();
        return false;
      }
      witnesses.removeIf(witness -> witness.errand.wasCalledOff());
      if (witnesses.size() == MOST_WITNESSES
          && task.bornNanos - witnesses.element().bornNanos > LIMIT.toNanos()) {
        witnesses.remove();
      }
      if (witnesses.size() < MOST_WITNESSES) {
        witnesses.add(task);
      }
      return true;
    }
  }

  Tasks(Duration inCall, BooleanSupplier closing) {
    this(inCall, closing, ENDS);
  }

  Tasks(Duration inCall, BooleanSupplier closing, Ends ends) {
    this.ends = ends;
    this.inCallNanos = inCall.toNanos();
    this.closing = closing;
  }

  boolean isClosing() {
    return closing.getAsBoolean();
  }

  boolean isWorthWaitingFor(Task task) {
    Excuse excuse = excuses.isEmpty() ? null : excuses.get(task.place());
    return excuse == null || !excuse.covers(task);
  }

  void outlasted(Task task) {
    if (!task.isOver() && excuses.computeIfAbsent(task.place(), at -> new Excuse()).grant(task)) {
      LOG.warn(
          "A handler's task has not ended in time. Its input is committed all the same, and tasks"
              + " from {} are not waited for until one ends. What they send can be lost in a crash",
          task.place());
    }
  }

  /** From now on tasks may write keyed state, which must be stored with their call's input. */
  void expectState() {
    stateful = true;
  }

  boolean expectsState() {
    return stateful;
  }

  /** Call on the consumer's thread. */
  void pass(Attempt call) {
    for (Attempt oldest = passed.peek();
        oldest != null && !oldest.hasTasks();
        oldest = passed.peek()) {
      passed.remove(oldest);
    }
    if (call.hasTasks()) {
      passed.add(call);
    }
  }

  void awaitPassed() {
    long deadline = System.nanoTime() + inCallNanos;
    for (Attempt oldest = passed.peek(); oldest != null; oldest = passed.peek()) {
      oldest.awaitTasksUntil(deadline);
      passed.remove(oldest);
    }
  }
}
