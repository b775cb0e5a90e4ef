package dev.pmesh.spring;

import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.Scope;
import java.lang.reflect.Method;
import org.jspecify.annotations.Nullable;
import org.springframework.beans.factory.ObjectProvider;
import org.springframework.scheduling.SchedulingAwareRunnable;
import org.springframework.scheduling.annotation.ScheduledAnnotationBeanPostProcessor;

/** Gives each run of a scheduled method a zone of its own. */
final class ZonedSchedules extends ScheduledAnnotationBeanPostProcessor {
  /** The entry in the policy's {@code sources}. */
  private static final String ROUTE = "scheduled";

  private final ObjectProvider<Enforcer> enforcer;

  ZonedSchedules(ObjectProvider<Enforcer> enforcer) {
    this.enforcer = enforcer;
  }

  @Override
  protected Runnable createRunnable(Object target, Method method, @Nullable String qualifier) {
    Runnable job = super.createRunnable(target, method, qualifier);
    return new SchedulingAwareRunnable() {
      @Override
      public void run() {
        try (Scope run = enforcer.getObject().enter(ROUTE)) {
          job.run();
        }
      }

      @Override
      public @Nullable String getQualifier() {
        return qualifier;
      }

      @Override
      public String toString() {
        return job.toString();
      }
    };
  }
}
