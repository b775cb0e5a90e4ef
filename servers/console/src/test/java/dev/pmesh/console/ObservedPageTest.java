package dev.pmesh.console;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.protocol.admin.AdminClient;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.protocol.wire.ObservedReport;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.logging.LogType;

class ObservedPageTest extends InBrowser {
  @Test
  void anOwnerSeesWhatEnforcingWouldBreak() throws Exception {
    String observing = LiveMesh.POLICY.replaceAll("(ads|gateway): \\{", "$0observe: true, ");
    applyApproved(observing);
    signIn(Role.OWNER);
    Gate gate = mesh.gateway.gate();
    try (Scope request = mesh.gateway.enter("home")) {
      request.zone().join(mesh.gateway.label("religion"), "<b>profiles</b>");
      gate.send(gate.target("ads"));
      gate.send(gate.target("ads"));
    }
    mesh.gateway.enter("search").close();

    eventually(() -> assertThat(text("#observing")).contains("only observe", "gateway", "ads"));
    eventually(() -> assertThat(all("#map .edge.observed")).hasSize(1));

    one("a[href='#observed']").click();
    eventually(
        () ->
            assertThat(text("#findings"))
                .containsSubsequence(
                    "search → gateway: no source",
                    "'route:search': []",
                    "gateway → ads: religion does not allow ads",
                    "Transfers\n2",
                    "through <b>profiles</b>",
                    "For line 3",
                    "allow: [ads, matchmaking]"));

    assertThat(browser.manage().logs().get(LogType.BROWSER)).isEmpty();

    try (Scope request = mesh.gateway.enter("search")) {
      gate.send(gate.target("ads"));
    }
    AdminClient owner =
        mesh.keep(new AdminClient(mesh.credentials(Role.OWNER, "privacy"), mesh.addresses()));
    Instant since = Instant.now().minusSeconds(3600);
    assertThat(origins(owner.observed(since, null))).containsOnly("search", "<b>profiles</b>");
    applyApproved(observing.replace("sources:\n", "sources:\n  'route:search': []\n"));
    ObservedReport cured = owner.observed(since, null);
    assertThat(origins(cured)).containsExactly("<b>profiles</b>");
    assertThat(cured.getDoubtsList()).singleElement().asString().contains("search", "left out");
  }

  private static List<String> origins(ObservedReport report) {
    return report.getFindingsList().stream()
        .flatMap(finding -> finding.getEnteredList().stream())
        .flatMap(origin -> origin.getThroughList().stream())
        .toList();
  }
}
