package dev.pmesh.benchmarks.audit;

import static com.google.common.base.Verify.verify;

import dev.pmesh.audit.query.Completeness;
import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.Denial;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.Target;
import dev.pmesh.enforcer.internal.audit.AuditClient;
import dev.pmesh.enforcer.spi.ControlLink;
import dev.pmesh.enforcer.spi.Leaseholder;
import dev.pmesh.enforcer.spi.Registry;
import dev.pmesh.protocol.Cell;
import dev.pmesh.protocol.HolderClock;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.Role;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;

/**
 * Real enforcers blocking flat out against one cell. A block counts once its record is durable, and
 * every record is read back. Arguments: enforcers, added sync ms, seconds.
 */
public final class Storm {
  private static final int OUTSTANDING = 16_384;
  private static final int BURST = 64;
  private static final int DESTINATIONS = 4;
  private static final int WARM_UP_SECONDS = 8;

  private final LongAdder durable = new LongAdder();
  private final LongAdder refused = new LongAdder();
  private volatile boolean stopped;

  private Storm() {}

  public static void main(String[] args) throws IOException, InterruptedException {
    int enforcers = args.length > 0 ? Integer.parseInt(args[0]) : 4;
    int addedSyncMillis = args.length > 1 ? Integer.parseInt(args[1]) : 0;
    try (BenchCell cell = new BenchCell()) {
      cell.start(addedSyncMillis);
      new Storm().run(cell, enforcers, args.length > 2 ? Integer.parseInt(args[2]) : 15);
    }
  }

  private void run(BenchCell cell, int enforcers, int seconds)
      throws IOException, InterruptedException {
    List<Blocker> blockers =
        IntStream.range(0, enforcers).mapToObj(i -> new Blocker(cell, i)).toList();
    blockers.forEach(Thread::start);
    Thread.sleep(WARM_UP_SECONDS * 1000L);

    long before = durable.sum();
    Duration wardenCpu = cell.cpu();
    Duration ownCpu = BenchCell.cpu(ProcessHandle.current());
    long startNanos = System.nanoTime();
    Thread.sleep(seconds * 1000L);
    double blocks = (double) (durable.sum() - before);
    System.out.printf(
        "%,.0f audited blocks/s; CPU a block: %.2f us in enforcers, %.2f us in the three wardens%n",
        blocks * 1e9 / (double) (System.nanoTime() - startNanos),
        (double) BenchCell.cpu(ProcessHandle.current()).minus(ownCpu).toNanos() / 1e3 / blocks,
        (double) cell.cpu().minus(wardenCpu).toNanos() / 1e3 / blocks);

    stopped = true;
    for (Blocker blocker : blockers) {
      blocker.join();
    }
    verify(refused.sum() == 0, "%s blocks were refused", refused.sum());
    blockers.parallelStream().forEach(blocker -> blocker.readBack(cell));
    System.out.printf(
        "all %,d records read back; %.1f bytes each on a disk%n",
        durable.sum(), (double) cell.storedBytes() / (double) durable.sum());
  }

  private final class Blocker extends Thread {
    private final Enforcer enforcer;
    private long blocks;

    Blocker(BenchCell cell, int number) {
      Credentials credentials = cell.credentials(Role.SERVICE, "gateway" + number);
      enforcer =
          Enforcer.start(
              credentials, new LongLease(), new AuditClient(credentials, () -> cell.cells));
    }

    @Override
    public void run() {
      List<Target> targets =
          IntStream.range(0, DESTINATIONS)
              .mapToObj(i -> enforcer.gate().target("ads" + i))
              .toList();
      Semaphore room = new Semaphore(OUTSTANDING);
      while (!stopped) {
        room.acquireUninterruptibly(BURST);
        for (int i = 0; i < BURST; i++, blocks++) {
          Target to = targets.get(i % DESTINATIONS);
          Denial denial =
              enforcer
                  .gate()
                  .tryCheck(Blocks.label(blocks), to, "events", Blocks.reference(blocks));
          var unused =
              Objects.requireNonNull(denial)
                  .settled()
                  .thenAccept(
                      outcome -> {
                        (outcome instanceof BlockedException ? durable : refused).increment();
                        room.release();
                      });
        }
      }
      room.acquireUninterruptibly(OUTSTANDING);
      enforcer.close();
    }

    void readBack(BenchCell cell) {
      LongAdder read = new LongAdder();
      Completeness completeness =
          cell.reader.incarnation(
              enforcer.incarnation(),
              found -> {
                long number = found.id().sequence();
                verify(
                    found.event().reference().equals(Blocks.reference(number))
                        && Blocks.label(number).equals(found.event().label()),
                    "wrong record %s",
                    found);
                read.increment();
              });
      verify(
          completeness.complete() && read.sum() == blocks,
          "read %s of %s, %s",
          read,
          blocks,
          completeness);
    }
  }

  /** Leases are not what is measured, so one lasts the whole run. */
  private static final class LongLease implements ControlLink {
    @Override
    public void start(Leaseholder holder) {
      holder.hold(Blocks.POLICY, HolderClock.nanos() + Duration.ofHours(1).toNanos());
    }

    @Override
    public void renewSoon() {}

    @Override
    public List<Cell> cells() {
      return List.of();
    }

    @Override
    public Registry registry() {
      throw new UnsupportedOperationException();
    }

    @Override
    public void close() {}
  }
}
