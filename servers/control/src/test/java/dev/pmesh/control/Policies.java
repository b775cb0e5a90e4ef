package dev.pmesh.control;

import static org.awaitility.Awaitility.await;

import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Scope;
import java.time.Duration;

/** Two policies, between which religion stops reaching ads and goes on reaching the ranker. */
final class Policies {
  static final String LOOSE = allowing("matchmaking, ads");
  static final String TIGHT = allowing("matchmaking");

  static final String CONSENTING = LOOSE + "consent: {ads: opt_out}\n";

  /** Whose religion is sent. */
  static final String MEMBER = "7";

  enum Outcome {
    ALLOWED,
    BLOCKED,
    REFUSED
  }

  private Policies() {}

  static Outcome send(Enforcer enforcer, String destination) {
    // As a task of its own, so that the caller's thread may go on to write the nodes' files.
    try (Scope task = Custody.current().resume(Custody.Tenure.CALLBACK);
        Scope request = enforcer.enter("profile", enforcer.consent().of(MEMBER))) {
      enforcer.gate().send(enforcer.gate().target(destination));
      return Outcome.ALLOWED;
    } catch (BlockedException e) {
      return Outcome.BLOCKED;
    } catch (RefusedException e) {
      return Outcome.REFUSED;
    }
  }

  /** The first answer that is no refusal, which a lapsed lease or a starting audit may cause. */
  static Outcome verdict(Enforcer enforcer, String destination) {
    return await()
        .atMost(Plane.LONG)
        .pollDelay(Duration.ZERO)
        .until(() -> send(enforcer, destination), outcome -> outcome != Outcome.REFUSED);
  }

  private static String allowing(String purposes) {
    return """
        purposes: [matchmaking, ads]
        categories:
          religion: {owner: privacy, allow: [%s]}
          city: {owner: geo, allow: ["*"]}
        destinations:
          gateway: {kind: service, carrier: true}
          ranker: {kind: service, purposes: [matchmaking]}
          ads: {kind: service, purposes: [ads]}
        sources:
          route:profile: [religion]
        """
        .formatted(purposes);
  }
}
