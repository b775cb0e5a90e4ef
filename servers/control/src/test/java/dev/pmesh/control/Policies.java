package dev.pmesh.control;

import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Scope;

/** Two policies, between which religion stops reaching ads and goes on reaching the ranker. */
final class Policies {
  static final String LOOSE = allowing("matchmaking, ads");
  static final String TIGHT = allowing("matchmaking");

  enum Outcome {
    ALLOWED,
    BLOCKED,
    REFUSED
  }

  private Policies() {}

  static Outcome send(Enforcer enforcer, String destination) {
    try (Scope request = enforcer.enter("profile")) {
      enforcer.gate().send(enforcer.gate().target(destination));
      return Outcome.ALLOWED;
    } catch (BlockedException e) {
      return Outcome.BLOCKED;
    } catch (RefusedException e) {
      return Outcome.REFUSED;
    }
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
          profile: [religion]
        """
        .formatted(purposes);
  }
}
