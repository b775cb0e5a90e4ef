package dev.pmesh.spring;

import static org.assertj.core.api.Assertions.assertThat;

import com.github.benmanes.caffeine.cache.Caffeine;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.policy.Label;
import dev.pmesh.testkit.TestMesh;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.springframework.boot.autoconfigure.AutoConfigurations;
import org.springframework.boot.cache.autoconfigure.CacheAutoConfiguration;
import org.springframework.boot.cache.autoconfigure.CacheManagerCustomizer;
import org.springframework.boot.test.context.runner.ApplicationContextRunner;
import org.springframework.cache.CacheManager;
import org.springframework.cache.annotation.Cacheable;
import org.springframework.cache.annotation.EnableCaching;
import org.springframework.cache.caffeine.CaffeineCacheManager;
import org.springframework.cache.concurrent.ConcurrentMapCacheManager;
import org.springframework.context.annotation.Bean;

/** The starter puts Caffeine on the class path, where Boot takes it for the service's choice. */
class CacheChoiceTest {
  @AutoClose private static final TestMesh mesh = TestMesh.start(Policies.DATING);

  private final Enforcer enforcer = mesh.enforcer("profiles");
  private final ApplicationContextRunner service =
      new ApplicationContextRunner()
          .withConfiguration(
              AutoConfigurations.of(MeshAutoConfiguration.class, CacheAutoConfiguration.class))
          .withBean(Enforcer.class, () -> enforcer, bean -> bean.setDestroyMethodName(""))
          .withUserConfiguration(Application.class);

  @EnableCaching
  static class Application {
    @Bean
    Facts facts() {
      return new Facts();
    }
  }

  static class Facts {
    @Cacheable(cacheNames = "facts", key = "#p0")
    public CompletableFuture<String> get(String key, String ifAbsent) {
      return CompletableFuture.completedFuture(ifAbsent);
    }
  }

  static class CustomizesCaffeine {
    @Bean
    CacheManagerCustomizer<CaffeineCacheManager> asynchronous() {
      return manager -> manager.setAsyncCacheMode(true);
    }
  }

  static class CustomizesTheMap {
    @Bean
    CacheManagerCustomizer<ConcurrentMapCacheManager> noNulls() {
      return manager -> manager.setAllowNullValues(false);
    }
  }

  private Label labelOfAHit(Facts facts, String writer, String key) {
    try (Scope request = enforcer.enter(writer)) {
      assertThat(facts.get(key, "first").join()).isEqualTo("first");
    }
    try (Scope request = enforcer.enter("job")) {
      assertThat(facts.get(key, "second").join()).isEqualTo("first");
      return request.zone().label();
    }
  }

  @Test
  void aFutureIsCachedWithItsLabel() {
    service.run(
        app -> {
          Facts facts = app.getBean(Facts.class);
          assertThat(labelOfAHit(facts, "edit-faith", "faith"))
              .isEqualTo(enforcer.label("religion"));
          assertThat(labelOfAHit(facts, "job", "city")).isEqualTo(Label.PUBLIC);
        });
  }

  @Test
  void theSimpleMapHasItsSettings() {
    service
        .withPropertyValues("spring.cache.cache-names=facts,more")
        .withUserConfiguration(CustomizesTheMap.class)
        .run(
            app -> {
              var manager = app.getBean(ConcurrentMapCacheManager.class);
              assertThat(manager.getCacheNames()).containsOnly("facts", "more");
              assertThat(manager.isAllowNullValues()).isFalse();
            });
  }

  @Test
  void aServiceThatAsksForCaffeineHasIt() {
    for (ApplicationContextRunner asking :
        List.of(
            service.withPropertyValues("spring.cache.type=caffeine"),
            service.withPropertyValues("spring.cache.caffeine.spec=maximumSize=5"),
            service.withBean(Caffeine.class, Caffeine::newBuilder),
            service.withUserConfiguration(CustomizesCaffeine.class),
            service.withBean("cacheManager", CacheManager.class, CaffeineCacheManager::new))) {
      asking.run(
          app ->
              assertThat(app.getBean(CacheManager.class)).isInstanceOf(CaffeineCacheManager.class));
    }
  }
}
