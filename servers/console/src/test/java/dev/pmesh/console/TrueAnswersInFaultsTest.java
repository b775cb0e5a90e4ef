package dev.pmesh.console;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Transfer;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.protocol.admin.AdminClient;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.protocol.wire.CommitRequest;
import java.time.Duration;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.chromium.ChromiumNetworkConditions;

/** The page while nodes and services fail. */
class TrueAnswersInFaultsTest extends InBrowser {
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
}
