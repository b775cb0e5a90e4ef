package dev.pmesh.enforcer.link;

import com.google.protobuf.Empty;
import dev.pmesh.protocol.internal.link.Channels;
import dev.pmesh.protocol.internal.link.Directories;
import dev.pmesh.protocol.internal.link.LeaseThread;
import dev.pmesh.protocol.wire.Directory;
import dev.pmesh.protocol.wire.LeasesGrpc;
import io.grpc.ManagedChannel;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Asks the seeds for the directory until one has cells in it. A seed that is slow keeps its call
 * while the next is tried, so neither a frozen seed nor a busy one makes anybody start over.
 */
final class Discovery {
  private static final Duration NEXT_SEED = Duration.ofMillis(800);

  private static final int PATIENCE_SECONDS = 60;

  private final LeaseThread thread;
  private final Channels channels;
  private final List<String> seeds;
  private final Consumer<Directory> found;
  private final Predicate<String> inUse;
  private final Set<String> asking = new HashSet<>();

  private final Backoff backoff = new Backoff();
  private long notBefore = System.nanoTime();
  private int turn;
  private boolean searching = true;
  private volatile String lastProblem = "no control node has answered";

  Discovery(
      LeaseThread thread,
      Channels channels,
      List<String> seeds,
      Consumer<Directory> found,
      Predicate<String> inUse) {
    this.inUse = inUse;
    this.thread = thread;
    this.channels = channels;
    this.seeds = List.copyOf(seeds);
    this.found = found;
    this.turn = ThreadLocalRandom.current().nextInt(seeds.size());
  }

  String lastProblem() {
    return lastProblem;
  }

  /** Asks one seed after another, until one answers. */
  void start() {
    askNext();
    thread.repeat(() -> LeaseThread.jitter(NEXT_SEED), () -> searching, this::askNext);
  }

  /** Asks just one seed, in case the cells have changed while no warden could tell. */
  void askAgain() {
    if (!searching) {
      askNext();
    }
  }

  void stop() {
    searching = false;
  }

  private void askNext() {
    // Asking a second seed as soon as the first is slow would double a mass start's handshakes.
    if (System.nanoTime() - notBefore < 0) {
      return;
    }
    for (int tried = 0; tried < seeds.size(); tried++) {
      turn = (turn + 1) % seeds.size();
      if (!channels.isDown(seeds.get(turn))) {
        ask(seeds.get(turn));
        return;
      }
    }
  }

  private void ask(String seed) {
    notBefore = System.nanoTime() + Backoff.SLOW.toNanos();
    if (asking.add(seed)) {
      ManagedChannel channel = channels.to(seed);
      LeasesGrpc.newStub(channel)
          .withDeadlineAfter(PATIENCE_SECONDS, TimeUnit.SECONDS)
          .discover(Empty.getDefaultInstance(), new Answer(seed, channel));
    }
  }

  private final class Answer implements StreamObserver<Directory> {
    private final long began = System.nanoTime();
    private final String seed;
    private final ManagedChannel channel;

    Answer(String seed, ManagedChannel channel) {
      this.seed = seed;
      this.channel = channel;
    }

    @Override
    public void onNext(Directory directory) {
      if (Directories.activeCells(directory).isEmpty()) {
        lastProblem = "the control plane has no cell yet";
      } else {
        lastProblem = "its wardens have no lease to give; has a policy been applied?";
        stop();
        found.accept(directory);
      }
    }

    @Override
    public void onError(Throwable failure) {
      Throwable cause = failure.getCause();
      lastProblem = seed + ": " + (cause == null ? failure : cause).getMessage();
      channels.missed(seed, failure);
      onCompleted();
    }

    @Override
    public void onCompleted() {
      long now = System.nanoTime();
      boolean slow = now - began > Backoff.SLOW.toNanos();
      notBefore = slow ? now + backoff.after(true).toNanos() : now;
      asking.remove(seed);
      // Once the lines are dialled: if one goes to this seed, it is spared a handshake.
      thread.execute(
          () -> {
            if (!inUse.test(seed)) {
              channel.enterIdle();
            }
          });
    }
  }
}
