package dev.pmesh.grpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.awaitility.Awaitility.await;

import dev.pmesh.enforcer.Scope;
import dev.pmesh.traffic.Shares;
import io.grpc.Channel;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SharesTest extends MeshFixture {
  @Test
  void everyInstanceGetsTheSameLoadAndAsMuchAsPossibleStaysOnItsMachine() {
    int machines = 14;
    for (int[] sizes : new int[][] {{1, 150}, {64, 11}, {11, 19}, {200, 150}, {5, 1}}) {
      List<String> callers =
          IntStream.range(0, sizes[0]).mapToObj(i -> "m" + i % machines).toList();
      List<String> instances =
          IntStream.range(0, sizes[1]).mapToObj(i -> "m" + (i + 3) % machines + ":" + i).toList();
      Map<String, Double> loads = new HashMap<>();
      double near = 0;
      int connections = 0;
      for (int caller = 0; caller < callers.size(); caller++) {
        Shares shares = Shares.nearest(callers, caller, instances);
        assertThat(shares.addresses().size()).isGreaterThanOrEqualTo(Math.min(4, sizes[1]));
        connections += shares.addresses().size();
        for (String address : shares.addresses()) {
          double load = shares.of(address) / callers.size();
          loads.merge(address, load, Double::sum);
          near += address.startsWith(callers.get(caller) + ":") ? load : 0;
        }
      }
      double possible = 0;
      for (int m = 0; m < machines; m++) {
        String host = "m" + m;
        possible +=
            Math.min(
                callers.stream().filter(host::equals).count() / (double) sizes[0],
                instances.stream().filter(at -> at.startsWith(host + ":")).count()
                    / (double) sizes[1]);
      }
      assertThat(loads).hasSize(sizes[1]);
      assertThat(loads.values())
          .allSatisfy(load -> assertThat(load).isCloseTo(1.0 / sizes[1], within(1e-9)));
      assertThat(near).isCloseTo(possible, within(1e-9));
      assertThat(connections).isLessThanOrEqualTo(2 * sizes[1] + 5 * sizes[0]);
    }
  }

  @Test
  void sparesAreOnOtherMachines() {
    List<String> instances = List.of("a:1", "a:2", "b:1", "b:2", "c:1", "c:2", "d:1", "d:2");
    assertThat(Shares.nearest(List.of("a", "b", "c", "d"), 0, instances).addresses())
        .containsExactly("a:1", "a:2", "b:1", "c:1", "d:1");
  }

  @Test
  void aSpareGetsCallsOnlyOnceTheNearInstanceIsGone() throws IOException {
    List<String> addresses = new ArrayList<>(rig.serve(profiles, Rig.answering(call -> "own")));
    addresses.addAll(rig.serve(profiles, Rig.answering(call -> "spare")));
    Shares shares = Shares.nearest(List.of("127.0.0.1", "127.0.0.1"), 0, addresses);
    Channel channel =
        rig.open(shares.applyTo(MeshGrpc.channelBuilder(ads, "profiles", shares.addresses())));

    await().atMost(PATIENCE).until(() -> answers(channel).equals(List.of("own")));
    rig.servers().get(0).shutdownNow();
    await()
        .atMost(PATIENCE)
        .ignoreExceptionsInstanceOf(StatusRuntimeException.class)
        .until(() -> answers(channel).equals(List.of("spare")));
  }

  private List<String> answers(Channel channel) {
    try (Scope scope = ads.enter("entry")) {
      return Stream.generate(() -> Rig.call(channel, "")).limit(100).distinct().toList();
    }
  }
}
