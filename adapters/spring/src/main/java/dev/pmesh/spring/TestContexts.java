package dev.pmesh.spring;

import java.util.List;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.test.context.ContextConfigurationAttributes;
import org.springframework.test.context.ContextCustomizer;
import org.springframework.test.context.ContextCustomizerFactory;
import org.springframework.test.context.MergedContextConfiguration;

/** Marks the contexts of Spring's test framework for {@link Guarded}. */
final class TestContexts implements ContextCustomizerFactory {
  /** All are equal, so that tests still share their contexts. */
  private record Marker() implements ContextCustomizer {
    @Override
    public void customizeContext(
        ConfigurableApplicationContext context, MergedContextConfiguration test) {
      context.getBeanFactory().registerSingleton(Guarded.IN_A_TEST, this);
    }
  }

  @Override
  public ContextCustomizer createContextCustomizer(
      Class<?> test, List<ContextConfigurationAttributes> attributes) {
    return new Marker();
  }
}
