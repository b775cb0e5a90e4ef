package dev.pmesh.tidewell.service;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.pmesh.checker.Provenance;
import dev.pmesh.tidewell.meter.Wait;
import dev.pmesh.tidewell.traffic.Draws;
import dev.pmesh.tidewell.wire.Message;
import dev.pmesh.tidewell.wire.Outcome;
import dev.pmesh.tidewell.wire.Rpc;
import dev.pmesh.tidewell.workload.Flow;
import dev.pmesh.tidewell.workload.Step;
import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.ServerCalls;
import io.grpc.stub.StreamObserver;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Serves members' requests, queries, and calls from other services. */
final class Handler implements ServerCalls.UnaryMethod<byte[], byte[]> {
  private static final Status OVERLOADED =
      Status.RESOURCE_EXHAUSTED.withDescription("too many requests");

  private final Setting setting;
  private final Interpreter interpreter;
  private final Queries queries;
  private final Admission admission = new Admission();

  Handler(Setting setting, Interpreter interpreter) {
    this.setting = setting;
    this.interpreter = interpreter;
    this.queries = new Queries(setting);
  }

  @Override
  public void invoke(byte[] payload, StreamObserver<byte[]> caller) {
    // With a handler for it, answering a caller that has given up is no error.
    ((ServerCallStreamObserver<byte[]>) caller).setOnCancelHandler(() -> {});
    Message call = Message.decode(payload);
    Step step = setting.workload().steps().get(call.step());
    Flow flow = setting.workload().flows().get(call.cause().flow());
    boolean entry = step.id() == flow.root().id();
    boolean limited = entry && flow instanceof Flow.Request;
    if (step.op() != Step.Op.CALL || !step.to().equals(setting.service().name())) {
      caller.onError(Status.INVALID_ARGUMENT.asRuntimeException());
      return;
    }
    Work work =
        new Work(
            setting.platform().current(),
            call.cause(),
            call.second(),
            call.deadline(),
            Provenance.NONE);
    if (limited && !admission.tryEnter()) {
      caller.onError(OVERLOADED.asRuntimeException());
      return;
    }
    var unused =
        completedFuture(call)
            .thenCompose(c -> entry ? enter(flow, call, work) : receive(call, work))
            .thenCompose(o -> o == Outcome.OK ? perform(step, call, work) : completedFuture(o))
            .exceptionally(bug -> setting.recorder().failure("a handler", bug))
            .thenAccept(
                outcome -> {
                  if (limited) {
                    admission.leave(setting.now() > (call.sentAt() + call.deadline()) / 2);
                  }
                  Rpc.answer(caller, work.reply(outcome), Draws.bytes(step.reply(), call.seed()));
                })
            .exceptionally(this::unanswered);
  }

  private CompletableFuture<Outcome> receive(Message call, Work work) {
    if (call.seed() % Interpreter.TIME_ONE_IN == 0) {
      setting.meter().time(work.second, Wait.HOP, setting.now() - call.sentAt());
    }
    setting.recorder().received(work, "a caller", call.truth(), call.sentAt());
    return completedFuture(Outcome.OK);
  }

  private CompletableFuture<Outcome> enter(Flow flow, Message call, Work work) {
    if (flow instanceof Flow.Query query) {
      return queries.run(query, work).thenApplyAsync(outcome -> outcome, setting.workers());
    }
    List<String> categories =
        setting
            .draws()
            .population()
            .categories(((Flow.Request) flow).origin(), call.cause().actor());
    Provenance truth = setting.truths().of(categories);
    long from = setting.now();
    try {
      work.unit.admit(categories, flow.name());
    } catch (RuntimeException e) {
      return completedFuture(setting.recorder().failed(work, flow.service(), truth, from, e));
    }
    setting.recorder().received(work, "a member", truth, from);
    return completedFuture(Outcome.OK);
  }

  private CompletableFuture<Outcome> perform(Step step, Message call, Work work) {
    BusyWork.spend(setting.service().cpuMicros());
    CompletableFuture<Outcome> done = interpreter.runBelow(step, work, call.seed());
    return Draws.fails(step, call.seed(), call.attempt())
        ? done.thenApply(Outcome.PLANNED_ERROR::worse)
        : done;
  }

  private @Nullable Void unanswered(Throwable error) {
    setting.recorder().failure("an answer", error);
    return null;
  }
}
