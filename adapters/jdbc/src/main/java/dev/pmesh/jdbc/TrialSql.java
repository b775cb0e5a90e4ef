package dev.pmesh.jdbc;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.reflect.TypeToken;
import dev.pmesh.enforcer.PerVersion;
import dev.pmesh.enforcer.Trial;
import dev.pmesh.enforcer.exits.Pass;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Qualifier;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.lang.reflect.Proxy;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import org.jspecify.annotations.Nullable;

/**
 * Watches the connections of an instance on trial. Each statement goes to the driver as it is, so
 * the database takes the instance for one of its unguarded clients, and stores no label of its.
 */
public final class TrialSql {
  private static final int MOST_CHARS_KEPT = 4 << 20;
  private static final String INSUFFICIENT_PRIVILEGE = "42501";

  /** Code casts to a driver's own interfaces, and Spring looks for those of its proxies. */
  private static final ClassValue<Class<?>[]> INTERFACES =
      new ClassValue<>() {
        @Override
        protected Class<?>[] computeValue(Class<?> plain) {
          return TypeToken.of(plain).getTypes().interfaces().rawTypes().stream()
              .filter(type -> Modifier.isPublic(type.getModifiers()) && !type.isSealed())
              .filter(type -> type.getModule().isExported(type.getPackageName()))
              .toArray(Class<?>[]::new);
        }
      };

  private final Trial trial;
  private final Qualifier database;
  private final PerVersion<Cache<String, NamedTables>, RuntimeException> statements =
      new PerVersion<>() {
        @Override
        protected Cache<String, NamedTables> lookUp(Policy policy) {
          return CacheBuilder.newBuilder()
              .maximumWeight(MOST_CHARS_KEPT)
              .<String, NamedTables>weigher((sql, tables) -> sql.length())
              .build();
        }
      };

  /** {@code database} is the name of its enrolment, which the policy may write before a table's. */
  public TrialSql(Trial trial, String database) {
    this.trial = trial;
    this.database = Qualifier.database(database);
  }

  /** The same connection, but that the trial hears of each statement that it runs. */
  public Connection watch(Connection plain) {
    return (Connection) new Watcher(plain, null, null).proxy();
  }

  private void ran(String sql) {
    Policy policy = trial.policy();
    statements
        .under(policy)
        .asMap()
        .computeIfAbsent(sql, text -> NamedTables.of(text, policy, database))
        .tell(trial);
  }

  /** Whether a closed table has turned away a read or a write that came past the guard. */
  private static boolean isForGuards(SQLException failure) {
    return INSUFFICIENT_PRIVILEGE.equals(failure.getSQLState())
        && String.valueOf(failure.getMessage()).contains(" guard");
  }

  /** Stands for a connection, or for a statement of one. */
  private final class Watcher implements InvocationHandler {
    private final Object plain;
    private final @Nullable Object connection;
    private final @Nullable String prepared;

    Watcher(Object plain, @Nullable Object connection, @Nullable String prepared) {
      this.plain = plain;
      this.connection = connection;
      this.prepared = prepared;
    }

    Object proxy() {
      Class<?> type = plain.getClass();
      return Proxy.newProxyInstance(type.getClassLoader(), INTERFACES.get(type), this);
    }

    @Override
    public @Nullable Object invoke(Object proxy, Method method, @Nullable Object @Nullable [] args)
        throws Throwable {
      String name = method.getName();
      if (name.equals("equals") && args != null) {
        return proxy == args[0];
      }
      if (name.equals("getConnection") && connection != null) {
        return connection;
      }
      String sql = args != null && args[0] instanceof String text ? text : null;
      if (name.startsWith("execute") || name.equals("addBatch")) {
        String run = sql == null ? prepared : sql;
        if (run != null) {
          ran(run);
        }
      }
      Object result;
      // The driver's socket is no exit of its own.
      try (Pass watched = Pass.withoutData()) {
        result = method.invoke(plain, args);
      } catch (InvocationTargetException e) {
        if (e.getCause() instanceof SQLException failure && isForGuards(failure)) {
          trial.shutOut();
        }
        throw e.getCause();
      }
      return connection == null && Statement.class.isAssignableFrom(method.getReturnType())
          ? new Watcher(result, proxy, sql).proxy()
          : result;
    }
  }
}
