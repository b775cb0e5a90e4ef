package dev.pmesh.grpc;

import dev.pmesh.testkit.contract.ProfileScenario;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ServerServiceDefinition;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.ServerCalls;
import org.junit.jupiter.api.AfterEach;

/** The profile scenario over gRPC. */
abstract class MeshFixture extends ProfileScenario {
  final Rig rig = new Rig();

  @AfterEach
  final void stop() {
    rig.close();
  }

  /** Sends 100 messages, of which the 50th is the first to use religion. */
  final ServerServiceDefinition feed() {
    return Rig.service(
        Rig.DOWNLOAD,
        ServerCalls.asyncServerStreamingCall(
            (request, replies) -> {
              for (int i = 1; i <= 100; i++) {
                replies.onNext(i == 50 ? readFaith() : "message " + i);
              }
              replies.onCompleted();
            }));
  }

  static Rig.Inbox download(Channel channel) {
    return download(channel, new Rig.Inbox());
  }

  static Rig.Paced paced(Channel channel) {
    return download(channel, new Rig.Paced());
  }

  private static <T extends Rig.Inbox> T download(Channel channel, T inbox) {
    ClientCalls.asyncServerStreamingCall(
        channel.newCall(Rig.DOWNLOAD, CallOptions.DEFAULT), "feed", inbox);
    return inbox;
  }
}
