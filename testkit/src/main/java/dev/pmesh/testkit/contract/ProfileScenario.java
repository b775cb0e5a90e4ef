package dev.pmesh.testkit.contract;

import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.policy.Label;
import dev.pmesh.testkit.TestMesh;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;

/**
 * The setting for tests of request and reply: a profile service that knows members' religion, and
 * callers that may or may not learn it. Of the plain peers, {@code legacy} may, {@code banner} may
 * not, and {@code stranger} has no source.
 */
@Timeout(120)
public abstract class ProfileScenario {
  public static final Duration PATIENCE = Duration.ofMinutes(1);

  private static final String POLICY =
      """
      purposes: [matchmaking, ads]
      categories:
        religion: {owner: privacy, allow: [%s]}
        segment: {owner: privacy, allow: ["*"]}
      destinations:
        profiles: {kind: service, carrier: true}
        matchmaking: {kind: service, purposes: [matchmaking]}
        ads: {kind: service, purposes: [ads]}
        legacy: {kind: sink, purposes: [matchmaking]}
        banner: {kind: sink, purposes: [ads]}
        stranger: {kind: sink, purposes: [ads]}
      sources:
        entry: []
        legacy: [segment]
        banner: []
      declassifiers:
        coarsen: {by: [profiles], remove: [religion], add: [segment], approved_by: [privacy]}
      """;

  protected final TestMesh mesh = TestMesh.start(POLICY.formatted("matchmaking"));
  protected final Enforcer profiles = mesh.enforcer("profiles");
  protected final Enforcer matchmaking = mesh.enforcer("matchmaking");
  protected final Enforcer ads = mesh.enforcer("ads");
  protected final Label religion = mesh.label("religion");

  private String policy = POLICY;

  @AfterEach
  final void stopMesh() {
    mesh.close();
  }

  /** What a handler does to learn a member's faith. */
  protected final String readFaith() {
    Zone.current().join(religion, "table");
    return "pastafarian";
  }

  /** Lets the public reach the path {@code /} of an edge. */
  protected final void listTheHomePage() {
    policy = POLICY.replace("sources:\n", "sources:\n  route:/: []\n");
    mesh.apply(policy.formatted("matchmaking"));
  }

  /** Has ads need consent, with these entries under {@code subjects}. */
  protected final void askConsentToAds(String subjects) {
    mesh.apply(policy.formatted("matchmaking") + "consent: {ads: opt_out}\nsubjects: " + subjects);
  }

  /** Forbids religion to all but carriers, and returns when that is acknowledged. */
  protected final void forbidReligion() {
    mesh.apply(policy.formatted(""));
  }
}
