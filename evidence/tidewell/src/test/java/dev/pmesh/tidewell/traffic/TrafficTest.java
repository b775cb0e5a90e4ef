package dev.pmesh.tidewell.traffic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import dev.pmesh.tidewell.Workloads;
import dev.pmesh.tidewell.traffic.Arrivals.Arrival;
import dev.pmesh.tidewell.workload.Flow;
import dev.pmesh.tidewell.workload.Step;
import dev.pmesh.tidewell.workload.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TrafficTest {
  private final Workload peak = Workloads.read("evening-peak");
  private final Draws draws = new Draws(peak);

  @Test
  void generatorsTogetherFollowTheRateCurveAndRepeatThemselves() {
    List<Arrival> all = arrivals(10);

    assertThat(all).isEqualTo(arrivals(10)).doesNotHaveDuplicates();
    assertThat(between(all, 10, 50).size()).isCloseTo(80_080, withinPercentage(1.5));
    assertThat(between(all, 0, 10).size()).isCloseTo(19_019, withinPercentage(3));
    assertThat(between(all, -5, 0).size()).isCloseTo(9_009, withinPercentage(4));
  }

  /** One count can be a freak. The mean over many ways to split the load shows a real bias. */
  @Test
  void theRateHoldsHoweverManyGeneratorsShareIt() {
    double mean =
        IntStream.rangeClosed(1, 12)
            .map(generators -> between(arrivals(generators), 10, 50).size())
            .average()
            .orElseThrow();
    assertThat(mean).isCloseTo(80_080, withinPercentage(0.75));
  }

  @Test
  void hotKeysTakeTheirShareAndMove() {
    List<Arrival> all = arrivals(1);
    Set<Integer> first = hottestUnpopular(between(all, 0, 12));

    assertThat(between(all, 0, 12).stream().filter(a -> first.contains(a.cause().target())).count())
        .isCloseTo(Math.round(0.08 * between(all, 0, 12).size()), withinPercentage(10));
    assertThat(hottestUnpopular(between(all, 12, 24))).doesNotContainAnyElementsOf(first);
  }

  @Test
  void theEveningPeakEmitsAboutSevenAndAHalfEventsARequest() {
    List<Arrival> all = between(arrivals(1), 10, 50);
    Multiset<Step.Op> steps = HashMultiset.create();
    Replay.Visitor counter =
        new Replay.Visitor() {
          @Override
          public void step(Step step, Cause cause, long seed) {
            steps.add(step.op());
          }

          @Override
          public void join(Draws.Join join) {
            assertThat(join.tables()).doesNotHaveDuplicates();
            assertThat(join.tables().size()).isIn(2, 6, 20);
            assertThat(join.lastMember()).isEqualTo(join.firstMember() + 49).isLessThan(2000);
          }
        };
    all.forEach(arrival -> new Replay(peak, draws).walk(arrival.cause(), counter));

    assertThat((double) steps.count(Step.Op.EMIT) / all.size()).isBetween(7.3, 7.7);
    assertThat(all).anyMatch(a -> peak.flows().get(a.cause().flow()) instanceof Flow.Query);
  }

  @Test
  void sizesHaveTheirMedianAndTailAndCap() {
    var size = new Workload.Size(100, 1000);
    int[] drawn =
        IntStream.range(0, 200_000).map(seed -> Draws.bytes(size, seed)).sorted().toArray();

    assertThat(drawn[100_000]).isCloseTo(100, withinPercentage(3));
    assertThat(drawn[198_000]).isCloseTo(1000, withinPercentage(5));
    assertThat(drawn[199_999]).isEqualTo(4000);
  }

  @Test
  void tagGroupsHaveTheirSharesAndAreIndependent() {
    var origin = new Workload.Origin(List.of(), List.of("faith", "ads_choice"));
    Multiset<List<String>> found = HashMultiset.create();
    IntStream.range(0, 200_000).forEach(m -> found.add(draws.population().categories(origin, m)));

    assertThat(found.count(List.of("religion", "no_ads"))).isCloseTo(10_500, withinPercentage(4));
    assertThat(found.count(List.of("religion"))).isCloseTo(59_500, withinPercentage(2));
  }

  private List<Arrival> arrivals(int generators) {
    List<Arrival> all = new ArrayList<>();
    Arrivals arrivals = new Arrivals(peak, 2000, 10, generators);
    IntStream.range(0, generators).forEach(generator -> arrivals.forEach(generator, all::add));
    return all;
  }

  private static List<Arrival> between(List<Arrival> all, double from, double to) {
    return all.stream().filter(a -> a.second() >= from && a.second() < to).toList();
  }

  /** The 50 commonest targets, apart from those whom the Zipf law itself makes common. */
  private static Set<Integer> hottestUnpopular(List<Arrival> arrivals) {
    Multiset<Integer> targets = HashMultiset.create();
    arrivals.stream().map(a -> a.cause().target()).filter(t -> t > 1000).forEach(targets::add);
    return Multisets.copyHighestCountFirst(targets).elementSet().stream()
        .limit(50)
        .collect(Collectors.toSet());
  }
}
