package dev.pmesh.console;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.enforcer.Denial;
import dev.pmesh.enforcer.Gate;
import dev.pmesh.policy.Label;
import dev.pmesh.protocol.tls.Role;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.By;
import org.openqa.selenium.Dimension;
import org.openqa.selenium.WebElement;

/** The page with more tables and records than it shows at once. */
class ManyNamesTest extends InBrowser {
  private static final int TABLES = 210;
  private static final String POLICY =
      LiveMesh.POLICY.replace(
          "sources:",
          """
            faiths: {kind: table, carrier: true}
            "advertising_segments_*": {kind: table, purposes: [ads]}
          sources:\
          """);

  @Test
  void aBusyTableIsNotHiddenByManyWithOneBlockAndEveryNameCanBeReached() throws Exception {
    eventually(() -> applyApproved(POLICY));
    Gate gate = mesh.gateway.gate();
    Label religion = mesh.gateway.label("religion");
    List<Denial> blocks = new ArrayList<>();
    for (int i = 0; i < TABLES; i++) {
      var table = gate.target("advertising_segments_" + i);
      gate.check(religion, gate.target("faiths"), "gateway", "");
      gate.check(mesh.gateway.label("city"), table, "gateway", "");
      blocks.add(gate.tryCheck(religion, table, "gateway", ""));
      Thread.sleep(1); // A page of the audit holds whole milliseconds.
    }
    blocks.forEach(Denial::await);
    signIn(Role.AUDITOR);

    onTheMap();
    inTheAudit();
    inAPreview();
    browser.manage().window().setSize(new Dimension(360, 740));
    int width = ((Number) browser.executeScript("return innerWidth")).intValue();
    assertThat(all("nav a")).allMatch(tab -> tab.getRect().x + tab.getRect().width <= width);
  }

  private void onTheMap() {
    one("#flows-form [name=since]").sendKeys("hour");
    one("#flows-form [name=category]").sendKeys("religion\n");
    eventually(
        () -> {
          assertThat(all("#map .node.table text:first-of-type"))
              .map(WebElement::getText)
              .contains("faiths", "+202 tables")
              .doesNotHaveDuplicates();
          assertThat(text("#unseen")).contains("Unknown: who read faiths with no enforcer");
          one("#map .node.folded").click();
        });
    one("#inside").findElement(By.xpath(".//button[.='advertising_segments_99']")).click();
    eventually(() -> assertThat(text("#edges tbody")).contains("_99").doesNotContain("faiths"));

    browser.navigate().refresh();
    eventually(() -> assertThat(text("#edges tbody")).contains("_99").doesNotContain("faiths"));
    one("#flows-form [name=focus]").clear();
    one("#flows-form [name=focus]").sendKeys("aith");
    eventually(() -> assertThat(one("#names option").getDomProperty("value")).isEqualTo("faiths"));
    one("#flows-form [name=focus]").clear();
    one("#flows-form [name=focus]").sendKeys("table:faiths\n");
    eventually(() -> assertThat(text("#edges tbody")).contains("faiths").doesNotContain("_99"));
  }

  private void inTheAudit() {
    one("a[href='#audit']").click();
    eventually(() -> one("#audit-form [name=until]").sendKeys("now\n"));
    eventually(() -> assertThat(text("#records")).contains("_209"));
    press("#records", "Older records");
    eventually(() -> assertThat(text("#records tbody")).doesNotContain("_209"));
    press("#records", "Newer records");
    eventually(() -> assertThat(text("#records tbody")).contains("_209"));
    one("#audit-form [name=destination]").sendKeys("table:advertising_segments_7\n");
    eventually(() -> assertThat(all("#records tbody tr")).hasSize(1));
  }

  private void inAPreview() {
    one("a[href='#policy']").click();
    eventually(() -> assertThat(candidate()).contains("faiths"));
    browser.executeScript(
        "arguments[0].value = arguments[1]",
        one("textarea"),
        POLICY.replace("allow: [matchmaking, ads]", "allow: [matchmaking]"));
    one("#policy-form > button").click();
    eventually(
        () -> assertThat(text("#diff")).contains("block 210 more", "last 1h", "10 more are"));
    press("#diff", "Show more");
    assertThat(one("#diff tbody").findElements(By.tagName("tr"))).hasSize(TABLES);

    one("#policy-form [name=since]").clear();
    one("#policy-form [name=since]").sendKeys("1s");
    eventually(
        () -> {
          one("#policy-form > button").click();
          Thread.sleep(1000);
          assertThat(text("#diff .notice.warn")).contains("0 transfers", "says nothing");
        });
  }

  private void press(String within, String text) {
    eventually(() -> one(within).findElement(By.xpath(".//button[.='" + text + "']")).click());
  }
}
