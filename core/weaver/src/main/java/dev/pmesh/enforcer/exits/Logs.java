package dev.pmesh.enforcer.exits;

import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.FlowException;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.weaver.authors.Family;
import dev.pmesh.weaver.logs.Marks;
import dev.pmesh.weaver.logs.Withheld;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The check of one event on its way to the service's log, the sink {@code log:SERVICE}. */
public final class Logs {
  /** The name of the logger in a notice. That of the event itself may have been chosen by data. */
  public static final String NOTICES = "pmesh";

  /** The appender that checks its events against a sink of its own. */
  public static final String OWN_SINK = "dev.pmesh.exits.GuardedAppender";

  /** Stands for the text of an event that {@link #quotesTheWire}. */
  public static final String OF_THE_WIRE =
      Withheld.MESSAGE + " [it may quote a connection's bytes, whose label nobody has read]";

  /** How many calls of loggers and appenders this thread is in. */
  private static final ThreadLocal<int[]> DEPTH = ThreadLocal.withInitial(() -> new int[1]);

  private Logs() {}

  /** Notes that this thread enters or leaves a logger, whose files are no exits of their own. */
  public static void nest(int step) {
    DEPTH.get()[0] += step;
  }

  public static boolean isInLogger() {
    return DEPTH.get()[0] > 0;
  }

  /** Counts an event or a printed line, if it is a public request's. */
  public static void countPublic() {
    Zone zone = Exits.zone();
    if (zone != null && Exits.isPublic(zone.label()) && Pass.current() == null && !isInLogger()) {
      Exits.countPublic(zone.gate(), sink(zone));
    }
  }

  /**
   * Whether an event may show bytes that came in before their check, or go out for another request.
   * No zone answers for those, so no log may have them.
   *
   * @param fine whether its level is below INFO
   */
  public static boolean quotesTheWire(@Nullable String logger, boolean fine) {
    return logger != null
        && (Family.WIRE_LOGS.has(logger) || (fine && Family.TRANSPORTS.has(logger)));
  }

  public static String sink(Zone zone) {
    return "log:" + zone.gate().self().name();
  }

  /**
   * Writes an event whole if the log may have it, and otherwise a notice.
   *
   * @param direct whether the event is with the operating system when {@code whole} returns
   * @param cutDown is given the reason, to add to its message
   */
  public static void deliver(
      Zone holder, boolean direct, Runnable whole, Consumer<String> cutDown) {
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
    String reason = why;
    withoutData(() -> cutDown.accept(reason));
  }

  /** The zone to check an event against, with its context and failure. Null if all are public. */
  public static @Nullable Zone holder(Iterable<String> context, @Nullable Throwable failure) {
    Zone withContext = Marks.holderOf(author(), context, "a value in the logger's context");
    return failure == null
        ? withContext
        : Marks.holderOf(withContext, Marks.chain(failure), "an exception");
  }

  /**
   * What a notice may show of an event's failure. Its class and its stack trace tell which way the
   * code went, so they pass only if no data was at hand where it was made or is logged.
   */
  public static @Nullable Throwable ifPublic(@Nullable Throwable failure) {
    return Exits.holder() == null && Withheld.outsideZones(failure) == failure ? failure : null;
  }

  /** The zone whose data may be in the text of this thread's events, if it is not public. */
  public static @Nullable Zone author() {
    Zone former = Exits.formerHolder();
    return former != null ? former : Exits.holder();
  }

  /**
   * For an adapter of a library that writes a log of its own: checks the line that this thread is
   * about to write, unless it is public or has been checked.
   *
   * @param whole writes the line and flushes it
   * @param notice writes another line in its place
   * @return whether one of the two has run
   */
  public static boolean divertLine(Runnable whole, Consumer<String> notice) {
    Zone author = Pass.current() == null ? author() : null;
    if (author != null) {
      deliver(author, true, whole, why -> notice.accept(Withheld.MESSAGE + why));
    }
    return author != null;
  }

  /** Writes a notice. A thread that a request started goes by its number meanwhile. */
  static void withoutData(Runnable write) {
    Thread thread = Thread.currentThread();
    String name = thread.getName();
    try (Pass notice = Pass.withoutData()) {
      if (Marks.of(thread) == null) {
        write.run();
        return;
      }
      thread.setName("thread-" + thread.getId());
      try {
        write.run();
      } finally {
        thread.setName(name);
      }
    }
  }

  /** Whether an enclosing check covers an event that this thread gives to a logger or appender. */
  public static boolean isCovered(BooleanSupplier direct) {
    Pass pass = Pass.current();
    return pass != null && (pass.handOver() == null || direct.getAsBoolean());
  }

  /** Makes an event's text before the check, since a {@code toString} may read labelled data. */
  public static void render(Supplier<@Nullable String> text) {
    try {
      String unused = text.get();
    } catch (RuntimeException leftToTheLayout) {
      // A logger does not throw.
    }
  }

  /** Raises this thread's zone, if it has one, by what a failure's messages hold. */
  public static void read(@Nullable Throwable failure) {
    if (failure != null) {
      Marks.chain(failure).forEach(Marks::read);
    }
  }

  public static String why(Zone zone, FlowException denied) {
    String cure = denied instanceof BlockedException ? "; the sink is " + sink(zone) : "";
    String where =
        Exits.formerHolder() == null
            ? "request " + zone.id()
            : "no zone, on a thread that has held a request's data: log inside a zone";
    return " [" + where + ", " + denied.getMessage() + cure + "]";
  }
}
