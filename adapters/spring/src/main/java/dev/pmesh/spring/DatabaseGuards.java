package dev.pmesh.spring;

import com.zaxxer.hikari.HikariDataSource;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.jdbc.GuardedDataSource;
import dev.pmesh.jdbc.Postgres;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import javax.sql.DataSource;
import org.flywaydb.core.Flyway;
import org.postgresql.ds.PGSimpleDataSource;
import org.springframework.beans.factory.ObjectProvider;
import org.springframework.beans.factory.config.BeanPostProcessor;
import org.springframework.boot.autoconfigure.AutoConfiguration;
import org.springframework.boot.autoconfigure.condition.ConditionalOnClass;
import org.springframework.boot.autoconfigure.condition.ConditionalOnMissingBean;
import org.springframework.boot.context.properties.ConfigurationProperties;
import org.springframework.boot.context.properties.bind.Bindable;
import org.springframework.boot.context.properties.bind.Binder;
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
  private static final String PREFIX = "spring.datasource.";
  private static final String DRIVERS = "hikari.data-source-properties";
  private static final String OWN_BEAN = "declare a DataSource bean over a GuardedDataSource";
  private static final List<String> ADDRESSES =
      List.of(
          "url",
          "jndi-name",
          "xa.data-source-class-name",
          "hikari.jdbc-url",
          "hikari.data-source-class-name",
          "hikari.data-source-j-n-d-i");
  private static final Map<String, String> ONLY_VALUES =
      Map.of(
          "type", "com.zaxxer.hikari.HikariDataSource",
          "driver-class-name", "org.postgresql.Driver",
          "hikari.driver-class-name", "org.postgresql.Driver",
          "embedded-database-connection", "none",
          "connection-fetch", "eager");

  @Bean
  @ConfigurationProperties("spring.datasource.hikari")
  HikariDataSource dataSource(Enforcer enforcer, Environment environment) {
    refuseUnused(environment, enforcer);
    List<String> servers = Settings.require(Settings.of(environment).postgres(), "postgres");
    PGSimpleDataSource driver = Postgres.dataSource(servers, enforcer.credentials());
    Binder binder = Binder.get(environment);
    // The pool passes these on only to a data source that it makes itself.
    binder
        .bind(PREFIX + DRIVERS, Bindable.mapOf(String.class, String.class))
        .ifBound(all -> all.forEach((name, value) -> set(driver, name, value)));
    binder.bind(PREFIX + "password", String.class).ifBound(driver::setPassword);
    GuardedPool pool = new GuardedPool(new GuardedDataSource(enforcer, driver));
    binder.bind(PREFIX + "name", String.class).ifBound(pool::setPoolName);
    return pool;
  }

  private static void refuseUnused(Environment environment, Enforcer enforcer) {
    for (String name : ADDRESSES) {
      Settings.refuse(
          environment,
          PREFIX + name,
          any -> false,
          "remove it and give the servers in pmesh.postgres, or " + OWN_BEAN);
    }
    Settings.refuse(
        environment,
        PREFIX + "username",
        enforcer.credentials().identity().toString()::equals,
        "remove it, as the service logs in by its certificate");
    ONLY_VALUES.forEach(
        (name, only) ->
            Settings.refuse(
                environment, PREFIX + name, only::equalsIgnoreCase, "remove it, or " + OWN_BEAN));
  }

  private static void set(PGSimpleDataSource driver, String name, String value) {
    try {
      driver.setProperty(name, value);
    } catch (SQLException unknown) {
      throw new IllegalStateException(
          PREFIX + DRIVERS + "." + name + " is no setting of PostgreSQL's driver", unknown);
    }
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
              ? OperatorsFlyway.of(flyway, environment, enforcer::getObject)
              : bean;
        }
      };
    }
  }
}
