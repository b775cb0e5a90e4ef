package dev.pmesh.weaver.files;

import static dev.pmesh.testkit.contract.GuardedProcess.FAITH;
import static dev.pmesh.testkit.contract.GuardedProcess.STATELESS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.util.LogbackMDCAdapter;
import ch.qos.logback.core.read.ListAppender;
import com.google.common.base.Function;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ListeningExecutorService;
import com.google.common.util.concurrent.MoreExecutors;
import com.google.common.util.concurrent.SettableFuture;
import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zones;
import dev.pmesh.enforcer.exits.Exits;
import dev.pmesh.expected.ExpectedFailure;
import dev.pmesh.policy.Label;
import dev.pmesh.protocol.audit.AuditEvent;
import dev.pmesh.testkit.contract.GuardedProcess;
import java.io.ByteArrayOutputStream;
import java.io.FileWriter;
import java.io.RandomAccessFile;
import java.io.Writer;
import java.lang.reflect.Field;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.logging.ConsoleHandler;
import java.util.logging.LogRecord;
import java.util.logging.SimpleFormatter;
import java.util.logging.StreamHandler;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Code in no zone that may still hold a request's data. */
@EnabledOnOs({OS.LINUX, OS.MAC})
@Timeout(60)
class AfterTheScopeTest {
  @TempDir Path dir;
  private GuardedProcess app;

  @BeforeEach
  void start() throws Exception {
    app =
        new GuardedProcess(
            "file:" + dir + "/matches",
            "matchmaking" + STATELESS,
            "file:" + dir + "/ads*",
            "ads" + STATELESS);
  }

  @AfterEach
  void stop() {
    app.close();
  }

  @Test
  void aVariableReachesOnlyAFileThatIsListedForIt() throws Exception {
    Path unlisted = dir.resolve("unlisted");
    Path open = dir.resolve("open");
    app.inPublic(() -> {});
    Writer writer = new FileWriter(open.toFile(), UTF_8);
    app.withFaithKept(() -> {});
    assertThatThrownBy(() -> Files.writeString(unlisted, FAITH))
        .hasCauseInstanceOf(BlockedException.class)
        .hasMessageContaining("write public data inside a zone");
    assertThatThrownBy(() -> writer.write(FAITH)).hasCauseInstanceOf(BlockedException.class);
    assertThatThrownBy(() -> new ProcessBuilder("true", FAITH).start())
        .hasCauseInstanceOf(BlockedException.class);
    assertThat(unlisted).doesNotExist();
    assertThat(open).isEmptyFile();

    app.inPublic(() -> Files.writeString(unlisted, "home"));
    assertThat(Files.writeString(dir.resolve("matches"), FAITH)).hasContent(FAITH);
  }

  private boolean raisesTheNextRequest(GuardedProcess.Step inNoZone) throws Exception {
    try (Scope task = Custody.NONE.resume(Custody.Tenure.CALLBACK)) {
      inNoZone.run();
      try (Scope request = app.enforcer.enter("home")) {
        return request.zone().label().covers(app.enforcer.label("religion"));
      }
    }
  }

  @Test
  void theOutputOfACommandThatGotOnlyThePast() throws Exception {
    app.close();
    app = new GuardedProcess("process:echo", "matchmaking");
    GuardedProcess.Step echo =
        () -> {
          try (var output = new ProcessBuilder("echo", "home").start().getInputStream()) {
            assertThat(output.readAllBytes()).isNotEmpty();
          }
        };
    assertThat(raisesTheNextRequest(echo)).isFalse();
    assertThat(raisesTheNextRequest(() -> app.withFaithKept(() -> {}))).isFalse();
    try (Scope task = Custody.NONE.resume(Custody.Tenure.CALLBACK)) {
      app.withFaithKept(() -> {});
      try (Scope own = app.enforcer.enter("home")) {
        echo.run();
        assertThat(own.zone().label()).isEqualTo(Label.PUBLIC);
      }
      // Only the word differs from the command that repeats the past, below.
      echo.run();
      try (Scope next = app.enforcer.enter("home")) {
        assertThat(next.zone().trail())
            .contains(
                new AuditEvent.Entry(
                    "the output of a child process", app.enforcer.label("religion")));
        ExpectedFailure.of(
            "child-read-turns-past-into-label",
            () -> assertThat(next.zone().label()).isEqualTo(Label.PUBLIC));
      }
    }
  }

  private boolean raisesAfterAPast(GuardedProcess.Step inNoZone) throws Exception {
    return raisesTheNextRequest(
        () -> {
          app.withFaithKept(() -> {});
          inNoZone.run();
        });
  }

  private static void readALine(Process child) throws Exception {
    try (var lines = child.inputReader(UTF_8)) {
      assertThat(lines.readLine()).isNotEmpty();
    }
  }

  @Test
  void theOutputOfACommandThatMayHaveGotAVariable() throws Exception {
    app.close();
    app = new GuardedProcess("process:*", "matchmaking");
    String faith = new String(FAITH.getBytes(UTF_8), UTF_8);
    ProcessBuilder argument = new ProcessBuilder("echo", faith);
    ProcessBuilder environment = new ProcessBuilder("printenv", "FAITH");
    environment.environment().put("FAITH", faith);
    ProcessBuilder folder =
        new ProcessBuilder("pwd").directory(Files.createDirectory(dir.resolve(faith)).toFile());
    assertThat(raisesTheNextRequest(() -> readALine(argument.start()))).isFalse();
    for (ProcessBuilder command : List.of(argument, environment, folder)) {
      assertThat(raisesAfterAPast(() -> readALine(command.start()))).isTrue();
    }
    List<ProcessBuilder> pipeline = List.of(argument, new ProcessBuilder("cat"));
    assertThat(raisesAfterAPast(() -> readALine(ProcessBuilder.startPipeline(pipeline).get(1))))
        .isTrue();
    GuardedProcess.Step feed =
        () -> {
          Process child = new ProcessBuilder("cat").start();
          try (var input = child.getOutputStream()) {
            input.write(faith.getBytes(UTF_8));
          }
          readALine(child);
        };
    assertThat(raisesAfterAPast(feed)).isTrue();
  }

  @Test
  void aReaderThatLacksTheStartersPastGainsIt() throws Exception {
    app.close();
    app = new GuardedProcess("process:printf", "matchmaking");
    Process[] child = {null};
    GuardedProcess.Step readOne =
        () -> assertThat(child[0].inputReader(UTF_8).readLine()).isNotEmpty();
    GuardedProcess.Step start =
        () -> {
          child[0] = new ProcessBuilder("printf", "a\nb\n").start();
          child[0].waitFor();
          readOne.run();
        };
    assertThat(raisesAfterAPast(start)).isTrue();
    assertThat(raisesTheNextRequest(readOne)).isTrue();
    child[0].destroy();
  }

  @Test
  void theOutputOfAConstantCommandThatRepeatsThePast() throws Exception {
    app.close();
    app = new GuardedProcess("process:echo", "matchmaking");
    GuardedProcess.Step echo =
        () -> {
          try (var lines = new ProcessBuilder("echo", FAITH).start().inputReader(UTF_8)) {
            assertThat(lines.readLine()).isEqualTo(FAITH);
          }
        };
    assertThat(raisesTheNextRequest(echo)).isFalse();
    assertThat(raisesAfterAPast(echo)).isTrue();
  }

  private static ListeningExecutorService poolWithNoThread() {
    return MoreExecutors.listeningDecorator(Executors.newFixedThreadPool(1, worker -> null));
  }

  @Test
  void aWaitForGuavasFutureThatTimesOut() throws Exception {
    ListeningExecutorService pool = poolWithNoThread();
    // A concurrent queue would itself give the waiter a label.
    Queue<Future<String>> pending = new ArrayDeque<>();
    GuardedProcess.Step submit = () -> pending.add(pool.submit(() -> "home"));
    GuardedProcess.Step await =
        () ->
            assertThatThrownBy(() -> pending.remove().get(0, TimeUnit.SECONDS))
                .isInstanceOf(TimeoutException.class);
    app.inPublic(submit);
    assertThat(raisesTheNextRequest(await)).isFalse();
    app.withFaith(submit);
    boolean raised = raisesTheNextRequest(await);
    assertThat(raised).isFalse();
  }

  private record Job(String about) implements Callable<String> {
    @Override
    public String call() {
      return about;
    }
  }

  private record Chore(String about) implements Runnable, Function<Object, String> {
    @Override
    public void run() {}

    @Override
    public String apply(Object input) {
      return about;
    }
  }

  private static List<Future<?>> futuresThatAreNotThemselvesQueued(String about) {
    var pool = Executors.newScheduledThreadPool(1, worker -> null);
    var timer = MoreExecutors.listeningDecorator(pool);
    Job job = new Job(about);
    Chore chore = new Chore(about);
    return List.of(
        timer.schedule(job, 1, TimeUnit.HOURS),
        timer.scheduleAtFixedRate(chore, 1, 1, TimeUnit.HOURS),
        Futures.submit(job, neverRun -> {}),
        Futures.submit(job, MoreExecutors.newSequentialExecutor(pool)),
        Futures.submit(job, Zones.executor(pool)),
        Futures.transform(SettableFuture.create(), chore, pool),
        Futures.catching(SettableFuture.<String>create(), Exception.class, chore, pool),
        new FutureTask<>(job));
  }

  @Test
  void theTextOfAFutureThatIsNotItselfQueued() throws Exception {
    List<Future<?>> open = new ArrayList<>();
    List<Future<?>> labelled = new ArrayList<>();
    app.inPublic(() -> open.addAll(futuresThatAreNotThemselvesQueued("home")));
    app.withFaith(() -> labelled.addAll(futuresThatAreNotThemselvesQueued(FAITH)));
    for (Future<?> future : open) {
      assertThat(raisesTheNextRequest(() -> assertThat(future.toString()).contains("home")))
          .isFalse();
    }
    for (Future<?> future : labelled) {
      GuardedProcess.Step await =
          () ->
              assertThatThrownBy(() -> future.get(0, TimeUnit.SECONDS))
                  .isInstanceOf(TimeoutException.class)
                  .hasMessageNotContaining(FAITH);
      assertThat(raisesTheNextRequest(await)).isFalse();
      assertThat(raisesTheNextRequest(() -> assertThat(future.toString()).contains(FAITH)))
          .isTrue();
    }
  }

  @Test
  void aTimeoutShowsTheTaskOnlyToAWaiterThatHasItsLabel() throws Exception {
    List<Future<String>> futures = new ArrayList<>();
    app.withFaith(
        () -> {
          var job = poolWithNoThread().submit(new Job(FAITH));
          futures.add(job);
          futures.add(Futures.nonCancellationPropagating(job));
          assertThatThrownBy(() -> job.get(0, TimeUnit.SECONDS)).hasMessageContaining(FAITH);
        });
    for (Future<String> future : futures) {
      GuardedProcess.Step await =
          () ->
              assertThatThrownBy(() -> future.get(0, TimeUnit.SECONDS))
                  .isInstanceOf(TimeoutException.class)
                  .hasMessageContaining("PENDING")
                  .hasMessageNotContaining(FAITH);
      assertThat(raisesTheNextRequest(await)).isFalse();
      assertThat(raisesTheNextRequest(() -> assertThat(future.toString()).contains(FAITH)))
          .isTrue();
    }
  }

  @Test
  void anEventThatNoHandlerWrites() throws Exception {
    var log = java.util.logging.Logger.getAnonymousLogger();
    var fine = java.util.logging.Level.FINE;
    log.setLevel(fine);
    log.setUseParentHandlers(false);
    log.addHandler(new ConsoleHandler());
    Queue<String> backlog = new ConcurrentLinkedQueue<>();
    assertThat(raisesTheNextRequest(() -> log.log(fine, "{0}", backlog))).isFalse();
    app.withFaith(() -> backlog.add(FAITH));
    boolean raised = raisesTheNextRequest(() -> log.log(fine, "{0}", backlog));
    assertThat(raised).isFalse();
  }

  @Test
  void anEventThatAHandlerWritesDespiteItsLevel() throws Exception {
    var log = java.util.logging.Logger.getAnonymousLogger();
    var fine = java.util.logging.Level.FINE;
    var written = new ByteArrayOutputStream();
    log.setLevel(fine);
    log.setUseParentHandlers(false);
    log.addHandler(
        new StreamHandler(written, new SimpleFormatter()) {
          @Override
          public boolean isLoggable(LogRecord event) {
            return true;
          }
        });
    Queue<String> backlog = new ConcurrentLinkedQueue<>();
    app.withFaith(() -> backlog.add(FAITH));
    app.inPublic(() -> log.log(fine, "page {0}", "home"));
    assertThat(raisesTheNextRequest(() -> log.log(fine, "backlog {0}", backlog))).isTrue();
    log.getHandlers()[0].flush();
    assertThat(written.toString(UTF_8))
        .contains("page home", "(message withheld)")
        .doesNotContain(FAITH);
  }

  @Test
  void aLineThatARequestHasLeftInAChildsReader() throws Exception {
    app.close();
    app = new GuardedProcess("process:cat", "matchmaking");
    Process child = new ProcessBuilder("cat").start();
    try (var lines = child.inputReader(UTF_8)) {
      app.withFaith(
          () -> {
            try (var input = child.getOutputStream()) {
              input.write(("home\n" + FAITH + "\n").getBytes(UTF_8));
            }
            child.waitFor();
            assertThat(lines.readLine()).isEqualTo("home");
          });
      try (Scope request = app.enforcer.enter("home")) {
        assertThat(lines.readLine()).isEqualTo(FAITH);
        boolean raised = request.zone().label().covers(app.enforcer.label("religion"));
        assertThat(raised).isTrue();
      }
    }
  }

  @Test
  void anOpenFileThatIsLinkedElsewhereAndLosesItsFirstName() throws Exception {
    Path matches = dir.resolve("matches");
    Path ads = dir.resolve("ads");
    try (var open = new RandomAccessFile(matches.toFile(), "rw")) {
      Files.createLink(ads, matches);
      Files.delete(matches);
      assertThatThrownBy(() -> app.withFaith(() -> open.writeBytes(FAITH)))
          .cause()
          .hasMessageContaining("hard link");
    }
    String content = GuardedProcess.contentOf(ads);
    assertThat(content).isEmpty();
  }

  @Test
  void anEventThatIsCutDownIsAudited() throws Exception {
    LoggerContext context = new LoggerContext();
    context.setMDCAdapter(new LogbackMDCAdapter());
    ListAppender<ILoggingEvent> events = new ListAppender<>();
    events.start();
    Logger log = context.getLogger("app");
    log.addAppender(events);
    app.inPublic(() -> {});
    log.info("page {}", "home");
    assertThat(app.mesh.audit()).isEmpty();
    app.withFaithKept(() -> {});
    log.info("faith {}", FAITH);
    assertThat(events.list).hasSize(2);
    assertThat(events.list.get(0).getFormattedMessage()).isEqualTo("page home");
    assertThat(events.list.get(1).getFormattedMessage())
        .doesNotContain(FAITH)
        .contains("pmesh why");
    assertThat(app.mesh.audit()).hasSize(1);
  }

  @Test
  void aQueueThatIsDrainedAfterTheEnforcerHasClosed() throws Exception {
    Queue<String> queue = new ConcurrentLinkedQueue<>();
    app.withFaith(() -> queue.add(FAITH));
    app.closeEnforcer();
    Files.writeString(dir.resolve("stopped"), "public");
    String faith = queue.remove();
    assertThatThrownBy(() -> Files.writeString(dir.resolve("rest"), faith))
        .hasCauseInstanceOf(RefusedException.class);
    assertThat(dir.resolve("rest")).doesNotExist();
  }

  @Test
  void aVariableThatIsWrittenAfterTheEnforcerHasClosed() throws Exception {
    Path unlisted = dir.resolve("unlisted");
    app.withFaithKept(() -> {});
    app.closeEnforcer();
    assertThatThrownBy(() -> Files.writeString(unlisted, FAITH))
        .hasCauseInstanceOf(RefusedException.class);
    assertThat(unlisted).doesNotExist();
  }

  @Test
  void aVariableInATaskThatALibraryHasWrapped() throws Exception {
    Path ads = dir.resolve("ads");
    Path matches = dir.resolve("matches");
    FutureTask<Path> forbidden = new FutureTask<>(() -> Files.writeString(ads, FAITH));
    FutureTask<Path> allowed = new FutureTask<>(() -> Files.writeString(matches, FAITH));
    app.withFaithKept(() -> {});
    for (Runnable write : List.of(forbidden, allowed)) {
      // A thread that is never started is a Runnable of a library's, around the application's.
      Runnable wrapped = new Thread(write);
      ForkJoinPool.commonPool().execute(wrapped);
    }
    assertThatThrownBy(forbidden::get).hasRootCauseInstanceOf(BlockedException.class);
    assertThat(GuardedProcess.contentOf(allowed.get())).isEqualTo(FAITH);
    assertThat(ads).doesNotExist();
  }

  @Test
  void thePastOutlastsTheCloseOfAnotherEnforcer() throws Exception {
    try (Enforcer other = app.mesh.newEnforcer("app")) {
      // As Enforcer.connect does.
      Field guard = Enforcer.class.getDeclaredField("unguard");
      guard.setAccessible(true);
      guard.set(other, (Runnable) Exits.guard(other.gate())::close);
      app.withFaithKept(() -> {});
    }
    assertOnlyMatchesMayHave(FAITH);
  }

  @Test
  void aLabelThatTheThreadKeepsDoesNotHideItsPast() throws Exception {
    Path cities = cities();
    app.withFaithKept(() -> {});
    assertOnlyMatchesMayHave(Files.readString(cities) + FAITH);
  }

  @Test
  void aLabelThatATaskWasGivenDoesNotHideItsPast() throws Exception {
    Path cities = cities();
    try (Scope task = Custody.NONE.resume(Custody.Tenure.CALLBACK)) {
      String city = Files.readString(cities);
      Files.writeString(dir.resolve("ads-city"), city);
      app.withFaithKept(() -> {});
      assertOnlyMatchesMayHave(city + FAITH);
    }
  }

  @Test
  void aVariableThatACallbackOrATaskHasCaptured() throws Exception {
    Path ads = dir.resolve("ads");
    Path matches = dir.resolve("matches");
    app.withFaithKept(() -> {});
    for (Executor way :
        List.<Executor>of(
            write -> CompletableFuture.completedFuture(1).thenRun(write).join(),
            write -> CompletableFuture.runAsync(write).join(),
            write -> new Thread(write).start())) {
      FutureTask<Path> forbidden = new FutureTask<>(() -> Files.writeString(ads, FAITH));
      FutureTask<Path> allowed = new FutureTask<>(() -> Files.writeString(matches, FAITH));
      way.execute(forbidden);
      way.execute(allowed);
      assertThatThrownBy(forbidden::get).hasRootCauseInstanceOf(BlockedException.class);
      assertThat(GuardedProcess.contentOf(allowed.get())).isEqualTo(FAITH);
      assertThat(ads).doesNotExist();
    }
    app.inPublic(() -> Files.writeString(ads, "home"));
  }

  private Path cities() throws Exception {
    try (Scope request = app.enforcer.enter("nearby")) {
      return Files.writeString(dir.resolve("ads-cities"), "York");
    }
  }

  private void assertOnlyMatchesMayHave(String text) throws Exception {
    assertThatThrownBy(() -> Files.writeString(dir.resolve("ads"), text))
        .hasCauseInstanceOf(BlockedException.class);
    assertThat(dir.resolve("ads")).doesNotExist();
    assertThat(Files.writeString(dir.resolve("matches"), text)).hasContent(text);
  }
}
