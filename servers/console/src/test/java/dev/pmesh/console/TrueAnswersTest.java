package dev.pmesh.console;

import static dev.pmesh.console.LiveMesh.POLICY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Transfer;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.protocol.admin.AdminClient;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.protocol.wire.CommitRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.Keys;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chromium.ChromiumNetworkConditions;

/** What the page shows and exports is what the cluster holds, or is marked as something else. */
class TrueAnswersTest extends InBrowser {
  @Test
  void aNodeThatHangsAndThenDiesIsNamedAndItsDataMarkedAsOld() throws Exception {
    signIn(Role.ADMIN);
    eventually(() -> assertThat(text("#version.good")).isEqualTo("version 1 in force"));

    ChromiumNetworkConditions silence =
        ChromiumNetworkConditions.withLatency(Duration.ofMinutes(5));
    browser.setNetworkConditions(silence);
    eventually(this::assertMarkedAsOld);
    browser.deleteNetworkConditions();
    eventually(() -> assertThat(all("main.stale, #health p")).isEmpty());

    mesh.console.close();
    eventually(this::assertMarkedAsOld);
    assertThat(text("main")).doesNotContain("Failed to fetch");
  }

  private void assertMarkedAsOld() {
    assertThat(text("#version.bad")).isEqualTo("status unknown");
    assertThat(text("main.stale #health"))
        .contains("c0 (" + mesh.web + ")", "does not answer", "is old, from", "pmesh status");
  }

  @Test
  void withoutAMajorityThePageSaysThatNoLeaseCanBeGranted() throws Exception {
    signIn(Role.ADMIN);
    one("a[href='#fence']").click();
    eventually(() -> assertThat(text("#fence-view")).contains("Version 1 is fenced"));
    mesh.gateway.close();

    mesh.nodes.get(1).close();
    eventually(() -> assertThat(text("#health")).contains("No answer from c1"));
    eventually(() -> assertThat(text("#version.warn")).isEqualTo("version 1 in force"));
    mesh.nodes.get(2).close();

    eventually(
        () ->
            assertThat(text("#health"))
                .contains("No lease can be granted", "majority", "c1", "c2"));
    eventually(() -> assertThat(text("#version.bad")).isEqualTo("no lease can be granted"));
    eventually(() -> assertThat(text("#fence-view")).doesNotContain("is fenced", "Version 0"));
  }

  @Test
  void aWardenThatCannotGrantShowsNoLeasesAndNothingGreen() throws Exception {
    signIn(Role.ADMIN);
    one("a[href='#fence']").click();
    eventually(() -> assertThat(all("#fence-view td .good")).hasSize(3));
    eventually(() -> assertThat(all("#fence-view td progress")).isNotEmpty());

    mesh.nodes.get(1).close();
    mesh.nodes.get(2).close();

    eventually(
        () -> {
          assertThat(text("#fence-view tbody tr")).contains("c0", "none");
          assertThat(all("#fence-view .good, #fence-view progress")).isEmpty();
        });
  }

  @Test
  void aRootWithNoMajorityDoesNotPassItsPolicyOffAsCurrent() throws Exception {
    signIn(Role.AUDITOR);
    assertThat(statusOf("policy/categories")).isEqualTo(200L);

    mesh.nodes.get(1).close();
    mesh.nodes.get(2).close();

    assertThat(statusOf("policy/categories")).isEqualTo(503L);
  }

  private Object statusOf(String path) {
    return browser.executeAsyncScript(
        """
        const { request } = await import('/api.js');
        request('GET', arguments[0]).catch((error) => error).then(({ status }) => arguments[1](status));
        """,
        path);
  }

  @Test
  void anAdminIsToldThatTheAuditIsForAuditors() throws Exception {
    signIn(Role.ADMIN);
    browser.executeScript("location.hash = 'audit'");
    eventually(() -> assertThat(text("main")).contains("The audit is for auditors"));
    one("a[href='#fence']").click();
    eventually(() -> assertThat(text("main")).doesNotContain("The audit is for auditors"));
  }

  @Test
  void anExportHoldsTheSearchOnScreen() throws Exception {
    String shown = mesh.request("profiles").toString();
    signIn(Role.AUDITOR);
    one("a[href='#audit']").click();
    search("since", "1m");
    eventually(() -> assertThat(text("#records")).contains(shown, "From 2"));
    String later = mesh.request("profiles").toString();
    field("since").sendKeys("typed, but not searched for");
    assertThat(export()).contains(shown).doesNotContain(later);

    search("id", later);
    eventually(() -> assertThat(text("#why")).contains(later));
    assertThat(export()).contains(later).doesNotContain(shown);

    search("until", "2999-01-01 00:00:00 UTC");
    eventually(() -> assertThat(text("#records")).contains(shown, later));
    String last = mesh.request("profiles").toString();
    assertThat(export()).contains(shown, later).doesNotContain(last);
  }

  @Test
  void aSearchTakesTimesAsShownAndExplainsItsMistakes() throws Exception {
    String id = mesh.request("profiles").toString();
    signIn(Role.AUDITOR);
    one("a[href='#audit']").click();
    eventually(() -> assertThat(text("#records")).contains(id));
    String time = text("#records td");

    search("until", time);
    eventually(() -> assertThat(text("#records")).contains("until " + time, "No record matches"));
    search("since", time);
    eventually(() -> assertThat(text("#records")).contains("From " + time, id));
    search("since", "yesterday");
    eventually(() -> assertThat(text("#problem")).contains("'yesterday' is not a time"));
    assertThat(all("#records td")).isEmpty();
    assertThat(one("[data-format=csv]").isEnabled()).isFalse();
    search("destination", "adz");
    eventually(() -> assertThat(text("#records")).contains("the nearest known is 'ads'"));
  }

  @Test
  void thePolicyViewFollowsAChangeMadeElsewhere() throws Exception {
    signIn(Role.ADMIN);
    one("a[href='#policy']").click();
    eventually(() -> assertThat(candidate()).isEqualTo(POLICY));

    mesh.admin.apply(TIGHTER);
    eventually(() -> assertThat(candidate()).isEqualTo(TIGHTER));
    assertThat(text("#history")).contains("version 2");

    one("textarea").sendKeys("# mine");
    String third = TIGHTER.replace("allow: [matchmaking]}", "allow: []}");
    mesh.admin.apply(third);
    eventually(() -> assertThat(text("#outdated")).contains("Version 3 came after"));
    assertThat(candidate()).contains("# mine");
    one("#outdated button").click();
    assertThat(candidate()).isEqualTo(third);
  }

  @Test
  void anotherCallerInTheSameTabSeesNoneOfTheAuditorsRecords() throws Exception {
    String id = mesh.request("profiles").toString();
    signIn(Role.AUDITOR);
    one("a[href='#audit']").click();
    eventually(() -> assertThat(text("#records")).contains(id));

    signIn(Role.ADMIN);
    browser.navigate().back();

    eventually(() -> assertThat(text("#who")).contains("admin"));
    assertThat(browser.getPageSource()).doesNotContain(id);
  }

  @Test
  @Tag(LONG_TERM)
  void theFenceNamesTheSlowServiceAndNotTheWardensThatWaitForIt() throws Exception {
    signIn(Role.ADMIN);
    one("a[href='#fence']").click();
    try (Scope scope = mesh.gateway.enter("home");
        Transfer slow =
            mesh.gateway.gate().begin(Zone.current(), mesh.gateway.gate().target("ads"))) {
      mesh.admin.commit(CommitRequest.newBuilder().setChange(AdminClient.change(TIGHTER)).build());
      eventually(() -> assertThat(text("#waiting h2")).isEqualTo("Waiting for gateway"));
    }
  }

  /** Draws seeded maps with the page's own code, and walks along every line. */
  @Test
  void noLineOfTheMapPassesBehindABox() throws Exception {
    signIn(Role.ADMIN);
    Object found =
        browser.executeAsyncScript(
            """
            const { graph } = await import('/graph.js');
            let seed = 1, lines = 0, behind = 0;
            const draw = (n) => (seed = (seed * 48271) % 2147483647) % n;
            for (let size = 4; size <= 48; size += 4) {
              const kinds = ['service', 'service', 'topic', 'table', 'sink'];
              const nodes = Array.from({ length: size }, (_, i) => ({ name: `n${i}`, kind: kinds[draw(5)], purposes: [] }));
              const edges = Array.from({ length: 1.5 * size }, () => ({ from: draw(size), to: draw(size), allowed: 1, blocked: draw(2) }));
              const map = document.body.appendChild(graph(nodes, edges, () => {}));
              const boxes = [...map.querySelectorAll('.node')].map((node) => node.transform.baseVal[0].matrix);
              for (const path of map.querySelectorAll('.edge path')) {
                const steps = Array.from({ length: path.getTotalLength() / 8 }, (_, i) => path.getPointAtLength(8 * i));
                lines++;
                behind += steps.some(({ x, y }) => boxes.some((box) => Math.abs(x - box.e) < 65 && Math.abs(y - box.f) < 19));
              }
              map.remove();
            }
            arguments[0]([lines > 400, behind]);
            """);
    assertThat(found).isEqualTo(List.of(true, 0L));
  }

  private WebElement field(String name) {
    return one("#audit-form [name=" + name + "]");
  }

  private void search(String name, String value) {
    eventually(() -> assertThat(field(name).isDisplayed()).isTrue());
    all("#audit-form input").forEach(WebElement::clear);
    field(name).sendKeys(value, Keys.ENTER);
  }

  private String export() throws Exception {
    Path file = dir.resolve("audit.csv");
    Files.deleteIfExists(file);
    one("[data-format=csv]").click();
    eventually(() -> assertThat(file).isNotEmptyFile());
    return Files.readString(file);
  }
}
