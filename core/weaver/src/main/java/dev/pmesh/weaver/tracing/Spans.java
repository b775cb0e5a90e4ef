package dev.pmesh.weaver.tracing;

import static net.bytebuddy.matcher.ElementMatchers.isConstructor;
import static net.bytebuddy.matcher.ElementMatchers.isStatic;
import static net.bytebuddy.matcher.ElementMatchers.nameMatches;
import static net.bytebuddy.matcher.ElementMatchers.named;
import static net.bytebuddy.matcher.ElementMatchers.not;

import com.google.auto.service.AutoService;
import dev.pmesh.enforcer.Custody;
import dev.pmesh.weaver.futures.Futures;
import dev.pmesh.weaver.marks.Mark;
import dev.pmesh.weaver.runtime.OpensScope;
import dev.pmesh.weaver.runtime.Weaver;
import dev.pmesh.weaver.runtime.Weaving;
import java.util.List;
import net.bytebuddy.asm.Advice;
import org.jspecify.annotations.Nullable;

/** Gives a span or log record the label of all who write to it, for the thread that exports it. */
@AutoService(Weaving.class)
public final class Spans implements Weaving {
  private static final String SDK = "io.opentelemetry.sdk.";

  @Override
  public void declare(Weaver weaver) {
    var writes = nameMatches("(set|add|record|update)[A-Z].*").and(not(isStatic()));
    for (String type : List.of("trace.SdkSpan", "logs.SdkReadWriteLogRecord")) {
      weaver.advise(SDK + type, isConstructor(), Make.class);
      weaver.advise(SDK + type, writes, Futures.Give.class);
      weaver.advise(SDK + type, nameMatches("to(Span|LogRecord)Data"), Export.class);
    }
    weaver.adviseIfPresent(
        SDK + "logs.ExtendedSdkReadWriteLogRecord", named("toLogRecordData"), Export.class);
    weaver.advise(SDK + "trace.SdkSpan", named("end"), End.class);
  }

  static final class Make {
    @Advice.OnMethodExit(inline = false)
    static void exit(@Advice.This Object span) {
      Mark.give(span);
    }
  }

  static final class Export {
    @Advice.OnMethodExit(inline = false)
    static void exit(@Advice.This Object span) {
      Mark.takeOnThread(span, "a trace");
    }
  }

  /**
   * A server may end and export a request's span after its zone, on a thread that serves others.
   */
  static final class End extends OpensScope {
    @Advice.OnMethodEnter(inline = false)
    static @Nullable Object enter() {
      Custody custody = Custody.peek();
      return custody.hasZone() ? null : custody.resume(Custody.Tenure.CALLBACK);
    }
  }
}
