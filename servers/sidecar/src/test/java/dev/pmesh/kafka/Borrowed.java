package dev.pmesh.kafka;

import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.protocol.tls.Credentials;

/**
 * For tests that each have a mesh of their own, and share a broker that knows other certificates.
 */
public final class Borrowed {
  private Borrowed() {}

  public static GuardedKafka guard(Enforcer enforcer, Credentials known, String bootstrap) {
    return new GuardedKafka(enforcer.boundary(), known, bootstrap);
  }
}
