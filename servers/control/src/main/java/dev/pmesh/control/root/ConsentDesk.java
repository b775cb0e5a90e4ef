package dev.pmesh.control.root;

import com.google.common.collect.Lists;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.pmesh.audit.RootAuditWriter;
import dev.pmesh.control.ledger.Ledger;
import dev.pmesh.control.ledger.Seeds;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.audit.AuditEvent;
import dev.pmesh.protocol.internal.link.Directories;
import dev.pmesh.protocol.internal.link.StampedChoices;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.wire.ChoiceBatch;
import dev.pmesh.protocol.wire.StampedChoice;
import io.grpc.Context;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;

/**
 * Audits and commits members' choices in batches, since every enforcer must answer each edition.
 */
final class ConsentDesk implements AutoCloseable {
  /** See journal/consent.md for what an edition costs. */
  private static final Duration PACE = Duration.ofMillis(250);

  private static final int MAX_WAITING = 2_000;
  private static final int RECORDS_AT_ONCE = 2_000;

  private record Request(
      List<StampedChoice> choices, String by, Context call, CompletableFuture<Long> edition) {}

  private final Consensus consensus;
  private final RootAuditWriter audit;
  private final Queue<Request> waiting = new LinkedBlockingQueue<>(MAX_WAITING);
  private final ExecutorService thread =
      Executors.newSingleThreadExecutor(
          new ThreadFactoryBuilder().setDaemon(true).setNameFormat("pmesh-consent").build());
  private long notBefore = System.nanoTime();

  ConsentDesk(Consensus consensus, Credentials credentials) {
    this.consensus = consensus;
    this.audit = new RootAuditWriter(credentials, Duration.ofSeconds(3));
  }

  /** Returns once the choices are in the audit and the log, with the edition that has them. */
  long change(List<StampedChoice> choices, String by) throws IOException {
    check(choices);
    Request request = new Request(choices, by, Context.current(), new CompletableFuture<>());
    if (!waiting.offer(request)) {
      throw new IOException("too many changes of consent at once; send them in lists");
    }
    thread.execute(this::work);
    try {
      return request.edition.join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof StatusRuntimeException rejected) {
        throw rejected;
      }
      throw new IOException(e.getMessage(), e);
    }
  }

  private void check(List<StampedChoice> choices) throws IOException {
    if (choices.isEmpty() || choices.size() > StampedChoices.LARGEST_BATCH) {
      throw invalid("a change has 1 to " + StampedChoices.LARGEST_BATCH + " choices");
    }
    var stamps = choices.stream().mapToLong(StampedChoice::getStamp).summaryStatistics();
    Ledger ledger = consensus.having(stamps.getMax());
    if (ledger.view().suspended()) {
      throw Seeds.suspended();
    }
    Policy policy = ledger.inForce();
    if (stamps.getMin() <= ledger.consentHorizon() || stamps.getMax() > policy.edition()) {
      throw Status.ABORTED.withDescription("the change needs a new stamp").asRuntimeException();
    }
    try {
      choices.forEach(choice -> StampedChoices.plain(choice).requireAskedBy(policy));
    } catch (IllegalArgumentException e) {
      throw invalid(String.valueOf(e.getMessage()));
    }
  }

  private static StatusRuntimeException invalid(String why) {
    return Status.INVALID_ARGUMENT.withDescription(why).asRuntimeException();
  }

  private void work() {
    if (waiting.isEmpty()) {
      return;
    }
    Uninterruptibles.sleepUninterruptibly(Duration.ofNanos(notBefore - System.nanoTime()));
    notBefore = System.nanoTime() + PACE.toNanos();
    List<Request> batch = new ArrayList<>();
    int room = StampedChoices.LARGEST_BATCH;
    while (!waiting.isEmpty() && waiting.element().choices.size() <= room) {
      Request next = waiting.remove();
      if (next.call.isCancelled()) {
        next.edition.completeExceptionally(Status.CANCELLED.asRuntimeException());
      } else {
        room -= next.choices.size();
        batch.add(next);
      }
    }
    try {
      long edition = batch.isEmpty() ? 0 : commit(batch);
      batch.forEach(request -> request.edition.complete(edition));
    } catch (IOException | RuntimeException e) {
      batch.forEach(request -> request.edition.completeExceptionally(e));
    }
  }

  private long commit(List<Request> batch) throws IOException {
    Ledger.View view = consensus.local().orElseThrow(Consensus::notMember).view();
    ChoiceBatch.Builder all = ChoiceBatch.newBuilder().setMillis(System.currentTimeMillis());
    List<AuditEvent> records = new ArrayList<>();
    for (Request request : batch) {
      for (StampedChoice choice : request.choices) {
        all.addChoices(choice);
        records.add(StampedChoices.event(choice, request.by, view.policy().version()));
      }
    }
    for (List<AuditEvent> some : Lists.partition(records, RECORDS_AT_ONCE)) {
      audit.record(Directories.activeCells(view.directory()), some);
    }
    return consensus.write(Ledger.command().setChoices(all)).getEdition();
  }

  @Override
  public void close() {
    thread.shutdown();
    audit.close();
  }
}
