package dev.pmesh.audit;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.pmesh.audit.repair.RepairEnvironment;
import dev.pmesh.audit.store.CheckedBatch;
import dev.pmesh.audit.store.GroupCommit;
import dev.pmesh.protocol.Member;
import dev.pmesh.protocol.audit.WardenChannels;
import dev.pmesh.protocol.audit.wire.AuditGrpc;
import dev.pmesh.protocol.audit.wire.AuditGrpc.AuditBlockingStub;
import dev.pmesh.protocol.audit.wire.FetchReply;
import dev.pmesh.protocol.audit.wire.FetchRequest;
import dev.pmesh.protocol.audit.wire.ListHeldReply;
import dev.pmesh.protocol.audit.wire.ListHeldRequest;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Repair over gRPC. The executor needs a thread for each peer. */
record GrpcRepair(
    WardenChannels channels, GroupCommit writer, Duration retention, Executor executor)
    implements RepairEnvironment {

  @Override
  public CompletableFuture<ListHeldReply> list(Member peer, ListHeldRequest request) {
    return CompletableFuture.supplyAsync(() -> stub(peer).listHeld(request), executor);
  }

  @Override
  public CompletableFuture<FetchReply> fetch(Member peer, FetchRequest request) {
    return CompletableFuture.supplyAsync(() -> stub(peer).fetch(request), executor);
  }

  @Override
  public CompletableFuture<?> commit(List<CheckedBatch> batches) {
    // The hop keeps repair's bookkeeping off the thread that enforcers wait for.
    return writer.submit(batches).thenRunAsync(() -> {}, executor);
  }

  @Override
  public long keepFromMillis() {
    return System.currentTimeMillis() - retention.toMillis();
  }

  private AuditBlockingStub stub(Member peer) {
    return AuditGrpc.newBlockingStub(channels.to(peer)).withDeadlineAfter(10, SECONDS);
  }
}
