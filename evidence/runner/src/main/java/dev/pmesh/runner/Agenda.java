package dev.pmesh.runner;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Queue;

/**
 * Hands out jobs longest first, and no more at once than their budgets allow. Jobs that keep to a
 * timetable have half of the cores to themselves until the last of them has ended. Jobs with no
 * deadline take what those leave idle, and need no budget.
 */
final class Agenda {
  /** Budgets are means. Above this share, jobs are in their bursts, and no more start. */
  private static final double FULL = 0.85;

  /** What a run takes even if other work fills the machine. */
  private static final int LEAST_CORES = 4;

  private static final int CORES_FOR_A_TIMETABLE = 8;

  private final Costs costs;
  private final int cores;
  private final Queue<Job> waiting = new ArrayDeque<>();
  private final Queue<Job> waitingTimed = new ArrayDeque<>();
  private final List<Job> running = new ArrayList<>();
  private final List<Job> runningTimed = new ArrayList<>();

  Agenda(List<Job> jobs, Costs costs, int cores) {
    this.costs = costs;
    this.cores = cores;
    jobs.stream()
        .sorted(Comparator.comparing(costs::seconds, Comparator.reverseOrder()))
        .forEach(job -> (costs.hasTimetable(job) ? waitingTimed : waiting).add(job));
  }

  /** Takes out the jobs that can run on the timetables' cores while those are idle. */
  List<Job> takeFillers() {
    List<Job> fillers =
        waiting.stream().filter(job -> commonCores() < cores && costs.hasNoDeadline(job)).toList();
    waiting.removeAll(fillers);
    return fillers;
  }

  /** How many cores the jobs with no timetable may use now. */
  int commonCores() {
    return waitingTimed.isEmpty() && runningTimed.isEmpty() ? cores : Math.max(1, cores / 2);
  }

  /**
   * The job to start now, if any. One that needs more than the machine has runs alone.
   *
   * @param busy the share of the {@link #commonCores} that is in use
   */
  Optional<Job> next(double busy) {
    int lanes = Math.max(1, (cores - commonCores()) / CORES_FOR_A_TIMETABLE);
    if (!waitingTimed.isEmpty() && runningTimed.size() < lanes) {
      return start(waitingTimed, runningTimed);
    }
    Job job = waiting.peek();
    double taken = running.stream().mapToDouble(costs::budget).sum();
    boolean crowded = busy > FULL && taken >= LEAST_CORES;
    if (job == null || crowded || (taken > 0 && taken + costs.budget(job) > commonCores())) {
      return Optional.empty();
    }
    return start(waiting, running);
  }

  private static Optional<Job> start(Queue<Job> from, List<Job> to) {
    Job job = from.remove();
    to.add(job);
    return Optional.of(job);
  }

  void ended(String name) {
    running.removeIf(job -> job.name().equals(name));
    runningTimed.removeIf(job -> job.name().equals(name));
  }
}
