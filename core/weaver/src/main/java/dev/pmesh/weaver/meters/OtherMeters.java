package dev.pmesh.weaver.meters;

import static net.bytebuddy.matcher.ElementMatchers.named;
import static net.bytebuddy.matcher.ElementMatchers.namedOneOf;
import static net.bytebuddy.matcher.ElementMatchers.takesArguments;

import com.google.auto.service.AutoService;
import dev.pmesh.enforcer.exits.Literals;
import dev.pmesh.policy.Label;
import dev.pmesh.weaver.heap.DirectCall;
import dev.pmesh.weaver.marks.Mark;
import dev.pmesh.weaver.runtime.Weaver;
import dev.pmesh.weaver.runtime.Weaving;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import net.bytebuddy.asm.Advice;

/**
 * Gives a Dropwizard registry, or a collector of either of Prometheus's clients, the label of the
 * names and tags that the application has computed for it.
 */
@AutoService(Weaving.class)
public final class OtherMeters implements Weaving {
  private static final String DROPWIZARD = "com.codahale.metrics.MetricRegistry";
  private static final String PROMETHEUS = "io.prometheus.client.SimpleCollector";

  @Override
  public void declare(Weaver weaver) {
    weaver.advise(DROPWIZARD, named("register").and(takesArguments(2)), Register.class);
    weaver.advise(DROPWIZARD, namedOneOf("getMetrics", "getNames"), Meters.Scrape.class);
    weaver.advise(PROMETHEUS, named("labels"), Tag.class);
    weaver.advise(PROMETHEUS, named("familySamplesList"), Meters.Scrape.class);
    weaver.advise(Scrapes.METRIC, named("labelValues"), NewerTag.class);
    weaver.advise(Scrapes.INFO, namedOneOf("addLabelValues", "setLabelValues"), Info.class);
  }

  private static void give(Object holder, List<String> words) {
    DirectCall call = DirectCall.current();
    if (call != null && !Label.PUBLIC.covers(call.label()) && !Literals.areOfCallers(words)) {
      Mark.of(holder).join(call.label());
    }
  }

  static final class Register {
    @Advice.OnMethodEnter(inline = false)
    static void enter(@Advice.This Object registry, @Advice.Argument(0) String name) {
      give(registry, List.of(name));
    }
  }

  static final class NewerTag {
    @Advice.OnMethodEnter(inline = false)
    static void enter(
        @Advice.This Object collector,
        @Advice.FieldValue("data") Map<?, ?> known,
        @Advice.Argument(0) String[] values) {
      Tag.enter(collector, known, values);
    }
  }

  static final class Info {
    @Advice.OnMethodEnter(inline = false)
    static void enter(@Advice.This Object collector, @Advice.Argument(0) String[] values) {
      Tag.enter(collector, Map.of(), values);
    }
  }

  static final class Tag {
    @Advice.OnMethodEnter(inline = false)
    static void enter(
        @Advice.This Object collector,
        @Advice.FieldValue("children") Map<?, ?> known,
        @Advice.Argument(0) String[] values) {
      List<String> words = Arrays.asList(values);
      if (!known.containsKey(words) && !words.contains(null)) {
        give(collector, words);
      }
    }
  }
}
