package dev.pmesh.weaver.tracing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.enforcer.Custody;
import dev.pmesh.policy.Label;
import dev.pmesh.weaver.MeshFixture;
import io.opentelemetry.api.common.AttributeKey;
import io.opentelemetry.api.trace.Span;
import io.opentelemetry.api.trace.SpanBuilder;
import io.opentelemetry.sdk.common.CompletableResultCode;
import io.opentelemetry.sdk.logs.LogRecordProcessor;
import io.opentelemetry.sdk.logs.SdkLoggerProvider;
import io.opentelemetry.sdk.trace.ReadableSpan;
import io.opentelemetry.sdk.trace.SdkTracerProvider;
import io.opentelemetry.sdk.trace.SpanProcessor;
import io.opentelemetry.sdk.trace.data.SpanData;
import io.opentelemetry.sdk.trace.export.BatchSpanProcessor;
import io.opentelemetry.sdk.trace.export.SimpleSpanProcessor;
import io.opentelemetry.sdk.trace.export.SpanExporter;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class SpansTest extends MeshFixture {
  private final AtomicReference<Label> exported = new AtomicReference<>();
  private final Semaphore exports = new Semaphore(0);

  private final SpanExporter exporter =
      new SpanExporter() {
        @Override
        public CompletableResultCode export(Collection<SpanData> spans) {
          exported.set(Custody.held());
          exports.release();
          return flush();
        }

        @Override
        public CompletableResultCode flush() {
          return CompletableResultCode.ofSuccess();
        }

        @Override
        public CompletableResultCode shutdown() {
          return flush();
        }
      };

  private void assertExportsWithTheLabel(SpanProcessor processor) throws Exception {
    try (SdkTracerProvider tracing =
        SdkTracerProvider.builder().addSpanProcessor(processor).build()) {
      for (boolean reads : List.of(false, true)) {
        Span span = tracing.get("server").spanBuilder("edit").startSpan();
        request(() -> span.setAttribute("value", reads ? readReligion() : "weather"));
        span.end();
        // A call of forceFlush may give the result of the flush before it.
        exports.acquire();
        assertDoesNotRaise(() -> {});
        request(() -> assertThat(exported.get().covers(religion)).isEqualTo(reads));
      }
    }
  }

  @Test
  void theThreadThatExportsABatchHasTheLabelsOfItsSpans() throws Exception {
    assertExportsWithTheLabel(
        BatchSpanProcessor.builder(exporter).setScheduleDelay(Duration.ofMillis(1)).build());
  }

  @Test
  void aServersThreadHasThemOnlyWhileItExports() throws Exception {
    assertExportsWithTheLabel(SimpleSpanProcessor.create(exporter));
  }

  @ParameterizedTest
  @ValueSource(strings = {"attribute", "attributes", "name", "text", "builder"})
  void whatIsTakenFromASpanOrItsBuilderHasItsLabel(String way) throws Exception {
    try (SdkTracerProvider tracing =
        SdkTracerProvider.builder()
            .addSpanProcessor(SimpleSpanProcessor.create(exporter))
            .build()) {
      for (boolean reads : List.of(false, true)) {
        SpanBuilder builder = tracing.get("server").spanBuilder("edit");
        Span first = builder.startSpan();
        request(
            () -> {
              String value = reads ? readReligion() : "weather";
              if (way.equals("builder")) {
                builder.setAttribute("value", value);
              } else {
                first.setAttribute("value", value).updateName(value);
              }
            });
        request(
            () -> builder.setAttribute("copy", read((ReadableSpan) first, way)).startSpan().end());
        request(() -> assertThat(exported.get().covers(religion)).isEqualTo(reads));
      }
    }
  }

  private static String read(ReadableSpan span, String way) {
    return switch (way) {
      case "attribute" -> String.valueOf(span.getAttribute(AttributeKey.stringKey("value")));
      case "attributes" -> span.getAttributes().toString();
      case "name" -> span.getName();
      case "text" -> span.toString();
      default -> "";
    };
  }

  @Test
  void aLogRecordHasTheLabelOfItsBuilder() throws Exception {
    LogRecordProcessor noting =
        (context, record) -> {
          assertThat(record.getBodyValue()).isNotNull();
          exported.set(Custody.held());
        };
    try (var logs = SdkLoggerProvider.builder().addLogRecordProcessor(noting).build()) {
      for (boolean reads : List.of(false, true)) {
        var builder = logs.get("server").logRecordBuilder();
        request(() -> builder.setBody(reads ? readReligion() : "weather"));
        builder.emit();
        request(() -> assertThat(exported.get().covers(religion)).isEqualTo(reads));
      }
    }
  }
}
