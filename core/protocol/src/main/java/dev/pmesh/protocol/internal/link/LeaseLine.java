package dev.pmesh.protocol.internal.link;

import com.google.protobuf.ByteString;
import dev.pmesh.protocol.internal.lease.Holder;
import dev.pmesh.protocol.internal.lease.Rosters;
import dev.pmesh.protocol.wire.LeaseNotice;
import dev.pmesh.protocol.wire.LeaseRequest;
import dev.pmesh.protocol.wire.LeasesGrpc;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.MethodDescriptor;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One connection from a holder to a grantor, which renews until it is lost or told to stop. It is
 * used only on its holder's thread.
 */
public final class LeaseLine {
  private static final Logger LOG = LoggerFactory.getLogger(LeaseLine.class);
  private static final Duration TERM_UNTIL_TOLD = Duration.ofSeconds(2);

  /** Long, because a crowd that redials a slow grantor keeps it overloaded with handshakes. */
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  /** Many, as a warden can hand down only what is left of its own grants. */
  private static final int ROOT_RENEWALS_A_TERM = 10;

  /** The two levels of the protocol. */
  public enum Level {
    /** Such a line renews by itself. */
    ROOT,
    /** Its owner calls {@link #renewOrGiveUp}, so that one timer serves all its lines. */
    WARDEN;

    private MethodDescriptor<LeaseRequest, LeaseNotice> method() {
      return this == ROOT ? LeasesGrpc.getFromRootMethod() : LeasesGrpc.getFromWardenMethod();
    }
  }

  /** What all the lines of one holder have in common. */
  public record Origin(Holder holder, LeaseThread thread, Channels channels, Level level) {
    public Duration term() {
      long millis = holder.directory().getTermMillis();
      return millis == 0 ? TERM_UNTIL_TOLD : Duration.ofMillis(millis);
    }
  }

  private final Origin origin;
  private final String address;
  private final String id = Long.toHexString(RandomIds.draw());
  private final Consumer<LeaseLine> onLost;
  private final ManagedChannel channel;
  private final ClientCall<LeaseRequest, LeaseNotice> call;
  private final StreamObserver<LeaseRequest> out;
  private final CompletableFuture<Void> ended = new CompletableFuture<>();
  private boolean renewing = true;
  private boolean answered;
  private boolean awaiting = true;
  private long awaitingSince = System.nanoTime();
  private long heardAt;
  private boolean generous;
  private long generousAt = System.nanoTime();
  private long grantor;
  private boolean unseated;
  private long seatedAt = System.nanoTime();

  /**
   * Connects.
   *
   * @param onLost called at most once, if the grantor fails or falls silent while being renewed
   *     from
   */
  public LeaseLine(Origin origin, String address, Consumer<LeaseLine> onLost) {
    this.origin = origin;
    this.address = address;
    this.onLost = onLost;
    channel = origin.channels.to(address);
    call = channel.newCall(origin.level.method(), CallOptions.DEFAULT);
    out = ClientCalls.asyncBidiStreamingCall(call, new Inbox());
    origin.holder.connect(id, out::onNext);
    if (origin.level == Level.ROOT) {
      origin.thread.repeat(this::renewalDelay, () -> renewing, this::renewOrGiveUp);
    }
    origin.thread.repeat(
        origin.channels::untilReminder, () -> renewing, () -> origin.channels.remind(channel));
  }

  public String address() {
    return address;
  }

  /** Whether the grantor has answered at all. */
  public boolean answered() {
    return answered;
  }

  /** Whether it answers promptly with most of a term, and so is in touch with the roots. */
  public boolean generous() {
    return generous && !overdue();
  }

  /**
   * Whether its last grant was most of a term, and it has sent something since that time. If the
   * next grant is late, the grantor or this holder is then only working off a queue.
   */
  public boolean busySince(long nanos) {
    return generous && !silentFor(term()) && heardAt - nanos > 0;
  }

  /** Whether it has answered, but with little or nothing, for at least this long. */
  public boolean barrenFor(Duration time) {
    return answered && !generous && System.nanoTime() - generousAt > time.toNanos();
  }

  /** Whether a root has answered for this long as none of the newest roster's incarnations. */
  public boolean unseatedFor(Duration time) {
    return unseated && System.nanoTime() - seatedAt > time.toNanos();
  }

  /** Whether the process that answers has ever served as a grantor. */
  public boolean hasServed() {
    return grantor != 0;
  }

  /** Whether a request has been without an answer for at least this long. */
  public boolean silentFor(Duration time) {
    return awaiting && System.nanoTime() - awaitingSince > time.toNanos();
  }

  public boolean ended() {
    return ended.isDone();
  }

  /** Asks for a grant now, unless one is on its way. */
  public void renew() {
    if (renewing && !awaiting) {
      awaiting = true;
      awaitingSince = System.nanoTime();
      origin.holder.renew(id);
    }
  }

  /**
   * Stops renewing, but reports on for a term. Hanging up at once would leave the grantor with
   * grants that only expiry can clear, and a fence waiting for them.
   */
  public void windDown() {
    renewing = false;
    origin.thread.after(answered ? term() : Duration.ZERO, this::end);
  }

  /** Ends the stream in order. The result completes once the grantor has read all that was sent. */
  public CompletableFuture<Void> finish() {
    renewing = false;
    if (!ended.isDone()) {
      origin.holder.disconnect(id);
      out.onCompleted();
      origin.thread.after(Duration.ofSeconds(answered ? 1 : 0), this::end);
    }
    return ended;
  }

  private boolean overdue() {
    return silentFor(term().dividedBy(5));
  }

  private Duration term() {
    return origin.term();
  }

  /**
   * A little uneven, so that holders that started together drift apart. With reserves a late
   * renewal refuses no allowed flow, so half as many do.
   */
  private Duration renewalDelay() {
    int thinning = origin.holder.mayRenewSeldom() ? 2 : 1;
    Duration tenth = term().dividedBy(10L * ROOT_RENEWALS_A_TERM / thinning);
    return tenth.multipliedBy(8).plus(LeaseThread.jitter(tenth.multipliedBy(2)));
  }

  public void renewOrGiveUp() {
    if (silentFor(PATIENCE)) {
      LOG.info("{} is silent", address);
      end();
    } else {
      renew();
    }
  }

  private void end() {
    if (ended.complete(null)) {
      origin.holder.disconnect(id);
      call.cancel("the line has ended", null);
      // Drops the connection once no stream uses it, and with it gRPC's own backing off.
      channel.enterIdle();
      if (renewing) {
        renewing = false;
        onLost.accept(this);
      }
    }
  }

  private final class Inbox implements StreamObserver<LeaseNotice> {
    private ByteString pieces = ByteString.EMPTY;

    @Override
    public void onNext(LeaseNotice notice) {
      heardAt = System.nanoTime();
      if (!notice.getPiece().isEmpty()) {
        pieces = pieces.concat(notice.getPiece());
        origin.holder.expectUpdate();
      } else if (notice.hasUpdate() && !pieces.isEmpty()) {
        LeaseNotice.Builder whole = notice.toBuilder();
        whole.getUpdateBuilder().setChoices(pieces.concat(notice.getUpdate().getChoices()));
        pieces = ByteString.EMPTY;
        take(whole.build());
      } else {
        take(notice);
      }
    }

    private void take(LeaseNotice notice) {
      answered = true;
      if (!ended.isDone()) {
        origin.holder.receive(id, notice);
      }
      if (notice.hasGrant()) {
        boolean late = overdue();
        awaiting = false;
        generous = notice.getGrant().getDurationNanos() > term().toNanos() / 2;
        if (generous) {
          generousAt = System.nanoTime();
        }
        grantor = notice.getGrant().getGrantor();
        unseated = !Rosters.seats(origin.holder.directory().getRoster(), grantor);
        if (!unseated) {
          seatedAt = System.nanoTime();
        }
        // A grant runs from its request, so little or nothing is left of a late one.
        if (late) {
          renew();
        }
      }
    }

    @Override
    public void onError(Throwable failure) {
      if (renewing) {
        (answered ? LOG.atInfo() : LOG.atDebug())
            .log("No lease connection to {}: {}", address, failure.getMessage());
        origin.channels.missed(address, failure);
      }
      end();
    }

    @Override
    public void onCompleted() {
      end();
    }
  }
}
