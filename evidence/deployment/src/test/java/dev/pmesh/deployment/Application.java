package dev.pmesh.deployment;

import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.RefusedException;
import org.springframework.boot.ApplicationRunner;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.context.annotation.Bean;

/** A user's image. It has no settings but the chart's. */
@SpringBootApplication(proxyBeanMethods = false)
public class Application {
  public static void main(String[] args) {
    SpringApplication.run(Application.class, args);
  }

  /** The wardens have no series of refusals until one is reported. */
  @Bean
  ApplicationRunner refusal(Enforcer enforcer) {
    return arguments -> {
      try {
        var unused = enforcer.gate().zone();
      } catch (RefusedException expected) {
        // It is counted.
      }
    };
  }
}
