package dev.pmesh.stores.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MembershipTest {
  @TempDir Path logs;

  @Test
  void aListGrowsByOneWhileAllNodesAreAtMostOneStepBehind() throws Exception {
    new Membership(4, logs).await(Map::of);
    assertThat(new Membership(4, logs).obstacle(Map.of())).isEmpty();
    assertThatThrownBy(() -> new Membership(6, logs)).hasMessageContaining("one node at a time");

    Membership longer = new Membership(5, logs);
    assertThat(longer.obstacle(Map.of(1, 4, 2, 4, 4, 5))).isPresent();
    assertThat(longer.obstacle(Map.of(1, 4, 2, 4, 3, 3, 4, 5))).isPresent();
    assertThat(longer.obstacle(Map.of(1, 4, 2, 4, 3, 5, 4, 5))).isEmpty();
  }

  @Test
  void aListThatLacksABrokerIsRefused() throws Exception {
    Membership three = new Membership(3, logs);
    assertThat(three.lists(Set.of(0, 2))).isTrue();
    assertThatThrownBy(() -> three.lists(Set.of(0, 3))).hasMessageContaining("list them all");
  }
}
