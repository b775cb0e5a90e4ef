package dev.pmesh.enforcer.spi;

import dev.pmesh.policy.Choice;
import dev.pmesh.protocol.Cell;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletionStage;

/** An enforcer's connection to the control plane. */
public interface ControlLink extends AutoCloseable {
  /** Begins to fetch the policy and leases for a holder. Does not wait for them. */
  void start(Leaseholder holder);

  /** A check found no lease, or a policy that is too old. Called often, and must not block. */
  void renewSoon();

  /** The cells known now, this enforcer's own first. */
  List<Cell> cells();

  Registry registry();

  /**
   * How long a reader may use its copy of what peers were sent, and so how long a sender waits
   * after adding to that. All enforcers of a mesh must have the same. With zero, each read asks.
   */
  default Duration peerNotice() {
    return Duration.ZERO;
  }

  /** Whether any version has let a service only observe, and so send to unlisted peers. */
  default boolean everObserved() {
    return false;
  }

  /** Commits members' choices, and blocks until they are fenced. */
  default void choose(List<Choice> choices) {
    throw new UnsupportedOperationException("this link cannot change consent");
  }

  /** The same without blocking. The stage fails with what {@link #choose} would throw. */
  default CompletionStage<Void> chooseAsync(List<Choice> choices) {
    throw new UnsupportedOperationException("this link cannot change consent");
  }

  /** Hands the grants back. The holder has drained and lets nothing more pass. */
  @Override
  void close();
}
