package dev.pmesh.jdbc.internal.guard;

import com.google.common.base.Throwables;
import dev.pmesh.jdbc.internal.guard.plan.Planner;
import dev.pmesh.jdbc.internal.store.Forwarding;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.sql.SQLException;
import java.sql.SQLWarning;
import org.jspecify.annotations.Nullable;

/**
 * Stands in for one of the driver's objects. A facade names the calls that it passes on and refuses
 * all others, so a method that JDBC gains later is not a way round the guard.
 */
abstract class Facade extends Forwarding {

  abstract @Nullable Object call(Object proxy, Method method, Object[] arguments)
      throws SQLException;

  @Override
  public final @Nullable Object invoke(Object proxy, Method method, Object @Nullable [] given)
      throws SQLException {
    Object[] arguments = given == null ? NO_ARGUMENTS : given;
    return switch (method.getName()) {
      case "equals" -> proxy == arguments[0];
      case "hashCode" -> System.identityHashCode(proxy);
      case "toString" -> toString();
      case "isWrapperFor" -> ((Class<?>) arguments[0]).isInstance(proxy);
      case "unwrap" -> {
        if (!((Class<?>) arguments[0]).isInstance(proxy)) {
          throw unsupported("the driver's own " + ((Class<?>) arguments[0]).getSimpleName());
        }
        yield proxy;
      }
      case "enquoteLiteral", "enquoteNCharLiteral", "enquoteIdentifier", "isSimpleIdentifier" ->
          byDefault(proxy, method, arguments);
      case "getWarnings" -> warning();
      case "clearWarnings" -> {
        clearWarnings();
        yield null;
      }
      default -> call(proxy, method, arguments);
    };
  }

  /** For JDBC's own code, which asks no database. */
  private static Object byDefault(Object proxy, Method method, Object[] arguments)
      throws SQLException {
    try {
      return InvocationHandler.invokeDefault(proxy, method, arguments);
    } catch (Throwable e) {
      Throwables.throwIfInstanceOf(e, SQLException.class);
      Throwables.throwIfUnchecked(e);
      throw new SQLException(e);
    }
  }

  /** Only the guard's own: the server's notices can quote rows. */
  @Nullable SQLWarning warning() {
    return null;
  }

  void clearWarnings() throws SQLException {}

  static SQLException unsupported(String what) {
    return Planner.unsupported(what);
  }
}
