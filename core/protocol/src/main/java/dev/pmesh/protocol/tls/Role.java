package dev.pmesh.protocol.tls;

import java.util.Locale;

/** What a certificate's holder is. It is the subject's organizational unit, in lower case. */
public enum Role {
  /** A service with an enforcer. */
  SERVICE,
  /** A named peer without an enforcer. Whatever it receives has left the mesh. */
  PLAIN,
  /** A root or a warden. */
  CONTROL,
  /** A Kafka broker or a database server. */
  STORE,
  /** Sets up brokers and databases, and so is a superuser on them. */
  OPERATOR,
  /** Changes the policy. */
  ADMIN,
  /** Approves loosening the categories that it owns. */
  OWNER,
  /** Reads the audit. */
  AUDITOR,
  /** An instance of a service that only observes. To enforcers it is a plain peer. */
  TRIAL;

  /** The spelling in certificates and on command lines. */
  public String unit() {
    return name().toLowerCase(Locale.ROOT);
  }
}
