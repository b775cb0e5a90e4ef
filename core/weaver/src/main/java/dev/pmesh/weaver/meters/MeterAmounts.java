package dev.pmesh.weaver.meters;

import static net.bytebuddy.matcher.ElementMatchers.nameMatches;
import static net.bytebuddy.matcher.ElementMatchers.named;
import static net.bytebuddy.matcher.ElementMatchers.namedOneOf;
import static net.bytebuddy.matcher.ElementMatchers.not;
import static net.bytebuddy.matcher.ElementMatchers.takesArguments;
import static net.bytebuddy.matcher.ElementMatchers.takesNoArguments;

import com.google.auto.service.AutoService;
import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.policy.Label;
import dev.pmesh.weaver.heap.DirectCall;
import dev.pmesh.weaver.marks.Mark;
import dev.pmesh.weaver.runtime.Kind;
import dev.pmesh.weaver.runtime.Weaver;
import dev.pmesh.weaver.runtime.Weaving;
import java.util.List;
import java.util.Set;
import net.bytebuddy.asm.Advice;

/**
 * Gives a meter the label of the woven code that counts, times, sets or records with it. What a
 * framework measures for itself has none, or no service could be watched.
 */
@AutoService(Weaving.class)
public final class MeterAmounts implements Weaving {
  private static final String MICROMETER = "io.micrometer.";
  private static final String DROPWIZARD = "com.codahale.metrics.";
  private static final String PROMETHEUS = "io.prometheus.";
  private static final Set<String> WRITES = Set.of("increment", "record");
  private static final Set<String> READS =
      Set.of("count", "totalAmount", "totalTime", "max", "takeSnapshot", "histogramCounts");

  /** Each registry has classes of its own for these. */
  private static final Kind OF_MICROMETER =
      new Kind(
          List.of("Counter", "DistributionSummary", "Timer"),
          name -> !name.replace('/', '.').startsWith(MICROMETER) || name.contains("Noop"),
          method -> WRITES.contains(method) || READS.contains(method));

  @Override
  public void declare(Weaver weaver) {
    weaver.advise(
        OF_MICROMETER,
        namedOneOf(WRITES.toArray(String[]::new))
            .and(takesArguments(double.class).or(takesArguments(2))),
        AddToMicrometer.class);
    weaver.advise(OF_MICROMETER, namedOneOf(READS.toArray(String[]::new)), Read.class);

    weaver.advise(
        MICROMETER + "core.instrument.internal.DefaultGauge", named("value"), Sample.class);
    for (String kind : List.of("cumulative.Cumulative", "step.Step")) {
      String function = MICROMETER + "core.instrument." + kind + "Function";
      weaver.advise(function + "Counter", named("count"), Sample.class);
      weaver.advise(function + "Timer", namedOneOf("count", "totalTime"), Sample.class);
    }
    var writes = namedOneOf("inc", "dec", "mark", "update", "set", "observe");
    for (String meter : List.of("Counter", "Meter", "Histogram")) {
      weaver.advise(DROPWIZARD + meter, writes.and(takesArguments(1)), Add.class);
      weaver.advise(DROPWIZARD + meter, named("getCount"), Read.class);
    }
    weaver.advise(DROPWIZARD + "Histogram", named("getSnapshot"), Read.class);
    for (String meter : List.of("Counter", "Gauge", "Summary", "Histogram")) {
      String child = PROMETHEUS + "client." + meter + "$Child";
      weaver.advise(child, writes.and(takesArguments(1)), Add.class);
      weaver.advise(child, named("get"), Read.class);
      String point = PROMETHEUS + "metrics.core.metrics." + meter + "$DataPoint";
      weaver.adviseIfPresent(
          point,
          nameMatches("(inc|set|observe)(WithExemplar)?").and(not(takesNoArguments())),
          Add.class);
      weaver.adviseIfPresent(
          point, namedOneOf("get", "getLongValue", "getCount", "getSum", "collect"), Read.class);
    }
  }

  static final class Read {
    @Advice.OnMethodExit(inline = false)
    static void exit(@Advice.This Object meter) {
      Label label = Mark.lacking(meter);
      if (label != null && !Scrapes.leaveOut(label)) {
        Meters.Scrape.exit(meter);
      }
    }
  }

  /**
   * A meter's function runs apart from its reader, and the meter gains what that reads. A scrape
   * can then leave it out, and a publisher in no zone gets no number.
   */
  static final class Sample {
    @Advice.OnMethodEnter(inline = false)
    static Object enter() {
      return Custody.current().apart(Label.PUBLIC, "a gauge").resume(Custody.Tenure.CALLBACK);
    }

    @Advice.OnMethodExit(inline = false, onThrowable = Throwable.class)
    @Advice.AssignReturned.ToReturned
    static double exit(
        @Advice.This Object gauge, @Advice.Enter Object apart, @Advice.Return double value) {
      leave(gauge, apart);
      if (Custody.peekZone() == null && Mark.lacking(gauge) != null && Meters.withholds()) {
        return Double.NaN;
      }
      Read.exit(gauge);
      return value;
    }

    static void leave(Object meter, Object apart) {
      Mark.give(meter);
      ((Scope) apart).close();
    }
  }

  static final class Add {
    @Advice.OnMethodEnter(inline = false)
    static void enter(@Advice.This Object meter) {
      DirectCall call = DirectCall.current();
      Label label = call == null ? Label.PUBLIC : call.label();
      if (!Label.PUBLIC.covers(label)) {
        Mark.of(meter).join(label);
      }
    }
  }

  /** The code that a timer or an observation runs may call a framework that has meters too. */
  static final class AddToMicrometer {
    @Advice.OnMethodEnter(inline = false)
    static void enter(@Advice.This Object meter) {
      if (DirectCall.current() != null && Meters.callFor(Meters.ID.of(meter)) != null) {
        Add.enter(meter);
      }
    }
  }
}
