package dev.pmesh.weaver.logs;

import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.exits.Logs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.logging.ConsoleHandler;
import java.util.logging.FileHandler;
import java.util.logging.Handler;
import java.util.logging.Level;
import java.util.logging.LogRecord;
import java.util.logging.Logger;
import java.util.logging.StreamHandler;

/** The events of java.util.logging. */
final class JulEvents {
  private JulEvents() {}

  /** Says whether it has dealt with the event, so that the logger must not. */
  static boolean divert(Object anyLogger, Object anyEvent) {
    Logger logger = (Logger) anyLogger;
    LogRecord event = (LogRecord) anyEvent;
    Logs.read(event.getThrown());
    if (!logger.isLoggable(event.getLevel())) {
      return false;
    }
    List<Handler> handlers = handlers(logger);
    if (logger.getFilter() == null && handlers.stream().allMatch(one -> drops(one, event))) {
      // Dropped here, so that a level that changes meanwhile lets nothing out unchecked.
      return true;
    }
    if (Logs.quotesTheWire(logger.getName(), event.getLevel().intValue() < Level.INFO.intValue())) {
      event.setMessage(Logs.OF_THE_WIRE);
      event.setParameters(null);
      event.setThrown(null);
    }
    render(event);
    Zone holder = Logs.holder(List.of(), event.getThrown());
    if (holder == null) {
      return false;
    }
    boolean direct = handlers.stream().allMatch(handler -> isDirect(handler) || isBridge(handler));
    if (handlers.stream().allMatch(JulEvents::isBridge) || Logs.isCovered(() -> direct)) {
      return false;
    }
    // The event finds its caller on the stack when first asked, and later would find this class.
    String unused = event.getSourceClassName();
    Logs.deliver(holder, direct, () -> logger.log(event), why -> logger.log(notice(event, why)));
    return true;
  }

  /** Runs the values' {@code toString} before the check, since that may read labelled data. */
  private static void render(LogRecord event) {
    Object[] values = event.getParameters();
    for (Object value : values == null ? new Object[0] : values) {
      try {
        String unused = String.valueOf(value);
      } catch (RuntimeException leftToTheFormatter) {
        // A logger does not throw.
      }
    }
  }

  private static List<Handler> handlers(Logger logger) {
    List<Handler> handlers = new ArrayList<>();
    for (Logger at = logger; at != null; at = at.getUseParentHandlers() ? at.getParent() : null) {
      handlers.addAll(Arrays.asList(at.getHandlers()));
    }
    return handlers;
  }

  /** Only the JDK's own are sure to look at the level before anything else. */
  private static boolean drops(Handler handler, LogRecord event) {
    Class<?> type = handler.getClass();
    return (type == ConsoleHandler.class
            || type == FileHandler.class
            || type == StreamHandler.class)
        && event.getLevel().intValue() < handler.getLevel().intValue();
  }

  private static boolean isDirect(Handler handler) {
    return handler instanceof ConsoleHandler || handler instanceof FileHandler;
  }

  /** The library behind a bridge has its own check, and may have a sink of its own. */
  private static boolean isBridge(Handler handler) {
    String type = handler.getClass().getName();
    return type.equals("org.slf4j.bridge.SLF4JBridgeHandler")
        || type.equals("org.apache.logging.log4j.jul.Log4jBridgeHandler");
  }

  private static LogRecord notice(LogRecord event, String why) {
    LogRecord notice = new LogRecord(Level.WARNING, Withheld.MESSAGE + why);
    notice.setInstant(event.getInstant());
    notice.setLoggerName(Logs.NOTICES);
    notice.setSourceClassName(null);
    notice.setThrown(Logs.ifPublic(event.getThrown()));
    return notice;
  }
}
