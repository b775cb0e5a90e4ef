package dev.pmesh.runner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.runner.Costs.Cost;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AgendaTest {
  private static Agenda agenda(int cores, String faults) {
    Map<String, Cost> measured = Map.of("long", new Cost(90, 4), "middle", new Cost(50, 4));
    List<Job> jobs =
        Stream.of("unlisted", "middle", "long")
            .map(name -> new Job(name, Path.of(""), List.of()))
            .toList();
    return new Agenda(jobs, new Costs(measured, Pattern.compile(faults)), cores);
  }

  @Test
  void theLongestStartFirstAndTheRestWaitForCores() {
    Agenda agenda = agenda(8, "none");

    assertThat(agenda.next()).extracting(Job::name).containsExactly("long", "middle");
    assertThat(agenda.next()).isEmpty();
    agenda.ended("middle");
    assertThat(agenda.next()).extracting(Job::name).containsExactly("unlisted");
  }

  @Test
  void aRunWithFaultsKeepsCoresToSpare() {
    assertThat(agenda(8, "long").next()).extracting(Job::name).containsExactly("long");
  }

  @Test
  void aJobThatIsTooLargeForTheMachineRunsAlone() {
    assertThat(agenda(2, "none").next()).extracting(Job::name).containsExactly("long");
  }
}
