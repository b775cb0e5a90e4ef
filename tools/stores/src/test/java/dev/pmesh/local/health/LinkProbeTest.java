package dev.pmesh.local.health;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import org.junit.jupiter.api.Test;

class LinkProbeTest {
  @Test
  void aPeerThatGetsNoTimeToAnswerIsNotLate() throws IOException {
    assertThat(isLate(LinkProbe.BACKLOG)).isFalse();
  }

  @Test
  void packetsThatAreDroppedAre() throws IOException {
    assertThat(isLate(10)).isTrue();
  }

  private static boolean isLate(int backlog) throws IOException {
    InetAddress host = InetAddress.getLoopbackAddress();
    try (ServerSocket deaf = new ServerSocket(0, backlog, host)) {
      Health health = new Health(1, () -> 0);
      return new LinkProbe(health, 1, host.getHostAddress(), deaf.getLocalPort()).isLate(2000);
    }
  }
}
