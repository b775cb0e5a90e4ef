package dev.pmesh.weaver.meters;

import static net.bytebuddy.matcher.ElementMatchers.nameMatches;
import static net.bytebuddy.matcher.ElementMatchers.named;
import static net.bytebuddy.matcher.ElementMatchers.namedOneOf;
import static net.bytebuddy.matcher.ElementMatchers.not;
import static net.bytebuddy.matcher.ElementMatchers.takesArguments;
import static net.bytebuddy.matcher.ElementMatchers.takesNoArguments;

import com.google.auto.service.AutoService;
import dev.pmesh.enforcer.Custody;
import dev.pmesh.policy.Label;
import dev.pmesh.weaver.authors.Author;
import dev.pmesh.weaver.authors.Callers;
import dev.pmesh.weaver.marks.Mark;
import dev.pmesh.weaver.runtime.Kind;
import dev.pmesh.weaver.runtime.Weaver;
import dev.pmesh.weaver.runtime.Weaving;
import java.util.List;
import java.util.Set;
import net.bytebuddy.asm.Advice;

/**
 * Gives a meter the label of each amount that the application adds to it, sets or records. A count
 * of events, a timer and a library's own meters have none, or no service could be watched.
 */
@AutoService(Weaving.class)
public final class MeterAmounts implements Weaving {
  private static final String MICROMETER = "io.micrometer.";
  private static final String DROPWIZARD = "com.codahale.metrics.";
  private static final String PROMETHEUS = "io.prometheus.";
  private static final Set<String> WRITES = Set.of("increment", "record");
  private static final Set<String> READS =
      Set.of("count", "totalAmount", "max", "takeSnapshot", "histogramCounts");

  /** Each registry has classes of its own for these. */
  private static final Kind OF_MICROMETER =
      new Kind(
          List.of("Counter", "DistributionSummary"),
          name -> !name.replace('/', '.').startsWith(MICROMETER) || name.contains("Noop"),
          method -> WRITES.contains(method) || READS.contains(method));

  @Override
  public void declare(Weaver weaver) {
    weaver.advise(
        OF_MICROMETER,
        namedOneOf(WRITES.toArray(String[]::new)).and(takesArguments(double.class)),
        Add.class);
    weaver.advise(OF_MICROMETER, namedOneOf(READS.toArray(String[]::new)), Read.class);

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

  /** A timer is built on such meters, and a binder has its own. */
  private static boolean passesAmountsOn(String type) {
    return (type.startsWith(MICROMETER)
            || type.startsWith(DROPWIZARD)
            || type.startsWith(PROMETHEUS))
        && !type.contains("Timer")
        && !type.contains(".binder.");
  }

  static final class Read {
    @Advice.OnMethodExit(inline = false)
    static void exit(@Advice.This Object meter) {
      Label label = Mark.lacking(meter);
      if (label != null && !Scrapes.leaveOut(label, MeterAmounts::isReadByACollector)) {
        Meters.Scrape.exit(meter);
      }
    }
  }

  /** A gauge's function may read a meter too, and could do anything with the number. */
  private static boolean isReadByACollector() {
    return Callers.walk(
        frames ->
            frames
                .takeWhile(frame -> !frame.getClassName().equals(Scrapes.REGISTRY))
                .noneMatch(
                    frame ->
                        Callers.author(frame) == Author.APPLICATION
                            && !Callers.isGoBetween(frame)));
  }

  static final class Add {
    @Advice.OnMethodEnter(inline = false)
    static void enter(@Advice.This Object meter, @Advice.AllArguments Object[] arguments) {
      if (Math.abs(((Number) arguments[0]).doubleValue()) == 1 && isAStep(meter)) {
        return;
      }
      Label held = Custody.ofResults();
      Mark known = Mark.find(meter);
      if (!(known == null ? Label.PUBLIC : known.settle()).covers(held)
          && Callers.isApplicationItselfBehind(MeterAmounts::passesAmountsOn)) {
        Mark.give(meter);
      }
    }

    /** The forms with no amount pass 1 to those that have one. */
    private static boolean isAStep(Object meter) {
      String type = meter.getClass().getName();
      return !type.contains("Summary") && !type.contains("Histogram");
    }
  }
}
