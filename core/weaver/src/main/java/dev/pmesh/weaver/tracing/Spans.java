package dev.pmesh.weaver.tracing;

import static net.bytebuddy.matcher.ElementMatchers.isConstructor;
import static net.bytebuddy.matcher.ElementMatchers.isPublic;
import static net.bytebuddy.matcher.ElementMatchers.isStatic;
import static net.bytebuddy.matcher.ElementMatchers.nameMatches;
import static net.bytebuddy.matcher.ElementMatchers.named;
import static net.bytebuddy.matcher.ElementMatchers.not;

import com.google.auto.service.AutoService;
import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.exits.Exits;
import dev.pmesh.policy.Label;
import dev.pmesh.weaver.futures.Futures;
import dev.pmesh.weaver.marks.Mark;
import dev.pmesh.weaver.runtime.OpensScope;
import dev.pmesh.weaver.runtime.Weaver;
import dev.pmesh.weaver.runtime.Weaving;
import java.lang.invoke.MethodHandle;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import net.bytebuddy.asm.Advice;
import org.jspecify.annotations.Nullable;

/** Gives a span or log record the label of all who write to it, and exports it under that. */
@AutoService(Weaving.class)
public final class Spans implements Weaving {
  static final String ORIGIN = "a trace";
  private static final String SDK = "io.opentelemetry.sdk.";

  @Override
  public void declare(Weaver weaver) {
    var writes = nameMatches("(set|add|record|update)[A-Z].*").and(not(isStatic()));
    var reads =
        nameMatches("get(\\w*Attributes?|\\w*Name|Body\\w*|SeverityText)|toString").and(isPublic());
    for (String type : List.of("trace.SdkSpan", "logs.SdkReadWriteLogRecord")) {
      weaver.advise(SDK + type, isConstructor(), Make.class);
      weaver.advise(SDK + type, writes, Futures.Give.class);
      weaver.advise(SDK + type, nameMatches("to(Span|LogRecord)Data"), Export.class);
      weaver.adviseIfPresent(SDK + type, reads, Read.class);
    }
    weaver.adviseIfPresent(SDK + "logs.ExtendedSdkReadWriteLogRecord", writes, Futures.Give.class);
    weaver.adviseIfPresent(SDK + "logs.ExtendedSdkReadWriteLogRecord", reads, Read.class);
    for (String builder :
        List.of(
            "trace.SdkSpanBuilder",
            "logs.SdkLogRecordBuilder",
            "logs.ExtendedSdkLogRecordBuilder")) {
      weaver.adviseIfPresent(SDK + builder, isConstructor(), Make.class);
      weaver.adviseIfPresent(SDK + builder, writes, Futures.Give.class);
      weaver.adviseIfPresent(SDK + builder, nameMatches("startSpan|emit"), Build.class);
    }
    weaver.adviseIfPresent(
        SDK + "logs.ExtendedSdkReadWriteLogRecord", named("toLogRecordData"), Export.class);
    weaver.advise(SDK + "trace.SdkSpan", named("end"), End.class);
    weaver.advise(SDK + "trace.SdkSpan", isConstructor(), Start.class);
    weaver.advise(SDK + "trace.SdkSpan", named("endInternal"), Withhold.class);
    Map.of(
            "trace.export.%sSpanProcessor",
            "spanExporter", "logs.export.%sLogRecordProcessor", "logRecordExporter")
        .forEach(
            (processor, exporter) -> {
              weaver.intercept(
                  SDK + processor.formatted("Batch") + "$Worker",
                  named("exportCurrentBatch"),
                  exporter,
                  ByLabel.class);
              weaver.intercept(
                  SDK + processor.formatted("Simple"),
                  nameMatches("onEnd|onEmit"),
                  exporter,
                  ByLabel.class);
            });
    for (String protocol : List.of("Http", "Grpc")) {
      weaver.adviseIfPresent(
          "io.opentelemetry.exporter.sender.okhttp.internal.OkHttp" + protocol + "Sender",
          named("send"),
          Send.class);
    }
  }

  /** Stands in for a processor's exporter, so that a forbidden span holds up no other. */
  static final class ByLabel {
    static Object intercept(Object processor, Object self, MethodHandle field) throws Throwable {
      Object exporter = field.invoke(processor);
      Gate gate = Exits.lastGate();
      if (gate == null) {
        return exporter;
      }
      Class<?> type = field.type().returnType();
      return Proxy.newProxyInstance(
          type.getClassLoader(),
          new Class<?>[] {type},
          (proxy, method, arguments) -> {
            if (!method.getName().equals("export")) {
              return method.invoke(exporter, arguments);
            }
            List<Object> results = new ArrayList<>();
            for (Batch batch : Batch.split(gate, (Collection<?>) arguments[0])) {
              batch.export(gate, exporter, method).ifPresent(results::add);
            }
            return method
                .getReturnType()
                .getMethod("ofAll", Collection.class)
                .invoke(null, results);
          });
    }
  }

  static final class Send {
    @Advice.OnMethodEnter(inline = false)
    static void enter(
        @Advice.FieldValue("client") Object client, @Advice.FieldValue("url") Object url) {
      CollectorSockets.beforeSend(client, url);
    }
  }

  static final class Make {
    @Advice.OnMethodExit(inline = false)
    static void exit(@Advice.This Object span) {
      Mark.give(span);
    }
  }

  static final class Start {
    @Advice.OnMethodExit(inline = false)
    static void exit(@Advice.This Object span, @Advice.FieldValue("kind") Object kind) {
      Arrivals.started(span, kind.toString());
    }
  }

  static final class Withhold {
    @Advice.OnMethodEnter(inline = false, skipOn = Advice.OnNonDefaultValue.class)
    static boolean enter(@Advice.This Object span) {
      return !Arrivals.mayEnd(span);
    }
  }

  static final class Read {
    @Advice.OnMethodExit(inline = false)
    static void exit(@Advice.This Object span) {
      Mark.takeOnThread(span, ORIGIN);
    }
  }

  /** What is made, and the samplers and processors that see it, have the builder's label. */
  static final class Build extends OpensScope {
    @Advice.OnMethodEnter(inline = false)
    static @Nullable Object enter(@Advice.This Object builder) {
      Object scope = Mark.lacking(builder) == null ? null : End.enter();
      Mark.takeOnThread(builder, ORIGIN);
      return scope;
    }
  }

  static final class Export {
    @Advice.OnMethodExit(inline = false)
    static void exit(@Advice.This Object span, @Advice.Return Object data) {
      Mark.takeOnThread(span, ORIGIN);
      Mark mark = Mark.find(span);
      Mark.of(data).join(mark == null ? Label.PUBLIC : mark.settle());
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
