package dev.pmesh.tidewell.study;

import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import com.google.common.math.Quantiles;
import dev.pmesh.tidewell.report.Measures;
import dev.pmesh.tidewell.report.Result;
import dev.pmesh.tidewell.report.Unbounded;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.ToDoubleFunction;

/**
 * What the mesh costs: guarded runs against baseline runs, taken in turn on one machine.
 *
 * @param sound whether every run went as planned and the guarded ones kept the promises
 */
public record Tax(
    double rate, boolean sound, List<Line> lines, List<Measures> baseline, List<Measures> guarded) {

  /**
   * One figure, by its median over the runs of each side.
   *
   * @param noise the largest baseline value over the smallest: the baseline against itself
   */
  public record Line(
      String figure,
      @JsonSerialize(using = Unbounded.class) double baseline,
      @JsonSerialize(using = Unbounded.class) double guarded,
      @JsonSerialize(using = Unbounded.class) double ratio,
      @JsonSerialize(using = Unbounded.class) double noise) {}

  /** Runs the baseline first and last, with a guarded run between every two. */
  public static Tax measure(Trial trial, double rate, int rounds, Consumer<String> progress)
      throws IOException {
    List<Measures> baseline = new ArrayList<>();
    List<Measures> guarded = new ArrayList<>();
    boolean sound = true;
    for (int run = 0; run <= 2 * rounds; run++) {
      boolean plain = run % 2 == 0;
      Result result = trial.run(rate, plain);
      Measures measures = Trial.measured(result);
      (plain ? baseline : guarded).add(measures);
      sound &= result.sound();
      progress.accept(
          String.format(
              Locale.ROOT,
              "%-8s p50 %.2f ms, p99 %.2f ms, CPU %.0f us a request",
              plain ? "baseline" : "guarded",
              measures.requests().p50Ms(),
              measures.requests().p99Ms(),
              measures.requests().cpuUs()));
    }
    Tax tax = new Tax(rate, sound, new ArrayList<>(), baseline, guarded);
    Figure.OF_THE_TAX.forEach(figure -> tax.add(figure.name(), figure.value()));
    return tax;
  }

  private void add(String figure, ToDoubleFunction<Measures> value) {
    double[] plain = baseline.stream().mapToDouble(value).sorted().toArray();
    double before = Quantiles.median().compute(plain);
    double after = Quantiles.median().compute(guarded.stream().mapToDouble(value).toArray());
    if (Arrays.stream(plain).allMatch(v -> v > 0)) {
      lines.add(
          new Line(figure, before, after, after / before, plain[plain.length - 1] / plain[0]));
    }
  }

  public String describe() {
    StringBuilder text =
        new StringBuilder(
            String.format(
                Locale.ROOT,
                "%-30s %12s %12s %7s %7s\n",
                "median",
                "baseline",
                "guarded",
                "ratio",
                "noise"));
    for (Line l : lines) {
      text.append(
          String.format(
              Locale.ROOT,
              "%-30s %12.2f %12.2f %7.3f %7.3f\n",
              l.figure,
              l.baseline,
              l.guarded,
              l.ratio,
              l.noise));
    }
    if (lines.stream()
        .anyMatch(l -> l.figure.startsWith(Figure.SAME_WORK) && Math.abs(l.ratio - 1) > 0.01)) {
      text.append(
          "The two sides' work differs by over 1%, since blocks save some. Also run with --allow-all.\n");
    }
    return text + (sound ? "" : "BROKEN: a run had problems or did not keep the promises\n");
  }
}
