package dev.pmesh.weaver.tracing;

import com.google.common.collect.MapMaker;
import com.google.common.reflect.TypeToken;
import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.exits.Exits;
import dev.pmesh.policy.Label;
import dev.pmesh.weaver.marks.Mark;
import java.lang.reflect.Method;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The spans of requests and records that a tracer starts before anybody has read their labels. Such
 * a span quotes what has arrived, so it reaches its processors only once it has been given a label.
 */
public final class Arrivals {
  private static final Set<String> KINDS = Set.of("SERVER", "CONSUMER");
  private static final Map<Object, State> SPANS = new MapMaker().weakKeys().makeMap();

  /** For each class of spans, the {@code Span.current} of its copy of the API. */
  private static final Map<Class<?>, Method> CURRENT = new ConcurrentHashMap<>();

  private enum State {
    UNREAD,
    LABELLED,
    TURNED_AWAY
  }

  private Arrivals() {}

  /** Whether any tracer of this process starts such spans. */
  public static boolean areTraced() {
    return !CURRENT.isEmpty();
  }

  /**
   * What this thread is taking in has this label, or with null was denied before that was known.
   */
  public static void label(@Nullable Label label) {
    if (!areTraced()) {
      return;
    }
    for (Method current : CURRENT.values()) {
      Object span = call(current);
      if (label == null) {
        SPANS.replace(span, State.TURNED_AWAY);
      } else if (SPANS.containsKey(span)) {
        Mark.of(span).join(label);
        SPANS.replace(span, State.UNREAD, State.LABELLED);
      }
    }
  }

  static void started(Object span, String kind) {
    if (Exits.lastGate() != null && !Custody.peek().hasZone() && KINDS.contains(kind)) {
      CURRENT.computeIfAbsent(span.getClass(), Arrivals::currentOf);
      SPANS.put(span, State.UNREAD);
    }
  }

  static boolean isWithheld(Object span) {
    return areTraced() && SPANS.getOrDefault(span, State.LABELLED) != State.LABELLED;
  }

  /** OpenTelemetry's agent has the API under another package. */
  private static Method currentOf(Class<?> span) {
    try {
      return TypeToken.of(span).getTypes().rawTypes().stream()
          .filter(type -> type.getName().endsWith(".api.trace.Span"))
          .findFirst()
          .orElseThrow()
          .getMethod("current");
    } catch (NoSuchMethodException e) {
      throw new LinkageError("the agent does not know this version of " + span, e);
    }
  }

  private static Object call(Method current) {
    try {
      return current.invoke(null);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot ask for the current span", e);
    }
  }
}
