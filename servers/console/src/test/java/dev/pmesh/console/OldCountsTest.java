package dev.pmesh.console;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.protocol.tls.Role;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.chromium.ChromiumNetworkConditions;

/** The page takes counts away once it cannot renew them. */
class OldCountsTest extends InBrowser {
  @Test
  void countsGoWhileTheNodeHangsAndWhenMostNodesAreGone() throws Exception {
    signIn(Role.ADMIN);
    mesh.request("profiles");
    eventually(() -> assertThat(all("#map .edge")).hasSize(2));
    eventually(() -> assertThat(text("#flows-time")).startsWith("As of "));

    browser.setNetworkConditions(ChromiumNetworkConditions.withLatency(Duration.ofMinutes(5)));
    eventually(this::assertNoCounts);
    browser.deleteNetworkConditions();
    eventually(() -> assertThat(all("#map .edge")).hasSize(2));

    mesh.nodes.get(1).close();
    mesh.nodes.get(2).close();
    eventually(() -> assertThat(text("#problem")).contains("roots"));
    assertNoCounts();
  }

  private void assertNoCounts() {
    assertThat(all("#flows-totals *, #flows-time *, #map *, #edges *")).isEmpty();
  }
}
