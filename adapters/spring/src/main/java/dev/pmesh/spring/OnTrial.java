package dev.pmesh.spring;

import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.Role;
import java.nio.file.Path;
import org.springframework.context.annotation.Condition;
import org.springframework.context.annotation.ConditionContext;
import org.springframework.core.env.Environment;
import org.springframework.core.type.AnnotatedTypeMetadata;

/** Holds if the certificate is a trial's. No property can say so, as peers could not see that. */
final class OnTrial implements Condition {
  @Override
  public boolean matches(ConditionContext context, AnnotatedTypeMetadata configuration) {
    return isSaidBy(context.getEnvironment());
  }

  static boolean isSaidBy(Environment environment) {
    String folder = Settings.of(environment).credentials();
    return folder != null && Credentials.load(Path.of(folder)).identity().role() == Role.TRIAL;
  }
}
