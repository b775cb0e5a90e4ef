package dev.pmesh.weaver.meters;

import static net.bytebuddy.implementation.bytecode.assign.Assigner.Typing.DYNAMIC;
import static net.bytebuddy.matcher.ElementMatchers.named;

import com.google.auto.service.AutoService;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.policy.Label;
import dev.pmesh.weaver.heap.DirectCall;
import dev.pmesh.weaver.runtime.Members;
import dev.pmesh.weaver.runtime.Weaver;
import dev.pmesh.weaver.runtime.Weaving;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import net.bytebuddy.asm.Advice;
import org.jspecify.annotations.Nullable;

/**
 * Leaves out of a Prometheus scrape the meters with amounts or tags that its reader may not have.
 * To block it would lose all the others.
 */
@AutoService(Weaving.class)
public final class Scrapes implements Weaving {
  static final String REGISTRY = "io.prometheus.metrics.model.registry.PrometheusRegistry";
  static final String COLLECTOR = "io.micrometer.prometheusmetrics.MicrometerCollector";
  static final String METRIC = "io.prometheus.metrics.core.metrics.StatefulMetric";
  static final String INFO = "io.prometheus.metrics.core.metrics.Info";
  private static final String WITH_CALLBACK = "io.prometheus.metrics.core.metrics.%sWithCallback";
  private static final Members METADATA = new Members("getMetadata");
  private static final Members NAME = new Members("getName");
  private static final ThreadLocal<@Nullable Scraping> CURRENT = new ThreadLocal<>();

  private static final class Scraping {
    final Set<Object> withheld = new HashSet<>();

    /** A meter's function may make a call of its own, and could do anything with the number. */
    final @Nullable DirectCall call = DirectCall.current();

    int collectors;
    boolean withholdsCollector;
  }

  @Override
  public void declare(Weaver weaver) {
    weaver.advise(REGISTRY, named("scrape"), Scrape.class);
    for (String collector : List.of(COLLECTOR, METRIC, INFO)) {
      weaver.adviseIfPresent(collector, named("collect"), Collect.class);
    }
    for (String kind : List.of("Counter", "Gauge", "Summary")) {
      weaver.adviseIfPresent(WITH_CALLBACK.formatted(kind), named("collect"), CallBack.class);
    }
  }

  /** Whether the numbers that this thread has read will be dropped, so that it need not gain. */
  static boolean leaveOut(Label label) {
    Scraping scraping = CURRENT.get();
    if (scraping == null
        || scraping.collectors == 0
        || !Meters.withholds()
        || !Zone.find().map(zone -> zone.mayNotReply(label)).orElse(true)
        || scraping.call != DirectCall.current()) {
      return false;
    }
    scraping.withholdsCollector = true;
    return true;
  }

  private static Object nameOf(Object snapshot) {
    return NAME.of(METADATA.of(snapshot));
  }

  static final class Collect {
    @Advice.OnMethodEnter(inline = false)
    static void enter() {
      Scraping scraping = CURRENT.get();
      if (scraping != null) {
        scraping.collectors++;
      }
    }

    @Advice.OnMethodExit(inline = false, onThrowable = Throwable.class)
    static void exit(@Advice.This Object collector, @Advice.Return @Nullable Object collected) {
      try {
        MeterAmounts.Read.exit(collector);
      } finally {
        finish(collected);
      }
    }

    private static void finish(@Nullable Object collected) {
      Scraping scraping = CURRENT.get();
      if (scraping == null) {
        return;
      }
      if (scraping.withholdsCollector && collected != null) {
        Iterable<?> all = collected instanceof Iterable<?> many ? many : List.of(collected);
        all.forEach(snapshot -> scraping.withheld.add(nameOf(snapshot)));
      }
      scraping.withholdsCollector &= --scraping.collectors > 0;
    }
  }

  /** As a {@linkplain MeterAmounts.Sample gauge's function}, the callback runs apart. */
  static final class CallBack {
    @Advice.OnMethodEnter(inline = false)
    static Object enter() {
      Collect.enter();
      return MeterAmounts.Sample.enter();
    }

    @Advice.OnMethodExit(inline = false, onThrowable = Throwable.class)
    static void exit(
        @Advice.This Object collector,
        @Advice.Enter Object apart,
        @Advice.Return @Nullable Object collected) {
      MeterAmounts.Sample.leave(collector, apart);
      Collect.exit(collector, collected);
    }
  }

  static final class Scrape {
    /** Says whether this is the outermost of the forms that call each other. */
    @Advice.OnMethodEnter(inline = false)
    static boolean enter() {
      boolean outermost = CURRENT.get() == null;
      if (outermost) {
        CURRENT.set(new Scraping());
      }
      return outermost;
    }

    @Advice.OnMethodExit(inline = false, onThrowable = Throwable.class)
    @Advice.AssignReturned.ToReturned(typing = DYNAMIC)
    static @Nullable Object exit(
        @Advice.Enter boolean outermost, @Advice.Return @Nullable Iterable<?> snapshots)
        throws ReflectiveOperationException {
      Scraping scraping = CURRENT.get();
      if (outermost) {
        CURRENT.remove();
      }
      if (snapshots == null || scraping == null || scraping.withheld.isEmpty()) {
        return snapshots;
      }
      List<Object> shown = new ArrayList<>();
      snapshots.forEach(shown::add);
      shown.removeIf(snapshot -> scraping.withheld.contains(nameOf(snapshot)));
      return snapshots.getClass().getConstructor(Collection.class).newInstance(shown);
    }
  }
}
