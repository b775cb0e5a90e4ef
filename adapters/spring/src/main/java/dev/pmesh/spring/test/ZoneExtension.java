package dev.pmesh.spring.test;

import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.Scope;
import java.lang.reflect.Method;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.springframework.core.annotation.AnnotatedElementUtils;
import org.springframework.test.context.junit.jupiter.SpringExtension;

/**
 * Puts a zone around the test's own methods only. Around JUnit's and Spring's code too, it would
 * label their shared state, and through that every later test.
 */
final class ZoneExtension implements InvocationInterceptor, BeforeEachCallback, AfterAllCallback {

  @Override
  public void beforeEach(ExtensionContext test) {
    Custody.forgetKept();
  }

  @Override
  public void afterAll(ExtensionContext tests) {
    Custody.forgetKept();
  }

  @Override
  public void interceptBeforeEachMethod(
      Invocation<@Nullable Void> call,
      ReflectiveInvocationContext<Method> method,
      ExtensionContext test)
      throws Throwable {
    inZone(call, test);
  }

  @Override
  public void interceptTestMethod(
      Invocation<@Nullable Void> call,
      ReflectiveInvocationContext<Method> method,
      ExtensionContext test)
      throws Throwable {
    inZone(call, test);
  }

  @Override
  public void interceptTestTemplateMethod(
      Invocation<@Nullable Void> call,
      ReflectiveInvocationContext<Method> method,
      ExtensionContext test)
      throws Throwable {
    inZone(call, test);
  }

  @Override
  public void interceptAfterEachMethod(
      Invocation<@Nullable Void> call,
      ReflectiveInvocationContext<Method> method,
      ExtensionContext test)
      throws Throwable {
    inZone(call, test);
  }

  private static void inZone(Invocation<@Nullable Void> call, ExtensionContext test)
      throws Throwable {
    InZone zone =
        AnnotatedElementUtils.findMergedAnnotation(test.getRequiredTestMethod(), InZone.class);
    for (Class<?> type = test.getRequiredTestClass();
        zone == null;
        type = type.getEnclosingClass()) {
      zone = AnnotatedElementUtils.findMergedAnnotation(type, InZone.class);
    }
    Enforcer enforcer = SpringExtension.getApplicationContext(test).getBean(Enforcer.class);
    try (Scope scope = enforcer.enter(zone.value())) {
      call.proceed();
    }
  }
}
