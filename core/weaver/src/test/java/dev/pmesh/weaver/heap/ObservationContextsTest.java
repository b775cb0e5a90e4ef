package dev.pmesh.weaver.heap;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.common.KeyValue;
import io.micrometer.core.instrument.observation.DefaultMeterObservationHandler;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.micrometer.observation.Observation;
import io.micrometer.observation.Observation.Context;
import io.micrometer.observation.ObservationHandler;
import io.micrometer.observation.ObservationRegistry;
import java.lang.reflect.Method;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.springframework.scheduling.support.ScheduledMethodRunnable;

/** What the application gives to one of Micrometer's observations keeps its label. */
@SuppressWarnings({"CheckReturnValue", "ReturnValueIgnored", "MustBeClosedChecker"})
class ObservationContextsTest extends PlacesFixture {
  private final ObservationRegistry registry = ObservationRegistry.create();

  private static final class OwnContext extends Context {}

  @BeforeEach
  void timeEachObservation() {
    registry
        .observationConfig()
        .observationHandler(
            DefaultMeterObservationHandler.builder(new SimpleMeterRegistry()).build());
  }

  @AfterEach
  void leaveNoScope() {
    registry.setCurrentObservationScope(null);
  }

  private Observation started() {
    return Observation.start("visit", registry);
  }

  private Context current() {
    return registry.getCurrentObservation().getContext();
  }

  private String segment() {
    return current().getHighCardinalityKeyValue("segment").getValue();
  }

  @Test
  void aSharedContext() throws Exception {
    assertCarries(Context::new, (all, value) -> all.put("k", value), all -> all.get("k"));
    assertCarries(OwnContext::new, (all, value) -> all.put("k", value), all -> all.get("k"));
    assertCarries(Context::new, Context::setContextualName, Context::getContextualName);
    assertCarries(
        Context::new,
        (all, value) -> all.addLowCardinalityKeyValue(KeyValue.of("k", value)),
        Context::getAllKeyValues);
    assertCarries(
        Context::new,
        (all, value) -> all.computeIfAbsent("k", key -> value),
        all -> all.getOrDefault("k", () -> "none"));
  }

  @Test
  void aSharedObservation() throws Exception {
    assertCarries(
        this::started, (one, value) -> one.highCardinalityKeyValue("k", value), Object::toString);
    assertCarries(
        this::started,
        (one, value) -> one.error(new IllegalStateException(value)),
        one -> one.getContextView().getError());
  }

  @Test
  void anObservationThatARequestLeavesOnItsThread() throws Exception {
    request(() -> started().highCardinalityKeyValue("segment", "ann").openScope());
    assertDoesNotRaise(() -> assertThat(segment()).isEqualTo("ann"));
    request(() -> started().highCardinalityKeyValue("segment", readReligion()).openScope());
    assertRaises(() -> assertThat(segment()).isEqualTo("a faith"));
    request(() -> Observation.start(readReligion(), registry).openScope());
    assertRaises(() -> assertThat(current().getName()).isEqualTo("a faith"));
  }

  @Test
  void itsChildrenRaiseNoRequest() throws Exception {
    request(() -> started().highCardinalityKeyValue("segment", readReligion()).openScope());
    assertDoesNotRaise(() -> Observation.createNotStarted("child", registry).observe(() -> {}));
    Method job = Object.class.getMethod("hashCode");
    assertDoesNotRaise(new ScheduledMethodRunnable(this, job, null, () -> registry)::run);
  }

  @Test
  void aServerThatEndsItAfterTheRequestKeepsNoLabel() throws Exception {
    StringBuilder handled = new StringBuilder();
    registry
        .observationConfig()
        .observationHandler(
            new ObservationHandler<>() {
              @Override
              public boolean supportsContext(Context any) {
                return true;
              }

              @Override
              public void onStop(Context ended) {
                handled.append(ended.getAllKeyValues());
              }
            });
    Observation ofTheServer = started();
    request(() -> ofTheServer.highCardinalityKeyValue("segment", readReligion()));
    ofTheServer.stop();
    assertDoesNotRaise(() -> {});
    assertRaises(() -> assertThat(handled.toString()).contains("a faith"));
  }
}
