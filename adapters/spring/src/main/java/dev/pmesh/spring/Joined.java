package dev.pmesh.spring;

import dev.pmesh.enforcer.Enforcer;
import java.util.Objects;
import org.springframework.context.annotation.ConditionContext;
import org.springframework.context.annotation.ConfigurationCondition;
import org.springframework.core.type.AnnotatedTypeMetadata;

/** Holds everywhere but in a Spring test that has been given no mesh. No property turns it off. */
final class Joined implements ConfigurationCondition {
  @Override
  public ConfigurationPhase getConfigurationPhase() {
    return ConfigurationPhase.REGISTER_BEAN;
  }

  @Override
  public boolean matches(ConditionContext context, AnnotatedTypeMetadata configuration) {
    var beans = Objects.requireNonNull(context.getBeanFactory());
    return !beans.containsSingleton(Guarded.IN_A_TEST)
        || Settings.of(context.getEnvironment()).control() != null
        || beans.getBeanNamesForType(Enforcer.class, true, false).length > 0;
  }
}
