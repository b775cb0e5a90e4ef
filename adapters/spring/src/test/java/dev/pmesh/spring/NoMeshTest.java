package dev.pmesh.spring;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.testkit.TestMesh;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.boot.test.context.SpringBootTest;
import org.springframework.context.ApplicationContext;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Import;
import org.springframework.kafka.core.KafkaTemplate;
import org.springframework.test.annotation.DirtiesContext;

/** An application's own tests, which know nothing of the mesh. */
@SpringBootTest(
    classes = NoMeshTest.Application.class,
    properties = {"pmesh.kafka=127.0.0.1:1", "spring.kafka.bootstrap-servers=127.0.0.1:1"})
@DirtiesContext
class NoMeshTest {
  @EnableAutoConfiguration
  static class Application {}

  static class Mesh {
    @Bean
    TestMesh mesh() {
      return TestMesh.start(Policies.DATING);
    }

    @Bean
    Enforcer enforcer(TestMesh mesh) {
      return mesh.enforcer("profiles");
    }
  }

  @Test
  void theyRunWithNoGuards(ApplicationContext beans) {
    assertThat(beans.getBeansOfType(KafkaTemplate.class)).hasSize(1);
    assertThat(beans.getBeanDefinitionNames()).noneMatch(name -> name.startsWith("pmesh"));
  }

  @Nested
  @Import(Mesh.class)
  class WithAnEnforcer {
    @Test
    void theyAreGuarded(ApplicationContext beans) {
      assertThat(beans.getBeanDefinitionNames())
          .contains("pmeshFilter", "pmeshKafka", "pmeshRoutes", "pmeshScheduling");
    }
  }
}
