package dev.pmesh.protocol.internal.link;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Repeated tasks. A scheduler ends one for good, and in silence, when it first throws. */
public final class Chores {
  private static final Logger LOG = LoggerFactory.getLogger(Chores.class);

  /** One turn of a repeated task. */
  public interface Chore {
    void run() throws IOException;
  }

  private Chores() {}

  /** A task that never throws. It logs a failure unless the turn before failed in the same way. */
  public static Runnable lasting(String what, Chore chore) {
    return new Runnable() {
      private @Nullable String lastProblem;

      @Override
      public void run() {
        try {
          chore.run();
          lastProblem = null;
        } catch (IOException | RuntimeException | OutOfMemoryError e) {
          if (!e.toString().equals(lastProblem)) {
            lastProblem = e.toString();
            LOG.warn("{} failed, and will be tried again", what, e);
          }
        }
      }
    };
  }
}
