package dev.pmesh.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.pmesh.enforcer.Gate;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.protocol.wire.ObservedReport;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Instant;
import org.junit.jupiter.api.Test;

class ConsentPageTest extends InBrowser {
  private static final String MEMBER = "ada@example.com";
  private static final String MARKUP = "<b>ada</b>";

  private static final String CONSENTING =
      LiveMesh.POLICY + "consent: {ads: opt_out}\nsubjects: {'warehouse_*': id}\n";

  @Test
  void anAdminWithdrawsOverHttpAndAnAuditorSeesTheMembersChoices() throws Exception {
    // The gateway has just begun, so the roots may learn of it only during the change.
    await()
        .atMost(LiveMesh.PATIENCE)
        .ignoreExceptionsMatching(e -> String.valueOf(e).contains("Apply the same text again"))
        .untilAsserted(() -> mesh.admin.apply(CONSENTING));
    Gate gate = mesh.gateway.gate();
    eventually(
        () -> {
          var hers = mesh.gateway.consent().of(MEMBER);
          gate.check(hers, gate.self(), "warehouse_1", "");
          gate.check(hers, gate.target("ads"), "gateway", "");
        });

    eventually(() -> assertThat(withdraw(Role.AUDITOR, "ads")).isEqualTo(403));
    eventually(() -> assertThat(withdraw(Role.ADMIN, "adz")).isEqualTo(400));
    eventually(() -> assertThat(withdraw(Role.ADMIN, "ads")).isEqualTo(200));

    signIn(Role.AUDITOR);
    one("a[href='#consent']").click();
    eventually(() -> one("#consent-form input").sendKeys(MEMBER));
    one("#consent-form button").click();
    eventually(
        () ->
            assertThat(text("#member"))
                .containsSubsequence(
                    "Member " + MEMBER,
                    "ads",
                    "not allowed",
                    "choice",
                    "withdraw ads",
                    "admin:ada",
                    "warehouse_*",
                    "ads",
                    "not allowed",
                    "gateway"));

    one("#consent-form input").clear();
    one("#consent-form input").sendKeys(MARKUP);
    one("#consent-form button").click();
    eventually(() -> assertThat(text("#member")).contains("Member " + MARKUP));

    String observing = CONSENTING.replace("ads: {kind", "ads: {observe: true, kind");
    applyApproved(observing);
    eventually(() -> gate.check(mesh.gateway.label("city"), gate.target("ads"), "gateway", ""));
    eventually(
        () ->
            assertThat(mesh.admin.observed(Instant.EPOCH, null).getFindingsList())
                .map(ObservedReport.Finding::getReason)
                .containsExactly("consent/ads: the data's members are unknown or unscreened"));
  }

  private int withdraw(Role role, String purpose) throws Exception {
    var request =
        HttpRequest.newBuilder(URI.create("https://" + mesh.web + "/api/v1/consent/withdraw"))
            .header("Content-Type", "application/json")
            .POST(
                HttpRequest.BodyPublishers.ofString(
                    "{\"member\": \"%s\", \"purpose\": \"%s\"}".formatted(MEMBER, purpose)));
    return HttpClient.newBuilder()
        .sslContext(mesh.credentials(role, "ada").sslContext(node -> node.role() == Role.CONTROL))
        .build()
        .send(request.build(), HttpResponse.BodyHandlers.discarding())
        .statusCode();
  }
}
