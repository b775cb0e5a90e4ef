package dev.pmesh.spring;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.policy.Label;
import dev.pmesh.testkit.TestMesh;
import org.junit.jupiter.api.Test;
import org.springframework.beans.factory.support.BeanDefinitionBuilder;
import org.springframework.beans.factory.support.DefaultListableBeanFactory;
import org.springframework.util.MimeTypeUtils;

/** It needs a JVM of its own, as the agent never forgets what it took for the application. */
class OwnEnforcerTest {
  private static Label labelAfterParsing(Enforcer enforcer, String route, String type) {
    try (Scope request = enforcer.enter(route)) {
      assertThat(MimeTypeUtils.parseMimeType(type)).hasToString(type);
      return request.zone().label();
    }
  }

  @Test
  void anEnforcerThatSpringItselfStarts() {
    try (TestMesh mesh = TestMesh.start(Policies.DATING)) {
      var beans = new DefaultListableBeanFactory();
      beans.registerSingleton("mesh", mesh);
      beans.registerBeanDefinition(
          "enforcer",
          BeanDefinitionBuilder.genericBeanDefinition()
              .setFactoryMethodOnBean("enforcer", "mesh")
              .addConstructorArgValue("profiles")
              .getBeanDefinition());
      Enforcer enforcer = beans.getBean("enforcer", Enforcer.class);

      assertThat(labelAfterParsing(enforcer, "edit-faith", "text/one"))
          .isEqualTo(enforcer.label("religion"));
      Label next = labelAfterParsing(enforcer, "job", "text/two");
      assertThat(next).isEqualTo(Label.PUBLIC);
    }
  }
}
