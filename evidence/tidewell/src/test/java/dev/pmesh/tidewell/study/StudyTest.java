package dev.pmesh.tidewell.study;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import com.google.common.collect.Maps;
import dev.pmesh.checker.Findings;
import dev.pmesh.tidewell.Workloads;
import dev.pmesh.tidewell.meter.Count;
import dev.pmesh.tidewell.meter.Meter;
import dev.pmesh.tidewell.meter.Wait;
import dev.pmesh.tidewell.plan.Layout;
import dev.pmesh.tidewell.plan.Site;
import dev.pmesh.tidewell.report.Result;
import dev.pmesh.tidewell.report.Share;
import dev.pmesh.tidewell.report.ShareFile;
import dev.pmesh.tidewell.traffic.Arrivals;
import dev.pmesh.tidewell.workload.Shaping;
import dev.pmesh.tidewell.workload.Workload;
import dev.pmesh.tidewell.workload.Workload.Span;
import dev.pmesh.tidewell.workload.WorkloadFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The studies' arithmetic, over made-up runs. */
class StudyTest {
  private static final Staircase STAIRS = new Staircase(100, 400, 4);

  private final Workload demo = Workloads.read("demo");

  @TempDir Path dir;

  @Test
  void theStepsShareTheRunAndLeaveItsPolicyChanges() {
    Workload stepped = stepped();

    assertThat(stepped.rate())
        .extracting(Workload.RatePoint::multiple)
        .containsExactly(1.0, 1.0, 2.0, 2.0, 3.0, 3.0, 4.0, 4.0);
    assertThat(stepped.windows().values())
        .containsExactly(new Span(0, 1), new Span(1, 2), new Span(2, 3), new Span(3, 4));
    assertThat(stepped.timeline()).hasSameSizeAs(demo.timeline());
  }

  @Test
  void capacityIsTheHighestStepThatHeldAndAStallBelowItIsNamed() {
    Workload stepped = stepped();
    Meter meter = new Meter(stepped, false);
    int[] prompt = {1000, 998, 999, 998};
    for (int step = 0; step < prompt.length; step++) {
      record(meter, step + 0.5, prompt[step], 10, 100);
    }

    Capacity found = Capacity.of(STAIRS, result(stepped, meter), 200);

    assertThat(found.rate()).isEqualTo(300);
    assertThat(found.unbroken()).isEqualTo(100);
    assertThat(found.describe()).contains("A lower step did not hold");
  }

  @Test
  void aGrowingBacklogIsBeyondCapacityThoughRequestsAreQuick() {
    Workload stepped = stepped();
    Meter meter = new Meter(stepped, false);
    for (int step = 0; step < 4; step++) {
      record(meter, step + 0.5, 1000, 10, step < 2 ? 100 : 5000);
    }

    assertThat(Capacity.of(STAIRS, result(stepped, meter), 200).rate()).isEqualTo(200);
  }

  @Test
  void eachSideHasItsTurnsAloneWithItsOwnPolicyChanges() {
    Turns turns =
        new Turns(Workloads.read("evening-peak"), 2, 8, 5, new Staircase(150, 200, 2), 100);
    for (int side = 0; side < 2; side++) {
      Workload own = inTurns(turns, "evening-peak", side);
      Arrivals load = new Arrivals(own, 1, 0, 1);
      Arrivals other = new Arrivals(inTurns(turns, "evening-peak", 1 - side), 1, 0, 1);
      double lead = turns.delay(side) - turns.delay(1 - side);

      Map<String, Double> multiples = new HashMap<>(Map.of("step-0", 1.5, "step-1", 2.0));
      turns
          .schedule()
          .windows()
          .values()
          .forEach(parts -> parts.forEach(part -> multiples.put(part.name(), 1.0)));
      assertThat(multiples).hasSize(10);
      own.windows()
          .forEach(
              (name, span) -> {
                assertThat(span.to() - span.from()).isCloseTo(5, within(1e-9));
                // The load begins before a window and outlasts it.
                for (double second = span.from() - 0.9; second < span.to() + 0.4; second += 0.1) {
                  assertThat(load.multiple(second)).isEqualTo(multiples.getOrDefault(name, 0.0));
                  assertThat(other.multiple(second + lead) > 0)
                      .isEqualTo(!multiples.containsKey(name));
                }
              });
      // Seconds 22, 34 and 46 of the file.
      assertThat(own.timeline())
          .extracting(
              event ->
                  own.windows().entrySet().stream()
                      .filter(window -> window.getValue().contains(event.at()))
                      .findAny()
                      .orElseThrow()
                      .getKey())
          .containsExactly("steady.2", "steady.4", "steady.7");
    }
  }

  @Test
  void allSidesGetTheSameRequests() {
    Turns turns = new Turns(Workloads.read("evening-peak"), 3, 2, 1, null, 1);
    List<List<Arrivals.Arrival>> sent = new ArrayList<>();
    for (int side = 0; side < 3; side++) {
      sent.add(new ArrayList<>());
      new Arrivals(inTurns(turns, "evening-peak", side), 20, 2, 1).forEach(0, sent.get(side)::add);
    }

    assertThat(sent.get(0)).hasSizeGreaterThan(100).isEqualTo(sent.get(1)).isEqualTo(sent.get(2));
  }

  @Test
  void turnsArePooledSoThatOneStallCountsAndWidensTheError() {
    Turns turns = new Turns(Workloads.read("evening-peak"), 2, 4, 5, null, 1);
    Share steady = share(turns, 0, 10, 10, 10, 10);

    Comparison.Line even = tax(turns, steady, share(turns, 1, 11, 11, 11, 11));
    Comparison.Line stalled = tax(turns, steady, share(turns, 1, 11, 11, 30, 11));

    assertThat(even.ratio()).isCloseTo(1.1, within(0.01));
    assertThat(even.error()).isCloseTo(0, within(1e-9));
    assertThat(stalled.ratio()).isCloseTo(3, within(0.01));
    assertThat(stalled.error()).isGreaterThan(1.9);
  }

  @Test
  void theMachinesSharesAddUpAndCpuAtRestCountsAgainstItsSide() throws IOException {
    Turns turns = new Turns(Workloads.read("evening-peak"), 2, 2, 5, null, 1);
    List<Path> files = List.of(dir.resolve("0.gz"), dir.resolve("1.gz"));
    for (int host = 0; host < 2; host++) {
      Share plain = spending(share(turns, 0, 10, 10), host, 1_000_000, 0);
      Share guarded = spending(share(turns, 1, 10, 10 + 10 * host), host, 1_000_000, 250_000);
      ShareFile.write(
          files.get(host), new TurnsShare(Share.FORMAT, turns.schedule(), List.of(plain, guarded)));
    }

    Map<String, Comparison.Line> lines =
        Maps.uniqueIndex(
            SideBySide.of(TurnsShare.readAll(files)).windows().get(0).lines(),
            Comparison.Line::figure);

    assertThat(lines)
        .hasEntrySatisfying(
            "p99 wait, ms (the tax)", l -> assertThat(l.ratio()).isCloseTo(2, within(0.01)))
        .hasEntrySatisfying("CPU in its own turns, us", l -> assertThat(l.ratio()).isEqualTo(1))
        .hasEntrySatisfying("CPU a request, us", l -> assertThat(l.second()).isEqualTo(1250));
    assertThatThrownBy(() -> TurnsShare.readAll(List.of(files.get(0), files.get(0))))
        .hasMessageContaining("a second share of machine 0");
  }

  /** The share as that of a machine whose services use this much in each turn and each rest. */
  private static Share spending(Share s, int host, long inTurn, long atRest) {
    Map<String, Map<String, Long>> cpu =
        Maps.toMap(
            s.outline().windows().keySet(),
            name -> Map.of("services", name.startsWith(Turns.RESTING) ? atRest : inTurn));
    return new Share(
        s.format(),
        host,
        s.start(),
        s.outline(),
        s.readings(),
        s.findings(),
        s.cpu(),
        cpu,
        s.changes(),
        s.faults(),
        0,
        true,
        List.of(),
        null);
  }

  private static Comparison.Line tax(Turns turns, Share first, Share second) {
    var share = new TurnsShare(Share.FORMAT, turns.schedule(), List.of(first, second));
    return SideBySide.of(List.of(share)).windows().get(0).lines().get(0);
  }

  private Share share(Turns turns, int side, int... waitMillis) {
    Workload workload = inTurns(turns, "evening-peak", side);
    Meter meter = new Meter(workload, false);
    for (int turn = 0; turn < waitMillis.length; turn++) {
      Span span = Objects.requireNonNull(workload.windows().get("steady." + turn));
      record(meter, span.from(), 1000, waitMillis[turn], 100);
    }
    return share(workload, meter);
  }

  private Workload inTurns(Turns turns, String name, int side) {
    Path file = dir.resolve("turns.json");
    turns.write(Workloads.file(name), side, file);
    return WorkloadFile.read(file, Shaping.NONE);
  }

  private Workload stepped() {
    Path file = dir.resolve("stepped.json");
    STAIRS.write(Workloads.file("demo"), file);
    return WorkloadFile.read(file, new Shaping(1, 4, true, false));
  }

  /** Adds 1,000 requests. */
  private static void record(
      Meter meter, double second, int prompt, int waitMillis, int toSinkMillis) {
    meter.count(second, Count.OFFERED, 1000);
    meter.count(second, Count.PROMPT, prompt);
    for (int request = 0; request < 1000; request++) {
      meter.time(second, Wait.REQUEST, waitMillis * 1000L);
    }
    meter.time(second, Wait.EMIT_TO_SINK, toSinkMillis * 1000L);
  }

  private static Result result(Workload workload, Meter meter) {
    return Result.of(List.of(share(workload, meter)));
  }

  private static Share share(Workload workload, Meter meter) {
    var outline =
        Share.Outline.of(
            workload, new Layout(workload, Workloads.options(1, false), Site.HERE).plan());
    return new Share(
        Share.FORMAT,
        0,
        0,
        outline,
        meter.readings(),
        Findings.merge(List.of()),
        Map.of(),
        Map.of(),
        List.of(),
        List.of(),
        0,
        true,
        List.of(),
        null);
  }
}
