package dev.pmesh.runner;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Queue;

/** Hands out jobs longest first, and no more at once than their budgets allow. */
final class Agenda {
  /** Budgets are means. Above this share, jobs are in their bursts, and no more start. */
  private static final double FULL = 0.85;

  /** What a run takes even if other work fills the machine. */
  private static final int LEAST_CORES = 4;

  private final Costs costs;
  private final int cores;
  private final Queue<Job> waiting;
  private final List<Job> running = new ArrayList<>();

  Agenda(List<Job> jobs, Costs costs, int cores) {
    this.costs = costs;
    this.cores = cores;
    waiting =
        new ArrayDeque<>(
            jobs.stream()
                .sorted(
                    Comparator.comparing(costs::startsLast)
                        .thenComparing(costs::seconds, Comparator.reverseOrder()))
                .toList());
  }

  /**
   * The job to start now, if any. One that needs more than the machine has runs alone.
   *
   * @param busy the share of the machine's cores that is in use
   */
  Optional<Job> next(double busy) {
    Job job = waiting.peek();
    double taken = running.stream().mapToDouble(costs::budget).sum();
    boolean crowded = busy > FULL && taken >= LEAST_CORES;
    if (job == null || crowded || (taken > 0 && taken + costs.budget(job) > cores)) {
      return Optional.empty();
    }
    running.add(waiting.remove());
    return Optional.of(job);
  }

  void ended(String name) {
    running.removeIf(job -> job.name().equals(name));
  }
}
