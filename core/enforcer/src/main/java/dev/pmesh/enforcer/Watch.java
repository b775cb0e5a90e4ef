package dev.pmesh.enforcer;

import dev.pmesh.policy.Label;
import java.util.ArrayList;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Lets the agent remember what a thread holds, by telling it when that may have changed. It does
 * not tell of a gRPC context that is attached, nor of the process's floor, which all readers have.
 * Application code has no need of it.
 */
public final class Watch {
  private static final int LEAST_BETWEEN_SWEEPS = 4;

  private final Watcher watcher;

  /** The outermost zone of the work, on whose list this is. */
  private @Nullable Zone root;

  private volatile boolean over;
  private volatile @Nullable Watch next;

  /** How many more may be put in front before the list is swept. */
  private int room;

  /** Any thread may call it, and may hold a zone's lock. */
  public interface Watcher {
    /** The thread's zone or label may have changed. */
    void lapse();

    /** Some code has noted {@link Custody#reads}, so the next labelled read must count. */
    void recount();
  }

  private Watch(Watcher watcher, @Nullable Zone root) {
    this.watcher = watcher;
    this.root = root;
  }

  /**
   * Watches this thread until it leaves its scope. Ask what it holds afterwards.
   *
   * @return false if its label also depends on another request's zone, and so cannot be watched
   */
  public static boolean begin(Watcher watcher) {
    Strand strand = Strand.current();
    if (Scope.carriedOver(strand.innermost) != null) {
      return false;
    }
    Zone zone = Scope.zoneOf(strand);
    Zone root = zone == null ? null : zone.rootUnlessHosting();
    if (zone != null && root == null) {
      return false;
    }
    Watch known = strand.watch;
    if (known == null || known.root != root || known.watcher != watcher) {
      strand.changed();
      known = null;
    }
    Watch watch = known == null ? new Watch(watcher, root) : known;
    strand.watch = watch;
    if (root != null) {
      // The lock also waits for a rise that has told its watchers, and has yet to show.
      synchronized (root) {
        if (known == null) {
          watch.enlist(root);
        }
      }
    }
    return true;
  }

  /** The hearer is given each higher label before the zone has it, on the thread that brings it. */
  public static void hearOfRises(Zone zone, Consumer<Label> hearer) {
    synchronized (zone) {
      if (zone.hearers == null) {
        zone.hearers = new ArrayList<>(2);
      }
      zone.hearers.add(hearer);
    }
  }

  public static void stopHearing(Zone zone, Consumer<Label> hearer) {
    synchronized (zone) {
      int at = zone.hearers == null ? -1 : zone.hearers.lastIndexOf(hearer);
      if (zone.hearers != null && at >= 0) {
        zone.hearers.remove(at);
      }
    }
  }

  /** What the zone's request has been given to {@link #keep}. */
  public static @Nullable Runnable keptBy(Zone zone) {
    return zone.request().kept;
  }

  /**
   * Has the zone's request keep something, and run it when it is over.
   *
   * @param next makes it from what is kept now, and from whether the request is over already
   */
  public static Runnable keep(Zone zone, BiFunction<@Nullable Runnable, Boolean, Runnable> next) {
    Zone request = zone.request();
    synchronized (request) {
      Runnable made = next.apply(request.kept, request.isOver());
      request.kept = made;
      return made;
    }
  }

  private void enlist(Zone outermost) {
    Watch first = outermost.watches;
    next = first;
    room = first == null ? LEAST_BETWEEN_SWEEPS : first.room - 1;
    if (room == 0) {
      sweep();
    }
    outermost.watches = this;
  }

  private void sweep() {
    room = LEAST_BETWEEN_SWEEPS;
    for (Watch kept = this; kept != null; kept = kept.next, room++) {
      Watch later = kept.next;
      while (later != null && later.over) {
        later = later.next;
      }
      kept.next = later;
    }
  }

  void end() {
    over = true;
    root = null;
    watcher.lapse();
  }

  static void lapseAll(@Nullable Watch first) {
    for (Watch each = first; each != null; each = each.next) {
      if (!each.over) {
        each.watcher.lapse();
      }
    }
  }

  static void recountAll(@Nullable Watch first) {
    for (Watch each = first; each != null; each = each.next) {
      if (!each.over) {
        each.watcher.recount();
      }
    }
  }
}
