package dev.pmesh.grpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.internal.carry.Errand;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.stub.ClientCalls;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** An adapter that waits for a zone's tasks, as Kafka's does, also waits for its calls. */
class AwaitedCallsTest extends MeshFixture {
  private final List<Errand> errands = new CopyOnWriteArrayList<>();
  private final CompletableFuture<Void> free = new CompletableFuture<>();

  @AfterEach
  void release() {
    free.complete(null);
  }

  private void asAHandler(Runnable work) {
    try (Scope scope = profiles.enter("entry")) {
      Errand.Sender call = errands::add;
      scope.zone().belongTo(call);
      work.run();
    }
  }

  private boolean isWaitedFor() {
    return !errands.stream().allMatch(Errand::isOver);
  }

  @Test
  void aCallIsWaitedForUntilItsLastCallbackHasRun() throws IOException {
    Channel channel = rig.connect(profiles, ads, Rig.answering(request -> request));
    var completing = new CompletableFuture<Void>();
    var inbox =
        new Rig.Inbox() {
          @Override
          public void onCompleted() {
            completing.complete(null);
            free.join();
          }
        };
    asAHandler(
        () ->
            ClientCalls.asyncUnaryCall(
                channel.newCall(Rig.UNARY, CallOptions.DEFAULT), "weather", inbox));
    await().atMost(Duration.ofMinutes(1)).until(completing::isDone);
    assertThat(isWaitedFor()).isTrue();
    free.complete(null);
    await().atMost(Duration.ofMinutes(1)).until(() -> !isWaitedFor());
    assertThat(inbox.messages).containsExactly("weather");
  }

  @Test
  void aCallThatIsCancelledAndABlockingStreamThatIsLeftAreNot() throws IOException {
    Channel channel = rig.connect(profiles, ads, feed());
    asAHandler(
        () -> {
          var call = channel.newCall(Rig.BIDI, CallOptions.DEFAULT);
          ClientCalls.asyncBidiStreamingCall(call, new Rig.Inbox());
          call.cancel("enough", null);
          var stream =
              ClientCalls.blockingServerStreamingCall(
                  channel, Rig.DOWNLOAD, CallOptions.DEFAULT, "feed");
          assertThat(stream.next()).isEqualTo("message 1");
        });
    await().atMost(Duration.ofMinutes(1)).until(() -> !isWaitedFor());
  }
}
