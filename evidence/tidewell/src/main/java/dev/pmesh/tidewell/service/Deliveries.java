package dev.pmesh.tidewell.service;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.pmesh.checker.Provenance;
import dev.pmesh.tidewell.meter.Count;
import dev.pmesh.tidewell.platform.Platform.Sink;
import dev.pmesh.tidewell.wire.Message;
import dev.pmesh.tidewell.wire.Outcome;
import dev.pmesh.tidewell.workload.Step;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** Deliveries to sinks, each of which is a file of this instance. */
final class Deliveries implements Interpreter.Hop {
  private final Setting setting;
  private final Map<String, Sink> sinks = new HashMap<>();

  Deliveries(Setting setting, Path folder) throws IOException {
    this.setting = setting;
    for (String name : setting.destinations(Step.Op.DELIVER)) {
      sinks.put(name, setting.platform().sink(name, folder.resolve(name + ".sink")));
    }
  }

  @Override
  public CompletableFuture<Outcome> run(Step step, Work work, long seed) {
    Message payload = work.message(step, seed, 0, setting.now());
    Sink sink = Objects.requireNonNull(sinks.get(step.to()));
    try {
      var denial = work.unit.call(() -> sink.tryWrite(payload.encode(Message.CALL_BYTES)));
      if (denial != null) {
        return setting
            .recorder()
            .denied(work, step.to(), Provenance.NONE, payload.sentAt(), denial);
      }
    } catch (Exception e) {
      return completedFuture(
          setting.recorder().failed(work, step.to(), Provenance.NONE, payload.sentAt(), e));
    }
    setting.meter().count(work.second, Count.DELIVERIES);
    setting.recorder().delivered(work, step.to(), payload.truth(), payload.sentAt());
    return Interpreter.DONE;
  }
}
