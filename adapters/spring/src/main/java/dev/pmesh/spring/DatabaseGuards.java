package dev.pmesh.spring;

import com.zaxxer.hikari.HikariDataSource;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.jdbc.GuardedDataSource;
import dev.pmesh.jdbc.Postgres;
import java.util.List;
import javax.sql.DataSource;
import org.flywaydb.core.Flyway;
import org.springframework.beans.factory.ObjectProvider;
import org.springframework.beans.factory.config.BeanPostProcessor;
import org.springframework.boot.autoconfigure.AutoConfiguration;
import org.springframework.boot.autoconfigure.condition.ConditionalOnClass;
import org.springframework.boot.autoconfigure.condition.ConditionalOnMissingBean;
import org.springframework.boot.context.properties.ConfigurationProperties;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Configuration;
import org.springframework.core.env.Environment;

/** Makes the application's data source a pool over the guard, and lets Flyway migrate. */
@AutoConfiguration(
    beforeName = {
      "org.springframework.boot.autoconfigure.jdbc.DataSourceAutoConfiguration",
      "org.springframework.boot.jdbc.autoconfigure.DataSourceAutoConfiguration"
    })
@ConditionalOnClass(name = "org.springframework.jdbc.core.JdbcTemplate")
@ConditionalOnMissingBean(DataSource.class)
public final class DatabaseGuards {

  @Bean
  @ConfigurationProperties("spring.datasource.hikari")
  HikariDataSource dataSource(Enforcer enforcer, Environment environment) {
    if (environment.containsProperty("spring.datasource.url")) {
      throw new IllegalStateException(
          "spring.datasource.url would not be used: remove it and give the servers in"
              + " pmesh.postgres, or declare a DataSource bean over a GuardedDataSource");
    }
    List<String> servers = Settings.require(Settings.of(environment).postgres(), "postgres");
    return new GuardedPool(
        new GuardedDataSource(enforcer, Postgres.dataSource(servers, enforcer.credentials())));
  }

  /** A pool that closes its guard, which is no bean so that nothing can be given it by mistake. */
  static final class GuardedPool extends HikariDataSource {
    private final GuardedDataSource guard;

    GuardedPool(GuardedDataSource guard) {
      this.guard = guard;
      setDataSource(guard);
    }

    @Override
    public void close() {
      try (guard) {
        super.close();
      }
    }
  }

  @Configuration(proxyBeanMethods = false)
  @ConditionalOnClass(Flyway.class)
  static class Migrations {
    @Bean
    static BeanPostProcessor pmeshFlyway(
        ObjectProvider<Enforcer> enforcer, Environment environment) {
      return new BeanPostProcessor() {
        @Override
        public Object postProcessAfterInitialization(Object bean, String name) {
          return bean instanceof Flyway flyway
                  && flyway.getConfiguration().getDataSource() instanceof GuardedPool
              ? OperatorsFlyway.of(flyway, Settings.of(environment), enforcer.getObject().service())
              : bean;
        }
      };
    }
  }
}
