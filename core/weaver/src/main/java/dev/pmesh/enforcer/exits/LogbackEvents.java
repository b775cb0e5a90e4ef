package dev.pmesh.enforcer.exits;

import static java.util.Objects.requireNonNullElse;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.LoggingEvent;
import ch.qos.logback.classic.spi.ThrowableProxy;
import ch.qos.logback.core.Appender;
import ch.qos.logback.core.OutputStreamAppender;
import com.google.common.collect.Iterables;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.weaver.logs.Marks;
import dev.pmesh.weaver.logs.Withheld;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The events of Logback. Its public methods are for an appender that is a sink of its own. */
public final class LogbackEvents {

  private LogbackEvents() {}

  /** Says whether it has dealt with the event, so that the appender must not. */
  public static boolean divert(Object anyAppender, Object anyEvent) {
    if (!(anyEvent instanceof ILoggingEvent event)) {
      return false;
    }
    @SuppressWarnings("unchecked") // It has been given such an event.
    Appender<ILoggingEvent> appender = (Appender<ILoggingEvent>) anyAppender;
    if (Logs.quotesTheWire(event.getLoggerName(), !event.getLevel().isGreaterOrEqual(Level.INFO))
        && !Logs.OF_THE_WIRE.equals(event.getMessage())) {
      appender.doAppend(copy(event, event.getLevel(), Logs.OF_THE_WIRE, null, Map.of()));
      return true;
    }
    if (appender.getClass().getName().equals(Logs.OWN_SINK)
        || Logs.isCovered(() -> isDirect(appender))) {
      return false;
    }
    Zone zone = Exits.zone();
    render(event);
    Zone holder = holder(event);
    Throwable failure = failure(event);
    Throwable shown = zone != null ? failure : Withheld.outsideZones(failure);
    if (holder == null) {
      return false;
    }
    Map<String, String> context = event.getMDCPropertyMap();
    Logs.deliver(
        holder,
        isDirect(appender),
        () ->
            appender.doAppend(
                shown == failure
                    ? event
                    : copy(event, event.getLevel(), event.getFormattedMessage(), shown, context)),
        why ->
            appender.doAppend(
                Logs.author() == null
                    ? copy(
                        event,
                        event.getLevel(),
                        event.getFormattedMessage() + why,
                        Logs.ifPublic(failure),
                        Map.of())
                    : notice(event, why, Logs.ifPublic(failure))));
    return true;
  }

  /** Whether the appender has written an event when it returns. */
  public static boolean isDirect(Appender<ILoggingEvent> appender) {
    return appender instanceof OutputStreamAppender<?> stream && stream.isImmediateFlush();
  }

  /** The zone to check an event against: this one, with what other requests left in the MDC. */
  public static Zone sender(ILoggingEvent event, Zone zone) {
    render(event);
    return requireNonNullElse(holder(event), zone);
  }

  private static @Nullable Zone holder(ILoggingEvent event) {
    Map<String, String> context = event.getMDCPropertyMap();
    return Logs.holder(Iterables.concat(context.keySet(), context.values()), failure(event));
  }

  /** Runs the values' {@code toString} before the check, since that may read labelled data. */
  private static void render(ILoggingEvent event) {
    try (Pass judgedLater = Pass.withoutData()) {
      var unused = event.getMDCPropertyMap();
    }
    event.prepareForDeferredProcessing();
    if (event.getKeyValuePairs() != null) {
      event.getKeyValuePairs().forEach(pair -> Logs.render(pair::toString));
    }
    Logs.read(failure(event));
  }

  /** Gives appenders a notice in place of the event. */
  public static void withhold(ILoggingEvent event, String why, Consumer<ILoggingEvent> appenders) {
    Logs.withoutData(() -> appenders.accept(notice(event, " [" + why + "]", null)));
  }

  /**
   * Even a literal, a level or a logger can have been chosen by a secret, so it has none of them.
   */
  private static ILoggingEvent notice(ILoggingEvent event, String why, @Nullable Throwable shown) {
    LoggingEvent notice = copy(event, Level.WARN, Withheld.MESSAGE + why, shown, Map.of());

    notice.setLoggerName(Logs.NOTICES);
    return notice;
  }

  private static LoggingEvent copy(
      ILoggingEvent event,
      Level level,
      String message,
      @Nullable Throwable failure,
      Map<String, String> mdc) {
    LoggingEvent copy = new LoggingEvent();
    copy.setLoggerContextRemoteView(event.getLoggerContextVO());
    copy.setInstant(event.getInstant());
    copy.setLevel(level);
    copy.setLoggerName(event.getLoggerName());
    copy.setThreadName(
        Marks.of(Thread.currentThread()) == null
            ? event.getThreadName()
            : Thread.currentThread().getName());
    copy.setMDCPropertyMap(mdc);
    copy.setCallerData(new StackTraceElement[0]);
    copy.setMessage(message);
    if (failure != null) {
      copy.setThrowableProxy(new ThrowableProxy(failure));
    }
    return copy;
  }

  private static @Nullable Throwable failure(ILoggingEvent event) {
    return event.getThrowableProxy() instanceof ThrowableProxy proxy ? proxy.getThrowable() : null;
  }
}
