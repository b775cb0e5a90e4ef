package dev.pmesh.weaver.tracing;

import com.google.common.reflect.Reflection;
import com.google.common.reflect.TypeToken;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a collector gets of a span that it may not have: its place in the trace and its times, as a
 * log gets an event's level. Only what is listed here is passed on, so a field that a later version
 * of the SDK adds cannot leak.
 */
record WithheldSpan(Object span) implements InvocationHandler {
  private static final String NAME = "(withheld)";
  private static final Set<String> SHOWN =
      Set.of("getKind", "getStartEpochNanos", "getEndEpochNanos", "hasEnded", "getResource");

  /** Nothing for a log record. OpenTelemetry's agent has the SDK under another package. */
  static Optional<Object> of(Object item) {
    return TypeToken.of(item.getClass()).getTypes().interfaces().rawTypes().stream()
        .filter(type -> type.getName().endsWith(".sdk.trace.data.SpanData"))
        .findFirst()
        .map(type -> Reflection.newProxy(type, new WithheldSpan(item)));
  }

  @Override
  public Object invoke(Object proxy, Method method, @Nullable Object @Nullable [] arguments)
      throws Throwable {
    if (SHOWN.contains(method.getName())) {
      return method.invoke(span);
    }
    Class<?> type = method.getReturnType();
    return switch (method.getName()) {
      case "getSpanContext", "getParentSpanContext" -> withoutState(type, method.invoke(span));
      case "getName", "toString" -> NAME;
      case "getEvents", "getLinks" -> List.of();
      case "getTotalAttributeCount", "getTotalRecordedEvents", "getTotalRecordedLinks" -> 0;
      case "getStatus" -> type.getMethod("unset").invoke(null);
      case "getTraceId", "getSpanId", "getParentSpanId" ->
          InvocationHandler.invokeDefault(proxy, method);
      case "hashCode" -> System.identityHashCode(proxy);
      case "equals" -> arguments != null && proxy == arguments[0];
      default -> type.getMethod("empty").invoke(null);
    };
  }

  /** A trace's state is text that code may have set. */
  private static Object withoutState(Class<?> type, Object context)
      throws ReflectiveOperationException {
    Class<?> flags = type.getMethod("getTraceFlags").getReturnType();
    Class<?> state = type.getMethod("getTraceState").getReturnType();
    return type.getMethod("create", String.class, String.class, flags, state)
        .invoke(
            null,
            type.getMethod("getTraceId").invoke(context),
            type.getMethod("getSpanId").invoke(context),
            type.getMethod("getTraceFlags").invoke(context),
            state.getMethod("getDefault").invoke(null));
  }
}
