package dev.pmesh.weaver.heap;

import static net.bytebuddy.matcher.ElementMatchers.named;
import static net.bytebuddy.matcher.ElementMatchers.namedOneOf;

import com.google.auto.service.AutoService;
import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Sealed;
import dev.pmesh.weaver.authors.Callers;
import dev.pmesh.weaver.runtime.Weaver;
import dev.pmesh.weaver.runtime.Weaving;
import java.util.List;
import java.util.regex.Pattern;
import net.bytebuddy.asm.Advice;
import net.bytebuddy.description.method.MethodDescription;
import net.bytebuddy.matcher.ElementMatcher;
import org.jspecify.annotations.Nullable;

/**
 * Tracers' contexts and baggage. They stay on a thread whose scope was not closed, and pass from a
 * sub-zone to its request. Each change makes a copy, which is stamped and keeps the stamps of the
 * one before it. So to go back to an earlier context leaves no label.
 */
@AutoService(Weaving.class)
public final class Contexts implements Weaving {
  private static final String OTEL = "io.opentelemetry.context.ArrayBasedContext";
  private static final String BRAVE = "brave.internal.extra.MapExtra";
  private static final String TRACE = "io.opentelemetry.api.trace.";

  private static final Pattern TRACERS =
      Pattern.compile("(io\\.opentelemetry|io\\.micrometer|brave)\\..*");

  private static final Site SITE =
      new Site(new Site.Position(OTEL, "with", 0), "a trace's context or baggage", OTEL);

  /**
   * Spans have advice of their own, and the rest of a tracer's state is no request's data. Its
   * agent keeps gRPC's context there, which each look for the zone reads.
   */
  private static final ClassValue<Boolean> IS_DATA =
      new ClassValue<>() {
        private final Pattern ofATracer =
            Pattern.compile(
                "io\\.(opentelemetry|micrometer|grpc)\\.(?!.*([bB]aggage|Attributes$)).*");

        @Override
        protected Boolean computeValue(Class<?> type) {
          return type != Sealed.class && !ofATracer.matcher(type.getName()).matches();
        }
      };

  @Override
  public void declare(Weaver weaver) {
    weaver.advise(OTEL, named("with"), With.class);
    weaver.advise(OTEL, namedOneOf("get", "toString"), Get.class);
    String ofItsAgent = "shaded." + OTEL;
    weaver.adviseRelocated(ofItsAgent, named("with"), With.class);
    weaver.adviseRelocated(ofItsAgent, namedOneOf("get", "toString"), Get.class);

    declareTraceState(weaver::advise, TRACE);
    declareTraceState(weaver::adviseRelocated, "shaded." + TRACE);

    weaver.advise(BRAVE, namedOneOf("put", "mergeStateKeepingOursOnConflict"), Change.class);
    weaver.advise(BRAVE, named("state"), State.class);
    weaver.adviseIfPresent("brave.internal.baggage.BaggageFields", named("state"), State.class);
  }

  private interface Adviser {
    void advise(String className, ElementMatcher<MethodDescription> methods, Class<?> advice);
  }

  private static void declareTraceState(Adviser adviser, String trace) {
    String builder = trace + "ArrayBasedTraceStateBuilder";
    adviser.advise(builder, namedOneOf("put", "remove"), Write.class);
    adviser.advise(builder, named("build"), Read.class);
    adviser.advise(trace + "ArrayBasedTraceState", named("create"), MakeTraceState.class);
    adviser.advise(
        trace + "AutoValue_ArrayBasedTraceState", namedOneOf("getEntries", "toString"), Read.class);
  }

  /** A thread in no zone keeps the label only if the application has asked, and not a server. */
  private static void read(Object context) {
    Stamp stamp = Stamps.inTheTable(context);
    if (stamp != null
        && Custody.peekZone() == null
        && Callers.isApplicationItselfBehind(TRACERS.asMatchPredicate())) {
      Actor.take(stamp);
    } else {
      Actor.pass(stamp);
    }
  }

  static final class With {
    @Advice.OnMethodExit(inline = false)
    static void exit(
        @Advice.This Object before,
        @Advice.Argument(1) @Nullable Object value,
        @Advice.Return Object after) {
      if (after == before) {
        return;
      }
      for (Stamp each = Stamps.inTheTable(before); each != null; each = each.next()) {
        Cells.of(after).write(each.site(), each.label(), each.request());
      }
      if (value != null && IS_DATA.get(value.getClass())) {
        Stamps.write(after, SITE);
      }
    }
  }

  static final class Get {
    @Advice.OnMethodExit(inline = false)
    static void exit(@Advice.This Object context, @Advice.Return @Nullable Object value) {
      if (value != null && IS_DATA.get(value.getClass())) {
        read(context);
      }
    }
  }

  static final class Write {
    @Advice.OnMethodEnter(inline = false)
    static void enter(@Advice.This Object builder) {
      Stamps.write(builder, SITE);
    }
  }

  static final class Read {
    @Advice.OnMethodEnter(inline = false)
    static void enter(@Advice.This Object state) {
      read(state);
    }
  }

  /** The empty one is shared by all spans, whichever request first needs it. */
  static final class MakeTraceState {
    @Advice.OnMethodExit(inline = false)
    static void exit(@Advice.Argument(0) List<?> entries, @Advice.Return Object state) {
      if (!entries.isEmpty()) {
        Stamps.write(state, SITE);
      }
    }
  }

  /** It has read the old state, so its label covers that too. */
  static final class Change {
    @Advice.OnMethodEnter(inline = false)
    static Object enter(@Advice.This Object fields, @Advice.FieldValue("state") Object state) {
      // Other threads can see the new state before it has its stamp.
      Stamps.write(fields, SITE);
      return state;
    }

    @Advice.OnMethodExit(inline = false)
    static void exit(@Advice.FieldValue("state") Object state, @Advice.Enter Object before) {
      if (state != before) {
        Stamps.write(state, SITE);
      }
    }
  }

  /** A span's child starts with its parent's array. */
  static final class State {
    @Advice.OnMethodExit(inline = false)
    static void exit(@Advice.This Object fields, @Advice.Return Object[] state) {
      read(fields);
      read(state);
    }
  }
}
