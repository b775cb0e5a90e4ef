package dev.pmesh.console;

import dev.pmesh.protocol.tls.Role;
import java.util.EnumSet;
import java.util.Set;

/** Who may use a route. */
enum Audience {
  /** Even over plain HTTP from elsewhere, as load balancers ask. */
  PROBES,
  /** Whoever has a private connection. Nothing here is about the cluster. */
  ANYONE,
  /** The node's own machine, or any certificate of the cluster. */
  MONITORS,
  /** An admin, owner or auditor, by certificate or session. */
  STAFF,
  /** An auditor, by certificate or session. */
  AUDITORS,
  /** An admin, owner or auditor, by certificate only, so that a leaked link changes nothing. */
  KEY_HOLDERS;

  Set<Role> roles() {
    return this == AUDITORS
        ? EnumSet.of(Role.AUDITOR)
        : EnumSet.of(Role.ADMIN, Role.OWNER, Role.AUDITOR);
  }
}
