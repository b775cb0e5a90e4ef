package dev.pmesh.tidewell.run;

import com.google.common.math.Quantiles;
import dev.pmesh.checker.History;
import dev.pmesh.policy.Choice;
import dev.pmesh.protocol.admin.ConsentClient;
import dev.pmesh.tidewell.plan.RunClock;
import dev.pmesh.tidewell.traffic.Population;
import dev.pmesh.tidewell.traffic.Seeds;
import dev.pmesh.tidewell.workload.Event.Withdrawals;
import dev.pmesh.tidewell.workload.Workload;
import io.grpc.StatusRuntimeException;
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
import java.util.stream.IntStream;
import org.slf4j.LoggerFactory;

/** Plays the members who withdraw their consent. None waits for another's answer. */
final class Withdrawing {
  private static final double TICK_SECONDS = 0.1;
  private static final int TRIES = 3;

  private final RunClock clock;
  private final ConsentClient consent;
  private final History history;
  private final List<CompletableFuture<Void>> groups = new ArrayList<>();
  private final Collection<Long> waits = new ConcurrentLinkedQueue<>();

  Withdrawing(RunClock clock, ConsentClient consent, History history) {
    this.clock = clock;
    this.consent = consent;
    this.history = history;
  }

  /** Members are drawn as often as they act, and each withdraws once. */
  void schedule(Workload workload, long start) {
    Population population = new Population(workload);
    SplittableRandom random = new SplittableRandom(Seeds.mix(workload.seed(), "consent"));
    Set<Integer> drawn = new HashSet<>();
    for (Withdrawals wave : workload.timeline(Withdrawals.class)) {
      long due = 0;
      double end = Math.min(wave.at() + wave.lasts(), workload.duration());
      for (double at = wave.at(); at < end; at += TICK_SECONDS) {
        long count = Math.round((at + TICK_SECONDS - wave.at()) * wave.perSecond()) - due;
        due += count;
        int[] members =
            IntStream.generate(() -> population.actor(random))
                .limit(10 * count)
                .filter(drawn::add)
                .limit(count)
                .toArray();
        Runnable withdraw = () -> choose(members, wave.purposes(), Choice.Action.WITHDRAW);
        Runnable grant = () -> choose(members, wave.purposes(), Choice.Action.GRANT);
        var group = CompletableFuture.runAsync(withdraw, at(start, at));
        double back = at + wave.grantAfter();
        groups.add(
            back < workload.duration()
                ? group.thenCompose(done -> CompletableFuture.runAsync(grant, at(start, back)))
                : group);
      }
    }
  }

  private Executor at(long start, double second) {
    long wait = start + RunClock.micros(second) - clock.micros();
    return CompletableFuture.delayedExecutor(
        wait, TimeUnit.MICROSECONDS, task -> new Thread(task).start());
  }

  private void choose(int[] members, List<String> purposes, Choice.Action action) {
    List<Choice> choices = new ArrayList<>();
    for (int member : members) {
      purposes.forEach(purpose -> choices.add(new Choice(member, action, purpose)));
    }
    long from = clock.micros();
    if (!choices.isEmpty()) {
      insist(choices);
    }
    long to = clock.micros();
    for (Choice choice : choices) {
      waits.add(to - from);
      history.chose(choice.member(), choice.purpose(), action == Choice.Action.GRANT, from, to);
    }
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

  /** Returns once all are acknowledged, with how long that took them. */
  String await() {
    groups.forEach(CompletableFuture::join);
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
