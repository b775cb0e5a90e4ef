package dev.pmesh.weaver.heap;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/** Keeps the {@link Route}s of each site, and follows them. It is copied with {@link Hooks}. */
abstract class Routes extends PlainObjects {
  private static final int MOST_AT_A_SITE = 4;

  // A thread that sees old tables takes the slow path.
  private static @Nullable Route[] routes = new Route[0];

  /**
   * Two for each site: a class on which the call has no effect, and a <em>leaf</em>, which it only
   * reads, and whose header stands for all of it.
   */
  private static @Nullable Class<?>[] usual = new Class<?>[0];

  @Inline
  static boolean isIgnored(Object receiver, int site) {
    @Nullable Class<?>[] known = usual;
    return 2 * site + 1 < known.length && known[2 * site] == receiver.getClass();
  }

  @Inline
  static boolean isALeaf(Object receiver, int site) {
    @Nullable Class<?>[] known = usual;
    return 2 * site + 1 < known.length && known[2 * site + 1] == receiver.getClass();
  }

  @Inline
  static @Nullable Route routeOf(Object receiver, int site) {
    @Nullable Route[] known = routes;
    Route route = site < known.length ? known[site] : null;
    while (route != null && route.type != receiver.getClass()) {
      route = route.other;
    }
    return route;
  }

  protected static boolean hasRoomForARoute(int site) {
    @Nullable Route[] known = routes;
    int count = 0;
    for (Route each = site < known.length ? known[site] : null; each != null; each = each.other) {
      count++;
    }
    return count < MOST_AT_A_SITE;
  }

  protected static synchronized void addRoute(
      int site,
      Stop first,
      int start,
      @Nullable Pending whole,
      @Nullable Pending rest,
      boolean readsAgain) {
    if (site >= routes.length) {
      @Nullable Route[] moreRoutes = new Route[2 * site + 1];
      @Nullable Class<?>[] moreUsual = new Class<?>[2 * moreRoutes.length];
      System.arraycopy(routes, 0, moreRoutes, 0, routes.length);
      System.arraycopy(usual, 0, moreUsual, 0, usual.length);
      routes = moreRoutes;
      usual = moreUsual;
    }
    routes[site] = new Route(first, start, whole, rest, readsAgain, routes[site]);
    boolean isALeaf =
        start == Shortcut.READ
            && readsAgain
            && first.link < 0
            && !LinkedHashMap.class.isAssignableFrom(first.type); // It may be ordered by use.
    int at = whole == null ? 2 * site : 2 * site + 1;
    if (usual[at] == null && (whole == null || isALeaf)) {
      usual[at] = first.type;
    }
  }

  /** The last object on the way, if to read each of them would change nothing. */
  @Inline
  static @Nullable Object readAlong(Stop first, Object receiver) {
    Object each = receiver;
    for (Stop stop = first; isReadableByKey(each) && !ordersByUse(each); ) {
      if (stop.arrays != null && !areReadable(each, stop.arrays)) {
        break;
      }
      Object next = stop.link < 0 ? null : MEMORY.getReference(each, stop.link);
      if (next == null) {
        return stop.next == null ? each : null;
      }
      stop = stop.next;
      if (stop == null || stop.type != next.getClass()) {
        break;
      }
      each = next;
    }
    return null;
  }

  private static boolean areReadable(Object holder, long[] arrays) {
    for (long field : arrays) {
      Object array = MEMORY.getReference(holder, field);
      if (array != null && !isReadable(array)) {
        return false;
      }
    }
    return true;
  }

  /** The last object on the way, if each that a write stamps now has this thread's label. */
  static @Nullable Object stampAlong(Stop first, Object receiver, int site) {
    Object each = receiver;
    for (Stop stop = first; stop.arrays == null || !areFollowed(each, stop.arrays); ) {
      Object next = stop.link < 0 ? null : MEMORY.getReference(each, stop.link);
      Stop after = stop.next;
      if (next == null ? after != null : after == null || after.type != next.getClass()) {
        break;
      }
      if ((next == null || stop.stamped)
          ? !isWritableByKey(each) && !stamp(each, stop, site)
          : mayBeStamped(each)) {
        break;
      }
      if (next == null || after == null) {
        return each;
      }
      stop = after;
      each = next;
    }
    return null;
  }

  private static boolean areFollowed(Object holder, long[] arrays) {
    for (long field : arrays) {
      Object array = MEMORY.getReference(holder, field);
      if (array != null && mayBeFollowed(array)) {
        return true;
      }
    }
    return false;
  }

  private static boolean stamp(Object holder, Stop stop, int site) {
    boolean empty =
        stop.type == ArrayDeque.class
            ? ((ArrayDeque<?>) holder).isEmpty()
            : stop.size >= 0 && MEMORY.getInt(holder, stop.size) == 0;
    return stampIfOwn(holder, empty ? BEGAN_EMPTY : 0, stop.hasKeys, site);
  }
}
