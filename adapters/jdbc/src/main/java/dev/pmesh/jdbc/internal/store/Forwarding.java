package dev.pmesh.jdbc.internal.store;

import com.google.common.base.Throwables;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/** Stands in for one of the driver's objects. */
public abstract class Forwarding implements InvocationHandler {
  private static final ClassLoader LOADER = Forwarding.class.getClassLoader();
  protected static final Object[] NO_ARGUMENTS = {};

  public final <T> T as(Class<T> type) {
    return type.cast(Proxy.newProxyInstance(LOADER, new Class<?>[] {type}, this));
  }

  @CanIgnoreReturnValue
  public static @Nullable Object forward(Object target, Method method, Object... arguments)
      throws SQLException {
    try {
      return method.invoke(target, arguments);
    } catch (InvocationTargetException e) {
      Throwables.throwIfInstanceOf(e.getTargetException(), SQLException.class);
      Throwables.throwIfUnchecked(e.getTargetException());
      throw new SQLException(e.getTargetException());
    } catch (IllegalAccessException e) {
      throw new LinkageError("JDBC's methods are public", e);
    }
  }
}
