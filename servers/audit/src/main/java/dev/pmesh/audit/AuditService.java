package dev.pmesh.audit;

import dev.pmesh.audit.query.FlowScan;
import dev.pmesh.audit.query.RecordScan;
import dev.pmesh.audit.query.Silences;
import dev.pmesh.audit.repair.Repair;
import dev.pmesh.audit.store.BatchStore;
import dev.pmesh.protocol.audit.wire.AppendReply;
import dev.pmesh.protocol.audit.wire.AppendRequest;
import dev.pmesh.protocol.audit.wire.AuditGrpc;
import dev.pmesh.protocol.audit.wire.FetchReply;
import dev.pmesh.protocol.audit.wire.FetchRequest;
import dev.pmesh.protocol.audit.wire.FlowsReply;
import dev.pmesh.protocol.audit.wire.FlowsRequest;
import dev.pmesh.protocol.audit.wire.LastReportsReply;
import dev.pmesh.protocol.audit.wire.LastReportsRequest;
import dev.pmesh.protocol.audit.wire.ListHeldReply;
import dev.pmesh.protocol.audit.wire.ListHeldRequest;
import dev.pmesh.protocol.audit.wire.RecordsReply;
import dev.pmesh.protocol.audit.wire.SearchRequest;
import io.grpc.Context;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** A warden's audit calls. None blocks the thread that delivers it. */
final class AuditService extends AuditGrpc.AuditImplBase {
  private static final Duration PAGE_TIME = Duration.ofSeconds(1);

  private final BatchStore store;
  private final Silences silences;
  private final Intake intake;
  private final Repair repair;
  private final Executor repairs;
  private final Executor queries;
  private final LongSupplier keptFromMillis;

  AuditService(
      BatchStore store,
      Intake intake,
      Repair repair,
      Executor repairs,
      Executor queries,
      LongSupplier keptFromMillis) {
    this.keptFromMillis = keptFromMillis;
    this.store = store;
    this.silences = new Silences(store);
    this.intake = intake;
    this.repair = repair;
    this.repairs = repairs;
    this.queries = queries;
  }

  @Override
  public StreamObserver<AppendRequest> append(StreamObserver<AppendReply> out) {
    return new Appends(Access.CALLER.get(), intake, (ServerCallStreamObserver<AppendReply>) out);
  }

  @Override
  public void listHeld(ListHeldRequest request, StreamObserver<ListHeldReply> out) {
    answer(repairs, out, () -> List.of(store.holdings().list(request)));
  }

  @Override
  public void fetch(FetchRequest request, StreamObserver<FetchReply> out) {
    // A record is left out only if it is past retention by both wardens' clocks.
    long keepFrom = Math.min(request.getKeepFromMillis(), keptFromMillis.getAsLong());
    FetchRequest agreed = request.toBuilder().setKeepFromMillis(keepFrom).build();
    answer(repairs, out, () -> List.of(store.fetch(agreed)));
  }

  @Override
  public void find(FetchRequest request, StreamObserver<FetchReply> out) {
    query(out, () -> List.of(store.fetch(request)));
  }

  @Override
  public void search(SearchRequest request, StreamObserver<RecordsReply> out) {
    query(out, () -> new RecordScan(request).run(store, PAGE_TIME));
  }

  @Override
  public void flows(FlowsRequest request, StreamObserver<FlowsReply> out) {
    query(
        out,
        () ->
            List.of(
                new FlowScan(request)
                    .run(store, PAGE_TIME).toBuilder()
                        .setKeptFromMillis(keptFromMillis.getAsLong())
                        .build()));
  }

  @Override
  public void lastReports(LastReportsRequest request, StreamObserver<LastReportsReply> out) {
    query(out, () -> List.of(silences.answer(request, PAGE_TIME)));
  }

  private <R> void query(StreamObserver<R> out, Supplier<List<R>> work) {
    answer(
        queries,
        out,
        () -> {
          requireCaughtUp();
          List<R> replies = work.get();
          // Damage found meanwhile may have taken records from under the query.
          requireCaughtUp();
          return replies;
        });
  }

  private void requireCaughtUp() {
    if (!repair.canAnswer() && !Access.AS_IT_IS.get()) {
      throw Status.UNAVAILABLE.withDescription("catching up with its cell").asRuntimeException();
    }
  }

  private static <R> void answer(Executor executor, StreamObserver<R> out, Supplier<List<R>> work) {
    Runnable task =
        () -> {
          try {
            if (!Context.current().isCancelled()) {
              work.get().forEach(out::onNext);
              out.onCompleted();
            }
          } catch (RuntimeException e) {
            out.onError(status(e));
          }
        };
    try {
      executor.execute(Context.current().wrap(task));
    } catch (RejectedExecutionException e) {
      out.onError(Status.RESOURCE_EXHAUSTED.withDescription("too busy").asRuntimeException());
    }
  }

  static StatusRuntimeException status(Throwable failure) {
    if (failure instanceof StatusRuntimeException known) {
      return known;
    }
    Status code =
        failure instanceof IllegalArgumentException ? Status.INVALID_ARGUMENT : Status.UNAVAILABLE;
    return code.withDescription(failure.getMessage()).asRuntimeException();
  }
}
