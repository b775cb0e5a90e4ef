package dev.pmesh.spring;

import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.Role;
import java.nio.file.Path;
import org.springframework.context.annotation.Condition;
import org.springframework.context.annotation.ConditionContext;
import org.springframework.core.type.AnnotatedTypeMetadata;

/** Holds if the certificate is a trial's. No property can say so, as peers could not see that. */
final class OnTrial implements Condition {
  @Override
  public boolean matches(ConditionContext context, AnnotatedTypeMetadata configuration) {
    String folder = Settings.of(context.getEnvironment()).credentials();
    return folder != null && Credentials.load(Path.of(folder)).identity().role() == Role.TRIAL;
  }
}
