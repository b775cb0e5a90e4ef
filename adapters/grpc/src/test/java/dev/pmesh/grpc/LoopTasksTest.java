package dev.pmesh.grpc;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class LoopTasksTest extends MeshFixture {
  private final BlockingQueue<Object> zones = new LinkedBlockingQueue<>();

  private abstract static class Job implements Runnable {}

  private void look() {
    Optional<Zone> zone = Zone.find();
    zones.add(zone.isPresent() ? zone.get() : "none");
  }

  @Test
  void aTaskIsInTheZoneThatHandedItInAndLeavesNothingOnTheLoop() throws Exception {
    try (EventLoop loop = new EventLoop()) {
      try (Scope scope = profiles.enter("entry", religion)) {
        loop.executor().execute(this::look);
        Future<?> unused = loop.executor().schedule(this::look, 1, TimeUnit.MILLISECONDS);
        loop.executor()
            .execute(
                new Job() {
                  @Override
                  public void run() {
                    look();
                  }
                });
        for (int task = 0; task < 3; task++) {
          assertThat(zones.take()).isSameAs(scope.zone());
        }
      }
      loop.executor().execute(this::look);
      assertThat(zones.take()).isEqualTo("none");
    }
  }
}
