package dev.pmesh.protocol.internal.link;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.policy.Kind;
import dev.pmesh.policy.Qualifier;
import dev.pmesh.policy.internal.review.Stock;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class InventoryTest {
  private static final String PAGE =
      "1f8b08000000000002036360cf4dcd4d4a2d2a6660606062604d4bcc2cc96060ca4c0100af9182ab18000000";

  @Test
  void opensAStoredPageOfFormatOne() {
    Map<String, byte[]> values = Map.of("inventory/0a", HexFormat.of().parseHex(PAGE));

    Inventory inventory = new Inventory(List.of("inventory/0a/table:app/"), values::get);

    assertThat(inventory.kinds()).contains(Kind.TABLE);
    assertThat(inventory.stocks())
        .containsExactly(
            new Stock(new Qualifier("table:app/"), Map.of("members", Set.of("faith", "id"))));
  }
}
