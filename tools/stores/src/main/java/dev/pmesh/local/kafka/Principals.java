package dev.pmesh.local.kafka;

import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.KafkaAdapterMark;
import dev.pmesh.protocol.tls.Role;
import org.apache.kafka.common.security.auth.AuthenticationContext;
import org.apache.kafka.common.security.auth.KafkaPrincipal;
import org.apache.kafka.common.security.auth.SslAuthenticationContext;
import org.apache.kafka.common.security.authenticator.DefaultKafkaPrincipalBuilder;
import org.apache.kafka.common.security.ssl.SslPrincipalMapper;
import org.jspecify.annotations.Nullable;

/** Who a broker takes each client for. Public only so that Kafka can create it. */
public final class Principals extends DefaultKafkaPrincipalBuilder {
  /**
   * Certificate subject to principal. A service's certificate alone makes a plain peer. No policy
   * can name a service {@code .kafka}, whose certificate only adapters hold. A subject that matches
   * no rule keeps its full name, which no ACL mentions.
   */
  static final String RULES =
      String.join(
          ",",
          "RULE:^CN=[^,]+,OU=store$/store/",
          "RULE:^CN=[^,]+,OU=operator$/operator/",
          "RULE:^CN=[.]kafka,OU=service$/service/",
          "RULE:^CN=([^,]+),OU=(service|plain)$/plain:$1/",
          "DEFAULT");

  private static final SslPrincipalMapper MAPPER = SslPrincipalMapper.fromRules(RULES);

  /**
   * Adapters share one principal, since each checks its own transfers: the ACLs then grow with the
   * topics and not with the fleet.
   */
  private static final KafkaPrincipal ADAPTER =
      new KafkaPrincipal(KafkaPrincipal.USER_TYPE, "service");

  /** Kafka makes a builder for each connection, and asks it at every request. */
  private @Nullable KafkaPrincipal known;

  public Principals() {
    super(null, MAPPER);
  }

  @Override
  public KafkaPrincipal build(AuthenticationContext context) {
    known = known == null ? workOut(context) : known;
    return known;
  }

  private KafkaPrincipal workOut(AuthenticationContext context) {
    return context instanceof SslAuthenticationContext tls
            && KafkaAdapterMark.isOn(tls.session())
            && Identity.of(tls.session()).role() == Role.SERVICE
        ? ADAPTER
        : super.build(context);
  }
}
