package dev.pmesh.trino.query;

import static com.google.common.collect.ImmutableSet.toImmutableSet;
import static java.util.Objects.requireNonNull;

import com.google.common.reflect.Reflection;
import dev.pmesh.enforcer.FlowException;
import io.trino.spi.classloader.ThreadContextClassLoader;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Changes some methods of one of Trino's wide interfaces, and leaves the others as they are. */
public final class Overlay {
  private Overlay() {}

  /**
   * Calls the methods that the class of {@code changes} declares there, and all others on {@code
   * stock}.
   */
  public static <T> T of(Class<T> type, T stock, T changes) {
    Set<Method> changed = CHANGED.get(changes.getClass());
    return Reflection.newProxy(
        type,
        (proxy, method, arguments) -> {
          try (var loader = new ThreadContextClassLoader(Overlay.class.getClassLoader())) {
            return method.invoke(changed.contains(method) ? changes : stock, arguments);
          } catch (InvocationTargetException e) {
            throw e.getCause() instanceof FlowException outcome
                ? Refusals.of(outcome)
                : requireNonNull(e.getCause());
          }
        });
  }

  private static final ClassValue<Set<Method>> CHANGED =
      new ClassValue<>() {
        @Override
        protected Set<Method> computeValue(Class<?> changes) {
          Set<List<Object>> declared =
              Stream.of(changes.getDeclaredMethods())
                  .map(Overlay::signature)
                  .collect(toImmutableSet());
          return Stream.of(changes.getInterfaces())
              .flatMap(type -> Stream.of(type.getMethods()))
              .filter(method -> declared.contains(signature(method)))
              .collect(toImmutableSet());
        }
      };

  private static List<Object> signature(Method method) {
    return List.of(method.getName(), List.of(method.getParameterTypes()));
  }
}
