package dev.pmesh.control.root;

import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import dev.pmesh.audit.RootAuditWriter;
import dev.pmesh.control.ledger.Ledger;
import dev.pmesh.control.rpc.Access;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.audit.AuditEvent;
import dev.pmesh.protocol.internal.lease.PolicyShelf;
import dev.pmesh.protocol.internal.link.Directories;
import dev.pmesh.protocol.internal.link.PackedLists;
import dev.pmesh.protocol.internal.link.StampedChoices;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.wire.ChoiceBatch;
import dev.pmesh.protocol.wire.Edition;
import dev.pmesh.protocol.wire.Outcome;
import dev.pmesh.protocol.wire.PackedChoices;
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
  private static final int MAX_WAITING = 2_000;
  private static final int RECORDS_AT_ONCE = 2_000;

  private record Request(
      ChoiceBatch choices,
      String by,
      long certificate,
      Context call,
      CompletableFuture<Edition> edition) {}

  private final Consensus consensus;
  private final EditionPace pace;
  private final RootAuditWriter audit;

  /** Apart, so that no member waits behind an import. */
  private final RootAuditWriter importsAudit;

  private final Queue<Request> waiting = new LinkedBlockingQueue<>(MAX_WAITING);
  private final ExecutorService thread =
      Executors.newSingleThreadExecutor(
          new ThreadFactoryBuilder().setDaemon(true).setNameFormat("pmesh-consent").build());

  ConsentDesk(Consensus consensus, EditionPace pace, Credentials credentials) {
    this.pace = pace;
    this.consensus = consensus;
    this.audit = new RootAuditWriter(credentials, Duration.ofSeconds(3));
    this.importsAudit = new RootAuditWriter(credentials, Duration.ofSeconds(3));
  }

  /** Returns once the choices are in the audit and the log, with the edition that has them. */
  Edition change(ChoiceBatch choices, String by) throws IOException {
    check(choices);
    if (choices.getPackedCount() > 0) {
      return commitPacked(choices, by);
    }
    Request request =
        new Request(
            choices, by, Access.certificate(), Context.current(), new CompletableFuture<>());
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

  private void check(ChoiceBatch batch) throws IOException {
    List<StampedChoice> choices = batch.getChoicesList();
    if (batch.getPackedCount() > 0) {
      requireSoundLists(batch);
      choices = Lists.transform(batch.getPackedList(), PackedLists::heading);
    } else if (choices.isEmpty() || choices.size() > StampedChoices.LARGEST_BATCH) {
      throw invalid("a change has 1 to " + StampedChoices.LARGEST_BATCH + " choices");
    }
    if (!batch.hasStamped() && choices.stream().anyMatch(StampedChoices::isGrant)) {
      throw Status.FAILED_PRECONDITION
          .withDescription("this client cannot date its grants; upgrade it")
          .asRuntimeException();
    }
    Ledger ledger = consensus.having(batch.getStamped().getEdition());
    ledger.requireFresh(batch);
    if (batch.getPackedCount() > 0 && !PolicyShelf.mayKey(ledger.view().directory().getFormats())) {
      throw Status.ABORTED
          .withDescription("this root takes no packed choices yet")
          .asRuntimeException();
    }
    Policy policy = ledger.inForce();
    try {
      choices.forEach(choice -> StampedChoices.plain(choice).requireAskedBy(policy));
    } catch (IllegalArgumentException e) {
      throw invalid(String.valueOf(e.getMessage()));
    }
  }

  private static void requireSoundLists(ChoiceBatch batch) {
    List<PackedChoices> lists = batch.getPackedList();
    if (batch.getChoicesCount() > 0
        || lists.stream().mapToLong(PackedLists::size).sum() > PackedLists.LARGEST_BATCH
        || lists.stream().mapToLong(PackedChoices::getSerializedSize).sum()
            > PackedLists.LARGEST_BYTES
        || !lists.stream().allMatch(PackedLists::isSound)) {
      throw invalid("packed choices come alone, in lists of one part each, up to 3 MB in all");
    }
  }

  /** It is as large as an edition may be, so it waits for no others. */
  private Edition commitPacked(ChoiceBatch asked, String by) throws IOException {
    Ledger.View view = consensus.local().orElseThrow(Consensus::notMember).view();
    List<AuditEvent> records = new ArrayList<>();
    for (PackedChoices list : asked.getPackedList()) {
      records.addAll(PackedLists.events(list, by, view.policy().version(), view.lineage()));
    }
    importsAudit.record(Directories.activeCells(view.directory()), records);
    ChoiceBatch.Builder batch =
        ChoiceBatch.newBuilder()
            .addAllPacked(asked.getPackedList())
            .setStamped(asked.getStamped())
            .addCallers(Access.certificate());
    Outcome outcome = consensus.write(Ledger.command().setChoices(batch));
    return Edition.newBuilder()
        .setNumber(outcome.getEdition())
        .setStretch(outcome.getStretch())
        .setDoubted(outcome.getLeftOut())
        .build();
  }

  private static StatusRuntimeException invalid(String why) {
    return Status.INVALID_ARGUMENT.withDescription(why).asRuntimeException();
  }

  private void work() {
    if (waiting.isEmpty()) {
      return;
    }
    pace.await(consensus.local().map(ledger -> ledger.inForce().edition()).orElse(0L));
    List<Request> batch = new ArrayList<>();
    int room = StampedChoices.LARGEST_BATCH;
    while (!waiting.isEmpty() && waiting.element().choices.getChoicesCount() <= room) {
      Request next = waiting.remove();
      if (stillStands(next)) {
        room -= next.choices.getChoicesCount();
        batch.add(next);
      }
    }
    try {
      if (!batch.isEmpty()) {
        answer(batch, commit(batch));
      }
    } catch (IOException | RuntimeException e) {
      batch.forEach(request -> request.edition.completeExceptionally(e));
    }
  }

  /** It may have waited for long. */
  private boolean stillStands(Request request) {
    try {
      if (request.call.isCancelled()) {
        throw Status.CANCELLED.asRuntimeException();
      }
      Ledger ledger = consensus.local().orElseThrow(Consensus::notMember);
      ledger.requireNotRevoked(request.certificate);
      ledger.requireFresh(request.choices);
      return true;
    } catch (IOException | StatusRuntimeException e) {
      request.edition.completeExceptionally(e);
      return false;
    }
  }

  private static void answer(List<Request> batch, Outcome outcome) {
    int from = 0;
    for (Request request : batch) {
      Range<Integer> own = Range.closedOpen(from, from + request.choices.getChoicesCount());
      List<Integer> overtaken = placesIn(own, outcome.getOvertakenList());
      List<Integer> doubted = placesIn(own, outcome.getDoubtedList());
      request.edition.complete(
          Edition.newBuilder()
              .setNumber(outcome.getEdition())
              .setStretch(outcome.getStretch())
              .setOvertaken(overtaken.size())
              .addAllOvertakenAt(overtaken)
              .setDoubted(doubted.size())
              .addAllDoubtedAt(doubted)
              .build());
      from = own.upperEndpoint();
    }
  }

  private static List<Integer> placesIn(Range<Integer> own, List<Integer> places) {
    return places.stream().filter(own).map(place -> place - own.lowerEndpoint()).toList();
  }

  private Outcome commit(List<Request> batch) throws IOException {
    Ledger.View view = consensus.local().orElseThrow(Consensus::notMember).view();
    ChoiceBatch.Builder all = ChoiceBatch.newBuilder();
    List<AuditEvent> records = new ArrayList<>();
    for (Request request : batch) {
      all.addCallers(request.certificate).setStamped(request.choices.getStamped());
      for (StampedChoice choice : request.choices.getChoicesList()) {
        all.addChoices(choice);
        records.add(
            StampedChoices.event(choice, request.by, view.policy().version(), view.lineage()));
      }
    }
    for (List<AuditEvent> some : Lists.partition(records, RECORDS_AT_ONCE)) {
      audit.record(Directories.activeCells(view.directory()), some);
    }
    return consensus.write(Ledger.command().setChoices(all));
  }

  @Override
  public void close() {
    thread.shutdown();
    audit.close();
    importsAudit.close();
  }
}
