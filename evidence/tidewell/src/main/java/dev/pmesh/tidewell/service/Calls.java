package dev.pmesh.tidewell.service;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.net.HostAndPort;
import dev.pmesh.checker.Provenance;
import dev.pmesh.tidewell.meter.Count;
import dev.pmesh.tidewell.plan.Loops;
import dev.pmesh.tidewell.wire.Lines;
import dev.pmesh.tidewell.wire.Outcome;
import dev.pmesh.tidewell.wire.Reply;
import dev.pmesh.tidewell.wire.Rpc;
import dev.pmesh.tidewell.workload.Step;
import dev.pmesh.traffic.Shares;
import io.grpc.ManagedChannel;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/** Calls to other services, with their retries. */
final class Calls implements Interpreter.Hop {
  private final Setting setting;
  private final Map<String, Lines> channels = new HashMap<>();

  Calls(Setting setting, int index) {
    this.setting = setting;
    List<String> peers =
        setting.plan().addresses(setting.service().name()).stream()
            .map(address -> HostAndPort.fromString(address).getHost())
            .toList();
    Loops loops = new Loops(setting.workload(), setting.plan());
    for (String callee : setting.destinations(Step.Op.CALL)) {
      Shares shares = Shares.nearest(peers, index, setting.plan().addresses(callee));
      channels.put(
          callee,
          new Lines(
              setting.loop(),
              loops.of(callee),
              () -> shares.applyTo(setting.platform().channel(callee, shares.addresses()))));
    }
  }

  @Override
  public CompletableFuture<Outcome> run(Step step, Work work, long seed) {
    return attempt(step, work, seed, 0);
  }

  private CompletableFuture<Outcome> attempt(Step step, Work work, long seed, int attempt) {
    long from = setting.now();
    setting.meter().count(work.second, Count.CALLS);
    ManagedChannel channel = Objects.requireNonNull(channels.get(step.to())).pick(seed);
    CompletableFuture<Reply> answer;
    try {
      answer = work.unit.call(() -> Rpc.call(channel, work.message(step, seed, attempt, from)));
    } catch (Exception e) {
      answer = CompletableFuture.failedFuture(e);
    }
    CompletableFuture<Outcome> outcome =
        answer.handle(
            (reply, error) ->
                error == null
                    ? accept(step, work, reply, from)
                    : setting.recorder().failed(work, step.to(), Provenance.NONE, from, error));
    return attempt < step.retry().max()
        ? outcome.thenCompose(first -> retry(step, work, seed, attempt, first))
        : outcome;
  }

  private Outcome accept(Step step, Work work, Reply reply, long from) {
    setting.recorder().received(work, step.to(), reply.truth(), from);
    if (reply.audited()) {
      work.markAudited();
    }
    if (reply.degraded()) {
      work.markDegraded();
    }
    return reply.outcome();
  }

  private CompletableFuture<Outcome> retry(
      Step step, Work work, long seed, int attempt, Outcome last) {
    boolean wanted =
        last == Outcome.BLOCKED
            ? step.retry().onBlock()
            : last != Outcome.OK && step.retry().onError();
    long backoff = (long) Math.scalb(step.retry().backoffMillis() * 1000, attempt);
    if (!wanted || backoff >= work.deadline - setting.now()) {
      return completedFuture(last);
    }
    Executor later =
        CompletableFuture.delayedExecutor(
            backoff, TimeUnit.MICROSECONDS, setting.loop().executor());
    return completedFuture(last)
        .thenComposeAsync(o -> attempt(step, work, seed, attempt + 1), later);
  }
}
