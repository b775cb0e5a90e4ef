package dev.pmesh.spring;

import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Trial;
import dev.pmesh.enforcer.Vitals;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.MeterBinder;
import java.util.Locale;
import org.springframework.boot.autoconfigure.AutoConfiguration;
import org.springframework.boot.autoconfigure.condition.ConditionalOnClass;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Conditional;

/** Exports the enforcer's figures with the service's other meters. */
@AutoConfiguration
@ConditionalOnClass(name = "io.micrometer.core.instrument.MeterRegistry")
@Conditional(Joined.class)
public final class MeshMetrics {
  @Bean
  MeterBinder pmeshMeters(Enforcer enforcer) {
    return registry -> {
      Gauge.builder("pmesh.trial", () -> enforcer.trial().isPresent() ? 1 : 0)
          .description("1 if the instance only observes")
          .register(registry);
      bind(enforcer.vitals(), registry);
      enforcer
          .trial()
          .ifPresentOrElse(
              trial -> bind(trial, registry),
              () ->
                  Gauge.builder("pmesh.lease", () -> enforcer.vitals().leaseLeft().toMillis() / 1e3)
                      .description("How long it may still allow transfers without a renewal")
                      .baseUnit("seconds")
                      .register(registry));
    };
  }

  private static void bind(Vitals vitals, MeterRegistry registry) {
    for (Vitals.Result result : Vitals.Result.values()) {
      FunctionCounter.builder("pmesh.checks", vitals, it -> it.checks(result))
          .description("Transfers that were checked")
          .tag("result", result.name().toLowerCase(Locale.ROOT))
          .register(registry);
    }
    for (RefusedException.Reason reason : RefusedException.Reason.values()) {
      FunctionCounter.builder("pmesh.refusals", vitals, it -> it.refusals(reason))
          .description("Transfers that could not be checked")
          .tag("reason", reason.name().toLowerCase(Locale.ROOT))
          .register(registry);
    }
    Gauge.builder("pmesh.policy.version", vitals::policyVersion).register(registry);
  }

  private static void bind(Trial trial, MeterRegistry registry) {
    Gauge.builder("pmesh.trial.reporting", () -> trial.isInTouch() ? 1 : 0)
        .description("1 if the roots answer it and approve of it")
        .register(registry);
    Gauge.builder("pmesh.trial.findings.waiting", trial::findingsWaiting).register(registry);
    FunctionCounter.builder("pmesh.trial.findings.dropped", trial, Trial::findingsDropped)
        .register(registry);
  }
}
