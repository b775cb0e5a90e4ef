package dev.pmesh.audit;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.Lists;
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
import java.util.ArrayList;
import java.util.List;

/** Writes a root's own few records, and waits for them. Enforcers have a writer made for storms. */
public final class RootAuditWriter {
  private static final int EVENTS_A_BATCH = 1_000;
  private static final int CALL_SECONDS = 10;

  private RootAuditWriter() {}

  /**
   * Stores the events on two wardens of some cell, and gives the id of the first.
   *
   * @throws IOException if no cell did, though some records may be there
   */
  public static AuditId record(Credentials credentials, List<Cell> cells, List<AuditEvent> events)
      throws IOException {
    long secret = RandomIds.draw();
    long incarnation = AuditId.incarnationOf(credentials.identity().name(), secret);
    List<AppendRequest> requests = new ArrayList<>();
    for (List<AuditEvent> some : Lists.partition(events, EVENTS_A_BATCH)) {
      EventEncoder encoder = new EventEncoder();
      some.forEach(encoder::add);
      Batch.Builder batch =
          Batch.newBuilder()
              .setIncarnation(incarnation)
              .setFirstSequence((long) requests.size() * EVENTS_A_BATCH)
              .setCount(some.size())
              .setTimeMillis(System.currentTimeMillis())
              .setEvents(encoder.finish());
      requests.add(AppendRequest.newBuilder().setSecret(secret).setBatch(batch).build());
    }
    try (WardenChannels channels = new WardenChannels(credentials)) {
      for (Cell cell : cells) {
        if (storesTwice(channels, cell, requests)) {
          return new AuditId(incarnation, 0);
        }
      }
    }
    throw new IOException("no cell has two wardens that take audit records; see 'pmesh status'");
  }

  /** A copy from too long ago may be lost and forgotten, so a second round asks for it again. */
  private static boolean storesTwice(WardenChannels channels, Cell cell, List<AppendRequest> all) {
    List<Member> willing = new ArrayList<>(cell.wardens());
    Member first = null;
    long firstAsked = 0;
    for (int round = 0; round < 2; round++) {
      for (Member warden : List.copyOf(willing)) {
        long asked = HolderClock.nanos();
        if (!stores(channels, warden, all)) {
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

  private static boolean stores(WardenChannels channels, Member warden, List<AppendRequest> all) {
    var call =
        AuditGrpc.newBlockingV2Stub(channels.to(warden))
            .withDeadlineAfter(CALL_SECONDS, SECONDS)
            .append();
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
