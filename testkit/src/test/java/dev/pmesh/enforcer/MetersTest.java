package dev.pmesh.enforcer;

import static org.assertj.core.api.Assertions.assertThat;

import com.codahale.metrics.MetricRegistry;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.prometheus.client.Counter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.Test;

/** Meters that one request makes, and another request or a publisher reads. */
class MetersTest extends MeshFixture {
  private final SimpleMeterRegistry simple = new SimpleMeterRegistry();
  private final PrometheusMeterRegistry prometheus =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
  private final MeterRegistry both = new CompositeMeterRegistry().add(simple).add(prometheus);

  private String faith() {
    return readReligion().toUpperCase(Locale.ROOT);
  }

  @Test
  void constantTagsAndALibrarysMetersHaveNoLabel() throws Exception {
    simple.config().commonTags("host", "node".repeat(2));
    request(
        () -> {
          readReligion();
          both.counter("views", "page", "home");
          Timer.builder("wait").publishPercentiles(0.5).register(both);
          new JvmMemoryMetrics().bindTo(both);
        });
    assertDoesNotRaise(() -> assertThat(simple.getMetersAsString()).contains("home", "jvm", "phi"));
    assertThat(prometheus.scrape()).contains("home", "jvm");
  }

  @Test
  void aComputedTagKeepsItsLabel() throws Exception {
    request(() -> both.counter("views", "faith", faith()).increment());
    assertRaises(() -> assertThat(simple.getMetersAsString()).contains("A FAITH"));
    assertRaises(() -> both.forEachMeter(meter -> {}));
    assertRaises(() -> assertThat(prometheus.scrape()).contains("A FAITH"));
    assertRaises(prometheus.getPrometheusRegistry()::scrape);
    assertRefused(RefusedException.Reason.NO_ZONE, prometheus::scrape);
  }

  @Test
  void aComputedDescriptionKeepsItsLabel() throws Exception {
    request(() -> Timer.builder("wait").description(faith()).register(simple));
    assertRaises(simple::getMeters);
  }

  @Test
  void dropwizardAndPrometheussSimpleClientKeepLabelsToo() throws Exception {
    MetricRegistry dropwizard = new MetricRegistry();
    Counter views = Counter.build("views", "of pages").labelNames("page").create();
    request(
        () -> {
          readReligion();
          dropwizard.counter("home").inc();
          views.labels("home").inc();
        });
    assertDoesNotRaise(dropwizard::getCounters);
    assertDoesNotRaise(views::collect);
    request(() -> dropwizard.counter(faith()).inc());
    request(() -> views.labels(faith()).inc());
    assertRaises(dropwizard::getCounters);
    assertRaises(views::collect);
    assertRefused(RefusedException.Reason.NO_ZONE, dropwizard::getCounters);
  }

  @Test
  void aPublisherInNoZoneGetsOnlyTheMetersWithNoLabel() throws Exception {
    simple.counter("before");
    request(
        () -> {
          Timer.builder("wait").tag("faith", faith()).publishPercentiles(0.5).register(simple);
          simple.counter(faith());
          simple.timer("after");
        });
    List<String> names = new ArrayList<>();
    simple.forEachMeter(meter -> names.add(meter.getId().getName()));
    assertThat(names).containsExactlyInAnyOrder("before", "after");
    assertThat(simple.getMeters()).hasSize(2);
    assertRaises(() -> assertThat(simple.getMeters()).hasSize(5));
  }
}
