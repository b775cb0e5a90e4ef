package dev.pmesh.tidewell.service;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.pmesh.checker.Provenance;
import dev.pmesh.tidewell.meter.Wait;
import dev.pmesh.tidewell.traffic.Draws;
import dev.pmesh.tidewell.wire.Message;
import dev.pmesh.tidewell.wire.Outcome;
import dev.pmesh.tidewell.wire.Reply;
import dev.pmesh.tidewell.wire.Rpc;
import dev.pmesh.tidewell.workload.Flow;
import dev.pmesh.tidewell.workload.Step;
import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.ServerCalls;
import io.grpc.stub.StreamObserver;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Serves members' requests, queries, and calls from other services. */
final class Handler implements ServerCalls.UnaryMethod<byte[], byte[]> {
  /** For an instance whose own computing is more than its event loop has time for. */
  private static final int WORKERS = 8;

  private final Setting setting;
  private final Interpreter interpreter;
  private final Queries queries;
  private final Executor computing;

  Handler(Setting setting, Interpreter interpreter) {
    this.setting = setting;
    this.interpreter = interpreter;
    this.queries = new Queries(setting);
    this.computing = setting.loop().orWhenBusy(Workers.start("worker", WORKERS));
  }

  @Override
  public void invoke(byte[] payload, StreamObserver<byte[]> caller) {
    Message call = Message.decode(payload);
    Step step = setting.workload().steps().get(call.step());
    Flow flow = setting.workload().flows().get(call.cause().flow());
    boolean entry = step.id() == flow.root().id();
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
    // With a handler for it, answering a caller that has given up is also no error.
    ((ServerCallStreamObserver<byte[]>) caller).setOnCancelHandler(() -> {});
    var unused =
        Interpreter.DONE
            .thenComposeAsync(
                start ->
                    Interpreter.then(
                        entry ? enter(flow, call, work) : receive(call, work),
                        () -> perform(step, call, work)),
                computing)
            .whenComplete(
                (outcome, bug) -> {
                  Outcome known =
                      bug == null ? outcome : setting.recorder().failure("a handler", bug);

                  answer(caller, work.reply(known), Draws.bytes(step.reply(), call.seed()));
                });
  }

  private CompletableFuture<Outcome> receive(Message call, Work work) {
    if (call.seed() % Interpreter.TIME_ONE_IN == 0) {
      setting.meter().time(work.second, Wait.HOP, setting.now() - call.sentAt());
    }
    setting.recorder().received(work, "a caller", call.truth(), call.sentAt());
    return Interpreter.DONE;
  }

  private CompletableFuture<Outcome> enter(Flow flow, Message call, Work work) {
    if (flow instanceof Flow.Query query) {
      return queries.run(query, work);
    }
    List<String> categories =
        setting
            .draws()
            .population()
            .categories(((Flow.Request) flow).origin(), call.cause().actor());
    Provenance truth = setting.truths().of(categories);
    long from = setting.now();
    try {
      work.unit.belongTo(call.cause().actor());
      var denial = work.unit.tryAdmit(categories, flow.name());
      if (denial != null) {
        return setting.recorder().denied(work, flow.service(), truth, from, denial);
      }
    } catch (RuntimeException e) {
      return completedFuture(setting.recorder().failed(work, flow.service(), truth, from, e));
    }
    setting.recorder().received(work, "a member", truth, from);
    return Interpreter.DONE;
  }

  private CompletableFuture<Outcome> perform(Step step, Message call, Work work) {
    // gRPC does not count the time that a call has waited in a socket.
    if (setting.now() >= work.deadline) {
      return completedFuture(Outcome.FAILED);
    }
    Ranking.compute(setting.service().cpuMicros(), call.seed());
    CompletableFuture<Outcome> done = interpreter.runBelow(step, work, call.seed());
    return Draws.fails(step, call.seed(), call.attempt())
        ? done.thenApply(Outcome.PLANNED_ERROR::worse)
        : done;
  }

  private void answer(StreamObserver<byte[]> caller, Reply reply, int size) {
    try {
      Rpc.answer(caller, reply, size);
    } catch (RuntimeException e) {
      setting.recorder().failure("an answer", e);
    }
  }
}
