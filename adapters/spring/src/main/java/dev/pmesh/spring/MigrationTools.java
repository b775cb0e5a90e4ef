package dev.pmesh.spring;

import dev.pmesh.enforcer.Enforcer;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.springframework.beans.DirectFieldAccessor;
import org.springframework.beans.PropertyAccessorFactory;
import org.springframework.beans.factory.DisposableBean;
import org.springframework.beans.factory.config.BeanPostProcessor;
import org.springframework.core.env.Environment;

/**
 * Has Flyway, Liquibase and Boot's SQL scripts run as {@link Migrations} of the guarded database.
 */
final class MigrationTools implements BeanPostProcessor, DisposableBean {
  private static final String FLYWAY = "spring.flyway.";
  private static final String LIQUIBASE = "spring.liquibase.";

  private final Environment environment;
  private final Logins logins;
  private final Supplier<Enforcer> enforcer;

  /** By the name of a bean that migrates while it is initialized. */
  private final Map<String, Migrations> running = new ConcurrentHashMap<>();

  MigrationTools(Environment environment, Supplier<Enforcer> enforcer) {
    this.environment = environment;
    this.logins = new Logins(environment);
    this.enforcer = enforcer;
  }

  @Override
  public Object postProcessBeforeInitialization(Object bean, String name) {
    if (is(bean, "liquibase.integration.spring.SpringLiquibase")
        && Boolean.TRUE.equals(property(bean, "shouldRun"))
        && (property(bean, "dataSource") instanceof GuardedPool || logins.hasOwn(LIQUIBASE))) {
      for (String table : new String[] {"database-change-log", "database-change-log-lock"}) {
        Settings.refuse(
            environment,
            LIQUIBASE + table + "-table",
            table.replace("-", "")::equalsIgnoreCase,
            "give that table its default name, which enrolment leaves alone");
      }
      OperatorsLiquibase.prepare(bean, start(name, LIQUIBASE, "enabled=false"));
    } else if (poolOfScripts(bean) instanceof GuardedPool pool) {
      // It asks for a connection only if it has scripts to run.
      pool.lend(
          () -> {
            if (!running.containsKey(name)) {
              start(name, "spring.sql.init.", "mode=never").begin("scripts");
            }
            return Objects.requireNonNull(running.get(name)).sessions;
          });
    }
    return bean;
  }

  @Override
  public Object postProcessAfterInitialization(Object bean, String name) {
    if (poolOfScripts(bean) instanceof GuardedPool pool) {
      pool.stopLending();
    }
    Migrations done = running.remove(name);
    if (done != null) {
      done.enrol();
    }
    return is(bean, "org.flywaydb.core.Flyway")
            && (PropertyAccessorFactory.forBeanPropertyAccess(bean)
                        .getPropertyValue("configuration.dataSource")
                    instanceof GuardedPool
                || logins.hasOwn(FLYWAY))
        ? OperatorsFlyway.of(bean, migrations(FLYWAY, "enabled=false"))
        : bean;
  }

  /** After a start that failed. */
  @Override
  public void destroy() {
    running.values().forEach(Migrations::end);
  }

  private Migrations start(String bean, String tool, String off) {
    return running.computeIfAbsent(bean, name -> migrations(tool, off));
  }

  private Migrations migrations(String tool, String off) {
    return new Migrations(logins.ofOperator(tool, off), environment, enforcer.get());
  }

  private static @Nullable Object poolOfScripts(Object bean) {
    return is(bean, "org.springframework.boot.jdbc.init.DataSourceScriptDatabaseInitializer")
            && String.valueOf(property(bean, "settings.mode")).equals("ALWAYS")
        ? property(bean, "dataSource")
        : null;
  }

  /** By name, as an application has only some of these libraries. */
  private static boolean is(Object bean, String type) {
    return Stream.<Class<?>>iterate(bean.getClass(), Objects::nonNull, Class::getSuperclass)
        .anyMatch(each -> each.getName().equals(type));
  }

  private static @Nullable Object property(Object bean, String name) {
    return new DirectFieldAccessor(bean).getPropertyValue(name);
  }
}
