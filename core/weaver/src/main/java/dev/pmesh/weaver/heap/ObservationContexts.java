package dev.pmesh.weaver.heap;

import static net.bytebuddy.matcher.ElementMatchers.isPublic;
import static net.bytebuddy.matcher.ElementMatchers.nameMatches;
import static net.bytebuddy.matcher.ElementMatchers.named;

import com.google.auto.service.AutoService;
import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Sealed;
import dev.pmesh.policy.Label;
import dev.pmesh.weaver.authors.Callers;
import dev.pmesh.weaver.authors.Treatment;
import dev.pmesh.weaver.runtime.Members;
import dev.pmesh.weaver.runtime.OpensScope;
import dev.pmesh.weaver.runtime.Weaver;
import dev.pmesh.weaver.runtime.Weaving;
import net.bytebuddy.asm.Advice;
import org.jspecify.annotations.Nullable;

/**
 * The context of one of Micrometer's observations is one place for woven code. Frameworks keep
 * their own state there too, and look in a parent's for its span, which must raise no request.
 */
@AutoService(Weaving.class)
public final class ObservationContexts implements Weaving {
  private static final String PACKAGE = "io.micrometer.observation.";
  private static final String CONTEXT = PACKAGE + "Observation$Context";
  private static final String OBSERVATION = PACKAGE + "SimpleObservation";
  private static final Members ITS_CONTEXT = new Members("context");

  private static final Site SITE =
      new Site(new Site.Position(CONTEXT, "put", 0), "an observation's context", CONTEXT);

  @Override
  public void declare(Weaver weaver) {
    var writes = nameMatches("put|(add|remove)\\w+KeyValues?|set(ContextualName|Error)");
    weaver.advise(CONTEXT, writes, Write.class);
    weaver.advise(CONTEXT, named("computeIfAbsent"), Compute.class);
    weaver.advise(CONTEXT, named("setName"), Name.class);
    var reads = "get(|Required|OrDefault|\\w*Name|Error)|containsKey|remove|computeIfAbsent";
    weaver.advise(CONTEXT, nameMatches(reads), Read.class);
    weaver.advise(CONTEXT, nameMatches("get\\w+KeyValues?|toString").and(isPublic()), Show.class);
    weaver.advise(OBSERVATION, nameMatches("start|stop|notifyOn\\w+"), Handle.class);
  }

  private static void write(Object context) {
    DirectCall call = DirectCall.current();
    if (call != null && isOf(context, call.receiver())) {
      if (!Label.PUBLIC.covers(call.label())) {
        Stamps.write(context, SITE);
      }
    } else if (Actor.labelOfWrites() != null
        // No call to a woven subclass is announced.
        && Treatment.of(context.getClass().getName()) == Treatment.WOVEN
        && Callers.isWovenCodeBehind(CONTEXT)) {
      Stamps.write(context, SITE);
    }
  }

  private static boolean isOf(Object context, Object receiver) {
    return receiver == context
        || (receiver.getClass().getName().equals(OBSERVATION)
            && ITS_CONTEXT.of(receiver) == context);
  }

  /** Spares the look at the stack where an observation is used by its own request. */
  private static boolean isCovered(@Nullable Stamp stamp) {
    return stamp == null || (Custody.covers(stamp.label()) && isCovered(stamp.next()));
  }

  static final class Write {
    @Advice.OnMethodEnter(inline = false)
    static void enter(
        @Advice.This Object context, @Advice.AllArguments @Nullable Object[] arguments) {
      if (!(arguments[arguments.length - 1] instanceof Sealed)) {
        write(context);
      }
    }
  }

  /** The function may read more. */
  static final class Compute {
    @Advice.OnMethodEnter(inline = false)
    static void enter(@Advice.This Object context) {
      write(context);
    }

    @Advice.OnMethodExit(inline = false)
    static void exit(@Advice.This Object context) {
      write(context);
    }
  }

  /** A static method makes the observation and names it, and no such call is announced. */
  static final class Name {
    @Advice.OnMethodEnter(inline = false)
    static void enter(@Advice.This Object context) {
      if (Actor.labelOfWrites() != null && Callers.isWovenCodeBehind(PACKAGE)) {
        Stamps.write(context, SITE);
      }
    }
  }

  static final class Read {
    @Advice.OnMethodExit(inline = false)
    static void exit(@Advice.This Object context) {
      Stamp stamp = Stamps.inTheTable(context);
      if (isCovered(stamp) || Callers.isWovenCodeBehind(CONTEXT)) {
        Actor.take(stamp);
      }
    }
  }

  /** A handler copies these into spans and logs, so they raise whoever runs it. */
  static final class Show {
    @Advice.OnMethodExit(inline = false)
    static void exit(@Advice.This Object context) {
      Actor.pass(Stamps.inTheTable(context));
    }
  }

  /** A server may end a request's observation after its zone, on a thread that serves others. */
  static final class Handle extends OpensScope {
    @Advice.OnMethodEnter(inline = false)
    static @Nullable Object enter(@Advice.FieldValue("context") Object context) {
      return Custody.peekZone() != null || Stamps.inTheTable(context) == null
          ? null
          : Custody.peek().resume(Custody.Tenure.CALLBACK);
    }
  }
}
