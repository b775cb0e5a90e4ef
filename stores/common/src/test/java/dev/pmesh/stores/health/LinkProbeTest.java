package dev.pmesh.stores.health;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.stores.health.LinkProbe.Outcome;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import org.junit.jupiter.api.Test;

class LinkProbeTest {
  @Test
  void aPeerThatGetsNoTimeToAnswerIsNotLate() throws IOException {
    assertThat(probe(LinkProbe.BACKLOG)).isEqualTo(Outcome.SOUND);
  }

  @Test
  void packetsThatAreDroppedAreNoticed() throws IOException {
    assertThat(probe(10)).isEqualTo(Outcome.SOME_LOST);
  }

  private static Outcome probe(int backlog) throws IOException {
    InetAddress host = InetAddress.getLoopbackAddress();
    try (ServerSocket deaf = new ServerSocket(0, backlog, host)) {
      Health health = new Health(1, () -> 0);
      return new LinkProbe(health, 1, host.getHostAddress(), deaf.getLocalPort()).probe(2000);
    }
  }
}
