package dev.pmesh.spring;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.testkit.TestMesh;
import jakarta.servlet.Filter;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.springframework.boot.autoconfigure.AutoConfigurations;
import org.springframework.boot.test.context.runner.WebApplicationContextRunner;
import org.springframework.boot.web.servlet.FilterRegistrationBean;
import org.springframework.core.Ordered;
import org.springframework.core.PriorityOrdered;

/** No filter of the application's sees a request before the mesh's has. */
class FilterOrderTest {
  @AutoClose private static final TestMesh mesh = TestMesh.start(Policies.DATING);

  private final Enforcer enforcer = mesh.enforcer("profiles");

  private static final class Urgent extends FilterRegistrationBean<Filter>
      implements PriorityOrdered {
    Urgent(int order) {
      super((request, response, next) -> next.doFilter(request, response));
      setOrder(order);
    }
  }

  private WebApplicationContextRunner withAFilterAt(int order) {
    return new WebApplicationContextRunner()
        .withConfiguration(AutoConfigurations.of(WebGuards.class))
        .withBean(Enforcer.class, () -> enforcer, bean -> bean.setDestroyMethodName(""))
        .withBean("requestLog", Urgent.class, () -> new Urgent(order));
  }

  @Test
  void oneThatWouldComeFirstStopsTheStart() {
    withAFilterAt(Ordered.HIGHEST_PRECEDENCE + 3).run(app -> assertThat(app).hasNotFailed());
    withAFilterAt(Ordered.HIGHEST_PRECEDENCE)
        .run(app -> assertThat(app).getFailure().hasStackTraceContaining("requestLog"));
  }
}
