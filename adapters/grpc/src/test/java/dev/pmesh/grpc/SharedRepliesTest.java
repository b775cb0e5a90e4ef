package dev.pmesh.grpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.util.concurrent.ListenableFuture;
import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.policy.Label;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.Context;
import io.grpc.stub.AbstractFutureStub;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.ServerCalls;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.util.Iterator;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** One request makes a call, and another reads the reply. */
class SharedRepliesTest extends MeshFixture {
  private final CompletableFuture<StreamObserver<String>> handler = new CompletableFuture<>();
  private final CompletableFuture<Void> cancelled = new CompletableFuture<>();

  /** Built as the generated ones are. */
  private static final class Stub extends AbstractFutureStub<Stub> {
    Stub(Channel channel, CallOptions options) {
      super(channel, options);
    }

    @Override
    protected Stub build(Channel channel, CallOptions options) {
      return new Stub(channel, options);
    }

    ListenableFuture<String> faith() {
      return ClientCalls.futureUnaryCall(getChannel().newCall(Rig.UNARY, getCallOptions()), "ann");
    }
  }

  private void keep(String request, StreamObserver<String> replies) {
    Context.current().addListener(over -> cancelled.complete(null), Runnable::run);
    handler.complete(replies);
  }

  private Stub stub() throws IOException {
    return Stub.newStub(
        Stub::new,
        rig.connect(
            profiles, matchmaking, Rig.service(Rig.UNARY, ServerCalls.asyncUnaryCall(this::keep))));
  }

  private void replyWithFaith() {
    try (Scope scope = matchmaking.enter("entry")) {
      handler.join().onNext(readFaith());
      handler.join().onCompleted();
    }
  }

  private void assertHoldsReligion(String value) throws IOException {
    Channel allowed = rig.connect(profiles, matchmaking, Rig.answering(request -> request));
    Channel forbidden = rig.connect(profiles, ads, Rig.answering(request -> request));
    assertThat(Rig.call(allowed, value)).isEqualTo("pastafarian");
    assertThatThrownBy(() -> Rig.call(forbidden, value)).isInstanceOf(BlockedException.class);
  }

  @Test
  void aFutureRaisesEachRequestThatTakesItsReply() throws IOException {
    CompletableFuture<String> shared;
    try (Scope first = profiles.enter("entry")) {
      shared = MeshGrpc.future(stub(), Stub::faith);
    }
    CompletableFuture<Zone> callback;
    Zone waiting;
    try (Scope second = profiles.enter("entry")) {
      waiting = second.zone();
      callback = shared.thenApply(faith -> Zone.current());
    }

    replyWithFaith();

    assertThat(callback.join()).isSameAs(waiting);
    assertThat(waiting.label()).isEqualTo(religion);
    try (Scope third = profiles.enter("entry")) {
      assertHoldsReligion(shared.join());
    }
  }

  @Test
  void cancellingTheFutureCancelsTheCall() throws IOException {
    try (Scope scope = profiles.enter("entry")) {
      CompletableFuture<String> reply = MeshGrpc.future(stub(), Stub::faith);
      handler.join();
      reply.cancel(true);
    }
    assertThat(cancelled).succeedsWithin(PATIENCE);
  }

  @Test
  void aBareFutureRaisesEachRequestThatTakesItsReply() throws Exception {
    ListenableFuture<String> shared;
    try (Scope first = profiles.enter("entry")) {
      shared = stub().faith();
    }
    replyWithFaith();
    try (Scope second = profiles.enter("entry")) {
      assertHoldsReligion(shared.get());
    }
  }

  @Test
  void anIteratorRaisesTheRequestThatWaitsForItsNextMessage() throws Exception {
    Channel channel =
        rig.connect(
            profiles,
            matchmaking,
            Rig.service(Rig.DOWNLOAD, ServerCalls.asyncServerStreamingCall(this::keep)));
    Iterator<String> shared;
    try (Scope first = profiles.enter("entry")) {
      shared =
          ClientCalls.blockingServerStreamingCall(channel, Rig.DOWNLOAD, CallOptions.DEFAULT, "");
    }
    try (Scope feeder = profiles.enter("entry")) {
      handler.join().onNext("public");
    }
    Thread reader = Thread.currentThread();

    AtomicBoolean reading = new AtomicBoolean();
    CompletableFuture<Void> replied =
        CompletableFuture.runAsync(
            () -> {
              await()
                  .atMost(PATIENCE)
                  .until(() -> reading.get() && reader.getState() == Thread.State.WAITING);
              replyWithFaith();
            });
    try (Scope second = profiles.enter("entry")) {
      assertThat(shared.next()).isEqualTo("public");
      assertThat(second.zone().label()).isEqualTo(Label.PUBLIC);
      reading.set(true);
      assertHoldsReligion(shared.next());
      replied.join();
    }
  }

  @Test
  void anIteratorRaisesTheRequestThatTakesAMessageFetchedAhead() throws Exception {
    Iterator<String> shared;
    try (Scope first = profiles.enter("entry")) {
      Channel channel = rig.connect(profiles, profiles, feed());
      shared =
          ClientCalls.blockingServerStreamingCall(channel, Rig.DOWNLOAD, CallOptions.DEFAULT, "");
      for (int i = 1; i < 50; i++) {
        shared.next();
      }
      assertThat(shared.hasNext()).isTrue();
    }
    try (Scope second = profiles.enter("entry")) {
      assertHoldsReligion(shared.next());
    }
  }
}
