package dev.pmesh.spring;

import com.github.benmanes.caffeine.cache.CacheLoader;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.CaffeineSpec;
import java.util.stream.Stream;
import org.springframework.beans.factory.config.BeanFactoryPostProcessor;
import org.springframework.beans.factory.config.ConfigurableListableBeanFactory;
import org.springframework.beans.factory.support.BeanDefinitionRegistry;
import org.springframework.beans.factory.support.RootBeanDefinition;
import org.springframework.boot.context.properties.bind.Bindable;
import org.springframework.boot.context.properties.bind.Binder;
import org.springframework.core.ResolvableType;
import org.springframework.core.env.Environment;
import org.springframework.util.ClassUtils;

/**
 * The SQL guard brings Caffeine, and Boot prefers that to its simple map as soon as it is on the
 * class path. Unlike the map, it cannot cache a future unless it is set up to. So a service that
 * says nothing of Caffeine gets the map back.
 */
record CacheChoice(Environment environment) implements BeanFactoryPostProcessor {
  private static final String MANAGER = "cacheManager";

  /** Boot 3 and 4 have it in different packages. */
  private static final String BY_BOOT =
      "org\\.springframework\\.boot\\..*\\.CaffeineCacheConfiguration";

  @Override
  public void postProcessBeanFactory(ConfigurableListableBeanFactory beans) {
    String chosen =
        beans.containsBeanDefinition(MANAGER)
            ? beans.getBeanDefinition(MANAGER).getFactoryBeanName()
            : null;
    if (chosen == null || !chosen.matches(BY_BOOT)) {
      return;
    }
    String boot = ClassUtils.getPackageName(chosen);
    if (isInProperties() || isInBeans(beans, boot)) {
      return;
    }
    String simple = boot + ".SimpleCacheConfiguration";
    RootBeanDefinition manager = new RootBeanDefinition();
    manager.setFactoryBeanName(simple);
    manager.setUniqueFactoryMethodName(MANAGER);
    manager.setAutowireMode(RootBeanDefinition.AUTOWIRE_CONSTRUCTOR);
    BeanDefinitionRegistry registry = (BeanDefinitionRegistry) beans;
    registry.registerBeanDefinition(simple, new RootBeanDefinition(load(beans, simple)));
    registry.removeBeanDefinition(MANAGER);
    registry.registerBeanDefinition(MANAGER, manager);
  }

  private boolean isInProperties() {
    Binder binder = Binder.get(environment);
    return binder.bind("spring.cache.type", String.class).isBound()
        || binder
            .bind("spring.cache.caffeine", Bindable.mapOf(String.class, String.class))
            .isBound();
  }

  private static boolean isInBeans(ConfigurableListableBeanFactory beans, String boot) {
    return Stream.of(
            ResolvableType.forClass(Caffeine.class),
            ResolvableType.forClass(CaffeineSpec.class),
            ResolvableType.forClass(CacheLoader.class),
            ResolvableType.forClassWithGenerics(
                load(beans, boot + ".CacheManagerCustomizer"),
                load(beans, "org.springframework.cache.caffeine.CaffeineCacheManager")))
        .anyMatch(type -> beans.getBeanNamesForType(type, true, false).length > 0);
  }

  private static Class<?> load(ConfigurableListableBeanFactory beans, String name) {
    return ClassUtils.resolveClassName(name, beans.getBeanClassLoader());
  }
}
