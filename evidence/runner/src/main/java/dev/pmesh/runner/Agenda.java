package dev.pmesh.runner;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;

/** Hands out jobs longest first, and no more at once than their budgets allow. */
final class Agenda {
  private final Costs costs;
  private final int cores;
  private final Queue<Job> waiting;
  private final List<Job> running = new ArrayList<>();

  Agenda(List<Job> jobs, Costs costs, int cores) {
    this.costs = costs;
    this.cores = cores;
    waiting =
        new ArrayDeque<>(
            jobs.stream().sorted(Comparator.comparing(costs::seconds).reversed()).toList());
  }

  /** The jobs to start now. One that needs more than the machine has runs alone. */
  List<Job> next() {
    int before = running.size();
    while (!waiting.isEmpty() && (running.isEmpty() || fits(waiting.element()))) {
      running.add(waiting.remove());
    }
    return List.copyOf(running.subList(before, running.size()));
  }

  private boolean fits(Job job) {
    return running.stream().mapToDouble(costs::budget).sum() + costs.budget(job) <= cores;
  }

  void ended(String name) {
    running.removeIf(job -> job.name().equals(name));
  }
}
