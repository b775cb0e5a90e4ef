package dev.pmesh.weaver.files;

import static dev.pmesh.testkit.contract.GuardedProcess.FAITH;
import static java.nio.file.StandardOpenOption.APPEND;
import static net.bytebuddy.matcher.ElementMatchers.named;
import static net.bytebuddy.matcher.ElementMatchers.namedOneOf;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.enforcer.Scope;
import dev.pmesh.expected.ExpectedFailure;
import dev.pmesh.testkit.contract.GuardedProcess;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import net.bytebuddy.agent.ByteBuddyAgent;
import net.bytebuddy.agent.builder.AgentBuilder;
import net.bytebuddy.agent.builder.AgentBuilder.RedefinitionStrategy;
import net.bytebuddy.agent.builder.ResettableClassFileTransformer;
import net.bytebuddy.asm.Advice;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Counts the system calls with which reads of a file ask for its label. */
@EnabledOnOs(OS.LINUX)
@Timeout(60)
class LabelLookupsTest {
  private static final int READS = 100;

  @TempDir Path dir;

  public static final class Counter {
    static final AtomicInteger CALLS = new AtomicInteger();
    static volatile Thread reader = Thread.currentThread();

    private Counter() {}

    @Advice.OnMethodEnter(inline = false)
    public static void enter() {
      if (Thread.currentThread().equals(reader)) {
        CALLS.incrementAndGet();
      }
    }
  }

  private static int callsToRead(RandomAccessFile in) throws Exception {
    Counter.reader = Thread.currentThread();
    ResettableClassFileTransformer counting =
        new AgentBuilder.Default()
            .disableClassFormatChanges()
            .with(RedefinitionStrategy.RETRANSFORMATION)
            .type(named("dev.pmesh.weaver.files.StoredLabel"))
            .transform(
                (builder, type, loader, module, domain) ->
                    builder.visit(Advice.to(Counter.class).on(namedOneOf("list", "get"))))
            .installOn(ByteBuddyAgent.install());
    try {
      Counter.CALLS.set(0);
      for (int i = 0; i < READS; i++) {
        assertThat(in.read()).isEqualTo('y');
      }
      return Counter.CALLS.get();
    } finally {
      counting.reset(ByteBuddyAgent.install(), RedefinitionStrategy.RETRANSFORMATION);
    }
  }

  @Test
  void aReadAsksOnceAndSeesALabelThatHasRisen() throws Exception {
    Path file = dir.resolve("matches");
    try (GuardedProcess app =
        new GuardedProcess("file:" + file, "matchmaking" + GuardedProcess.STATELESS)) {
      try (Scope request = app.enforcer.enter("nearby")) {
        Files.writeString(file, "y".repeat(READS + 1));
      }
      try (var in = new RandomAccessFile(file.toFile(), "r")) {
        app.inPublic(() -> assertThat(in.read()).isEqualTo('y'));
        try (Scope request = app.enforcer.enter("home")) {
          int calls = callsToRead(in);
          assertThat(request.zone().label()).isEqualTo(app.enforcer.label("city"));
          assertThat(calls).isLessThan(2 * READS);
          ExpectedFailure.of("file-reads-much-slower", () -> assertThat(calls).isLessThan(READS));
        }
        app.withFaith(() -> Files.writeString(file, FAITH, APPEND));
        try (Scope request = app.enforcer.enter("home")) {
          assertThat(in.read()).isEqualTo('q');
          assertThat(request.zone().label()).isEqualTo(app.enforcer.label("city", "religion"));
        }
      }
    }
  }
}
