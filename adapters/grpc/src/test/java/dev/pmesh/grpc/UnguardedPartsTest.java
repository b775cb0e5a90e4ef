package dev.pmesh.grpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.net.InetAddresses;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.exits.Exits;
import dev.pmesh.protocol.tls.GrpcTls;
import io.grpc.Channel;
import io.grpc.Server;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.Test;

/** The parts of gRPC that no call's check covers. */
class UnguardedPartsTest extends MeshFixture {
  @Test
  void aUserAgentCannotBeMadeFromData() throws IOException {
    List<String> addresses = rig.serve(matchmaking, Rig.answering(request -> "done"));
    var builder = MeshGrpc.channelBuilder(profiles, "matchmaking", addresses);
    builder.userAgent("profiles/" + Runtime.version());
    try (Scope scope = profiles.enter("entry", religion)) {
      String faith = readFaith().toUpperCase(Locale.ROOT);
      assertThatThrownBy(() -> builder.userAgent(faith))
          .isInstanceOf(RefusedException.class)
          .hasMessageContaining("build the channel at start");
      assertThatThrownBy(() -> builder.overrideAuthority(faith))
          .isInstanceOf(RefusedException.class);
      assertThat(Rig.call(rig.open(builder.userAgent("profiles/1")), faith)).isEqualTo("done");
    }
  }

  @Test
  void onlyTheAdaptersServerRepliesOnceTheProcessHoldsData() throws IOException {
    Server bare =
        GrpcTls.server(
                new InetSocketAddress(InetAddresses.forString("127.0.0.1"), 0),
                matchmaking.credentials())
            .addService(Rig.answering(request -> "done"))
            .build()
            .start();
    try (Exits exits = Exits.guard(profiles.gate());
        Scope scope = profiles.enter("entry", religion)) {
      Channel guarded = to(rig.serve(matchmaking, Rig.answering(request -> "done")));
      assertThat(Rig.call(guarded, "faith")).isEqualTo("done");
      assertThatThrownBy(() -> Rig.call(to(List.of("127.0.0.1:" + bare.getPort())), "faith"))
          .hasMessageStartingWith("UNAVAILABLE");
    } finally {
      bare.shutdownNow();
    }
  }

  private Channel to(List<String> addresses) {
    return rig.open(MeshGrpc.channelBuilder(profiles, "matchmaking", addresses));
  }
}
