package dev.pmesh.weaver.meters;

import static org.assertj.core.api.Assertions.assertThat;

import com.codahale.metrics.MetricRegistry;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.weaver.MeshFixture;
import io.micrometer.core.instrument.Measurement;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.kafka.KafkaClientMetrics;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import io.micrometer.core.instrument.observation.DefaultMeterObservationHandler;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.micrometer.observation.ObservationRegistry;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.prometheus.client.Counter;
import io.prometheus.client.Gauge;
import io.prometheus.metrics.core.metrics.Info;
import java.lang.reflect.Method;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.clients.producer.MockProducer;
import org.junit.jupiter.api.Test;
import org.springframework.scheduling.support.ScheduledMethodRunnable;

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
  void anExemptClassCountsAndTimesWithNoLabel() throws Exception {
    mesh.apply(POLICY + "heap_exempt: [" + getClass().getName() + "]\n");
    request(
        () -> {
          readReligion();
          both.counter("views").increment();
          both.timer("wait").record(Duration.ofMillis(7));
        });
    assertDoesNotRaise(() -> assertThat(prometheus.scrape()).contains("views_total 1", "wait"));
    assertThat(simple.getMeters()).hasSize(2);
  }

  @Test
  void aCountATimeAndTheFieldBehindAGaugeKeepTheirLabels() throws Exception {
    AtomicLong age = both.gauge("age", new AtomicLong());
    AtomicLong open = both.gauge("open", new AtomicLong());
    Timer wait = both.timer("wait");
    request(
        () -> {
          open.set(7);
          age.set(faith().length());
          both.counter("believers").increment();
          wait.record(() -> {});
        });
    assertRaises(simple.counter("believers")::count);
    assertRaises(wait::count);
    assertRaises(() -> assertThat(simple.get("age").gauge().value()).isEqualTo(7));
    assertThat(prometheus.scrape())
        .contains("age NaN")
        .doesNotContain("age 7", "believers", "wait");
    assertDoesNotRaise(
        () -> {
          Zone.current().repliesTo(gate.target("ads"));
          assertThat(prometheus.scrape())
              .contains("open 7")
              .doesNotContain("age", "believers", "wait");
        });
    request(() -> assertThat(age).hasValue(open.get()));
  }

  @Test
  void aFrameworksTagWithAComputedAddressKeepsItsLabel() throws Exception {
    request(() -> assertThat(faith() + timeAClient("/members/{faith}")).isNotEmpty());
    assertDoesNotRaise(() -> assertThat(simple.getMetersAsString()).contains("/members/{faith}"));
    request(() -> timeAClient("/members/" + faith()));
    assertRaises(() -> assertThat(simple.getMetersAsString()).contains("A FAITH"));
  }

  @Test
  void soDoesATemplateThatDataWasPutInto() throws Exception {
    // As a client leaves them: without the origin, and with a slash in front.
    request(() -> timeAClient("http://visits/pets?of={owner}".substring(13) + faith().repeat(0)));
    request(() -> timeAClient("/".concat("visits/{pet}") + faith().repeat(0)));
    assertDoesNotRaise(() -> assertThat(simple.getMetersAsString()).contains("{owner}", "{pet}"));
    request(() -> timeAClient("/search?faith=" + faith() + "&page={page}"));
    assertRaises(() -> assertThat(simple.getMetersAsString()).contains("A FAITH"));
  }

  /** As a framework's client does, so with no call of the registry from woven code. */
  private Object timeAClient(String address) throws Exception {
    return MeterRegistry.class
        .getMethod("timer", String.class, String[].class)
        .invoke(simple, "http.client.requests", new String[] {"uri", address});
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
    both.counter("started").increment(7);
    request(() -> both.more().longTaskTimer("of." + faith().replace(' ', '.')));
    request(() -> both.more().counter("believers", Tags.of("faith", faith()), 7));
    assertThat(prometheus.scrape()).contains("started_total 7").doesNotContainIgnoringCase("faith");
    assertDoesNotRaise(
        () -> {
          Zone.current().repliesTo(gate.target("ads"));
          assertThat(prometheus.scrape()).contains("started").doesNotContainIgnoringCase("faith");
        });
  }

  @Test
  void anAmountKeepsItsLabel() throws Exception {
    both.counter("started").increment(7);
    request(
        () -> {
          both.counter("open").increment(7);
          both.summary("sizes").record(7);
          readReligion();
          both.timer("wait");
        });
    assertDoesNotRaise(() -> assertThat(prometheus.scrape()).contains("open_total 7"));
    request(() -> both.counter("believers").increment(faith().length()));
    request(() -> both.summary("lengths").record(faith().length()));
    assertThat(simple.getMeters())
        .extracting(meter -> meter.getId().getName())
        .containsExactlyInAnyOrder("started", "wait");
    var believers = both.counter("believers");
    var lengths = both.summary("lengths");
    assertRaises(() -> assertThat(believers.count()).isEqualTo(7));
    assertRaises(() -> assertThat(lengths.totalAmount()).isEqualTo(7));
    assertRaises(lengths::takeSnapshot);
    assertDoesNotRaise(() -> assertThat(simple.find("believers").meters()).hasSize(1));
    assertRaises(() -> simple.get("believers").meter().measure().forEach(Measurement::getValue));
    assertRaises(() -> assertThat(prometheus.scrape()).contains("believers_total 7"));
    assertThat(prometheus.scrape())
        .contains("started_total 7")
        .doesNotContain("believers", "lengths");
    assertDoesNotRaise(both.counter("open")::count);
  }

  @Test
  void aScrapeLeavesOutTheAmountsThatItsCallerMayNotHave() throws Exception {
    var age =
        io.prometheus.metrics.core.metrics.Gauge.builder()
            .name("age")
            .withoutExemplars()
            .register(prometheus.getPrometheusRegistry());
    request(() -> both.counter("open").increment(7));
    request(
        () -> {
          both.counter("believers").increment(faith().length());
          both.summary("lengths").record(7);
          age.set(7);
        });
    assertDoesNotRaise(
        () -> {
          Zone.current().repliesTo(gate.target("ads"));
          assertThat(prometheus.scrape())
              .contains("open_total 7")
              .doesNotContain("believers", "lengths", "age");
        });
    assertRaises(
        () -> {
          Zone.current().repliesTo(gate.target("ranker"));
          assertThat(prometheus.scrape()).contains("open_total 7", "believers_total 7", "age 7");
        });
    var believers = prometheus.counter("believers");
    prometheus.gauge("copy", believers, counter -> counter.count());
    assertRaises(
        () -> {
          Zone.current().repliesTo(gate.target("ads"));
          assertThat(prometheus.scrape()).contains("copy 7");
        });
  }

  @Test
  void aComputedTagKeepsItsLabelInPrometheussCurrentClient() throws Exception {
    var views =
        io.prometheus.metrics.core.metrics.Counter.builder()
            .name("views")
            .labelNames("page")
            .withoutExemplars()
            .register(prometheus.getPrometheusRegistry());
    var info =
        Info.builder()
            .name("last")
            .labelNames("faith")
            .register(prometheus.getPrometheusRegistry());
    request(
        () -> {
          readReligion();
          views.labelValues("home");
        });
    assertDoesNotRaise(() -> assertThat(prometheus.scrape()).contains("home"));
    request(() -> views.labelValues(faith()).inc());
    request(() -> info.setLabelValues(faith()));
    assertRaises(views::collect);
    assertRaises(info::collect);
    assertThat(prometheus.scrape()).doesNotContain("A FAITH");
  }

  @Test
  void aBinderThatSearchesTheRegistryRaisesNobody() throws Exception {
    request(() -> simple.counter("views", "faith", faith()));
    try (var metrics = new org.apache.kafka.common.metrics.Metrics();
        var producer = new MockProducer<String, String>();
        var binder = new KafkaClientMetrics(producer)) {
      var name = metrics.metricName("size", "producer-metrics");
      metrics.addMetric(name, (settings, now) -> 1);
      producer.setMockMetrics(name, metrics.metric(name));
      assertDoesNotRaise(() -> binder.bindTo(simple));
      assertThat(simple.find("kafka.producer.size").meters()).hasSize(1);
    }
    assertRaises(simple::getMeters);
  }

  @Test
  void springsOwnTimerOfAScheduledJobHasNoLabel() throws Exception {
    ObservationRegistry observations = ObservationRegistry.create();
    observations
        .observationConfig()
        .observationHandler(DefaultMeterObservationHandler.builder(both).build());
    Method job = MeshFixture.class.getDeclaredMethod("readReligion");
    request(new ScheduledMethodRunnable(this, job, null, () -> observations)::run);
    assertDoesNotRaise(() -> assertThat(prometheus.scrape()).contains("tasks_scheduled"));
  }

  @Test
  void anAmountKeepsItsLabelInOtherLibrariesToo() throws Exception {
    MetricRegistry dropwizard = new MetricRegistry();
    Gauge age = Gauge.build("age", "of a member").create();
    request(() -> dropwizard.histogram("open").update(7));
    request(() -> age.set(7));
    assertDoesNotRaise(dropwizard.histogram("open")::getSnapshot);
    assertDoesNotRaise(age::collect);
    request(
        () -> {
          dropwizard.histogram("lengths").update(faith().length());
          dropwizard.counter("sum").inc(faith().length());
          dropwizard.timer("wait").update(Duration.ofMillis(7));
          age.set(faith().length());
        });
    assertRaises(dropwizard.histogram("lengths")::getSnapshot);
    assertRaises(dropwizard.counter("sum")::getCount);
    assertRaises(age::collect);
    assertRaises(dropwizard.timer("wait")::getSnapshot);
  }

  @Test
  void anAmountKeepsItsLabelInPrometheussCurrentClient() throws Exception {
    var age =
        io.prometheus.metrics.core.metrics.Gauge.builder().name("age").withoutExemplars().build();
    var sizes =
        io.prometheus.metrics.core.metrics.Histogram.builder()
            .name("sizes")
            .withoutExemplars()
            .build();
    var views =
        io.prometheus.metrics.core.metrics.Counter.builder()
            .name("views")
            .withoutExemplars()
            .build();
    request(() -> age.set(7));
    assertDoesNotRaise(age::get);
    request(
        () -> {
          age.set(faith().length());
          sizes.observe(faith().length());
          views.inc();
        });
    assertRaises(age::get);
    assertRaises(sizes::collect);
    assertRaises(views::collect);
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
          views.labels("home");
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
