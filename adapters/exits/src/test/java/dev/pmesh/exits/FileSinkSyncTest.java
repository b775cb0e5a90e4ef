package dev.pmesh.exits;

import static net.bytebuddy.matcher.ElementMatchers.named;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.testkit.contract.GuardedProcess;
import java.io.FileDescriptor;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import net.bytebuddy.agent.ByteBuddyAgent;
import net.bytebuddy.agent.builder.AgentBuilder;
import net.bytebuddy.agent.builder.AgentBuilder.RedefinitionStrategy;
import net.bytebuddy.agent.builder.ResettableClassFileTransformer;
import net.bytebuddy.asm.MemberSubstitution;
import net.bytebuddy.matcher.ElementMatchers;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Watches the sink's calls of {@link FileDescriptor#sync}. */
@Timeout(60)
public class FileSinkSyncTest {
  private static final int WRITERS = 8;

  /** The file's size as each sync began. */
  private static final List<Long> synced = new CopyOnWriteArrayList<>();

  private static volatile Runnable duringASync;
  private static volatile Path file;

  private ResettableClassFileTransformer watching;
  private GuardedProcess app;
  private FileSink sink;

  public static void sync(FileDescriptor open) throws IOException {
    synced.add(Files.size(file));
    duringASync.run();
    open.sync();
  }

  @BeforeEach
  void start(@TempDir Path dir) throws Exception {
    synced.clear();
    duringASync = () -> {};
    file = dir.resolve("export");
    app = new GuardedProcess("export", "matchmaking");
    sink = FileSink.open(app.enforcer, "export", file);
    var calls =
        MemberSubstitution.relaxed()
            .method(ElementMatchers.is(FileDescriptor.class.getMethod("sync")))
            .replaceWith(getClass().getMethod("sync", FileDescriptor.class))
            .on(named("sync"));
    watching =
        new AgentBuilder.Default()
            .disableClassFormatChanges()
            .with(RedefinitionStrategy.RETRANSFORMATION)
            .type(named(SyncedFile.class.getName()))
            .transform((builder, type, loader, module, domain) -> builder.visit(calls))
            .installOn(ByteBuddyAgent.install());
  }

  @AfterEach
  void stop() throws IOException {
    watching.reset(ByteBuddyAgent.install(), RedefinitionStrategy.RETRANSFORMATION);
    sink.close();
    app.close();
  }

  @Test
  void aRecordIsOnTheDiskWhenItIsConfirmed() throws Exception {
    app.withFaith(
        () -> {
          sink.write(new byte[1]);
          assertThat(sink.tryWrite(new byte[1])).isNull();
          assertThat(sink.tryAppend(new byte[1])).isNull();
          assertThat(synced).containsExactly(1L, 2L);
          sink.synced().join();
          assertThat(synced).containsExactly(1L, 2L, 3L);
        });
  }

  @Test
  void writersThatComeDuringASyncShareTheNext() throws Exception {
    app.withFaith(
        () -> {
          Runnable write = Zone.current().wrap(() -> sink.write(new byte[1]));
          List<Thread> others = Stream.generate(() -> new Thread(write)).limit(WRITERS).toList();
          duringASync =
              () -> {
                duringASync = () -> {};
                others.forEach(Thread::start);
                await().until(() -> others.stream().allMatch(FileSinkSyncTest::waitsForASync));
              };
          write.run();
          others.forEach(Uninterruptibles::joinUninterruptibly);
          assertThat(synced).containsExactly(1L, 1L + WRITERS);
        });
  }

  private static boolean waitsForASync(Thread writer) {
    return Stream.of(writer.getStackTrace())
        .limit(1)
        .anyMatch(top -> top.getMethodName().equals("sync"));
  }
}
