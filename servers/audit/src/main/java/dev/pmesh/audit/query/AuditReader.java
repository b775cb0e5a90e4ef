package dev.pmesh.audit.query;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.ImmutableList;
import dev.pmesh.audit.store.IdSet;
import dev.pmesh.audit.store.LastReports;
import dev.pmesh.audit.store.Wanted;
import dev.pmesh.protocol.Cell;
import dev.pmesh.protocol.admin.KnownCells;
import dev.pmesh.protocol.audit.AuditId;
import dev.pmesh.protocol.audit.EventColumns;
import dev.pmesh.protocol.audit.wire.AuditGrpc.AuditBlockingStub;
import dev.pmesh.protocol.audit.wire.Batch;
import dev.pmesh.protocol.audit.wire.FetchReply;
import dev.pmesh.protocol.audit.wire.FlowsReply;
import dev.pmesh.protocol.audit.wire.FlowsRequest;
import dev.pmesh.protocol.audit.wire.LastReport;
import dev.pmesh.protocol.audit.wire.LastReportsReply;
import dev.pmesh.protocol.audit.wire.LastReportsRequest;
import dev.pmesh.protocol.audit.wire.RecordsReply;
import dev.pmesh.protocol.audit.wire.Run;
import dev.pmesh.protocol.tls.Credentials;
import io.grpc.Metadata;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Reads the audit across all cells. Each record is given once, however many copies it has, and each
 * answer says whether every warden took part.
 *
 * <p>Methods throw {@link io.grpc.StatusRuntimeException}: PERMISSION_DENIED for the wrong role,
 * and UNAVAILABLE if no warden at all answers.
 */
public final class AuditReader implements AutoCloseable {
  /** With this header, a warden answers before it has caught up. */
  public static final Metadata.Key<String> AS_IT_IS =
      Metadata.Key.of("pmesh-as-it-is", Metadata.ASCII_STRING_MARSHALLER);

  private static final int CALL_SECONDS = 10;

  private final Wardens wardens;

  /** Reads with an auditor's credentials. Flows are also open to admins and owners. */
  public AuditReader(Credentials credentials, Supplier<List<Cell>> cells) {
    this(new Wardens(credentials, () -> new KnownCells(cells.get(), true)));
  }

  private AuditReader(Wardens wardens) {
    this.wardens = wardens;
  }

  /** As the constructor, but no answer is complete unless the roots confirmed the list of cells. */
  public static AuditReader across(Credentials credentials, Supplier<KnownCells> cells) {
    return new AuditReader(new Wardens(credentials, cells));
  }

  /** Hands over the records with these ids, one at a time and in any order. */
  public Completeness find(Collection<AuditId> ids, Consumer<AuditRecord> found) {
    return fetch(
        ids.stream()
            .filter(id -> id.sequence() >= 0 && id.sequence() < Long.MAX_VALUE)
            .map(id -> IdSet.run(id.incarnation(), id.sequence(), id.sequence() + 1))
            .toList(),
        found);
  }

  /** Hands over every record of one incarnation, one at a time and in any order. */
  public Completeness incarnation(long incarnation, Consumer<AuditRecord> found) {
    return fetch(List.of(IdSet.run(incarnation, 0, Long.MAX_VALUE)), found);
  }

  /**
   * For a short-lived reader that must be quick: from now on it leaves out one silent warden of a
   * cell.
   */
  public void spareSilent(Duration patience) {
    wardens.spareThoseWhoFail(probe(patience));
  }

  /**
   * From now on these wardens answer though they have not caught up with their cell, or are left
   * out if they are silent now. So no answer says anything of their cells' completeness.
   */
  public void takeAsTheyAre(List<String> behind) {
    wardens.takeAsTheyAre(behind, probe(Duration.ofSeconds(CALL_SECONDS / 2)));
  }

  private static Consumer<AuditBlockingStub> probe(Duration patience) {
    return warden -> {
      var unused =
          warden
              .withDeadlineAfter(patience)
              .lastReports(LastReportsRequest.newBuilder().addOf(0).build());
    };
  }

  /** The first page of a search. */
  public Page page(Search search) {
    return page(search, Completeness.FULL);
  }

  private Page page(Search search, Completeness earlier) {
    Collection<RecordsReply> replies = new ConcurrentLinkedQueue<>();
    Completeness completeness =
        wardens.askAtOnce(
            warden ->
                replies.addAll(
                    ImmutableList.copyOf(
                        warden.withDeadlineAfter(CALL_SECONDS, SECONDS).search(search.request()))),
            earlier);
    return Page.merge(replies, search, completeness);
  }

  /** Hands over the records of a search in order, for as long as {@code more} returns true. */
  public Completeness search(Search search, Predicate<AuditRecord> more) {
    Completeness completeness = Completeness.FULL;
    for (Search rest = search; ; ) {
      Page page = page(rest, completeness);
      completeness = completeness.and(page.completeness());
      for (AuditRecord found : page.records()) {
        if (!more.test(found)) {
          return completeness;
        }
      }
      if (page.stoppedAt().isEmpty()) {
        return completeness;
      }
      rest = rest.after(page.stoppedAt().getAsLong());
    }
  }

  /**
   * Adds up the enforcers' tallies that end in {@code [from, to)}. An enforcer that fell silent
   * before that, and did not stop in order, is a gap. So is one that the audit never heard of.
   */
  public FlowReport flows(Instant from, Instant to) {
    LastReports last = new LastReports();
    FlowTotal total = new FlowTotal();
    FlowTotal later = new FlowTotal();
    KnownCells known = wardens.known();
    boolean past = to.toEpochMilli() < System.currentTimeMillis();
    // In turn, each told what is counted already: a sum cannot have its duplicates removed later.
    Completeness completeness =
        wardens.askInTurn(
            known,
            warden -> {
              addUp(warden, from.toEpochMilli(), to.toEpochMilli(), total);
              if (from.toEpochMilli() > 0) {
                learn(
                    warden,
                    LastReportsRequest.newBuilder().setBeforeMillis(from.toEpochMilli()).build(),
                    last);
              }
              if (past) {
                addUp(warden, to.toEpochMilli(), Long.MAX_VALUE, later);
              }
            });
    // As if each had last reported at the dawn of time, which any real report outdates.
    known
        .unheard()
        .forEach(
            (id, service) ->
                last.note(
                    LastReport.newBuilder()
                        .setService(service)
                        .setIncarnation(id)
                        .setToMillis(-1)
                        .build()));
    List<Long> suspects =
        last.silentSince(from.toEpochMilli()).stream().map(LastReport::getIncarnation).toList();
    if (!suspects.isEmpty()) {
      // They may only have moved to another cell.
      LastReportsRequest request = LastReportsRequest.newBuilder().addAllOf(suspects).build();
      completeness =
          completeness.and(wardens.askAtOnce(warden -> learn(warden, request, last), completeness));
    }
    long endMillis = Math.min(to.toEpochMilli(), System.currentTimeMillis());
    List<LastReport> silent = last.silentSince(from.toEpochMilli());
    return total.toReport(from.toEpochMilli(), endMillis, silent, later, completeness);
  }

  private static void learn(
      AuditBlockingStub warden, LastReportsRequest request, LastReports last) {
    LastReportsReply reply;
    do {
      reply = warden.withDeadlineAfter(CALL_SECONDS, SECONDS).lastReports(request);
    } while (reply.getUnready());
    reply.getReportsList().forEach(last::note);
  }

  private static void addUp(AuditBlockingStub warden, long from, long to, FlowTotal total) {
    FlowsRequest.Builder request = FlowsRequest.newBuilder().setFromMillis(from).setToMillis(to);
    FlowsReply reply;
    do {
      request.clearSkip().addAllSkip(total.counted());
      reply = warden.withDeadlineAfter(CALL_SECONDS, SECONDS).flows(request.build());
      total.add(reply);
      request.setFromSegment(reply.getNextSegment());
    } while (reply.hasNextSegment());
  }

  private Completeness fetch(List<Run> runs, Consumer<AuditRecord> found) {
    IdSet unseen = IdSet.of(runs);
    return wardens.askAtOnce(
        warden -> {
          Wanted wanted = new Wanted();
          runs.forEach(wanted::add);
          do {
            FetchReply reply =
                warden.withDeadlineAfter(CALL_SECONDS, SECONDS).find(wanted.request(0));
            wanted.received(reply);
            synchronized (unseen) {
              reply.getBatchesList().forEach(batch -> handOver(batch, unseen, found));
            }
          } while (!wanted.isEmpty());
        });
  }

  private static void handOver(Batch batch, IdSet unseen, Consumer<AuditRecord> found) {
    List<Run> fresh = unseen.within(IdSet.run(batch));
    if (fresh.isEmpty() || !batch.hasEvents()) {
      return;
    }
    EventColumns events = EventColumns.parse(batch.getEvents());
    for (Run run : fresh) {
      unseen.remove(run);
      for (long sequence = run.getFrom(); sequence < run.getTo(); sequence++) {
        int position = (int) (sequence - batch.getFirstSequence());
        found.accept(AuditRecord.at(batch, position, events.get(position)));
      }
    }
  }

  @Override
  public void close() {
    wardens.close();
  }
}
