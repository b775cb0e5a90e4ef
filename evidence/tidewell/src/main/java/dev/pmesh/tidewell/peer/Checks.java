package dev.pmesh.tidewell.peer;

import dev.pmesh.tidewell.plan.RunClock;
import dev.pmesh.tidewell.workload.Event;
import dev.pmesh.tidewell.workload.Rules;
import dev.pmesh.tidewell.workload.Workload;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One instance's decisions, under the version of the policy that it has last heard of. */
final class Checks {
  private final Workload workload;
  private final Map<String, String> purposes;
  private final String service;
  private final BlockTopic blocks;
  private volatile Decider decider;

  Checks(Workload workload, String service, BlockTopic blocks) {
    this.workload = workload;
    this.purposes = workload.purposes();
    this.service = service;
    this.blocks = blocks;
    this.decider = new Decider(workload.rules());
  }

  /** Takes each change at its time, as from a configuration service that costs nothing. */
  void followPolicy(RunClock clock, long start) {
    for (Event.Change change : workload.timeline(Event.Change.class)) {
      clock.sleepUntil(start + RunClock.micros(change.at()));
      decider = new Decider(decider.rules().after(change));
    }
  }

  /** Null if the label may go there, and otherwise the block, once that is durable. */
  @Nullable CompletableFuture<RuntimeException> check(Label label, String destination) {
    return decider.allows(label, Objects.requireNonNull(purposes.get(destination), destination))
        ? null
        : blocks.write(label, destination);
  }

  /** As {@link #check}, for data that comes to this service. */
  @Nullable CompletableFuture<RuntimeException> checkArrival(Label label) {
    return check(label, service);
  }

  /** For threads that may wait: throws the block of a check, if it had one. */
  static void await(@Nullable CompletableFuture<RuntimeException> block) {
    if (block != null) {
      throw block.join();
    }
  }

  CompletableFuture<Label> declassify(Label label, String name) {
    Rules.Declassifier rule = decider.rules().declassifiers().get(name);
    if (rule == null || !rule.service().equals(service)) {
      return blocks.write(label, name).thenCompose(CompletableFuture::failedFuture);
    }
    Label kept =
        Label.of(label.categories().stream().filter(c -> !rule.remove().contains(c)).toList());
    return CompletableFuture.completedFuture(kept.join(Label.of(rule.add())));
  }
}
