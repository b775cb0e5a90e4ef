package dev.pmesh.weaver.logs;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Iterables;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.exits.Exits;
import dev.pmesh.enforcer.exits.Logs;
import dev.pmesh.enforcer.exits.Pass;
import java.util.List;
import java.util.Map;
import org.apache.logging.log4j.Level;
import org.apache.logging.log4j.Marker;
import org.apache.logging.log4j.ThreadContext;
import org.apache.logging.log4j.core.Appender;
import org.apache.logging.log4j.core.Logger;
import org.apache.logging.log4j.core.appender.AbstractOutputStreamAppender;
import org.apache.logging.log4j.core.config.LoggerConfig;
import org.apache.logging.log4j.core.net.AbstractSocketManager;
import org.apache.logging.log4j.message.Message;
import org.apache.logging.log4j.message.SimpleMessage;
import org.apache.logging.log4j.spi.AbstractLogger;

/** The events of Log4j 2's own implementation. Its simple logger writes to a standard stream. */
final class Log4jEvents {
  private static final String CALLER = AbstractLogger.class.getName();

  private Log4jEvents() {}

  /**
   * Says whether it has dealt with the event, so that the logger must not.
   *
   * @param arguments of either method that every event passes; both end in message and failure
   */
  static boolean divert(Object anyLogger, Object[] arguments) {
    Logger logger = (Logger) anyLogger;

    boolean callerFirst = arguments[0] instanceof String;
    String caller = requireNonNullElse((String) arguments[callerFirst ? 0 : 2], CALLER);
    Level level = (Level) arguments[callerFirst ? 1 : 0];
    Marker marker = (Marker) arguments[callerFirst ? 2 : 1];
    Message message =
        requireNonNullElse((Message) arguments[arguments.length - 2], new SimpleMessage(""));
    Throwable failure = (Throwable) arguments[arguments.length - 1];
    if (Logs.quotesTheWire(logger.getName(), !level.isMoreSpecificThan(Level.INFO))
        && !String.valueOf(message.getFormattedMessage()).startsWith(Withheld.MESSAGE)) {
      logger.logMessage(caller, level, null, new SimpleMessage(Logs.OF_THE_WIRE), null);
      return true;
    }
    if (Logs.isCovered(() -> isDirect(logger))) {
      return false;
    }
    Zone zone = Exits.zone();
    Logs.render(message::getFormattedMessage);
    if (zone != null) {
      Logs.read(failure);
    }
    Map<String, String> context;
    List<String> stack;
    try (Pass judgedBelow = Pass.withoutData()) {
      context = ThreadContext.getContext();
      stack = List.copyOf(ThreadContext.getImmutableStack().asList());
    }
    Zone holder = Logs.holder(Iterables.concat(context.keySet(), context.values(), stack), failure);
    if (holder == null) {
      return false;
    }
    Throwable shown = zone != null ? failure : Withheld.outsideZones(failure);
    Runnable whole = () -> logger.logMessage(caller, level, marker, message, shown);
    Logs.deliver(
        holder,
        isDirect(logger),
        whole,
        why -> {
          boolean bare = Logs.author() != null;
          // The name that the logger's settings go by has the same appenders.
          Logger named = bare ? logger.getContext().getLogger(logger.get().getName()) : logger;
          String text = bare ? Withheld.MESSAGE : message.getFormattedMessage();
          ThreadContext.clearAll();
          try {
            named.logMessage(
                caller,
                bare ? Level.WARN : level,
                null,
                new SimpleMessage(text + why),
                Logs.ifPublic(failure));
          } finally {
            ThreadContext.putAll(context);
            ThreadContext.setStack(stack);
          }
        });
    return true;
  }

  /** Whether each appender of the logger has written an event when it returns. */
  private static boolean isDirect(Logger logger) {
    boolean direct = logger.getClass() == Logger.class;
    for (LoggerConfig at = logger.get(); at != null; at = at.isAdditive() ? at.getParent() : null) {
      direct &=
          (at.getClass() == LoggerConfig.class || at.getClass() == LoggerConfig.RootLogger.class)
              && at.getAppenders().values().stream().allMatch(Log4jEvents::isDirect);
    }
    return direct;
  }

  private static boolean isDirect(Appender appender) {
    return appender instanceof AbstractOutputStreamAppender<?> stream
        && stream.getImmediateFlush()
        && !(stream.getManager() instanceof AbstractSocketManager);
  }
}
