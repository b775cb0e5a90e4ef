package dev.pmesh.spring;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.enforcer.internal.carry.Callers;
import dev.pmesh.testkit.TestMesh;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.springframework.beans.factory.config.MethodInvokingFactoryBean;
import org.springframework.boot.WebApplicationType;
import org.springframework.boot.builder.SpringApplicationBuilder;
import org.springframework.context.annotation.Bean;

/** A write in no zone has its thread's past label only if it is the application's. */
class StartTest {
  @AutoClose private static final TestMesh mesh = TestMesh.start(Policies.DATING);

  static class Application {
    @Bean
    static MethodInvokingFactoryBean byALibrary() {
      var call = new MethodInvokingFactoryBean();
      call.setTargetClass(Callers.class);
      call.setTargetMethod("includeTheApplication");
      return call;
    }

    @Bean
    static Boolean byABean() {
      return Callers.includeTheApplication();
    }
  }

  @Test
  void whatLibrariesDoAtTheStartIsNotTheWorkOfMain() {
    assertThat(mesh.enforcer("profiles").service()).isEqualTo("profiles");
    try (var app =
        new SpringApplicationBuilder(Application.class).web(WebApplicationType.NONE).run()) {
      assertThat(app.getBean("byABean", Boolean.class)).isTrue();
      assertThat(app.getBean("byALibrary", Boolean.class)).isFalse();
    }
  }
}
