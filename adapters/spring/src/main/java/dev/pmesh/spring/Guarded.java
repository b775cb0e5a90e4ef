package dev.pmesh.spring;

import org.springframework.context.annotation.ConditionContext;
import org.springframework.context.annotation.ConfigurationCondition;
import org.springframework.core.type.AnnotatedTypeMetadata;

/** Holds if the service enforces. */
final class Guarded implements ConfigurationCondition {
  /** The name of a bean that only {@link TestContexts} registers. */
  static final String IN_A_TEST = "pmeshInATest";

  @Override
  public ConfigurationPhase getConfigurationPhase() {
    return ConfigurationPhase.REGISTER_BEAN;
  }

  @Override
  public boolean matches(ConditionContext context, AnnotatedTypeMetadata configuration) {
    return new Joined().matches(context, configuration)
        && !new OnTrial().matches(context, configuration);
  }
}
