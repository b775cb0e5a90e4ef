package dev.pmesh.console;

import static dev.pmesh.console.LiveMesh.POLICY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Transfer;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.protocol.admin.AdminClient;
import dev.pmesh.protocol.audit.AuditId;
import dev.pmesh.protocol.audit.BatchLimits;
import dev.pmesh.protocol.audit.FlowCount;
import dev.pmesh.protocol.audit.Tally;
import dev.pmesh.protocol.audit.TallyCodec;
import dev.pmesh.protocol.audit.WardenChannels;
import dev.pmesh.protocol.audit.wire.AppendRequest;
import dev.pmesh.protocol.audit.wire.AuditGrpc;
import dev.pmesh.protocol.audit.wire.Batch;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.protocol.wire.CommitRequest;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.Keys;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.logging.LogType;

/** What each role does with the page. */
class BrowserTest extends InBrowser {
  private static final String MARKUP = "<img src=x onerror=alert(1)>";

  @Test
  void anAuditorFollowsABlockFromTheMapToItsCause() throws Exception {
    signIn(Role.AUDITOR);
    AuditId id = mesh.request(MARKUP);
    eventually(() -> assertThat(all("#map .edge.blocked")).hasSize(1));
    assertThat(all("#map .edge.allowed")).hasSize(1);
    eventually(() -> assertThat(text("#edges")).contains("gateway ads 1 1 city cityreligion"));
    one("#flows-form [name=category]").sendKeys("religion", Keys.ENTER);
    eventually(() -> assertThat(text("#edges")).contains("gateway ads 0 1"));

    one("a[href='#audit']").click();
    eventually(() -> one("#records button").click());
    eventually(
        () ->
            assertThat(text("#why"))
                .contains("religion does not allow ads", "line 3", "privacy", id.toString()));
    assertThat(text("#why")).contains("through " + MARKUP);
    assertThat(all("#why img")).isEmpty();
    one("[data-format=csv]").click();
    eventually(() -> assertThat(dir.resolve("audit.csv")).content().contains(id.toString()));

    assertThat(browser.manage().logs().get(LogType.BROWSER))
        .extracting(LogEntry::getMessage)
        .isEmpty();
    assertThat(
            browser.executeScript(
                "return performance.getEntriesByType('resource').every(r => r.name.startsWith(location.origin))"))
        .isEqualTo(true);
  }

  @Test
  @Tag(LONG_TERM)
  void anAdminPreviewsATighteningAndWatchesItsFenceWait() throws Exception {
    mesh.request("profiles");
    signIn(Role.ADMIN);
    eventually(() -> assertThat(all("#map .edge")).hasSize(2));
    assertThat(one("a[href='#audit']").isDisplayed()).isFalse();

    one("a[href='#policy']").click();
    eventually(() -> assertThat(candidate()).isEqualTo(POLICY));
    one("textarea").clear();
    one("textarea").sendKeys(TIGHTER);
    one("#policy-form button").click();
    eventually(
        () ->
            assertThat(text("#diff"))
                .contains("block 1 more", "city does not allow ads", "Flows lost"));

    one("a[href='#fence']").click();
    try (Scope scope = mesh.gateway.enter("home");
        Transfer slow =
            mesh.gateway.gate().begin(Zone.current(), mesh.gateway.gate().target("ads"))) {
      mesh.admin.commit(CommitRequest.newBuilder().setChange(AdminClient.change(TIGHTER)).build());
      eventually(
          () -> assertThat(text("#fence-view")).contains("Version 2 is not fenced yet", "gateway"));
    }
    eventually(() -> assertThat(text("#fence-view")).contains("Version 2 is fenced"));

    one("a[href='#policy']").click();
    eventually(() -> assertThat(text("#history button")).isEqualTo("version 2"));
    eventually(() -> one("#history button").click());
    eventually(
        () -> assertThat(text("#diff")).contains("What version 2 changed", "categories/city"));
  }

  @Test
  void aUsedLinkAndASignedOutTabShowNothing() throws Exception {
    String link = signIn(Role.OWNER);
    one("#sign-out").click();
    eventually(() -> assertThat(text("main")).startsWith("Sign in"));

    browser.get(link);
    eventually(() -> assertThat(text("main")).contains("used already", "Sign in"));
  }

  @Test
  void theMapStaysSmallAndLosesNoCountAt1800EnforcersAnd25000Tables() throws Exception {
    var warden =
        AuditGrpc.newBlockingV2Stub(
            mesh.keep(new WardenChannels(mesh.credentials(Role.SERVICE, "ranker")))
                .to(mesh.cell.wardens().get(0)));
    var appends = warden.append();
    String name = mesh.cell.wardens().get(0).name();
    for (int enforcer = 0; enforcer < 1800; enforcer++) {
      appends.write(tally(enforcer).toBuilder().setWarden(name).build());
      assertThat(appends.read().getProblem()).isEmpty();
    }
    signIn(Role.AUDITOR);
    one("#flows-form option[value='1h']").click();

    eventually(() -> assertThat(text("#flows-totals")).contains("25,200\nallowed", "1,80"));
    assertThat(all("#map .node")).hasSize(11);
    eventually(() -> assertThat(text("#map")).contains("+24,991 tables"));
    one("#flows-form [name=focus]").sendKeys("warehouse_24999", Keys.ENTER);
    eventually(() -> assertThat(text("#edges")).contains("warehouse_24999 ranker 1 0"));
  }

  private AppendRequest tally(int enforcer) {
    long now = System.currentTimeMillis();
    List<FlowCount> reads =
        IntStream.range(14 * enforcer, 14 * enforcer + 14)
            .mapToObj(
                i ->
                    new FlowCount(
                        "warehouse_" + i % 25_000,
                        "ranker",
                        mesh.gateway.label("city"),
                        FlowCount.Outcome.ALLOWED,
                        1))
            .toList();
    Tally tally = new Tally(now - 5000, now, 1, reads, 0, Map.of());
    return AppendRequest.newBuilder()
        .setSecret(enforcer)
        .setBatch(
            Batch.newBuilder()
                .setIncarnation(AuditId.incarnationOf("ranker", enforcer))
                .setCount(1)
                .setTimeMillis(now)
                .setTally(TallyCodec.encode(tally, BatchLimits.MAX_BYTES).toByteString()))
        .build();
  }
}
