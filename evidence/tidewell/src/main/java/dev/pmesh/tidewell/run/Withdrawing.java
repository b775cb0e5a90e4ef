package dev.pmesh.tidewell.run;

import com.google.common.math.Quantiles;
import dev.pmesh.checker.History;
import dev.pmesh.policy.Choice;
import dev.pmesh.protocol.admin.ChoiceImport;
import dev.pmesh.protocol.admin.ConsentClient;
import dev.pmesh.protocol.admin.Outset;
import dev.pmesh.tidewell.plan.RunClock;
import dev.pmesh.tidewell.traffic.Population;
import dev.pmesh.tidewell.traffic.Seeds;
import dev.pmesh.tidewell.workload.Event.Withdrawals;
import dev.pmesh.tidewell.workload.Workload;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/** Plays the members who withdraw their consent. None waits for another's answer. */
final class Withdrawing {
  private static final double TICK_SECONDS = 0.1;
  private static final int TRIES = 3;

  private final Workload workload;
  private final Population population;
  private final RunClock clock;
  private final ConsentClient consent;
  private final SplittableRandom random;
  private final Set<Integer> drawn = new HashSet<>();
  private final Collection<Chosen> chosen = new ConcurrentLinkedQueue<>();
  private final List<CompletableFuture<Void>> groups = new ArrayList<>();

  /** What some members chose together, from its sending to its acknowledgement. */
  record Chosen(
      List<Integer> members, List<String> purposes, Choice.Action action, long from, long to) {
    void record(History history) {
      for (int member : members) {
        purposes.forEach(p -> history.chose(member, p, action == Choice.Action.GRANT, from, to));
      }
    }
  }

  Withdrawing(Workload workload, RunClock clock, ConsentClient consent) {
    this.workload = workload;
    this.population = new Population(workload);
    this.clock = clock;
    this.consent = consent;
    this.random = new SplittableRandom(Seeds.mix(workload.seed(), "consent"));
  }

  /** Imports the withdrawals from before the run, and returns their number. */
  long importEarlier() {
    ChoiceImport all = new ChoiceImport();
    for (String purpose : workload.alreadyWithdrawn().keySet()) {
      LongStream.range(0, workload.members().count())
          .filter(member -> population.hadWithdrawn(member, purpose))
          .forEach(member -> all.add(new Choice(member, Choice.Action.WITHDRAW, purpose)));
    }
    if (all.size() > 0) {
      long edition = consent.load(all, Outset.ago(Duration.ZERO), more -> {}).edition();
      consent.fence(edition, progress -> {});
    }
    return all.size();
  }

  /**
   * Members are drawn as often as they act, among those who have not withdrawn yet. A wave that
   * starts with the run goes on during its warm-up too, as the requests do, or the run would meet
   * its first edition with that code cold. The future has all choices once they are acknowledged.
   */
  CompletableFuture<List<Chosen>> schedule(long start, double warmup) {
    List<Withdrawals> waves = workload.timeline(Withdrawals.class);
    for (Withdrawals wave : waves) {
      schedule(wave, start, wave.at(), Math.min(wave.at() + wave.lasts(), workload.duration()));
    }
    // Drawn last, so that the run's own members do not depend on the warm-up's length.
    waves.stream()
        .filter(wave -> wave.at() == 0)
        .forEach(wave -> schedule(wave, start, -warmup, 0));
    return CompletableFuture.allOf(groups.toArray(CompletableFuture<?>[]::new))
        .thenApply(done -> List.copyOf(chosen));
  }

  private void schedule(Withdrawals wave, long start, double from, double to) {
    long due = 0;
    for (double at = from; at < to - TICK_SECONDS / 2; at += TICK_SECONDS) {
      long count = Math.round((at + TICK_SECONDS - from) * wave.perSecond()) - due;
      due += count;
      List<Integer> members =
          Stream.generate(() -> population.actor(random))
              .limit(10 * count)
              .filter(m -> wave.purposes().stream().noneMatch(p -> population.hadWithdrawn(m, p)))
              .filter(drawn::add)
              .limit(count)
              .toList();
      if (members.isEmpty()) {
        continue;
      }
      Runnable withdraw =
          () -> chosen.add(choose(members, wave.purposes(), Choice.Action.WITHDRAW));
      Runnable grant = () -> chosen.add(choose(members, wave.purposes(), Choice.Action.GRANT));
      var group = CompletableFuture.runAsync(withdraw, at(start, at));
      double back = at + wave.grantAfter();
      groups.add(
          back < workload.duration()
              ? group.thenCompose(done -> CompletableFuture.runAsync(grant, at(start, back)))
              : group);
    }
  }

  private Executor at(long start, double second) {
    long wait = start + RunClock.micros(second) - clock.micros();
    return CompletableFuture.delayedExecutor(
        wait, TimeUnit.MICROSECONDS, task -> new Thread(task).start());
  }

  private Chosen choose(List<Integer> members, List<String> purposes, Choice.Action action) {
    List<Choice> choices = new ArrayList<>();
    for (int member : members) {
      purposes.forEach(purpose -> choices.add(new Choice(member, action, purpose)));
    }
    long from = clock.micros();
    insist(choices);
    return new Chosen(members, purposes, action, from, clock.micros());
  }

  private void insist(List<Choice> choices) {
    for (int tries = 1; tries < TRIES; tries++) {
      try {
        consent.apply(choices);
        return;
      } catch (StatusRuntimeException e) {
        LoggerFactory.getLogger(Withdrawing.class)
            .warn("Choices are sent again: {}", e.getMessage());
      }
    }
    consent.apply(choices);
  }

  /** Leaves out those of the warm-up. */
  static String describe(List<Chosen> all, long start) {
    List<Long> waits =
        all.stream()
            .filter(some -> some.from >= start)
            .flatMap(some -> some.members.stream().map(member -> some.to - some.from))
            .toList();
    if (waits.isEmpty()) {
      return "no member has chosen";
    }
    Map<Integer, Double> micros = Quantiles.percentiles().indexes(50, 99, 100).compute(waits);
    return String.format(
        Locale.ROOT,
        "members' choices were acknowledged in %.0f ms at the median, %.0f at the p99 and %.0f at most",
        micros.values().stream().map(wait -> wait / 1000).toArray());
  }
}
