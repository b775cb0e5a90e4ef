package dev.pmesh.stores.keeper;

import java.io.IOException;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.slf4j.LoggerFactory;

/** Carries a primary's beats to one standby, for as long as its term lasts and it can work. */
record Beats(Leadership leadership, Leadership.Follower standby, Link link, BooleanSupplier silent)
    implements Runnable {
  @Override
  public void run() {
    try (link) {
      while (leadership.lasts()) {
        if (!silent.getAsBoolean()) {
          beat();
        }
        Keeper.pause(standby.pauseMillis());
      }
      Optional<Request> release = leadership.release();
      if (release.isPresent()) {
        var unused = link.call(release.get());
      }
    } catch (IOException e) {
      LoggerFactory.getLogger(Beats.class).debug("Could not take leave of a standby", e);
    }
  }

  private void beat() {
    try {
      standby.answered(link.call(standby.nextBeat()));
    } catch (IOException e) {
      standby.failed();
    }
  }
}
