package dev.pmesh.grpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Iterators;
import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.policy.Label;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ConnectivityState;
import io.grpc.ManagedChannel;
import io.grpc.Server;
import io.grpc.ServerServiceDefinition;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.ServerCalls;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

/** Each message of a stream is a transfer of its own. */
class StreamsTest extends MeshFixture {
  private final Rig.Inbox received = new Rig.Inbox();
  private final List<Label> labels = new CopyOnWriteArrayList<>();

  /** Records what an upload brings, and the zone's label at each message and at the end. */
  private ServerServiceDefinition collector() {
    return Rig.service(
        Rig.UPLOAD,
        ServerCalls.asyncClientStreamingCall(
            replies ->
                new Rig.Inbox() {
                  @Override
                  public void onNext(String message) {
                    labels.add(Zone.current().label());
                    received.onNext(message);
                  }

                  @Override
                  public void onError(Throwable failure) {
                    received.onError(failure);
                  }

                  @Override
                  public void onCompleted() {
                    labels.add(Zone.current().label());
                    replies.onNext("done");
                    replies.onCompleted();
                  }
                }));
  }

  private StreamObserver<String> upload(Enforcer to, Rig.Inbox reply) throws IOException {
    StreamObserver<String> requests =
        ClientCalls.asyncClientStreamingCall(
            rig.connect(profiles, to, collector()).newCall(Rig.UPLOAD, CallOptions.DEFAULT), reply);
    requests.onNext("public");
    await().atMost(PATIENCE).until(() -> !received.messages.isEmpty());
    return requests;
  }

  @Test
  void aThreadInNoZoneDoesNotBorrowAStreamsLabel() throws Exception {
    Channel channel = rig.connect(profiles, ads, collector());
    Rig.Inbox reply = new Rig.Inbox();
    StreamObserver<String> feed;
    try (Scope startUp = profiles.enter("entry")) {
      feed =
          ClientCalls.asyncClientStreamingCall(
              channel.newCall(Rig.UPLOAD, CallOptions.DEFAULT), reply);
    }
    try (Scope request = profiles.enter("entry")) {
      feed.onNext("weather");
    }
    await().until(() -> !labels.isEmpty());

    feed.onNext("pastafarian");

    assertThatThrownBy(reply::join).isInstanceOf(RefusedException.class);
    assertThat(received.messages).containsExactly("weather");
  }

  @Test
  void aDownloadStopsAtTheFirstForbiddenMessage() throws IOException {
    try (Scope scope = ads.enter("entry")) {
      Rig.Inbox inbox = download(rig.connect(ads, profiles, feed()));
      assertThatThrownBy(inbox::join).isInstanceOf(BlockedException.class);
      assertThat(inbox.messages).hasSize(49).doesNotContain("pastafarian");
      assertThat(scope.zone().label()).isEqualTo(Label.PUBLIC);
    }
    assertThat(mesh.audit()).hasSize(1);
  }

  @Test
  void aDownloadRaisesTheCallersZoneAtTheRightMessage() throws IOException {
    try (Scope scope = matchmaking.enter("entry")) {
      Rig.Paced feed = paced(rig.connect(matchmaking, profiles, feed()));
      feed.take(49);
      assertThat(scope.zone().label()).isEqualTo(Label.PUBLIC);
      feed.take(1);
      assertThat(scope.zone().label()).isEqualTo(religion);
      feed.take(50);
      feed.join();
    }
  }

  @Test
  void bufferedMessagesAreCheckedAgainWhenTheyAreTaken() throws IOException {
    try (Scope scope = matchmaking.enter("entry")) {
      Rig.Paced feed = paced(rig.connect(matchmaking, profiles, feed()));
      feed.take(49);
      forbidReligion();
      feed.request(51);
      assertThatThrownBy(feed::join).isInstanceOf(BlockedException.class);
      assertThat(feed.messages).hasSize(49);
    }
  }

  @Test
  void aMessageThatABlockingStubHasFetchedIsCheckedAgainWhenItIsTaken() throws IOException {
    try (Scope scope = matchmaking.enter("entry")) {
      Iterator<String> feed =
          ClientCalls.blockingServerStreamingCall(
              rig.connect(matchmaking, profiles, feed()), Rig.DOWNLOAD, CallOptions.DEFAULT, "");
      assertThat(Iterators.advance(feed, 49)).isEqualTo(49);
      assertThat(feed.hasNext()).isTrue();
      forbidReligion();
      assertThatThrownBy(feed::next).hasCauseInstanceOf(BlockedException.class);
      assertThatThrownBy(feed::next).hasCauseInstanceOf(BlockedException.class);
    }
    assertThat(mesh.audit()).isNotEmpty();
  }

  @Test
  void oneThatTheNewPolicyAllowsIsGivenOut() throws IOException {
    try (Scope scope = matchmaking.enter("entry")) {
      Iterator<String> feed =
          ClientCalls.blockingServerStreamingCall(
              rig.connect(matchmaking, profiles, feed()), Rig.DOWNLOAD, CallOptions.DEFAULT, "");
      assertThat(Iterators.advance(feed, 48)).isEqualTo(48);
      assertThat(feed.hasNext()).isTrue();
      forbidReligion();
      assertThat(feed.next()).isNotNull();
    }
  }

  @Test
  void aDeniedDownloadEndsThoughItsConnectionIsGone() throws IOException {
    try (Scope scope = matchmaking.enter("entry")) {
      ManagedChannel channel = rig.connect(matchmaking, profiles, feed());
      Rig.Paced feed = paced(channel);
      feed.take(49);
      rig.servers().forEach(Server::shutdownNow);
      await().atMost(PATIENCE).until(() -> channel.getState(false) != ConnectivityState.READY);
      rig.servers().forEach(server -> await().atMost(PATIENCE).until(server::isTerminated));
      forbidReligion();
      feed.request(1);

      await().atMost(PATIENCE).until(feed::ended);
      assertThatThrownBy(feed::join).isInstanceOf(BlockedException.class);
      assertThat(feed.messages).hasSize(49);
    }
  }

  @Test
  void anUploadCarriesALabelOnEachMessage() throws IOException {
    try (Scope scope = profiles.enter("entry")) {
      Rig.Inbox reply = new Rig.Inbox();
      StreamObserver<String> requests = upload(matchmaking, reply);
      requests.onNext(readFaith());
      requests.onCompleted();
      reply.join();
    }
    assertThat(received.messages).containsExactly("public", "pastafarian");
    assertThat(labels).containsExactly(Label.PUBLIC, religion, religion);
  }

  @Test
  void anUploadStopsAtTheFirstForbiddenMessage() throws IOException {
    try (Scope scope = profiles.enter("entry")) {
      Rig.Inbox reply = new Rig.Inbox();
      StreamObserver<String> requests = upload(ads, reply);
      requests.onNext(readFaith());
      requests.onNext("more");
      requests.onCompleted();
      assertThatThrownBy(reply::join).isInstanceOf(BlockedException.class);
    }
    assertThatThrownBy(received::join).hasMessageContaining("CANCELLED");
    assertThat(received.messages).containsExactly("public");
  }

  @Test
  void theEndOfAnUploadCarriesALabelToo() throws IOException {
    try (Scope scope = profiles.enter("entry")) {
      Rig.Inbox reply = new Rig.Inbox();
      StreamObserver<String> requests = upload(matchmaking, reply);
      assertThat(readFaith()).isNotEmpty();
      requests.onCompleted();
      reply.join();
    }
    assertThat(received.messages).containsExactly("public");
    assertThat(labels).containsExactly(Label.PUBLIC, religion);
  }

  @Test
  void aTighteningEndsAnOpenConversation() throws IOException {
    ServerServiceDefinition echo =
        Rig.service(
            Rig.BIDI,
            ServerCalls.asyncBidiStreamingCall(
                replies ->
                    new Rig.Inbox() {
                      @Override
                      public void onNext(String message) {
                        replies.onNext(message);
                      }
                    }));
    try (Scope scope = profiles.enter("entry", religion)) {
      Channel channel = rig.connect(profiles, matchmaking, echo);
      StreamObserver<String> requests =
          ClientCalls.asyncBidiStreamingCall(
              channel.newCall(Rig.BIDI, CallOptions.DEFAULT), received);
      requests.onNext("before");
      await().atMost(PATIENCE).until(() -> !received.messages.isEmpty());
      forbidReligion();
      requests.onNext("after");
    }
    assertThatThrownBy(received::join).isInstanceOf(BlockedException.class);
    assertThat(received.messages).containsExactly("before");
  }
}
