package dev.pmesh.audit;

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
import io.grpc.Status;
import io.grpc.StatusException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Writes a root's own few records, and waits for them. Enforcers have a writer made for storms. */
public final class RootAuditWriter implements AutoCloseable {
  private static final int EVENTS_A_BATCH = 1_000;

  private final WardenChannels channels;
  private final Duration patience;
  private final long secret = RandomIds.draw();
  private final long incarnation;

  /** Those whose last call failed. They and their cells are asked last. */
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
    for (Cell cell : cells.stream().sorted(Comparator.comparing(this::hasFailed)).toList()) {
      if (storesTwice(cell, requests)) {
        return first;
      }
    }
    throw new IOException("no cell has two wardens that take audit records; see 'pmesh status'");
  }

  private boolean hasFailed(Cell cell) {
    return cell.wardens().stream().filter(failed::contains).count() > 1;
  }

  @Override
  public void close() {
    channels.close();
  }

  /** A copy from too long ago may be lost and forgotten, so a second round asks for it again. */
  private boolean storesTwice(Cell cell, List<AppendRequest> all) {
    List<Member> willing = new ArrayList<>(cell.wardens());
    willing.sort(Comparator.comparing(failed::contains));
    Member first = null;
    long firstAsked = 0;
    for (int round = 0; round < 2; round++) {
      for (Member warden : List.copyOf(willing)) {
        long asked = HolderClock.nanos();
        failed.remove(warden);
        if (!stores(warden, all)) {
          failed.add(warden);
          willing.remove(warden);
        } else if (first != null
            && !first.equals(warden)
            && HolderClock.nanos() - firstAsked <= BatchLimits.CONFIRM_NANOS) {
          return true;
        } else {
          first = warden;
          firstAsked = asked;
        }
      }
    }
    return false;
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
