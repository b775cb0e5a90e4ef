package dev.pmesh.weaver.heap;

import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.Scope;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes the barriers out of a JVM whose only enforcer has {@code one_label}, as they could tell it
 * nothing. Only the policy can ask for that. See journal/one-label-barriers.md.
 */
public final class OneLabel {
  static final String THREAD = "pmesh-one-label";
  private static final Logger log = LoggerFactory.getLogger(OneLabel.class);

  private static int enforcers;

  private OneLabel() {}

  /** Call it before each enforcer starts. */
  public static synchronized void noteAnEnforcer() {
    enforcers++;
    if (!HeapBarriers.areInCode()) {
      log.warn(
          "This JVM's first enforcer has one_label, so it has no heap barriers. All work of each"
              + " enforcer now has the label of all that any of them has held.");
    }
  }

  /** For an enforcer that guards the process. */
  public static void follow(Gate gate) {
    gate.whenOneLabel(
        () -> {
          try (Scope apart = Custody.NONE.resume(Custody.Tenure.CALLBACK)) {
            // It takes up to seconds, for which no lease may wait.
            Thread thread = new Thread(OneLabel::dropTheBarriers, THREAD);
            thread.setDaemon(true);
            thread.start();
          }
        });
  }

  private static void dropTheBarriers() {
    synchronized (OneLabel.class) {
      // Another service's data in this heap would lose its stamps.
      if (enforcers > 1 || !HeapBarriers.areInCode()) {
        return;
      }
      Custody.noteUnwoven("every class"); // ProcessLabel knows this name.
      HeapBarriers.leaveOutFromNowOn();
    }
    HeapBarriers.weaveAgain();
    log.info("The service has one_label, so its code now runs without the heap's barriers.");
  }
}
