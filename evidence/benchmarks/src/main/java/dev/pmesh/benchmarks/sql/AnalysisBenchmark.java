package dev.pmesh.benchmarks.sql;

import static java.util.stream.Collectors.joining;

import dev.pmesh.sql.Analysis;
import dev.pmesh.sql.Analyzer;
import dev.pmesh.sql.Rewrite;
import dev.pmesh.sql.Sql;
import dev.pmesh.sql.ddl.DdlCatalog;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.Warmup;

/** The time to analyse and regenerate a join that has not been seen, with the catalog in memory. */
@BenchmarkMode(Mode.SampleTime)
@OutputTimeUnit(TimeUnit.MILLISECONDS)
@Warmup(iterations = 4, time = 2)
@Measurement(iterations = 4, time = 1)
@Fork(
    value = 1,
    jvmArgsAppend = {"-Xms1g", "-Xmx1g"})
@State(Scope.Thread)
public class AnalysisBenchmark {
  @Param({"2", "20", "64", "130"})
  public int inputs;

  private final Analyzer analyzer =
      new Analyzer(
          DdlCatalog.parse(
              IntStream.range(0, Warehouse.TABLES).mapToObj(Warehouse::ddl).collect(joining())));
  private List<String> joins = List.of();
  private int next;

  @Setup
  public void drawJoins() {
    SplittableRandom random = new SplittableRandom(1);
    joins =
        Stream.generate(() -> Warehouse.join(Warehouse.draw(random, inputs))).limit(1024).toList();
  }

  @Benchmark
  public Sql analyse() {
    Analysis analysis = analyzer.analyze(joins.get(next++ & 1023));
    if (analysis.scans().stream().filter(s -> s.range() != null && s.columns().size() == 2).count()
        != inputs) {
      throw new AssertionError("a table, a column or a key range was missed");
    }
    return analysis.render(Rewrite.NONE);
  }
}
