package dev.pmesh.stores;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.reflect.Reflection;
import java.lang.reflect.InvocationHandler;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ChildTest {
  @TempDir Path dir;

  @Test
  void pauseAndKillReachDescendants() {
    try (Child child = shell("sleep 600 & wait")) {
      await().until(() -> child.handle().children().findAny().isPresent());
      ProcessHandle sleeper = child.handle().children().findAny().orElseThrow();
      Path status = Path.of("/proc/" + sleeper.pid() + "/status");

      child.pause();
      await().until(() -> Files.readString(status).contains("(stopped)"));
      child.kill();

      assertThat(child.alive()).isFalse();
      await().until(() -> !sleeper.isAlive() || Files.readString(status).contains("(zombie)"));
    }
  }

  @Test
  void aNodeThatHasEndedTakesNoChildOfTheProcessThatGotItsNumber() throws Exception {
    try (Child stranger = shell("sleep 600 & wait $!");
        Child ended = shell("true")) {
      await().until(() -> stranger.handle().children().findAny().isPresent());
      ProcessHandle sleeper = stranger.handle().children().findAny().orElseThrow();
      assertThat(ended.exitCode()).isZero();
      // The JDK's handle looks for these two by the number, and knows all else by its start.
      InvocationHandler reused =
          (proxy, method, arguments) ->
              method.invoke(
                  (method.getName().matches("children|descendants") ? stranger : ended).handle(),
                  arguments);

      ProcessTrees.kill(Reflection.newProxy(ProcessHandle.class, reused));

      sleeper.destroy();
      assertThat(stranger.exitCode()).as("ended by SIGTERM").isEqualTo(128 + 15);
    }
  }

  @Test
  void aNodeThatDiesEarlyIsReportedWithItsLog() {
    try (Child child = shell("echo no such folder; exit 7")) {
      assertThatThrownBy(() -> child.await("listening", Duration.ofMinutes(1), () -> false))
          .hasMessageContaining("code 7")
          .hasMessageContaining("no such folder");
    }
  }

  @Test
  void whatAnEarlierProcessLoggedIsNotSaidByThisOne() throws Exception {
    Files.writeString(dir.resolve("node.log"), "ERROR held by an old cause\n");
    try (Child child = shell("echo ERROR held by a new cause; printf 'half a line'")) {
      assertThat(child.exitCode()).isZero();
      assertThat(child.says("held")).contains("held by a new cause");
      assertThat(child.says("half")).isEmpty();
    }
  }

  private Child shell(String script) {
    return Child.start(new Launch("node", List.of("sh", "-c", script), dir));
  }
}
