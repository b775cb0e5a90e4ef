package dev.pmesh.weaver.logs;

import static dev.pmesh.testkit.contract.GuardedProcess.FAITH;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.util.LogbackMDCAdapter;
import ch.qos.logback.core.read.ListAppender;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.net.InetAddresses;
import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.policy.Label;
import dev.pmesh.testkit.contract.GuardedProcess;
import dev.pmesh.testkit.contract.GuardedProcess.Step;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.logging.FileHandler;
import java.util.logging.Level;
import org.apache.logging.log4j.Logger;
import org.apache.logging.log4j.ThreadContext;
import org.apache.logging.log4j.core.LoggerContext;
import org.apache.logging.log4j.core.config.builder.api.ConfigurationBuilderFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.slf4j.MDC;
import org.slf4j.helpers.BasicMDCAdapter;
import org.slf4j.spi.MDCAdapter;

/** What joins a logger's event besides its message. */
@Timeout(60)
class LogContextsTest {
  @TempDir Path dir;

  @AfterEach
  void clear() {
    ThreadContext.clearAll();
    MDC.clear();
  }

  /** Takes the appender's attributes as names and values. */
  private static LoggerContext log4j(String appender, Object... attributes) {
    var settings = ConfigurationBuilderFactory.newConfigurationBuilder();
    var out = settings.newAppender("out", appender);
    for (int i = 0; i < attributes.length; i += 2) {
      out.addAttribute((String) attributes[i], attributes[i + 1]);
    }
    out.add(settings.newLayout("PatternLayout").addAttribute("pattern", "%x %X %m%n"));
    settings.add(out).add(settings.newRootLogger("INFO").add(settings.newAppenderRef("out")));
    LoggerContext context = new LoggerContext(appender);
    context.start(settings.setShutdownHook("disable").build());
    return context;
  }

  private String afterLeftovers(String purpose) throws Exception {
    Path file = dir.resolve(purpose);
    try (GuardedProcess app = new GuardedProcess("log:app", purpose);
        LoggerContext context = log4j("File", "fileName", file.toString())) {
      Logger log = context.getLogger("app");
      for (Step leave :
          List.<Step>of(
              () -> ThreadContext.push("pushed {}", FAITH),
              () -> ThreadContext.setStack(List.of("set " + FAITH)),
              () -> ThreadContext.put("key " + FAITH, null))) {
        app.withFaith(leave);
        app.inPublic(
            () -> {
              log.info("next request");
              assertThat(Zone.current().label()).isEqualTo(Label.PUBLIC);
            });
        ThreadContext.clearAll();
      }
    }
    return GuardedProcess.contentOf(file);
  }

  @Test
  void whatARequestLeavesInLog4jsContext() throws Exception {
    assertThat(afterLeftovers("ads")).contains("next request").doesNotContain(FAITH);
    assertThat(afterLeftovers("matchmaking"))
        .contains("pushed " + FAITH, "set " + FAITH, "key " + FAITH);
  }

  @Test
  void eachWayToReadAContextRaisesTheReader() throws Exception {
    try (GuardedProcess app = new GuardedProcess()) {
      app.withFaith(() -> ThreadContext.push(FAITH));
      app.withFaith(() -> MDC.getMDCAdapter().put("faith", FAITH));
      for (Step read :
          List.<Step>of(
              ThreadContext::cloneStack,
              ThreadContext::getImmutableStack,
              () -> MDC.getMDCAdapter().get("faith"),
              () -> MDC.getMDCAdapter().getCopyOfContextMap())) {
        app.inPublic(
            () -> {
              read.run();
              assertThat(Zone.current().label()).isNotEqualTo(Label.PUBLIC);
            });
      }
    }
  }

  @Test
  void theStacksAndKeysOfAnMdcAdapterRaiseTheReader() throws Exception {
    LogbackMDCAdapter logback = new LogbackMDCAdapter();
    try (GuardedProcess app = new GuardedProcess()) {
      for (MDCAdapter mdc : List.of(logback, new BasicMDCAdapter())) {
        onlyAFaithRaises(app, () -> mdc.put("a", Zone.current().id()), () -> mdc.get("a"));
        onlyAFaithRaises(app, () -> mdc.pushByKey("b", FAITH), () -> mdc.popByKey("b"));
        onlyAFaithRaises(app, () -> mdc.pushByKey("c", FAITH), () -> mdc.getCopyOfDequeByKey("c"));
        assertThat(mdc.getCopyOfDequeByKey("none")).isNull();
        app.inPublic(mdc::clear);
      }
      onlyAFaithRaises(app, () -> logback.put(FAITH, null), logback::getKeys);
    }
  }

  private static void onlyAFaithRaises(GuardedProcess app, Step leave, Step read) throws Exception {
    for (boolean faith : List.of(false, true)) {
      if (faith) {
        app.withFaith(leave);
      } else {
        app.inPublic(leave);
      }
      app.inPublic(
          () -> {
            read.run();
            assertThat(Label.PUBLIC.covers(Zone.current().label())).isEqualTo(!faith);
          });
    }
  }

  @Test
  void anArgumentThatReadsDataInNoZone() throws Exception {
    for (String purpose : List.of("ads", "matchmaking")) {
      var logback = new ch.qos.logback.classic.LoggerContext();
      logback.setMDCAdapter(new LogbackMDCAdapter());
      ListAppender<ILoggingEvent> queued = new ListAppender<>();
      queued.start();
      logback.getLogger("app").addAppender(queued);
      Path ofLog4j = dir.resolve("log4j-" + purpose);
      Path ofJul = dir.resolve("jul-" + purpose);
      FileHandler handler = new FileHandler(ofJul.toString());
      var jul = java.util.logging.Logger.getAnonymousLogger();
      jul.setUseParentHandlers(false);
      jul.addHandler(handler);
      try (GuardedProcess app = new GuardedProcess("log:app", purpose);
          LoggerContext log4j = log4j("File", "fileName", ofLog4j.toString())) {
        Queue<String> backlog = new ConcurrentLinkedQueue<>();
        app.withFaith(() -> backlog.add(FAITH));
        for (Step monitor :
            List.<Step>of(
                () -> {
                  logback.getLogger("app").info("backlog {}", backlog);
                  assertThat(queued.list.get(0).getFormattedMessage()).doesNotContain(FAITH);
                },
                () -> log4j.getLogger("app").info("backlog {}", backlog),
                () -> jul.log(Level.INFO, "backlog {0}", backlog))) {
          try (Scope task = Custody.NONE.resume(Custody.Tenure.CALLBACK)) {
            monitor.run();
          }
        }
      } finally {
        handler.close();
      }
      for (Path file : List.of(ofLog4j, ofJul)) {
        String written = GuardedProcess.contentOf(file);
        assertThat(written).contains(purpose.equals("ads") ? "(message withheld)" : "backlog");
        assertThat(written.contains(FAITH)).isEqualTo(purpose.equals("matchmaking"));
      }
    }
  }

  @Test
  void anAppenderThatSendsGetsOnlyPublicEventsWhole() throws Exception {
    try (ServerSocket ads = new ServerSocket(0, 2, InetAddresses.forString("127.0.0.1"));
        GuardedProcess app =
            new GuardedProcess("log:app", "matchmaking", "net:127.0.0.1:*", "ads")) {
      try (LoggerContext context =
          log4j("Socket", "host", "127.0.0.1", "port", ads.getLocalPort())) {
        Logger log = context.getLogger("app");
        app.inPublic(() -> log.info("page {}", "home"));
        app.withFaith(() -> ThreadContext.put("faith", FAITH));
        app.inPublic(() -> log.info("next request"));
      }
      try (Socket sent = ads.accept()) {
        assertThat(new String(sent.getInputStream().readAllBytes(), UTF_8))
            .contains("page home", "next request")
            .doesNotContain(FAITH);
      }
    }
  }

  @Test
  void aParameterThatReadsDataAsItIsFormatted() throws Exception {
    for (String purpose : List.of("ads", "matchmaking")) {
      Path file = dir.resolve(purpose);
      FileHandler handler = new FileHandler(file.toString());
      handler.setFormatter(new java.util.logging.SimpleFormatter());
      var log = java.util.logging.Logger.getAnonymousLogger();
      log.setUseParentHandlers(false);
      log.addHandler(handler);
      try (GuardedProcess app = new GuardedProcess("log:app", purpose)) {
        Cache<String, String> faiths = CacheBuilder.newBuilder().build();
        app.withFaith(() -> faiths.put("ann", FAITH));
        Object member =
            new Object() {
              @Override
              public String toString() {
                return "Ann, " + faiths.getIfPresent("ann");
              }
            };
        try (Scope task = Custody.NONE.resume(Custody.Tenure.CALLBACK);
            Scope request = app.enforcer.enter("nearby")) {
          log.log(Level.INFO, "viewed {0}", member);
        }
      } finally {
        handler.close();
      }
      String written = GuardedProcess.contentOf(file);
      assertThat(written).contains(purpose.equals("ads") ? "(message withheld)" : "viewed");
      assertThat(written.contains(FAITH)).isEqualTo(purpose.equals("matchmaking"));
    }
  }

  @Test
  void aKeyWithNoValueHasItsLabelUntilItIsReplaced() throws Exception {
    try (GuardedProcess app = new GuardedProcess()) {
      for (boolean replaced : List.of(false, true)) {
        app.withFaith(() -> MDC.put("user", null));
        app.inPublic(
            () -> {
              if (replaced) {
                MDC.put("user", "bob");
              }
              assertThat(MDC.getCopyOfContextMap()).containsKey("user");
              assertThat(Label.PUBLIC.covers(Zone.current().label())).isEqualTo(replaced);
            });
      }
    }
  }
}
