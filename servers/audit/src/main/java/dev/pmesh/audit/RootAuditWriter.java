package dev.pmesh.audit;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import dev.pmesh.protocol.Cell;
import dev.pmesh.protocol.HolderClock;
import dev.pmesh.protocol.Member;
import dev.pmesh.protocol.audit.AuditEvent;
import dev.pmesh.protocol.audit.AuditId;
import dev.pmesh.protocol.audit.BatchLimits;
import dev.pmesh.protocol.audit.EventEncoder;
import dev.pmesh.protocol.audit.WardenChannels;
import dev.pmesh.protocol.audit.wire.AppendReply;
import dev.pmesh.protocol.audit.wire.AppendRequest;
import dev.pmesh.protocol.audit.wire.AuditGrpc;
import dev.pmesh.protocol.audit.wire.Batch;
import dev.pmesh.protocol.internal.link.RandomIds;
import dev.pmesh.protocol.tls.Credentials;
import io.grpc.Context;
import io.grpc.Status;
import io.grpc.StatusException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/** Writes a root's own few records, and waits for them. Enforcers have a writer made for storms. */
public final class RootAuditWriter implements AutoCloseable {
  private static final int EVENTS_A_BATCH = 1_000;

  /** For each batch. A warden that takes longer is not waited for alone. */
  private static final Duration HEDGE = Duration.ofMillis(100);

  private static final Executor THREADS =
      Context.ROOT.fixedContextExecutor(
          Executors.newCachedThreadPool(
              new ThreadFactoryBuilder()
                  .setDaemon(true)
                  .setNameFormat("pmesh-root-audit-%d")
                  .build()));

  private record Place(Cell cell, Member warden) {}

  private record Copy(Place place, long askedNanos, boolean stored) {}

  private final WardenChannels channels;
  private final Duration patience;
  private final long secret = RandomIds.draw();
  private final long incarnation;

  /** Those whose last call failed or was not waited for. They and their cells are asked last. */
  private final Set<Member> failed = new HashSet<>();

  private long sequence;

  /** Connects on first use, and gives each warden so long to answer. */
  public RootAuditWriter(Credentials credentials, Duration patience) {
    this.channels = new WardenChannels(credentials);
    this.patience = patience;
    this.incarnation = AuditId.incarnationOf(credentials.identity().name(), secret);
  }

  /**
   * Stores the events on two wardens of some cell, and gives the id of the first.
   *
   * @throws IOException if no cell did, though some records may be there
   */
  public synchronized AuditId record(List<Cell> cells, List<AuditEvent> events) throws IOException {
    AuditId first = new AuditId(incarnation, sequence);
    List<AppendRequest> requests = new ArrayList<>();
    for (int next = 0; next < events.size(); ) {
      EventEncoder encoder = new EventEncoder();
      int count = 0;
      while (next < events.size()
          && count < EVENTS_A_BATCH
          && encoder.bytes() < BatchLimits.MAX_BYTES) {
        encoder.add(events.get(next++));
        count++;
      }
      Batch.Builder batch =
          Batch.newBuilder()
              .setIncarnation(incarnation)
              .setFirstSequence(sequence)
              .setCount(count)
              .setTimeMillis(System.currentTimeMillis())
              .setEvents(encoder.finish());
      requests.add(AppendRequest.newBuilder().setSecret(secret).setBatch(batch).build());
      sequence += count;
    }
    if (storesTwice(inOrder(cells), requests)) {
      return first;
    }
    throw new IOException("no cell has two wardens that take audit records; see 'pmesh status'");
  }

  private Deque<Place> inOrder(List<Cell> cells) {
    Deque<Place> places = new ArrayDeque<>();
    for (Cell cell : cells.stream().sorted(Comparator.comparing(this::hasFailed)).toList()) {
      cell.wardens().stream()
          .sorted(Comparator.comparing(failed::contains))
          .forEach(warden -> places.add(new Place(cell, warden)));
    }
    return places;
  }

  private boolean hasFailed(Cell cell) {
    return cell.wardens().stream().filter(failed::contains).count() > 1;
  }

  @Override
  public void close() {
    channels.close();
  }

  /** Asks two wardens at once, and one more whenever one fails or all are slow. */
  private boolean storesTwice(Deque<Place> unasked, List<AppendRequest> all) {
    BlockingQueue<Copy> answers = new LinkedBlockingQueue<>();
    Map<Cell, Copy> firstCopies = new HashMap<>();
    Set<Place> askedAgain = new HashSet<>();
    Duration hedge = HEDGE.multipliedBy(Math.max(1, all.size()));
    int underWay = 0;
    int more = 2;
    while (true) {
      for (; more > 0 && !unasked.isEmpty(); more--, underWay++) {
        ask(unasked.remove(), all, answers);
      }
      if (underWay == 0) {
        return false;
      }
      Copy copy;
      try {
        copy = answers.poll(hedge.toNanos(), TimeUnit.NANOSECONDS);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        return false;
      }
      underWay -= copy == null ? 0 : 1;
      more = copy == null || !copy.stored || underWay == 0 ? 1 : 0;
      if (copy == null || !copy.stored) {
        continue;
      }
      failed.remove(copy.place.warden);
      Copy other = firstCopies.putIfAbsent(copy.place.cell, copy);
      if (other == null) {
        continue;
      }
      Copy older = other.askedNanos - copy.askedNanos < 0 ? other : copy;
      if (HolderClock.nanos() - older.askedNanos <= BatchLimits.CONFIRM_NANOS) {
        return true;
      }
      // A copy from too long ago may be lost and forgotten, so it is asked for once more.
      firstCopies.put(copy.place.cell, older.equals(copy) ? other : copy);
      if (askedAgain.add(older.place)) {
        unasked.addFirst(older.place);
        more = 1;
      }
    }
  }

  private void ask(Place place, List<AppendRequest> all, BlockingQueue<Copy> answers) {
    long asked = HolderClock.nanos();
    failed.add(place.warden);
    var unused =
        CompletableFuture.supplyAsync(() -> stores(place.warden, all), THREADS)
            .handle(
                (stored, failure) ->
                    answers.add(new Copy(place, asked, failure == null && stored)));
  }

  private boolean stores(Member warden, List<AppendRequest> all) {
    var call =
        AuditGrpc.newBlockingV2Stub(channels.to(warden)).withDeadlineAfter(patience).append();
    try {
      for (AppendRequest request : all) {
        AppendReply reply =
            call.write(request.toBuilder().setWarden(warden.name()).build()) ? call.read() : null;
        if (reply == null || reply.getCode() != Status.Code.OK.value()) {
          return false;
        }
      }
      return true;
    } catch (StatusException e) {
      return false;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return false;
    } finally {
      call.cancel("done", null);
    }
  }
}
