package dev.pmesh.weaver.tracing;

import com.google.common.collect.MapMaker;
import com.google.common.reflect.TypeToken;
import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Zone;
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
  private static final Map<Object, Arrival> SPANS = new MapMaker().weakKeys().makeMap();

  /** For each class of spans, the {@code Span.current} of its copy of the API. */
  private static final Map<Class<?>, Method> CURRENT = new ConcurrentHashMap<>();

  private static final class Arrival {
    /** A zone is here once, however many messages it takes in. */
    final Set<Object> sources = ConcurrentHashMap.newKeySet();

    volatile boolean denied;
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
    note(label);
  }

  /**
   * The same for a request that is served in this zone. Its span has the zone's last label, since a
   * route that is entered later may say what the request's own input holds.
   */
  public static void serveIn(@Nullable Zone zone) {
    note(zone);
  }

  private static void note(@Nullable Object source) {
    if (!areTraced()) {
      return;
    }
    for (Method current : CURRENT.values()) {
      Arrival arrival = SPANS.get(call(current));
      if (arrival == null) {
        continue;
      }
      if (source == null) {
        arrival.denied = true;
      } else {
        arrival.sources.add(source);
      }
    }
  }

  static void started(Object span, String kind) {
    if (Exits.lastGate() != null && !Custody.peek().hasZone() && KINDS.contains(kind)) {
      CURRENT.computeIfAbsent(span.getClass(), Arrivals::currentOf);
      SPANS.put(span, new Arrival());
    }
  }

  /** The span is about to end. Gives it its labels, and says whether it may. */
  static boolean mayEnd(Object span) {
    Arrival arrival = areTraced() ? SPANS.get(span) : null;
    if (arrival == null) {
      return true;
    }
    for (Object source : arrival.sources) {
      Mark.of(span).join(source instanceof Zone zone ? zone.label() : (Label) source);
    }
    return !arrival.denied && !arrival.sources.isEmpty();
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
