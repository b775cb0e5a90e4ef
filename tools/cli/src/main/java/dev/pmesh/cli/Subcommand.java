package dev.pmesh.cli;

import java.util.concurrent.Callable;

/**
 * A picocli command of {@code pmesh}. {@link Main} lists its own, and other jars add theirs as
 * service providers.
 */
public interface Subcommand extends Callable<Integer> {
  int OK = 0;

  /** The answer is no, or the work failed. */
  int FAILED = 1;

  /** The control plane did not answer. */
  int UNREACHABLE = 3;
}
