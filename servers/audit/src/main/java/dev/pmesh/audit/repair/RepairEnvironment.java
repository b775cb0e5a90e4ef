package dev.pmesh.audit.repair;

import dev.pmesh.audit.store.CheckedBatch;
import dev.pmesh.protocol.Member;
import dev.pmesh.protocol.audit.wire.FetchReply;
import dev.pmesh.protocol.audit.wire.FetchRequest;
import dev.pmesh.protocol.audit.wire.ListHeldReply;
import dev.pmesh.protocol.audit.wire.ListHeldRequest;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The network and the writing of a {@link Repair}, real or simulated. Every result must complete in
 * bounded time.
 */
public interface RepairEnvironment {
  /** The peer's answer is {@code store.holdings().list(request)}. */
  CompletableFuture<ListHeldReply> list(Member peer, ListHeldRequest request);

  /** The peer's answer is {@code store.fetch(request)}. */
  CompletableFuture<FetchReply> fetch(Member peer, FetchRequest request);

  /** Completes normally only once the batches are durable in the own store. */
  CompletableFuture<?> commit(List<CheckedBatch> batches);

  /** Batches older than this are past retention, and are not fetched. */
  long keepFromMillis();
}
