package dev.pmesh.enforcer.internal.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pmesh.protocol.Member;
import dev.pmesh.protocol.audit.wire.AppendRequest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class AppendLineTest implements Pipe {
  private final ScheduledThreadPoolExecutor timers = new ScheduledThreadPoolExecutor(1);
  private final List<Listener> dialled = new ArrayList<>();
  private final AppendLine line =
      new AppendLine(
          listener -> {
            dialled.add(listener);
            return this;
          },
          new Member("w0", ""),
          1 << 20,
          timers);

  @AfterEach
  void stop() {
    timers.shutdownNow();
  }

  @Test
  void aLineThatIsAskedForConnectsLaterAndIsReadyOnlyWhileConnected() {
    assertThat(List.of(line.isReady(), line.isReady())).containsOnly(false);
    assertThat(dialled).isEmpty();
    fireTheTimer();
    assertThat(line.isReady()).isFalse();
    dialled.get(0).onConnected();
    assertThat(line.isReady()).isTrue();

    var reply = line.send(AppendRequest.getDefaultInstance());
    dialled.get(0).onEnd(new IOException("reset"));
    assertThatThrownBy(reply::join).hasMessageContaining("reset");
    assertThat(line.isReady()).isFalse();
    fireTheTimer();
    assertThat(dialled).hasSize(2);
  }

  @Test
  void aClosedLineDoesNotConnectAfterAll() {
    assertThat(line.isReady()).isFalse();
    line.close();
    fireTheTimer();
    assertThat(dialled).isEmpty();
  }

  private void fireTheTimer() {
    List<Runnable> waiting = List.copyOf(timers.getQueue());
    assertThat(waiting).hasSize(1);
    timers.getQueue().clear();
    waiting.get(0).run();
  }

  @Override
  public void send(AppendRequest request) {}

  @Override
  public void close() {}
}
