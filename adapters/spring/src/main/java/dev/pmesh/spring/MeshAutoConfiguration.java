package dev.pmesh.spring;

import static java.util.Objects.requireNonNull;

import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.internal.audit.ExitNames;
import dev.pmesh.policy.Label;
import dev.pmesh.weaver.authors.Callers;
import java.nio.file.Path;
import org.springframework.beans.factory.ListableBeanFactory;
import org.springframework.beans.factory.config.BeanDefinition;
import org.springframework.beans.factory.config.BeanFactoryPostProcessor;
import org.springframework.beans.factory.config.BeanPostProcessor;
import org.springframework.beans.factory.support.BeanDefinitionRegistry;
import org.springframework.beans.factory.support.RootBeanDefinition;
import org.springframework.boot.SpringBootConfiguration;
import org.springframework.boot.autoconfigure.AutoConfiguration;
import org.springframework.boot.autoconfigure.condition.ConditionalOnMissingBean;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Conditional;
import org.springframework.context.annotation.DependsOn;
import org.springframework.context.annotation.Role;
import org.springframework.core.env.ConfigurableEnvironment;
import org.springframework.core.env.EnumerablePropertySource;
import org.springframework.core.env.Environment;
import org.springframework.core.env.PropertySource;
import org.springframework.scheduling.annotation.ScheduledAnnotationBeanPostProcessor;
import org.springframework.util.ClassUtils;

/** Joins the mesh. From then on the agent guards threads, caches, logs, files and sockets. */
@AutoConfiguration
@Conditional(Joined.class)
public final class MeshAutoConfiguration {

  @Bean
  @ConditionalOnMissingBean
  @Role(BeanDefinition.ROLE_INFRASTRUCTURE)
  static Enforcer pmeshEnforcer(Environment environment, ListableBeanFactory beans) {
    Settings settings = Settings.of(environment);
    admitNames(environment);
    return Enforcer.connect(
        Path.of(Settings.require(settings.credentials(), "credentials")),
        Settings.require(settings.control(), "control"),
        application(beans));
  }

  @Bean
  @Role(BeanDefinition.ROLE_INFRASTRUCTURE)
  static RefusalLog pmeshRefusalLog() {
    return new RefusalLog();
  }

  /** So that the audit may spell out the unlisted exits that the application is configured with. */
  private static void admitNames(Environment environment) {
    if (environment instanceof ConfigurableEnvironment configured) {
      for (PropertySource<?> source : configured.getPropertySources()) {
        if (source instanceof EnumerablePropertySource<?> listed) {
          for (String name : listed.getPropertyNames()) {
            ExitNames.admit(String.valueOf(listed.getProperty(name)));
          }
        }
      }
    }
  }

  /** The enforcer starts before the application's beans, which may open connections or threads. */
  @Bean
  @DependsOn("pmeshRefusalLog")
  static BeanPostProcessor pmeshEnforcerFirst(Enforcer enforcer) {
    return new BeanPostProcessor() {
      /** A label that one bean's start has left on the thread is not that of the next bean. */
      @Override
      public Object postProcessAfterInitialization(Object bean, String name) {
        if (!Label.PUBLIC.covers(Custody.current().label())
            && !Callers.includeTheApplicationBesides(getClass())) {
          Custody.leaveKept();
        }
        return bean;
      }
    };
  }

  /** Finds Spring's processor by its type, since Spring 6 and 7 name it differently. */
  @Bean
  static BeanFactoryPostProcessor pmeshScheduling() {
    return beans -> {
      BeanDefinitionRegistry registry = (BeanDefinitionRegistry) beans;
      for (String name :
          beans.getBeanNamesForType(ScheduledAnnotationBeanPostProcessor.class, true, false)) {
        registry.removeBeanDefinition(name);
        registry.registerBeanDefinition(
            name,
            new RootBeanDefinition(
                ZonedSchedules.class,
                () -> new ZonedSchedules(beans.getBeanProvider(Enforcer.class))));
      }
    };
  }

  private static Class<?> application(ListableBeanFactory beans) {
    for (String name : beans.getBeanNamesForAnnotation(SpringBootConfiguration.class)) {
      return ClassUtils.getUserClass(requireNonNull(beans.getType(name)));
    }
    throw new IllegalStateException(
        "no class has @SpringBootApplication, by which the agent tells your code from libraries:"
            + " add it, or declare an Enforcer bean of your own");
  }
}
