package dev.pmesh.spring;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.policy.Label;
import dev.pmesh.testkit.TestMesh;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.springframework.boot.autoconfigure.AutoConfigurations;
import org.springframework.boot.cache.autoconfigure.CacheAutoConfiguration;
import org.springframework.boot.test.context.FilteredClassLoader;
import org.springframework.boot.test.context.runner.ApplicationContextRunner;
import org.springframework.cache.annotation.Cacheable;
import org.springframework.cache.annotation.EnableCaching;
import org.springframework.context.annotation.Bean;

/** Boot would take a cache library that the starter brought for the service's choice. */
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

  public static class Facts {
    @Cacheable(cacheNames = "facts", key = "#p0")
    public CompletableFuture<String> get(String key, String ifAbsent) {
      return CompletableFuture.completedFuture(ifAbsent);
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

  private void assertCachesFutures(Facts facts) {
    assertThat(labelOfAHit(facts, "edit-faith", "faith")).isEqualTo(enforcer.label("religion"));
    assertThat(labelOfAHit(facts, "job", "city")).isEqualTo(Label.PUBLIC);
  }

  @Test
  void theSimpleMapCachesAFutureWithItsLabel() {
    service
        .withPropertyValues("spring.cache.type=simple")
        .run(app -> assertCachesFutures(app.getBean(Facts.class)));
  }

  /** The tests' brokers bring Caffeine, so it is hidden once no library is seen to bring it. */
  @Test
  void soDoesTheCacheOfAServiceThatChoosesNone() throws IOException {
    for (String group : List.of("../../core", "../../adapters")) {
      try (Stream<Path> poms =
          Files.find(Path.of(group), 2, (file, kind) -> file.endsWith("pom.xml"))) {
        assertThat(poms)
            .isNotEmpty()
            .allSatisfy(
                pom ->
                    assertThat(pom)
                        .content()
                        .doesNotContainPattern("caffeine</artifactId>(?!\\s*<scope>test)"));
      }
    }
    service
        .withClassLoader(new FilteredClassLoader("com.github.benmanes.caffeine"))
        .run(app -> assertCachesFutures(app.getBean(Facts.class)));
  }
}
