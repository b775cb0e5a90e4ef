package dev.pmesh.enforcer.exits;

import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.FlowException;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Zone;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The check of one event on its way to the service's log, the sink {@code log:SERVICE}. */
final class Logs {
  static final String CONTEXT = "a value in the logger's context";

  private Logs() {}

  static String sink(Zone zone) {
    return "log:" + zone.gate().self().name();
  }

  /**
   * Writes an event whole if the log may have it, and otherwise what is left of it.
   *
   * @param direct whether the event is with the operating system when {@code whole} returns
   * @param cutDown is given the reason, to add to its message
   */
  static void deliver(Zone holder, boolean direct, Runnable whole, Consumer<String> cutDown) {
    String why;
    try (HandOver handOver = Exits.rest(holder, sink(holder));
        Pass pass = Pass.of(handOver)) {
      if (direct) {
        whole.run();
        return;
      }
      why =
          why(
              holder,
              holder
                  .gate()
                  .refusal(
                      RefusedException.Reason.UNTRACEABLE,
                      "this appender could write after a tightening; use a file or console appender"
                          + " that flushes each event"));
    } catch (FlowException denied) {
      why = why(holder, denied);
    }
    try (Pass notice = Pass.withoutData()) {
      cutDown.accept(why);
    }
  }

  /** Whether an enclosing check covers an event that this thread gives to a logger or appender. */
  static boolean isCovered(BooleanSupplier direct) {
    Pass pass = Pass.current();
    return pass != null && (pass.handOver() == null || direct.getAsBoolean());
  }

  /** Raises this thread's zone, if it has one, by what a failure's messages hold. */
  static void read(@Nullable Throwable failure) {
    if (failure != null) {
      Marks.chain(failure).forEach(Marks::read);
    }
  }

  static String why(Zone zone, FlowException denied) {
    String cure = denied instanceof BlockedException ? "; the sink is " + sink(zone) : "";
    return " [request " + zone.id() + ", " + denied.getMessage() + cure + "]";
  }
}
