package dev.pmesh.spring;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.policy.Label;
import dev.pmesh.testkit.TestMesh;
import dev.pmesh.weaver.authors.Callers;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.springframework.beans.factory.config.BeanPostProcessor;
import org.springframework.beans.factory.config.MethodInvokingFactoryBean;
import org.springframework.boot.WebApplicationType;
import org.springframework.boot.builder.SpringApplicationBuilder;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.DependsOn;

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

  static class WarmUp {
    @Bean
    static BeanPostProcessor first() {
      return MeshAutoConfiguration.pmeshEnforcerFirst(mesh.enforcer("profiles"));
    }

    @Bean
    static Label warm() {
      CompletableFuture.supplyAsync(
              () -> {
                try (Scope job = mesh.enforcer("profiles").enter("edit-faith")) {
                  return 1;
                }
              })
          .join();
      return Custody.current().label();
    }

    @Bean
    @DependsOn("warm")
    static List<Label> next() {
      return List.of(Custody.current().label(), Custody.ofPast());
    }
  }

  @Test
  void aLabelThatABeanLeavesOnTheThreadIsOnlyItsPastAfterwards() {
    Label religion = mesh.enforcer("profiles").label("religion");
    try (var app = new SpringApplicationBuilder(WarmUp.class).web(WebApplicationType.NONE).run()) {
      assertThat(app.getBean("warm")).isEqualTo(religion);
      assertThat(app.getBean("next")).isEqualTo(List.of(Label.PUBLIC, religion));
    } finally {
      Custody.forgetKept();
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
