package dev.pmesh.console;

import static dev.pmesh.console.LiveMesh.POLICY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.protocol.tls.Role;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.Keys;
import org.openqa.selenium.WebElement;

/** What the page shows and exports is what the cluster holds, or is marked as something else. */
class TrueAnswersTest extends InBrowser {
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
