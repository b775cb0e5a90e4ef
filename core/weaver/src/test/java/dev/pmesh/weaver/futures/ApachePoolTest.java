package dev.pmesh.weaver.futures;

import static dev.pmesh.testkit.contract.GuardedProcess.FAITH;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.policy.Label;
import dev.pmesh.testkit.contract.GuardedProcess;
import org.apache.hc.core5.concurrent.BasicFuture;
import org.apache.hc.core5.http.HttpConnection;
import org.apache.hc.core5.pool.StrictConnPool;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Apache's client, which is also the AWS SDK's, passes connections through its own futures. */
class ApachePoolTest {
  private final GuardedProcess app = new GuardedProcess();

  ApachePoolTest() throws Exception {}

  @AfterEach
  void stop() {
    app.close();
  }

  @Test
  void aConnectionThatAnotherRequestHandsOverHasNoLabel() throws Exception {
    try (var pool = new StrictConnPool<String, HttpConnection>(1, 1)) {
      var busy = pool.lease("server", null).get();
      var waiting = pool.lease("server", null);

      app.withFaith(() -> pool.release(busy, false));

      assertThat(app.labelAfter(() -> assertThat(waiting.get()).isNotNull()))
          .isEqualTo(Label.PUBLIC);
    }
  }

  @Test
  void anyOtherResultHasOne() throws Exception {
    var reply = new BasicFuture<String>(null);

    app.withFaith(() -> reply.completed(FAITH));

    assertThat(app.labelAfter(() -> assertThat(reply.get()).isEqualTo(FAITH)))
        .isEqualTo(app.mesh.label("religion"));
  }
}
