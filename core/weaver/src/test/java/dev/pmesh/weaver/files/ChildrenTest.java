package dev.pmesh.weaver.files;

import static dev.pmesh.testkit.contract.GuardedProcess.FAITH;
import static dev.pmesh.testkit.contract.GuardedProcess.STATELESS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.pmesh.enforcer.exits.Exits;
import dev.pmesh.policy.Label;
import dev.pmesh.testkit.contract.GuardedProcess;
import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Children whose input or output is redirected. */
@EnabledOnOs(OS.LINUX)
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ChildrenTest {
  private static final String MATCHMAKING = "matchmaking" + STATELESS;

  @TempDir private Path dir;
  private Path file;

  @BeforeEach
  void prepare() throws Exception {
    Exits.forgetClosed();
    file = dir.resolve("file");
    assertThat(sh("mkfifo go").start().waitFor()).isZero();
  }

  enum Use {
    CLOSING_EACH_INPUT,
    DESTROYING_THE_LAST,
    A_MISSING_INPUT,
    A_BAD_ARGUMENT,
    BOTH_OUTPUTS_IN_ONE_FILE,
    A_BUSY_COMMON_POOL,
    AN_INPUT_THAT_MUST_BE_A_FILE
  }

  @ParameterizedTest
  @EnumSource
  void publicOnesBehaveAsWithNoEnforcer(Use use) throws Exception {
    String stock = outcome(use);
    assertThat(stock).isNotBlank();
    try (var app = new GuardedProcess()) {
      app.inPublic(() -> assertThat(outcome(use)).isEqualTo(stock));
    }
  }

  private String outcome(Use use) throws Exception {
    Files.writeString(file, "old\n");
    File out = file.toFile();
    switch (use) {
      case CLOSING_EACH_INPUT, DESTROYING_THE_LAST -> {
        ProcessBuilder count = sh("trap '' TERM; echo >&2; wc -l").redirectOutput(out);
        Process last = ProcessBuilder.startPipeline(List.of(sh("cat go; seq 99999"), count)).get(1);
        assertThat(last.getErrorStream().read()).isEqualTo('\n');
        if (use == Use.DESTROYING_THE_LAST) {
          last.destroy();
        } else {
          last.getOutputStream().close();
        }
        go();
        assertThat(last.waitFor()).isZero();
      }
      case A_MISSING_INPUT ->
          assertThatIOException()
              .isThrownBy(
                  sh("cat").redirectInput(dir.resolve("none").toFile()).redirectOutput(out)::start);
      case A_BAD_ARGUMENT ->
          assertThatIOException().isThrownBy(sh("\0").redirectOutput(out)::start);
      case BOTH_OUTPUTS_IN_ONE_FILE ->
          sh("for i in $(seq 500); do echo o$i; echo e$i >&2; done")
              .redirectOutput(Redirect.appendTo(out))
              .redirectError(Redirect.appendTo(out))
              .start()
              .waitFor();
      case A_BUSY_COMMON_POOL -> {
        Semaphore free = new Semaphore(0);
        int threads = ForkJoinPool.getCommonPoolParallelism();
        for (int i = 0; i < threads; i++) {
          ForkJoinPool.commonPool().execute(free::acquireUninterruptibly);
        }
        try {
          sh("echo new").redirectOutput(out).start().waitFor();
        } finally {
          free.release(threads);
        }
      }
      case AN_INPUT_THAT_MUST_BE_A_FILE -> {
        return output(sh("test -f /dev/stdin && cat").redirectInput(out).start());
      }
    }
    return Files.readString(file);
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true"})
  void outputHasTheLabelOfWhatIsAppendedToTheInput(boolean listedAtTheStart, boolean faith)
      throws Exception {
    String[] sinks = {"process:sh", MATCHMAKING, "file:" + file, MATCHMAKING};
    try (var app = listedAtTheStart ? new GuardedProcess(sinks) : new GuardedProcess()) {
      Process child = startReader(app);
      app.mesh.apply(GuardedProcess.policy(sinks));
      if (faith) {
        app.withFaith(this::append);
      } else {
        app.inPublic(this::append);
      }
      app.labelAfter(this::go);
      Label read = app.labelAfter(() -> assertThat(output(child)).isEqualTo("hiking " + FAITH));
      assertThat(app.mesh.policy().categories(read).contains("religion")).isEqualTo(faith);
    }
  }

  @Test
  void aCommandIsKilledBeforeItReadsWhatItMayNotHave() throws Exception {
    try (var app =
        new GuardedProcess("process:sh", "ads" + STATELESS, "file:" + file, MATCHMAKING)) {
      Process child = startReader(app);
      app.withFaith(this::append);
      app.labelAfter(
          () -> {
            // It waits for good if the child is dead by then.
            Process go = sh(": > go").start();
            try {
              assertThat(output(child)).doesNotContain(FAITH);
              assertThat(child.waitFor()).isEqualTo(137);
            } finally {
              go.destroy();
            }
          });
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anInputThatIsMovedIntoAListedPlaceIsStillTheChilds(boolean allowed) throws Exception {
    Path moved = dir.resolve("moved");
    String use = allowed ? MATCHMAKING : "ads" + STATELESS;
    try (var app = new GuardedProcess("process:sh", use, "file:" + moved, MATCHMAKING)) {
      Process child = startReader(app);
      app.labelAfter(() -> file = Files.move(file, moved));
      Throwable denial = catchThrowable(() -> app.withFaith(this::append));
      app.labelAfter(this::go);
      Label read =
          app.labelAfter(
              () -> assertThat(output(child)).isEqualTo("hiking " + (allowed ? FAITH : "")));
      assertThat(denial == null).isEqualTo(allowed);
      assertThat(app.mesh.policy().categories(read).contains("religion")).isEqualTo(allowed);
    }
  }

  @Test
  void aRunningPipelinePassesOnWhatItsCommandIsFirstSentLater() throws Exception {
    try (var app = new GuardedProcess("process:sh", "matchmaking", "process:cat", MATCHMAKING)) {
      Process[] last = new Process[1];
      var both = List.of(sh("cat go"), new ProcessBuilder("cat"));
      app.labelAfter(() -> last[0] = ProcessBuilder.startPipeline(both).get(1));
      app.withFaith(() -> sh("printf " + FAITH + " > go").start().waitFor());
      Label read = app.labelAfter(() -> assertThat(output(last[0])).isEqualTo(FAITH));
      assertThat(app.mesh.policy().categories(read)).contains("religion");
    }
  }

  private Process startReader(GuardedProcess app) throws Exception {
    Process[] child = new Process[1];
    app.labelAfter(
        () -> {
          Files.writeString(file, "hiking ");
          child[0] = sh(": < go; exec cat").redirectInput(file.toFile()).start();
        });
    return child[0];
  }

  private void append() throws IOException {
    Files.writeString(file, FAITH, APPEND);
  }

  private void go() throws Exception {
    assertThat(sh(": > go").start().waitFor()).isZero();
  }

  private ProcessBuilder sh(String script) {
    return new ProcessBuilder("sh", "-c", script).directory(dir.toFile());
  }

  private static String output(Process child) throws IOException {
    return new String(child.getInputStream().readAllBytes(), UTF_8);
  }
}
