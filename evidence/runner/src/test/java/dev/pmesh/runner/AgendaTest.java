package dev.pmesh.runner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.runner.Costs.Cost;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AgendaTest {
  private static Agenda agenda(int cores, String faults) {
    return agenda(cores, faults, "none");
  }

  private static Agenda agenda(int cores, String faults, String timed) {
    Map<String, Cost> measured = Map.of("long", new Cost(90, 4), "middle", new Cost(50, 4));
    List<Job> jobs =
        Stream.of("unlisted", "middle", "long")
            .map(name -> new Job(name, Path.of(""), List.of()))
            .toList();
    return new Agenda(
        jobs,
        new Costs(
            measured, Pattern.compile(faults), Pattern.compile(timed), Pattern.compile("middle")),
        cores);
  }

  private static List<String> start(Agenda agenda, double busy) {
    return Stream.generate(() -> agenda.next(busy))
        .takeWhile(Optional::isPresent)
        .map(job -> job.orElseThrow().name())
        .toList();
  }

  @Test
  void jobsWithATimetableKeepHalfOfTheCoresUntilTheLastHasEnded() {
    Agenda agenda = agenda(10, "none", "long");

    assertThat(start(agenda, 0)).containsExactly("long", "middle");
    assertThat(agenda.commonCores()).isEqualTo(5);
    agenda.ended("long");
    assertThat(start(agenda, 0)).containsExactly("unlisted");
    assertThat(agenda.commonCores()).isEqualTo(10);
  }

  @Test
  void eachJobWithATimetableHasEightCoresHoweverBusyTheOthersAre() {
    Agenda agenda = agenda(32, "none", ".");

    assertThat(start(agenda, 1)).containsExactly("long", "middle");
    agenda.ended("middle");
    assertThat(start(agenda, 1)).containsExactly("unlisted");
  }

  @Test
  void aJobWithNoDeadlineFillsATimetablesCoresAndLeavesItsBudgetToOthers() {
    Agenda agenda = agenda(10, "none", "long");

    assertThat(agenda.takeFillers()).extracting(Job::name).containsExactly("middle");
    assertThat(start(agenda, 0)).containsExactly("long", "unlisted");
    assertThat(agenda(10, "none").takeFillers()).isEmpty();
  }

  @Test
  void aFullMachineHoldsBackAllButTheFirstJobs() {
    Agenda agenda = agenda(32, "none");

    assertThat(start(agenda, 1)).containsExactly("long");
    assertThat(start(agenda, 0.5)).containsExactly("middle", "unlisted");
  }

  @Test
  void theLongestStartFirstAndTheRestWaitForCores() {
    Agenda agenda = agenda(8, "none");

    assertThat(start(agenda, 0)).containsExactly("long", "middle");
    assertThat(start(agenda, 0)).isEmpty();
    agenda.ended("middle");
    assertThat(start(agenda, 0)).containsExactly("unlisted");
  }

  @Test
  void aRunWithFaultsKeepsCoresToSpare() {
    assertThat(start(agenda(8, "long"), 0)).containsExactly("long");
  }

  @Test
  void aJobThatIsTooLargeForTheMachineRunsAlone() {
    assertThat(start(agenda(2, "none"), 0)).containsExactly("long");
  }
}
