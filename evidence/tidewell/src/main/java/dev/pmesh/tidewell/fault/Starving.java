package dev.pmesh.tidewell.fault;

import com.google.common.util.concurrent.Uninterruptibles;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Withholds a share of a process's time in short random slices, as a crowded host does. Unlike a
 * host it leaves the kernel running, so packets are still acknowledged and no time counts as
 * stolen.
 */
final class Starving implements Undo {
  /** A slice with the running time after it, on average. It is the period of a Linux CPU quota. */
  private static final long CYCLE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** To find descendants means reading every process of the machine. */
  private static final long LIST_EVERY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private static final int SIGCONT = 18;
  private static final int SIGSTOP = 19;

  private final Libc libc = Libc.load();
  private final Node node;
  private final double share;
  private final SplittableRandom random;
  private final Thread stopping = new Thread(this::starve, "starving");
  private final Thread listing = new Thread(this::keepListing, "starving-list");
  private volatile List<ProcessHandle> tree;
  private volatile boolean over;

  private Starving(Node node, double share) {
    this.node = node;
    this.share = share;
    this.random = new SplittableRandom(node.spot().name().hashCode());
    this.tree = list();
  }

  static Undo start(Node node, double share) {
    if (!System.getProperty("os.name").equals("Linux")) {
      throw new CannotInject("starving needs Linux");
    }
    Starving starving = new Starving(node, share);
    starving.stopping.start();
    starving.listing.start();
    return starving;
  }

  /** It goes by the time that was really withheld, since sleeps last longer than asked. */
  private void starve() {
    long began = System.nanoTime();
    long withheld = 0;
    while (!over) {
      List<ProcessHandle> victims = tree;
      long from = System.nanoTime();
      signal(victims, SIGSTOP);
      sleep((long) (2 * random.nextDouble() * share * CYCLE_NANOS));
      node.unlessPaused(() -> signal(victims, SIGCONT));
      withheld += System.nanoTime() - from;
      sleep(Math.min(began + (long) (withheld / share) - System.nanoTime(), 10 * CYCLE_NANOS));
    }
  }

  private void keepListing() {
    while (!over) {
      sleep(LIST_EVERY_NANOS);
      tree = list();
    }
  }

  private List<ProcessHandle> list() {
    ProcessHandle root = node.child().handle();
    List<ProcessHandle> all = Stream.concat(Stream.of(root), root.descendants()).toList();
    // Once it has ended, its number may be another's.
    return root.isAlive() ? all : List.of();
  }

  private void signal(List<ProcessHandle> processes, int signal) {
    processes.forEach(process -> libc.kill((int) process.pid(), signal));
  }

  private static void sleep(long nanos) {
    Uninterruptibles.sleepUninterruptibly(nanos, TimeUnit.NANOSECONDS);
  }

  @Override
  public void run() {
    over = true;
    Uninterruptibles.joinUninterruptibly(stopping);
    Uninterruptibles.joinUninterruptibly(listing);
  }
}
