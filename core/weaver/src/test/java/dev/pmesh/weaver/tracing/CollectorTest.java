package dev.pmesh.weaver.tracing;

import static dev.pmesh.testkit.contract.GuardedProcess.STATELESS;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import com.sun.net.httpserver.HttpServer;
import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.expected.ExpectedFailure;
import dev.pmesh.policy.Label;
import dev.pmesh.testkit.contract.GuardedProcess;
import io.opentelemetry.api.common.Attributes;
import io.opentelemetry.api.trace.Span;
import io.opentelemetry.api.trace.SpanContext;
import io.opentelemetry.api.trace.SpanKind;
import io.opentelemetry.api.trace.StatusCode;
import io.opentelemetry.api.trace.TraceFlags;
import io.opentelemetry.api.trace.TraceState;
import io.opentelemetry.context.Context;
import io.opentelemetry.exporter.otlp.http.metrics.OtlpHttpMetricExporter;
import io.opentelemetry.exporter.otlp.http.trace.OtlpHttpSpanExporter;
import io.opentelemetry.sdk.resources.Resource;
import io.opentelemetry.sdk.trace.ReadableSpan;
import io.opentelemetry.sdk.trace.SdkTracerProvider;
import io.opentelemetry.sdk.trace.data.DelegatingSpanData;
import io.opentelemetry.sdk.trace.export.BatchSpanProcessor;
import java.io.BufferedReader;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CollectorTest {
  @AutoClose("destroy")
  private Process collector;

  @AutoClose private GuardedProcess app;
  private BufferedReader arrived;
  private String address;

  /** Prints its port, and then the name of each span. */
  static final class Collector {
    public static void main(String[] none) throws IOException {
      var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
      server.createContext(
          "/",
          call -> {
            String body = new String(call.getRequestBody().readAllBytes(), ISO_8859_1);
            Pattern.compile("<<(\\w+)>>")
                .matcher(body)
                .results()
                .forEach(name -> System.out.println(name.group(1)));
            call.sendResponseHeaders(200, -1);
          });
      server.start();
      System.out.println(server.getAddress().getPort());
    }
  }

  @BeforeEach
  void start() throws Exception {
    collector = GuardedProcess.jvm(Collector.class).start();
    arrived = collector.inputReader(ISO_8859_1);
    address = "127.0.0.1:" + arrived.readLine();
    app = new GuardedProcess("net:" + address, "ads" + STATELESS);
  }

  @Test
  void aCollectorGetsAllSpansButTheForbiddenOnes() {
    var batches = BatchSpanProcessor.builder(exporter()).setScheduleDelay(Duration.ofMillis(100));
    try (var tracing = SdkTracerProvider.builder().addSpanProcessor(batches.build()).build()) {
      assertThat(exported(tracing)).containsExactlyInAnyOrder("nearby", "home");
      assertThat(app.mesh.audit()).isNotEmpty();

      app.mesh.apply(
          GuardedProcess.policy("net:" + address, "ads" + STATELESS)
              .replace("allow: [matchmaking, ads]", "allow: [matchmaking]"));
      assertThat(exported(tracing)).containsExactly("home");
    }
  }

  @Test
  void aForbiddenSpanKeepsItsPlaceInTheTraceAndNothingElse() {
    var service = Resource.builder().put("service.name", "<<profiles>>").build();
    var batches = BatchSpanProcessor.builder(exporter()).setScheduleDelay(Duration.ofDays(1));
    try (var tracing =
        SdkTracerProvider.builder()
            .setResource(service)
            .addSpanProcessor(batches.build())
            .build()) {
      try (Scope task = Custody.NONE.resume(Custody.Tenure.CALLBACK);
          Scope request = app.enforcer.enter("faith")) {
        TraceState state = TraceState.builder().put("faith", "<<state>>").build();
        SpanContext parent =
            SpanContext.create("1".repeat(32), hex("<<from>>"), TraceFlags.getSampled(), state);
        Attributes some = Attributes.builder().put("<<key>>", "<<value>>").build();
        tracing
            .get("<<scope>>")
            .spanBuilder("<<name>>")
            .setParent(Context.root().with(Span.wrap(parent)))
            .addLink(parent, some)
            .startSpan()
            .setAllAttributes(some)
            .addEvent("<<event>>")
            .setStatus(StatusCode.ERROR, "<<status>>")
            .end();
      }
      tracing.shutdown().join(1, TimeUnit.MINUTES);
    }
    collector.toHandle().destroy();
    assertThat(arrived.lines()).containsExactly("profiles", "from");
  }

  private static String hex(String text) {
    return HexFormat.of().formatHex(text.getBytes(ISO_8859_1));
  }

  @Test
  void aSpanThatStartsBeforeItsRequestsLabelIsRead() {
    Map<String, Runnable> arrivals =
        Map.of(
            "unread", () -> {},
            "secret", () -> Arrivals.label(app.mesh.label("religion")),
            "open", () -> Arrivals.label(Label.PUBLIC),
            "faith", () -> app.enforcer.enter("faith").close(),
            "nearby", () -> app.enforcer.enter("nearby").close(),
            "later",
                () -> {
                  Zone admitted = app.enforcer.gate().open(Label.PUBLIC, "a caller", null);
                  Arrivals.serveIn(admitted);
                  try (Scope filter = admitted.bind()) {
                    app.enforcer.enter("faith").close();
                  }
                },
            "denied",
                () -> {
                  app.enforcer.enter("home").close();
                  Arrivals.label(null);
                  app.enforcer.enter("home").close();
                });
    var batches =
        BatchSpanProcessor.builder(exporter())
            .setScheduleDelay(Duration.ofDays(1))
            .setExporterTimeout(Duration.ofMinutes(1));
    try (var tracing = SdkTracerProvider.builder().addSpanProcessor(batches.build()).build()) {
      for (SpanKind kind : List.of(SpanKind.SERVER, SpanKind.CONSUMER)) {
        arrivals.forEach(
            (name, admit) -> {
              try (Scope task = Custody.NONE.resume(Custody.Tenure.CALLBACK)) {
                var builder = tracing.get("server").spanBuilder("<<" + name + ">>");
                Span span = builder.setSpanKind(kind).startSpan();
                try (var current = span.makeCurrent()) {
                  admit.run();
                }
                span.end();
              }
            });
      }
      tracing.shutdown().join(1, TimeUnit.MINUTES);
    }
    collector.toHandle().destroy();
    assertThat(arrived.lines()).containsExactlyInAnyOrder("open", "nearby", "open", "nearby");
  }

  @Test
  void aServerSpanThatIsMadeCurrentOnlyInsideItsZone() {
    var batches = BatchSpanProcessor.builder(exporter()).setScheduleDelay(Duration.ofDays(1));
    try (var tracing = SdkTracerProvider.builder().addSpanProcessor(batches.build()).build()) {
      Span span =
          tracing.get("server").spanBuilder("<<home>>").setSpanKind(SpanKind.SERVER).startSpan();
      try (Scope request = app.enforcer.enter("home");
          var current = span.makeCurrent()) {
        assertThat(span.isRecording()).isTrue();
      }
      span.end();
      tracing.shutdown().join(1, TimeUnit.MINUTES);
    }
    collector.toHandle().destroy();
    List<String> names = arrived.lines().toList();
    ExpectedFailure.of("hand-made-span-dropped", () -> assertThat(names).contains("home"));
  }

  @Test
  void aWrappedSpanHasAllThatTheProcessHasHeld() {
    try (var tracing = SdkTracerProvider.builder().build();
        var batches =
            BatchSpanProcessor.builder(exporter())
                .setScheduleDelay(Duration.ofMillis(100))
                .build()) {
      for (String route : List.of("nearby", "faith")) {
        try (Scope task = Custody.NONE.resume(Custody.Tenure.CALLBACK);
            Scope request = app.enforcer.enter(route)) {
          batches.onEnd(wrapped(span(tracing, route)));
        }
        // Two rounds, as the batches of one may arrive in any order.
        List<String> names = new ArrayList<>();
        for (int round = 0; round < 2; round++) {
          try (Scope request = app.enforcer.enter("home")) {
            batches.onEnd(span(tracing, "end"));
          }
          arrived.lines().takeWhile(name -> !name.equals("end")).forEach(names::add);
        }
        assertThat(names).isEqualTo(route.equals("faith") ? List.of() : List.of(route));
      }
    }
  }

  @Test
  void aPublicSpanThatIsWrappedOnceTheProcessHasHeldData() throws Exception {
    app.withFaith(() -> {});
    List<String> names = new ArrayList<>();
    try (var tracing = SdkTracerProvider.builder().build();
        var batches =
            BatchSpanProcessor.builder(exporter())
                .setScheduleDelay(Duration.ofMillis(100))
                .build()) {
      app.inPublic(() -> batches.onEnd(wrapped(span(tracing, "home"))));
      for (int round = 0; round < 2; round++) {
        app.inPublic(() -> batches.onEnd(span(tracing, "end")));
        arrived.lines().takeWhile(name -> !name.equals("end")).forEach(names::add);
      }
    }
    ExpectedFailure.of("wrapped-spans-withheld", () -> assertThat(names).contains("home"));
  }

  @Test
  void anExportOfMetricsOnceTheProcessHasHeldData() throws Exception {
    List<Boolean> sent = new ArrayList<>();
    for (int round = 0; round < 2; round++) {
      try (var metrics =
          OtlpHttpMetricExporter.builder()
              .setEndpoint("http://" + address)
              .setTimeout(Duration.ofMinutes(1))
              .setRetryPolicy(null)
              .build()) {
        app.inPublic(
            () -> sent.add(metrics.export(List.of()).join(1, TimeUnit.MINUTES).isSuccess()));
      }
      app.withFaith(() -> {});
    }
    assertThat(sent.get(0)).isTrue();
    ExpectedFailure.of("other-exporters-stop", () -> assertThat(sent.get(1)).isTrue());
  }

  @Test
  void aWithdrawalWithholdsOnlyThatMembersSpans() {
    app.mesh.apply(
        GuardedProcess.policy("net:" + address, "ads" + STATELESS) + "consent: {ads: opt_out}\n");
    var batches =
        BatchSpanProcessor.builder(exporter())
            .setScheduleDelay(Duration.ofDays(1))
            .setExporterTimeout(Duration.ofMinutes(1));
    try (var tracing = SdkTracerProvider.builder().addSpanProcessor(batches.build()).build()) {
      for (int member = 1; member <= 3; member++) {
        try (Scope task = Custody.NONE.resume(Custody.Tenure.CALLBACK);
            Scope request = app.enforcer.enter("nearby", app.enforcer.consent().of(member))) {
          tracing.get("server").spanBuilder("<<" + member + ">>").startSpan().end();
        }
      }
      app.mesh.withdraw(2, "ads");
      tracing.shutdown().join(1, TimeUnit.MINUTES);
    }
    collector.toHandle().destroy();
    assertThat(arrived.lines()).containsExactlyInAnyOrder("1", "3");
  }

  private OtlpHttpSpanExporter exporter() {
    return OtlpHttpSpanExporter.builder()
        .setEndpoint("http://" + address)
        .setTimeout(Duration.ofMinutes(1))
        .build();
  }

  private static ReadableSpan span(SdkTracerProvider tracing, String name) {
    return (ReadableSpan) tracing.get("server").spanBuilder("<<" + name + ">>").startSpan();
  }

  private static ReadableSpan wrapped(ReadableSpan span) {
    return Reflection.newProxy(
        ReadableSpan.class,
        (proxy, method, arguments) ->
            method.getName().equals("toSpanData")
                ? new DelegatingSpanData(span.toSpanData()) {}
                : method.invoke(span, arguments));
  }

  /** Traces a request of each route, and gives the spans that arrive. */
  private List<String> exported(SdkTracerProvider tracing) {
    for (String route : List.of("faith", "nearby", "home")) {
      try (Scope task = Custody.NONE.resume(Custody.Tenure.CALLBACK);
          Scope request = app.enforcer.enter(route)) {
        tracing.get("server").spanBuilder("<<" + route + ">>").startSpan().end();
      }
    }
    tracing.forceFlush().join(1, TimeUnit.MINUTES);
    try (Scope request = app.enforcer.enter("home")) {
      tracing.get("server").spanBuilder("<<end>>").startSpan().end();
    }
    return arrived.lines().takeWhile(name -> !name.equals("end")).toList();
  }
}
