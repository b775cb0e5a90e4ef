package dev.pmesh.control.root;

import dev.pmesh.control.ledger.History;
import dev.pmesh.control.ledger.Ledger;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.PolicyCompiler;
import dev.pmesh.policy.PolicyException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/**
 * Lets a root's compiler see the current text before an admin brings a change to it. A compiler
 * that has seen none parses every line, which takes over a second with 25,000 tables.
 */
final class CompilerWarmUp {
  /** A start has better uses for the processors. */
  private static final Duration FIRST = Duration.ofSeconds(3);

  /** An older text serves nearly as well, as most lines stay. */
  private static final Duration BETWEEN = Duration.ofMinutes(1);

  private final PolicyCompiler compiler;
  private Future<?> running = CompletableFuture.completedFuture(null);
  private long version;
  private long dueNanos;
  private boolean serving;

  CompilerWarmUp(PolicyCompiler compiler) {
    this.compiler = compiler;
  }

  /** Call it now and then, from one thread. It does not wait. */
  void consider(Ledger ledger) {
    long now = System.nanoTime();
    if (!serving) {
      serving = true;
      dueNanos = now + FIRST.toNanos();
    }
    Policy current = ledger.view().policy();
    if (current.version() != version && now - dueNanos >= 0 && running.isDone()) {
      version = current.version();
      dueNanos = now + BETWEEN.toNanos();
      running = CompletableFuture.runAsync(() -> compile(current, ledger.history()));
    }
  }

  private void compile(Policy current, History history) {
    try {
      History.yaml(history.version(current.version()))
          .ifPresent(text -> compiler.next(current, text));
    } catch (PolicyException expected) {
      // A text that was rolled back to may lack later sources, but has been parsed by now.
    }
  }
}
