package dev.pmesh.control.root;

import dev.pmesh.control.ledger.History;
import dev.pmesh.control.ledger.Ledger;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.PolicyCompiler;
import dev.pmesh.policy.PolicyException;
import dev.pmesh.policy.internal.review.TopicAccess;
import dev.pmesh.protocol.internal.link.TextEdits;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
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

  /** The other steps of a commit are also five times slower while their code is cold. */
  private static final int FIRST_ROUNDS = 4;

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
      int rounds = version == 0 ? FIRST_ROUNDS : 1;
      version = current.version();
      dueNanos = now + BETWEEN.toNanos();
      running = CompletableFuture.runAsync(() -> rehearse(current, ledger.history(), rounds));
    }
  }

  private void rehearse(Policy current, History history, int rounds) {
    try {
      Optional<String> text = history.yaml(history.version(current.version()));
      for (int round = 0; round < rounds && text.isPresent(); round++) {
        Proposal same = new Proposal(current, compiler.next(current, text.get()), text.get());
        byte[] bytes = text.get().getBytes(StandardCharsets.UTF_8);
        var unused =
            List.of(
                History.gzip(same.yaml()),
                TextEdits.between(bytes, bytes).flatMap(edit -> TextEdits.apply(bytes, edit)),
                TopicAccess.changed(current, same.next()),
                same.digest(),
                same.required(),
                same.growsSources(),
                current.applyDelta(same.next().deltaFrom(current)).rules().observing());
      }
    } catch (PolicyException expected) {
      // A text that was rolled back to may lack later sources, but has been parsed by now.
    }
  }
}
