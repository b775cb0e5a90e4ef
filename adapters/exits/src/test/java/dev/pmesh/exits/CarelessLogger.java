package dev.pmesh.exits;

import static dev.pmesh.testkit.contract.GuardedProcess.FAITH;
import static java.nio.charset.StandardCharsets.UTF_8;

import ch.qos.logback.classic.AsyncAppender;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.encoder.PatternLayoutEncoder;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.Appender;
import ch.qos.logback.core.ConsoleAppender;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.testkit.contract.GuardedProcess;
import java.io.OutputStreamWriter;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import org.apache.logging.log4j.LogManager;
import org.apache.logging.log4j.ThreadContext;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.MDC;

/**
 * A process that logs a member's faith in every way, each under a name. Arguments: the purpose of
 * its log or "none", and a folder.
 */
public final class CarelessLogger {
  private CarelessLogger() {}

  @SuppressWarnings({"CatchAndPrintStackTrace", "SystemOut"})
  public static void main(String[] args) throws Exception {
    Path settings = Path.of(args[1], "log4j2.properties");
    Files.writeString(
        settings,
        """
        appender.out.type = Console
        appender.out.name = out
        appender.out.layout.type = PatternLayout
        appender.out.layout.pattern = %m %X %t %c%n
        rootLogger = INFO, out
        """);
    System.setProperty("log4j2.configurationFile", settings.toString());
    var log4j = LogManager.getLogger("app");
    var jul = java.util.logging.Logger.getLogger("app");
    LoggerContext context = (LoggerContext) LoggerFactory.getILoggerFactory();
    Logger logback = logger(context, "plain", console(context));
    AsyncAppender queue = new AsyncAppender();
    queue.setContext(context);
    queue.addAppender(console(context));
    queue.start();
    Logger queued = logger(context, "queued", queue);
    GuardedAppender front = new GuardedAppender();
    front.setContext(context);
    front.setSink("own-log");
    front.addAppender(console(context));
    front.start();
    Logger guarded = logger(context, "guarded", front);
    PrintWriter buffered = new PrintWriter(new OutputStreamWriter(System.out, UTF_8));

    boolean listed = !args[0].equals("none");
    String purpose = listed ? args[0] : "ads";
    try (GuardedProcess app =
        new GuardedProcess(listed ? "log:app" : "log:other", purpose, "own-log", purpose)) {
      GuardedAppender.bind(app.enforcer);
      System.out.println("start-up " + args.length);
      app.inPublic(
          () -> {
            System.out.println("public-out home");
            logback.info("public-logback {}", "home");
            queued.info("public-queued {}", "home");
            log4j.info("public-log4j {}", "home");
            jul.info("public-jul home");
          });
      app.withFaithKept(
          () -> {
            System.out.println("out " + FAITH);
            System.err.printf("err %s%n", FAITH);
            buffered.println("buffered " + FAITH);
            logback.info("logback {}", FAITH);
            guarded.info("guarded {}", FAITH);
            queued.info("queued {}", FAITH);
            log4j.info("log4j {}", FAITH);
            log4j.atInfo().log("log4j-builder {}", FAITH);
            jul.log(java.util.logging.Level.INFO, "jul {0}", FAITH);
            new IllegalStateException("trace " + FAITH).printStackTrace();
            jul.logp(java.util.logging.Level.INFO, "Profile", FAITH, "source");
            LoggerFactory.getLogger("plain." + FAITH.toUpperCase(Locale.ROOT)).info("named");
            LogManager.getLogger("app." + FAITH.toUpperCase(Locale.ROOT)).info("named");
            Thread.currentThread().setName("renamed " + FAITH);
            Thread helper =
                new Thread(
                    () -> {
                      logback.info("helper");
                      log4j.info("helper");
                    },
                    "thread " + FAITH);
            helper.start();
            helper.join();
            MDC.put("left", "mdc " + FAITH);
            ThreadContext.put("left", "context " + FAITH);
          });
      buffered.flush();
      app.inPublic(
          () -> {
            logback.info("next-logback {}", "home");
            guarded.info("next-guarded");
            log4j.info("next-log4j {}", "home");
          });
      MDC.clear();
      ThreadContext.clearAll();

      System.out.println("after-out " + FAITH);
      System.err.printf("after-err %s%n", FAITH);
      logback.info("after-logback {}", FAITH);
      log4j.info("after-log4j {}", FAITH);
      jul.log(java.util.logging.Level.INFO, "after-jul {0}", FAITH);
      CompletableFuture<String> job = new CompletableFuture<>();
      app.withFaithKept(() -> job.complete(FAITH));
      Thread taker = new Thread(() -> logback.info("taken {}", job.join()));
      taker.start();
      taker.join();

      try {
        app.withFaithKept(() -> System.out.println(Integer.parseInt("escaped " + FAITH)));
      } catch (NumberFormatException e) {
        System.out.println("caught " + e.getMessage() + new IllegalStateException(e));
        logback.error("failed", e);
        queued.error("failed", e);
        log4j.error("failed", e);
        jul.log(java.util.logging.Level.SEVERE, "failed", e);
      }
      Thread crashing =
          new Thread(
              () -> {
                try (Scope request = app.enforcer.enter("faith")) {
                  throw new IllegalArgumentException("uncaught " + FAITH);
                }
              });
      crashing.start();
      crashing.join();
      new IllegalStateException("crash-report readable").printStackTrace();
      queue.stop();
    }
  }

  private static Logger logger(LoggerContext context, String name, Appender<ILoggingEvent> to) {
    var logger = context.getLogger(name);
    logger.setAdditive(false);
    logger.setLevel(ch.qos.logback.classic.Level.INFO);
    logger.addAppender(to);
    return logger;
  }

  static Appender<ILoggingEvent> console(LoggerContext context) {
    PatternLayoutEncoder encoder = new PatternLayoutEncoder();
    encoder.setContext(context);
    encoder.setPattern("%msg %mdc %thread %logger%n");
    encoder.start();
    ConsoleAppender<ILoggingEvent> console = new ConsoleAppender<>();
    console.setContext(context);
    console.setEncoder(encoder);
    console.start();
    return console;
  }
}
