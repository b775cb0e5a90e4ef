package dev.pmesh.stores.kafka;

import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.KafkaAdapterMark;
import org.apache.kafka.common.security.auth.AuthenticationContext;
import org.apache.kafka.common.security.auth.KafkaPrincipal;
import org.apache.kafka.common.security.auth.SslAuthenticationContext;
import org.apache.kafka.common.security.authenticator.DefaultKafkaPrincipalBuilder;
import org.jspecify.annotations.Nullable;

/** Who a broker takes each client for. Public only so that Kafka can create it. */
public final class Principals extends DefaultKafkaPrincipalBuilder {
  /** What comes closest to this class on a broker that lacks it. The doctor looks for these. */
  static final String RULES =
      String.join(
          ",",
          "RULE:^CN=[^,]+,OU=store$/store/",
          "RULE:^CN=[^,]+,OU=operator$/operator/",
          "RULE:^CN=[.]kafka,OU=service$/service/",
          "RULE:^CN=([^,]+),OU=(service|plain)$/plain:$1/",
          "DEFAULT");

  /** No policy can name a service so, and only adapters hold its certificate. */
  private static final String ONLY_ADAPTERS = ".kafka";

  /**
   * Adapters share one principal, since each checks its own transfers: the ACLs then grow with the
   * topics and not with the fleet.
   */
  static final class Adapter extends KafkaPrincipal {
    /** For {@link TopicReaders}. */
    final String service;

    Adapter(String service) {
      super(USER_TYPE, "service");
      this.service = service;
    }
  }

  /** Kafka makes a builder for each connection, and asks it at every request. */
  private @Nullable KafkaPrincipal known;

  public Principals() {
    super(null, null);
  }

  @Override
  public KafkaPrincipal build(AuthenticationContext context) {
    known = known == null ? workOut(context) : known;
    return known;
  }

  private KafkaPrincipal workOut(AuthenticationContext context) {
    if (!(context instanceof SslAuthenticationContext tls)) {
      return KafkaPrincipal.ANONYMOUS;
    }
    Identity client = Identity.of(tls.session());
    KafkaPrincipal plain = user("plain:" + client.name());
    return switch (client.role()) {
      case STORE, OPERATOR -> user(client.role().unit());
      // A service's certificate alone makes a plain peer.
      case SERVICE ->
          KafkaAdapterMark.isOn(tls.session()) || client.name().equals(ONLY_ADAPTERS)
              ? new Adapter(client.name())
              : plain;
      case PLAIN -> plain;
      // No ACL mentions these.
      default -> user(client.toString());
    };
  }

  private static KafkaPrincipal user(String name) {
    return new KafkaPrincipal(KafkaPrincipal.USER_TYPE, name);
  }
}
