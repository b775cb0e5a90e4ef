package dev.pmesh.spring;

import com.zaxxer.hikari.HikariDataSource;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.jdbc.GuardedDataSource;
import java.util.List;
import java.util.Map;
import javax.sql.DataSource;
import org.postgresql.ds.PGSimpleDataSource;
import org.springframework.beans.factory.ObjectProvider;
import org.springframework.boot.autoconfigure.AutoConfiguration;
import org.springframework.boot.autoconfigure.condition.ConditionalOnClass;
import org.springframework.boot.autoconfigure.condition.ConditionalOnMissingBean;
import org.springframework.boot.context.properties.ConfigurationProperties;
import org.springframework.boot.context.properties.bind.Binder;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Conditional;
import org.springframework.core.env.Environment;

/** Makes the application's data source a pool over the guard, and lets its migrations run. */
@AutoConfiguration(
    beforeName = {
      "org.springframework.boot.autoconfigure.jdbc.DataSourceAutoConfiguration",
      "org.springframework.boot.jdbc.autoconfigure.DataSourceAutoConfiguration"
    })
@ConditionalOnClass(name = "org.springframework.jdbc.core.JdbcTemplate")
@ConditionalOnMissingBean(DataSource.class)
@Conditional(Guarded.class)
public final class DatabaseGuards {
  private static final String OWN_BEAN = "declare a DataSource bean over a GuardedDataSource";
  private static final List<String> ADDRESSES =
      List.of(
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
    Logins logins = new Logins(environment);
    PGSimpleDataSource driver = logins.ofService(enforcer.credentials());
    GuardedPool pool = new GuardedPool(new GuardedDataSource(enforcer, driver));
    // The pool does not use it, but Boot makes other data sources from it.
    logins.byUrl().ifPresent(source -> pool.setJdbcUrl(source.getUrl()));
    Binder.get(environment).bind(Logins.PREFIX + "name", String.class).ifBound(pool::setPoolName);
    return pool;
  }

  @Bean
  static MigrationTools pmeshMigrationTools(
      ObjectProvider<Enforcer> enforcer, Environment environment) {
    return new MigrationTools(environment, enforcer::getObject);
  }

  private static void refuseUnused(Environment environment, Enforcer enforcer) {
    for (String name : ADDRESSES) {
      Settings.refuse(
          environment,
          Logins.PREFIX + name,
          any -> false,
          "remove it and give the servers in spring.datasource.url or pmesh.postgres, or "
              + OWN_BEAN);
    }
    Settings.refuse(
        environment,
        Logins.PREFIX + "username",
        name ->
            new Logins(environment).byUrl().isPresent()
                || name.equals(enforcer.credentials().identity().toString()),
        "set spring.datasource.url too, or remove it and log in by the service's certificate");
    ONLY_VALUES.forEach(
        (name, only) ->
            Settings.refuse(
                environment,
                Logins.PREFIX + name,
                only::equalsIgnoreCase,
                "remove it, or " + OWN_BEAN));
  }
}
