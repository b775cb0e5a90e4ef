package dev.pmesh.spring;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.spring.test.InZone;
import dev.pmesh.testkit.TestMesh;
import org.junit.jupiter.api.Test;
import org.springframework.beans.factory.annotation.Autowired;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Configuration;
import org.springframework.test.annotation.DirtiesContext;
import org.springframework.test.context.junit.jupiter.SpringJUnitConfig;

@SpringJUnitConfig
@DirtiesContext
@InZone("job")
class InZoneTest {
  @Autowired Enforcer enforcer;

  @Configuration(proxyBeanMethods = false)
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
  void aTestHasItsClassesRoute() {
    assertThat(Zone.current().label()).isEqualTo(enforcer.label());
  }

  @Test
  @InZone("edit-faith")
  void orItsOwn() {
    assertThat(Zone.current().label()).isEqualTo(enforcer.label("religion"));
  }
}
