package dev.pmesh.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.cluster.Place;
import dev.pmesh.cluster.Place.Kind;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class RootlessAuditTest extends WholeSite {
  @Test
  void whatAWardenHasIsPrintedWhileNoMajorityOfTheRootsAnswers() throws Exception {
    up(0, 0);
    pmesh(
        0,
        "policy",
        "apply",
        file("policy.yaml", POLICY.formatted("ads") + "consent: {ads: opt_out}"));
    pmesh(0, "consent", "withdraw", "7", "ads");
    List<Place> nodes = cluster.places(Kind.CONTROL);
    eventually(() -> assertThat(pmesh(0, "audit")).contains("member:7"));
    // Until the one that stays has a copy, wherever the first two went.
    long written = System.nanoTime();
    eventually(() -> assertThat(hasSweptSince(written)).isTrue());
    kill(nodes.subList(1, 3));

    assertThat(pmesh(3, "audit")).contains("member:7", "show as numbers");
    assertThat(pmesh(3, "audit", "export")).contains("member:7");
    assertThat(pmesh(3, "audit", "--category=religion")).doesNotContain("member:7");
  }

  private boolean hasSweptSince(long nanos) {
    long since = Duration.ofNanos(System.nanoTime() - nanos).toMillis();
    return admin.status().getNodesList().stream()
        .allMatch(
            node -> node.getAudit().getCaughtUp() && node.getAudit().getRepairLagMillis() < since);
  }
}
