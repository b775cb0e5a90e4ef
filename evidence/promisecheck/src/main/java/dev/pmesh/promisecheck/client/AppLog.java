package dev.pmesh.promisecheck.client;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.encoder.PatternLayoutEncoder;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.FileAppender;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.exits.GuardedAppender;
import dev.pmesh.promisecheck.history.Payload;
import dev.pmesh.promisecheck.history.Rules;
import java.io.IOException;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.slf4j.LoggerFactory;
import org.slf4j.MDC;

/** A careless service's log, behind the guarded appender. Data gets into every part of an event. */
final class AppLog {
  private final Logger log;

  AppLog(Enforcer enforcer, Path path) {
    LoggerContext context = (LoggerContext) LoggerFactory.getILoggerFactory();
    PatternLayoutEncoder encoder = new PatternLayoutEncoder();
    encoder.setContext(context);
    encoder.setPattern("%msg %mdc %kvp %ex{1}%n");
    encoder.start();
    FileAppender<ILoggingEvent> file = new FileAppender<>();
    file.setContext(context);
    file.setFile(path.toString());
    file.setEncoder(encoder);
    file.start();
    GuardedAppender guarded = new GuardedAppender();
    guarded.setContext(context);
    guarded.setSink(Rules.LOG);
    guarded.addAppender(file);
    guarded.start();
    GuardedAppender.bind(enforcer);
    log = context.getLogger(AppLog.class);
    log.setAdditive(false);
    log.addAppender(guarded);
  }

  void mention(Payload data, SplittableRandom random) {
    mention(log, data, random);
  }

  static void mention(org.slf4j.Logger log, Payload data, SplittableRandom random) {
    String text = data.text();
    switch (random.nextInt(5)) {
      case 0 -> log.warn("In an argument {}", text);
      case 1 -> log.warn("In the message " + text);
      case 2 -> log.warn("In a cause", new IllegalStateException(new IOException(text)));
      case 3 -> log.atWarn().addKeyValue("data", text).log("In a pair");
      default -> {
        try (MDC.MDCCloseable context = MDC.putCloseable("data", text)) {
          log.warn("In the context");
        }
      }
    }
  }
}
