package dev.pmesh.benchmarks.policy;

import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.Setup;

/** The join of 20 labels of two categories each, compared every time with the expected label. */
public class JoinBenchmark extends Timing {
  private record Case(List<Label> inputs, Label expected) {}

  private final List<Case> cases = new ArrayList<>();

  @Setup
  public void draw() {
    Policy policy = Policy.EMPTY.next(Scenario.policy());
    var random = new SplittableRandom(4);
    for (int i = 0; i < 256; i++) {
      List<String> all = Scenario.allowed(random, 40);
      List<Label> inputs =
          IntStream.range(0, 20)
              .mapToObj(n -> policy.label(all.subList(2 * n, 2 * n + 2)))
              .toList();
      cases.add(new Case(inputs, policy.label(all)));
    }
  }

  /** As a query's plan does it. */
  @Benchmark
  public void atOnce() {
    Case next = next(cases);
    Scenario.require(Label.joinAll(next.inputs()).equals(next.expected()));
  }

  /** As a zone does it. */
  @Benchmark
  public void oneByOne() {
    Case next = next(cases);
    Label joined = Label.PUBLIC;
    for (Label input : next.inputs()) {
      joined = joined.join(input);
    }
    Scenario.require(joined.equals(next.expected()));
  }
}
