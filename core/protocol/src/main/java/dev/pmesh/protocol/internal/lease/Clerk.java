package dev.pmesh.protocol.internal.lease;

import dev.pmesh.protocol.wire.Filing;
import dev.pmesh.protocol.wire.LeaseRequest;
import dev.pmesh.protocol.wire.Reader;
import dev.pmesh.protocol.wire.Receipt;
import dev.pmesh.protocol.wire.Reserve;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Carries enforcers' requests from a warden to the roots' log in batches, and reserves back. */
public final class Clerk {
  private static final long PACE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Reports that no fence can use yet, since others are missing, wait this long for those. */
  private static final long INCOMPLETE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private static final int MOST_UNDER_WAY = 2;

  private static final int LARGEST_BATCH = 2_000;

  /** The roots take 256 KB in one call. */
  private static final int LARGEST_BATCH_BYTES = 192 << 10;

  /** It goes into the roots' log. No enforcer's is near this. */
  private static final int LARGEST_PANEL_REQUEST_BYTES = 2_000;

  /** Mere renewals wait for company, for this part of a reserve. */
  private static final int ROUNDS_A_RESERVE = 30;

  private static final long NOTHING = Long.MAX_VALUE;

  /** The way to the roots. */
  public interface Courier {
    /** Answers once, later, on the warden's thread: with null if the filing may have failed. */
    void file(Filing filing, Consumer<@Nullable Receipt> answer);
  }

  /** One connection's last request, and how much of it the roots have. */
  static final class Client {
    private final Reader reader;
    private final Consumer<Reserve> out;
    private LeaseRequest latest = LeaseRequest.getDefaultInstance();
    private LeaseRequest filed = latest;

    Client(Reader reader, Consumer<Reserve> out) {
      this.reader = reader;
      this.out = out;
    }

    /** The oldest edition that the log has of this holder and that its last request raises. */
    private long reportsPast() {
      return Math.min(
          latest.getDrained() != filed.getDrained() ? filed.getDrained() : NOTHING,
          latest.getClear() != filed.getClear() ? filed.getClear() : NOTHING);
    }

    private boolean hasOtherNews() {
      return filed.getDrained() == 0
          || latest.getSerial() != filed.getSerial()
          || latest.getHeard() != filed.getHeard()
          || latest.getFollows() != filed.getFollows();
    }
  }

  private final LongSupplier clock;
  private final Courier courier;
  private final Runnable onIdle;
  private final Set<Client> waiting = new LinkedHashSet<>();
  private final Set<Long> departed = new LinkedHashSet<>();
  private boolean urgent;
  private long reportsPast = NOTHING;
  private long reportedAt;
  private long filedClear;
  private int underWay;
  private boolean failed;
  private @Nullable Long answeredAt;

  Clerk(LongSupplier clock, Courier courier, Runnable onIdle) {
    this.clock = clock;
    this.courier = courier;
    this.onIdle = onIdle;
  }

  void note(Client client, LeaseRequest request) {
    if (request.getPanel().getSerializedSize() > LARGEST_PANEL_REQUEST_BYTES) {
      return;
    }
    client.latest = request;
    if (request.getRelease()) {
      waiting.remove(client);
      departed.add(request.getHolder());
      urgent = true;
    } else if (request.getDrained() > 0
        && (client.reportsPast() != NOTHING
            || client.hasOtherNews()
            || request.hasReserveNanos())) {
      waiting.add(client);
      urgent |= client.hasOtherNews();
      if (reportsPast == NOTHING) {
        reportedAt = clock.getAsLong();
      }
      reportsPast = Math.min(reportsPast, client.reportsPast());
    }
  }

  /**
   * Sends a batch if one is due.
   *
   * @param clear the newest edition that all enforcers have reported
   * @param complete whether that is the newest of all
   * @param granting whether this warden may give anything now
   */
  void work(long reserveNanos, long clear, boolean complete, boolean granting) {
    if (!(waiting.isEmpty() && departed.isEmpty()) && isDue(reserveNanos, clear, complete)) {
      filedClear = clear;
      send(granting);
    }
  }

  private boolean isDue(long reserveNanos, long clear, boolean complete) {
    boolean holdsUpAFence = reportsPast < clear;
    if (underWay > 0) {
      return underWay < MOST_UNDER_WAY && !failed && holdsUpAFence && clear > filedClear;
    }
    long now = clock.getAsLong();
    boolean pressing = urgent || holdsUpAFence;
    if (answeredAt == null || (!failed && (holdsUpAFence || (urgent && complete)))) {
      return true;
    }
    return now - answeredAt >= (pressing ? PACE_NANOS : reserveNanos / ROUNDS_A_RESERVE)
        || (reportsPast != NOTHING && now - reportedAt >= INCOMPLETE_NANOS);
  }

  boolean hasUrgentNews() {
    return urgent || underWay > 0 || reportsPast != NOTHING;
  }

  private void send(boolean granting) {
    Filing.Builder filing = Filing.newBuilder().addAllDeparted(departed);
    Map<Client, LeaseRequest> clients = new LinkedHashMap<>();
    Set<Long> holders = new HashSet<>();
    int bytes = 0;
    for (Client client : waiting) {
      if (clients.size() == LARGEST_BATCH || bytes > LARGEST_BATCH_BYTES) {
        break;
      }
      // A holder that has dialled again has two clients, and a receipt cannot tell them apart.
      if (!holders.add(client.latest.getHolder())) {
        continue;
      }
      LeaseRequest request = client.latest;
      client.filed = granting ? request : request.toBuilder().clearReserveNanos().build();
      clients.put(client, client.filed);
      Filing.Report.Builder report = filing.addReportsBuilder().setHolder(request.getHolder());
      report.setDrained(request.getDrained()).setHeard(request.getHeard());
      report.setClear(request.getClear());
      if (client.filed.hasReserveNanos()) {
        report.setName(client.reader.getName()).setFollows(request.getFollows());
        report.setFormats(client.reader.getFormats());
        if (request.hasPanel()) {
          report.setPanel(request.getPanel());
        }
      }
      bytes += report.build().getSerializedSize();
    }
    clients.keySet().forEach(waiting::remove);
    departed.clear();
    urgent = !waiting.isEmpty();
    reportsPast = NOTHING;
    underWay++;
    courier.file(filing.build(), receipt -> answered(clients, filing.getDepartedList(), receipt));
  }

  private void answered(
      Map<Client, LeaseRequest> clients, List<Long> gone, @Nullable Receipt receipt) {
    underWay--;
    failed = receipt == null;
    answeredAt = clock.getAsLong();
    if (receipt == null) {
      // One that is alive asks again. One that has died must get no reserve after a long outage.
      clients
          .keySet()
          .forEach(client -> client.latest = client.latest.toBuilder().clearReserveNanos().build());
      waiting.addAll(clients.keySet());
      departed.addAll(gone);
      urgent = true;
    } else {
      Set<Long> catchingUp = Set.copyOf(receipt.getCatchingUpList());
      clients.forEach((client, asked) -> deliver(client, asked, receipt, catchingUp));
    }
    onIdle.run();
  }

  private static void deliver(
      Client client, LeaseRequest asked, Receipt receipt, Set<Long> catchingUp) {
    if (asked.hasReserveNanos()
        && (asked.getDrained() == receipt.getVersion() || catchingUp.contains(asked.getHolder()))
        && asked.getHeard() == receipt.getAnnouncement()) {
      Reserve.Builder reserve = Reserve.newBuilder();
      if (receipt.containsOffers(asked.getHolder())) {
        reserve.setOffer(receipt.getOffersOrThrow(asked.getHolder()));
      }
      client.out.accept(
          reserve
              .setPanel(asked.getPanel().getWanted().getNumber())
              .setSerial(asked.getSerial())
              .setHolder(asked.getHolder())
              .setSentNanos(asked.getReserveNanos())
              .setFollows(asked.getFollows())
              .setDurationNanos(receipt.getDurationNanos())
              .setRestored(receipt.getRestored())
              .build());
    }
  }
}
