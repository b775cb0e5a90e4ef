package dev.pmesh.control.rpc;

import dev.pmesh.protocol.Format;
import dev.pmesh.protocol.internal.lease.FormatsRead;
import dev.pmesh.protocol.internal.lease.Grantor;
import dev.pmesh.protocol.internal.lease.PolicyShelf;
import dev.pmesh.protocol.internal.link.LeaseThread;
import dev.pmesh.protocol.wire.GrantorStatus;
import dev.pmesh.protocol.wire.LeaseNotice;
import dev.pmesh.protocol.wire.LeaseRequest;
import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Connects a grantor, on its own thread, to its holders' streams and to a timer. */
public final class LeaseEndpoint implements AutoCloseable {
  /** A renewal waits a tick at most, and so does a fence for a grant that has run out. */
  private static final int TICKS_A_TERM = 50;

  /** With few holders and no fence under way, the timer wakes only for every so many ticks. */
  private static final int TICKS_A_BEAT = 12;

  private static final long SHORTEST_TICK_MILLIS = 20;

  /** How many of a holder's requests may be queued, and how many notices it may leave unread. */
  private static final int WINDOW = 32;

  private final Grantor grantor;
  private final LeaseThread thread;
  private final Queue<Runnable> inbox = new ConcurrentLinkedQueue<>();
  private final AtomicInteger renewals = new AtomicInteger();
  private volatile boolean crowded;
  private volatile boolean running = true;
  private boolean ticking;

  public LeaseEndpoint(Grantor grantor, LeaseThread thread) {
    this.grantor = grantor;
    this.thread = thread;
    thread.repeat(() -> tickDelay().multipliedBy(TICKS_A_BEAT), () -> running, this::beat);
  }

  public StreamObserver<LeaseRequest> accept(StreamObserver<LeaseNotice> out) {
    return new Stream(Access.caller().name(), (ServerCallStreamObserver<LeaseNotice>) out);
  }

  public GrantorStatus status() {
    return thread.ask(grantor::status);
  }

  @Override
  public void close() {
    running = false;
  }

  private Duration tickDelay() {
    long term = grantor.directory().getTermMillis();
    return Duration.ofMillis(Math.max(SHORTEST_TICK_MILLIS, term / TICKS_A_TERM));
  }

  private void beat() {
    crowded = renewals.getAndSet(0) > TICKS_A_BEAT;
    tick();
  }

  private void tick() {
    grantor.tick();
    readInbox();
  }

  private void readInbox() {
    for (Runnable next = inbox.poll(); next != null; next = inbox.poll()) {
      next.run();
    }
    if (running && !ticking && (crowded || !grantor.isSettled())) {
      ticking = true;
      thread.after(
          tickDelay(),
          () -> {
            ticking = false;
            tick();
          });
    }
  }

  /** Runs a task at once, after those that came before it. */
  private void urgently(Runnable task) {
    inbox.add(task);
    thread.execute(this::readInbox);
  }

  private final class Stream implements StreamObserver<LeaseRequest> {
    private final String holder;
    private final FormatsRead formats = FormatCheck.caller();
    private final ServerCallStreamObserver<LeaseNotice> out;
    private final PiecewiseNotices pieces;
    private Grantor.@Nullable Session session;
    private boolean heard;
    private int handled;
    private int unread;
    private boolean over;

    Stream(String holder, ServerCallStreamObserver<LeaseNotice> out) {
      this.holder = holder;
      this.out = out;
      this.pieces = new PiecewiseNotices(out);
      out.setOnReadyHandler(
          () -> {
            if (pieces.isBusy()) {
              thread.execute(this::proceed);
            }
          });
      // With a handler set, writing to a cancelled call does nothing and does not throw.
      out.setOnCancelHandler(() -> urgently(this::forget));
      out.disableAutoRequest();
      out.request(WINDOW);
    }

    @Override
    public void onNext(LeaseRequest request) {
      // Waking two threads costs more than a renewal does, so many share the next tick.
      boolean renewal = heard && request.hasSentNanos() && request.getHeld() > 0;
      heard = true;
      if (renewal) {
        renewals.incrementAndGet();
      }
      if (renewal && crowded) {
        inbox.add(() -> handle(request));
      } else {
        urgently(() -> handle(request));
      }
    }

    @Override
    public void onError(Throwable failure) {
      urgently(this::forget);
    }

    @Override
    public void onCompleted() {
      urgently(
          () -> {
            if (!over) {
              out.onCompleted();
            }
            forget();
          });
    }

    private void handle(LeaseRequest request) {
      if (over) {
        return;
      }
      if (session == null) {
        session = grantor.open(holder, formats, this::send, why -> end(FormatCheck.refusal(why)));
      }
      grantor.receive(session, request);
      if (++handled % (WINDOW / 2) == 0) {
        out.request(WINDOW / 2);
      }
    }

    private void send(LeaseNotice notice) {
      if (over) {
        return;
      }
      unread = out.isReady() ? 0 : unread + 1;
      if (unread > WINDOW) {
        end(Status.UNAVAILABLE.withDescription("too much left unread"));
      } else if (formats.version(Format.CHOICES.id()) >= PolicyShelf.KEYED_CHOICES) {
        pieces.send(notice);
      } else {
        out.onNext(notice);
      }
    }

    private void proceed() {
      if (!over && pieces.proceed()) {
        unread = 0;
      }
    }

    private void end(Status why) {
      if (!over) {
        over = true;
        out.onError(why.asRuntimeException());
        thread.execute(this::forget);
      }
    }

    private void forget() {
      over = true;
      if (session != null) {
        grantor.close(session);
      }
    }
  }
}
