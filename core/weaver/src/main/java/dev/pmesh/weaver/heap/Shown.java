package dev.pmesh.weaver.heap;

import org.jspecify.annotations.Nullable;

/**
 * An array or a container of the JDK's that woven code has let a framework have, as an argument or
 * through reflection. From then on it is stamped by whoever writes to it. A framework's own
 * containers are not: one labelled request would raise all later ones through them.
 */
final class Shown {
  /**
   * The cell that woven code is writing to. Its call knows more, such as that a value is sealed.
   */
  private static final ThreadLocal<@Nullable Cell> DIRECT = new ThreadLocal<>();

  private Shown() {}

  static void show(Object holder, Site site) {
    show(holder, Backing.of(holder.getClass()), site);
  }

  static void show(Object holder, Backing backing, Site site) {
    if (backing.isContainer() || holder.getClass().isArray()) {
      Object contents = backing.innermost(holder);
      int kinds = contents == holder ? backing.kinds : JdkWeaver.kindsOf(contents.getClass());
      if (kinds != 0) {
        Memory.LINKED.watchShown(kinds);
        if (HeaderStamps.show(contents)) {
          return;
        }
        Cells.of(contents).shownAt = site;
        DIRECT.set(null); // A call that threw has left it.
      }
    }
  }

  /** What a framework takes from such a container is shown to it too. */
  static void taken(Object container, Object item) {
    Site site = shownAt(container);
    if (site != null) {
      show(item, site);
    }
  }

  static void written(Object container) {
    Site site = shownAt(container);
    if (site != null) {
      Stamps.write(container, site);
    }
  }

  static void written(Object map, @Nullable Object key) {
    Site site = shownAt(map);
    if (site != null) {
      Stamps.writeKey(map, key, site);
    }
  }

  private static @Nullable Site shownAt(Object container) {
    long mark = Memory.LINKED.mark(container);
    if (mark != 0) {
      return HeaderStamps.isShown(mark) ? HeaderStamps.MAKER : null;
    }
    Cell cell = Cells.find(container);
    return cell == null || cell.shownAt == null || cell == DIRECT.get() ? null : cell.shownAt;
  }

  /** The effect for the rest of a call by which woven code writes to this object. */
  static Effect duringAWrite(Object contents, Effect call) {
    Cell cell = Cells.find(contents);
    if (cell == null || cell.shownAt == null) {
      return call;
    }
    Effect direct = new Direct(call, DIRECT.get());
    DIRECT.set(cell);
    return direct;
  }

  private record Direct(Effect call, @Nullable Cell enclosing) implements Effect {
    @Override
    public Effect before(Object receiver, @Nullable Object first, @Nullable Object last) {
      return this;
    }

    @Override
    public Object callback(Object function, Object receiver, @Nullable Object first) {
      return call.callback(function, receiver, first);
    }

    @Override
    public void after(Object receiver, @Nullable Object first, @Nullable Object result) {
      DIRECT.set(enclosing);
      call.after(receiver, first, result);
    }
  }
}
