package dev.pmesh.grpc;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import io.opentelemetry.context.Context;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

class TelemetryZonesTest extends MeshFixture {
  @Test
  void theZoneFollowsTheContextAndDoesNotStayBehind() throws Exception {
    TelemetryZones.install();
    ExecutorService thread = Executors.newSingleThreadExecutor();
    ExecutorService following = Context.taskWrapping(thread);
    try {
      try (Scope scope = profiles.enter("entry", religion)) {
        assertThat(following.submit(Zone::current).get()).isSameAs(scope.zone());
      }
      assertThat(following.submit(Zone::find).get()).isEmpty();
      assertThat(thread.submit(Zone::find).get()).isEmpty();
    } finally {
      thread.shutdown();
    }
  }
}
