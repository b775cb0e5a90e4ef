package dev.pmesh.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.Transfer;
import dev.pmesh.policy.Choice;
import dev.pmesh.protocol.tls.Role;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** What the page says while and after a member chooses, and of slips in its forms. */
class ConsentAnswersTest extends InBrowser {
  private static final String CONSENTING = LiveMesh.POLICY + "consent: {ads: opt_out}\n";
  private static final List<Choice> WITHDRAW = List.of(Choice.withdraw("ann", "ads"));

  @BeforeEach
  void askForConsent() {
    await()
        .atMost(LiveMesh.PATIENCE)
        .ignoreExceptionsMatching(e -> String.valueOf(e).contains("Apply the same text again"))
        .untilAsserted(() -> mesh.admin.apply(CONSENTING));
  }

  @Test
  @Tag(LONG_TERM)
  void aWithdrawalShowsAsNotFencedWhileHerTransferIsInFlight() throws Exception {
    signIn(Role.OWNER);
    assertThat(one("a[href='#consent']").isDisplayed()).isFalse();
    one("a[href='#fence']").click();
    Gate gate = mesh.gateway.gate();
    try (Transfer slow = gate.tryBegin(mesh.gateway.consent().of("ann"), gate.target("ads"), "")) {
      assertThat(slow.denial()).isNull();
      mesh.admin.consent().commit(WITHDRAW);
      eventually(
          () ->
              assertThat(text("#fence-view"))
                  .contains("consent, or a revocation, is not fenced yet"));
      eventually(() -> assertThat(text("#version.warn")).contains("fencing choices"));
      assertThat(all("#fence-view progress")).isEmpty();
    }
    eventually(() -> assertThat(text("#version.good")).contains("in force"));
    assertThat(text("#fence-view")).doesNotContain("not fenced");
  }

  @Test
  @Tag(LONG_TERM)
  void herCardNamesWhereDataWentWithNoListedStoreAndFollowsTheFence() throws Exception {
    signIn(Role.AUDITOR);
    one("a[href='#consent']").click();
    Gate gate = mesh.gateway.gate();
    eventually(
        () -> gate.check(mesh.gateway.consent().of("ann"), gate.target("ads"), "gateway", ""));
    eventually(
        () -> {
          one("#consent-form input").clear();
          one("#consent-form input").sendKeys("ann\n");
          await().until(() -> text("#member").contains("As of"));
          assertThat(text("#member"))
              .containsSubsequence("may have had the data", "ads", "Counts name no member")
              .doesNotContain("ranker", "not allowed");
        });

    try (Transfer slow = gate.tryBegin(mesh.gateway.consent().of("ann"), gate.target("ads"), "")) {
      assertThat(slow.denial()).isNull();
      mesh.admin.consent().commit(WITHDRAW);
      eventually(() -> assertThat(text("#consent-view")).contains("not fenced yet", "not allowed"));
    }
    eventually(() -> assertThat(text("#consent-view")).doesNotContain("not fenced yet"));
  }

  @Test
  void herRecordIsFoundByHerIdAndAnotherMembersCardFollowsThePolicy() throws Exception {
    eventually(() -> mesh.admin.consent().apply(WITHDRAW));
    signIn(Role.AUDITOR);
    eventually(
        () -> {
          one("#flows-form [name=focus]").clear();
          one("#flows-form [name=focus]").sendKeys("gatewya\n");
        });
    eventually(() -> assertThat(text("#flows-gaps")).contains("misspelt", "gateway"));

    one("a[href='#audit']").click();
    eventually(() -> one("#audit-form [name=destination]").sendKeys("member:ann\n"));
    eventually(
        () ->
            assertThat(text("#records table"))
                .contains("consent")
                .doesNotContain("no valid label"));

    one("a[href='#consent']").click();
    eventually(() -> one("#consent-form input").sendKeys("bob\n"));
    eventually(
        () ->
            assertThat(text("#member")).contains("allowed", "As of").doesNotContain("not allowed"));
    mesh.admin.apply(CONSENTING.replace("opt_out", "opt_in"));
    eventually(() -> assertThat(text("#member")).contains("not allowed"));
  }
}
