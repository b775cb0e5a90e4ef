package dev.pmesh.tidewell.service;

import dev.pmesh.checker.Provenance;
import dev.pmesh.tidewell.meter.Count;
import dev.pmesh.tidewell.meter.Part;
import dev.pmesh.tidewell.meter.Wait;
import dev.pmesh.tidewell.plan.Plan;
import dev.pmesh.tidewell.plan.RunClock;
import dev.pmesh.tidewell.plan.Spread;
import dev.pmesh.tidewell.platform.Input;
import dev.pmesh.tidewell.platform.Platform;
import dev.pmesh.tidewell.platform.Platform.Subscription;
import dev.pmesh.tidewell.traffic.Cause;
import dev.pmesh.tidewell.wire.Message;
import dev.pmesh.tidewell.wire.Outcome;
import dev.pmesh.tidewell.wire.Reference;
import dev.pmesh.tidewell.workload.Flow;
import dev.pmesh.tidewell.workload.Step;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** One consumer's code: its steps run once a batch, and the next does not wait for them. */
final class Batches implements Platform.Subscriber {
  private static final long DEADLINE_MICROS = RunClock.micros(10);

  /** A skip is reported once its audit record is durable, at most this long after the check. */
  private static final long AUDIT_MICROS = RunClock.micros(10);

  private static final Set<Step.Op> READ_NOTHING =
      Set.of(Step.Op.WRITE, Step.Op.DELIVER, Step.Op.EMIT, Step.Op.PAR);

  private final Setting setting;
  private final Interpreter interpreter;
  private final Flow.Consumer flow;
  private final Spread spread;
  private final int queue;
  private final boolean needsActors;
  private final Recorder.LastBatch last = new Recorder.LastBatch();

  private Batches(Setting setting, Interpreter interpreter, Flow.Consumer flow, int queue) {
    this.spread = setting.plan().spread();
    this.queue = queue;
    this.setting = setting;
    this.interpreter = interpreter;
    this.flow = flow;
    this.needsActors =
        flow.root()
            .tree()
            .anyMatch(
                step -> step.key() == Step.Key.EACH || setting.recorder().needsConsent(step.to()));
  }

  /** Reads the consumer's topic in this instance's queues. */
  static Subscription subscribe(
      Setting setting, Interpreter interpreter, Flow.Consumer flow, int instance) {
    Plan plan = setting.plan();
    List<Subscription> all = new ArrayList<>();
    for (int queue : plan.spread().queuesReadBy(instance, plan.addresses(flow.service()).size())) {
      Batches batches = new Batches(setting, interpreter, flow, queue);
      all.add(setting.platform().subscribe(plan.queues().get(queue), flow, batches));
    }
    return new Subscription() {
      @Override
      public void rewind(Instant to) {
        all.forEach(one -> one.rewind(to));
      }

      @Override
      public void close() {
        all.forEach(Subscription::close);
      }
    };
  }

  @Override
  public boolean keepsMembersApart() {
    // What a step reads could go into any row.
    List<Step> steps = flow.root().steps().stream().flatMap(Step::tree).toList();
    return setting.recorder().needsConsent()
        && steps.stream().anyMatch(step -> step.key() == Step.Key.EACH)
        && steps.stream().allMatch(step -> READ_NOTHING.contains(step.op()));
  }

  @Override
  public CompletionStage<?> handle(Input input) {
    List<ConsumerRecord<byte[], byte[]>> batch = input.records();
    List<Message> events = batch.stream().map(record -> Message.decode(record.value())).toList();
    Provenance truth = Provenance.NONE;
    // The batch was checked after the last one had begun, and after each of its records was sent.
    long from = last.end;
    for (Message event : events) {
      truth = truth.join(event.truth());
      from = Math.max(from, event.sentAt());
    }
    Map<Integer, Integer> firstOfActor = new LinkedHashMap<>();
    for (int i = 0; needsActors && i < events.size(); i++) {
      firstOfActor.putIfAbsent(events.get(i).cause().actor(), i);
    }
    List<Integer> actors = List.copyOf(firstOfActor.keySet());
    Cause cause = events.get(0).cause().consumedBy(flow.id(), actors);
    double second = events.get(0).second();
    last.second = second;
    long began = setting.now();
    Work work =
        new Work(setting.platform().current(), cause, second, began + DEADLINE_MICROS, truth);
    work.consumes(new Work.Batch(input, firstOfActor));
    setting.recorder().received(work, flow.topic(), truth, from);
    setting.recorder().reached(work, flow.service(), actors, from);
    Ranking.compute(setting.service().cpuMicros(), cause.seed());
    CompletableFuture<Outcome> steps = interpreter.runBelow(flow.root(), work, cause.seed());
    last.end = setting.now();
    return steps.thenAccept(outcome -> ended(batch, events, work, began, outcome));
  }

  private void ended(
      List<ConsumerRecord<byte[], byte[]>> batch,
      List<Message> events,
      Work work,
      long began,
      Outcome outcome) {
    long end = setting.now();
    long oldest = end - events.get(0).sentAt();
    setting.meter().time(work.second, Part.CONSUMER, flow.name(), Wait.BATCH, end - began);
    setting.meter().time(work.second, Part.CONSUMER, flow.name(), Wait.EMIT_TO_SINK, oldest);
    if (outcome == Outcome.FAILED) {
      throw new IllegalStateException("a step of " + flow.name() + " failed");
    }
    if (batch.size() > 1 && setting.recorder().needsConsent()) {
      // Its records then come again one by one, so that no member's are lost for another's sake.
      work.passBlockOn();
    }
    for (int i = 0; i < batch.size(); i++) {
      Message event = events.get(i);
      consumed(batch.get(i).partition(), batch.get(i).offset());
      setting.meter().count(event.second(), Count.CONSUMED);
      if (outcome == Outcome.OK) {
        setting.meter().time(event.second(), Wait.EMIT_TO_SINK, end - event.sentAt());
      }
    }
  }

  @Override
  public void skipped(int partition, long offset, String auditId) {
    long now = setting.now();
    double second = setting.recorder().second(now);
    int number = spread.numberOf(queue, partition);
    List<String> parties = List.of(flow.service(), flow.topic());
    setting.meter().count(second, Count.BLOCKS);
    setting
        .recorder()
        .record(
            second,
            h -> {
              String reference = new Reference.Skipped(flow.id(), number, offset).text();
              h.blocked(parties, Provenance.NONE, auditId, now - AUDIT_MICROS, now, reference);
            });
    consumed(partition, offset);
  }

  private void consumed(int partition, long offset) {
    setting
        .recorder()
        .record(
            last.second, h -> h.consumed(flow.name(), spread.numberOf(queue, partition), offset));
  }
}
