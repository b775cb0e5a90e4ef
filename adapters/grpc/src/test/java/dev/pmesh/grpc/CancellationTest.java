package dev.pmesh.grpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.policy.Label;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.Context;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.stub.ServerCalls;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The reason for a cancellation reaches the call's listener, whichever request gave it. */
class CancellationTest extends MeshFixture {
  private final CompletableFuture<Void> served = new CompletableFuture<>();
  private final Rig.Inbox atServer = new Rig.Inbox();
  private Channel channel;

  private record Closed(Status status, Label label) {}

  private record Started(ClientCall<String, String> call, CompletableFuture<Closed> end) {}

  /** In a zone, or this thread would keep the label and give it to the next call. */
  private Closed closed(Started started) {
    try (Scope reader = profiles.enter("entry")) {
      return started.end().orTimeout(1, TimeUnit.MINUTES).join();
    }
  }

  @BeforeEach
  void connect() throws IOException {
    channel =
        rig.connect(
            profiles,
            ads,
            Rig.service(
                Rig.BIDI,
                ServerCalls.asyncBidiStreamingCall(
                    replies -> {
                      served.complete(null);
                      return atServer;
                    })));
  }

  @Test
  void anotherRequestsReasonComesWithItsLabel() {
    List<BiConsumer<ClientCall<?, ?>, String>> ways =
        List.of(
            (call, reason) -> call.cancel(reason, null),
            (call, reason) -> call.cancel(null, new IllegalStateException(reason)));
    // A unary call has not reached the network before its request.
    for (var method : List.of(Rig.BIDI, Rig.UNARY)) {
      for (var way : ways) {
        Started secret = start(method);
        Started open = start(method);
        try (Scope other = profiles.enter("entry")) {
          way.accept(open.call(), "weather");
          way.accept(secret.call(), readFaith());
        }
        assertCarries(closed(open), "weather", Label.PUBLIC);
        assertCarries(closed(secret), "pastafarian", religion);
      }
    }
  }

  @Test
  void soDoesTheCauseOfACancelledContext() throws Exception {
    try (var first = Context.ROOT.withCancellation();
        var second = Context.ROOT.withCancellation()) {
      Started open = first.call(() -> start(Rig.BIDI));
      Started secret = second.call(() -> start(Rig.BIDI));
      try (Scope other = profiles.enter("entry")) {
        first.cancel(new IllegalStateException("weather"));
        second.cancel(new IllegalStateException(readFaith()));
      }
      assertCarries(closed(open), "weather", Label.PUBLIC);
      assertCarries(closed(secret), "pastafarian", religion);
    }
  }

  @Test
  void aContextThatWasCancelledBeforeTheCallGivesOnlyItsCode() throws Exception {
    try (var context = Context.ROOT.withCancellation()) {
      try (Scope other = profiles.enter("entry")) {
        context.cancel(Status.ABORTED.withDescription(readFaith()).asException());
      }
      Closed closed = closed(context.call(() -> start(Rig.BIDI)));
      assertThat(closed.status().getCode()).isEqualTo(Status.Code.ABORTED);
      assertThat(closed.status().toString()).doesNotContain("pastafarian");
      assertThat(closed.label()).isEqualTo(Label.PUBLIC);
    }
  }

  @Test
  void theServerIsNotToldTheReason() {
    Started started = start(Rig.BIDI);
    served.orTimeout(1, TimeUnit.MINUTES).join();
    try (Scope other = profiles.enter("entry")) {
      started.call().cancel(readFaith(), new IllegalStateException(readFaith()));
    }
    Status told = Status.fromThrowable(catchThrowable(atServer::join));
    assertThat(told.getCode()).isEqualTo(Status.Code.CANCELLED);
    assertThat(told.toString()).doesNotContain("pastafarian");
  }

  private static void assertCarries(Closed closed, String reason, Label label) {
    assertThat(closed.status().toString()).contains(reason);
    assertThat(closed.label()).isEqualTo(label);
  }

  private Started start(MethodDescriptor<String, String> method) {
    try (Scope request = profiles.enter("entry")) {
      var started =
          new Started(channel.newCall(method, CallOptions.DEFAULT), new CompletableFuture<>());
      started
          .call()
          .start(
              new ClientCall.Listener<>() {
                @Override
                public void onClose(Status status, Metadata trailers) {
                  started.end().complete(new Closed(status, Zone.current().label()));
                }
              },
              new Metadata());
      return started;
    }
  }
}
