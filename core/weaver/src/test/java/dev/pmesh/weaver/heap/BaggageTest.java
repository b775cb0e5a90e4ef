package dev.pmesh.weaver.heap;

import static org.assertj.core.api.Assertions.assertThat;

import brave.Tracing;
import brave.baggage.BaggageField;
import brave.baggage.BaggagePropagation;
import brave.baggage.BaggagePropagationConfig.SingleBaggageField;
import brave.propagation.B3Propagation;
import brave.propagation.TraceContext;
import io.opentelemetry.api.baggage.Baggage;
import io.opentelemetry.api.baggage.propagation.W3CBaggagePropagator;
import io.opentelemetry.api.common.Attributes;
import io.opentelemetry.api.trace.Span;
import io.opentelemetry.api.trace.SpanContext;
import io.opentelemetry.api.trace.TraceFlags;
import io.opentelemetry.api.trace.TraceState;
import io.opentelemetry.api.trace.propagation.W3CTraceContextPropagator;
import io.opentelemetry.context.Context;
import io.opentelemetry.context.ContextKey;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A tracer's context keeps the label of what was put in it, also if its scope is never closed. */
@SuppressWarnings({"CheckReturnValue", "ReturnValueIgnored", "MustBeClosedChecker"})
class BaggageTest extends PlacesFixture {
  private static final ContextKey<String> SEGMENT = ContextKey.named("segment");

  @AfterEach
  void leaveNoContext() {
    Context.root().makeCurrent();
  }

  private static Baggage with(String value) {
    return Baggage.current().toBuilder().put("segment", value).build();
  }

  private static String segment() {
    return Baggage.current().getEntryValue("segment");
  }

  private static void send() {
    W3CBaggagePropagator.getInstance()
        .inject(Context.current(), new HashMap<String, String>(), Map::put);
  }

  @Test
  void baggageThatARequestLeavesOnItsThread() throws Exception {
    request(() -> with("ann").makeCurrent());
    assertDoesNotRaise(() -> assertThat(segment()).isEqualTo("ann"));
    request(() -> with(readReligion()).makeCurrent());
    assertRaises(() -> assertThat(segment()).isEqualTo("a faith"));
    assertRaises(BaggageTest::send);
    assertDoesNotRaise(Span::current);
  }

  @Test
  void anyValueAndEachContextThatIsMadeFromItsOwn() throws Exception {
    request(() -> Context.current().with(SEGMENT, readReligion()).makeCurrent());
    assertDoesNotRaise(() -> Span.getInvalid().makeCurrent());
    assertRaises(() -> assertThat(Context.current().get(SEGMENT)).isEqualTo("a faith"));
    assertRaises(() -> Context.current().toString());
  }

  @Test
  void aSubZoneRaisesItsRequestOnlyByWhatItLeaves() throws Exception {
    assertDoesNotRaise(
        () -> {
          with("ann").makeCurrent();
          enforcer.subZone(
              () -> {
                with(readReligion()).makeCurrent().close();
                return null;
              });
          assertThat(segment()).isEqualTo("ann");
        });
    assertRaises(
        () -> {
          enforcer.subZone(() -> with(readReligion()).makeCurrent());
          segment();
        });
  }

  @Test
  void sharedBuilders() throws Exception {
    assertCarries(Baggage::builder, (all, value) -> all.put("segment", value), all -> all.build());
    assertCarries(TraceState::builder, (all, value) -> all.put("k", value), all -> all.build());
    assertCarries(Attributes::builder, (all, value) -> all.put("k", value), all -> all.build());
  }

  private static void leaveASpanWith(TraceState state) {
    Span.wrap(SpanContext.create("1".repeat(32), "1".repeat(16), TraceFlags.getSampled(), state))
        .makeCurrent();
  }

  private static String vendorsState() {
    return Span.current().getSpanContext().getTraceState().get("vendor");
  }

  private static void sendTheTrace() {
    W3CTraceContextPropagator.getInstance()
        .inject(Context.current(), new HashMap<String, String>(), Map::put);
  }

  @Test
  void theStateOfATraceThatARequestLeavesOnItsThread() throws Exception {
    request(() -> leaveASpanWith(TraceState.builder().put("vendor", "ann").build()));
    assertDoesNotRaise(() -> assertThat(vendorsState()).isEqualTo("ann"));
    request(() -> leaveASpanWith(TraceState.builder().put("vendor", readReligion()).build()));
    assertDoesNotRaise(() -> Span.current().getSpanContext().getTraceId());
    assertRaises(() -> assertThat(vendorsState()).isEqualTo("a faith"));
    assertRaises(() -> Span.current().getSpanContext().toString());
    assertRaises(BaggageTest::sendTheTrace);
  }

  @Test
  void aTraceWithNoStateHasNoLabel() throws Exception {
    request(
        () -> {
          readReligion();
          leaveASpanWith(TraceState.builder().build());
        });
    assertDoesNotRaise(BaggageTest::sendTheTrace);
  }

  @Test
  void bravesBaggage() throws Exception {
    BaggageField field = BaggageField.create("segment");
    var propagation =
        BaggagePropagation.newFactoryBuilder(B3Propagation.FACTORY)
            .add(SingleBaggageField.remote(field));
    try (Tracing tracing = Tracing.newBuilder().propagationFactory(propagation.build()).build()) {
      Write<TraceContext> write = field::updateValue;
      assertCarries(() -> tracing.tracer().newTrace().context(), write, field::getValue);
      assertCarries(
          () -> tracing.tracer().newTrace().context(),
          write,
          parent -> field.getValue(tracing.tracer().newChild(parent).context()));
    }
  }
}
