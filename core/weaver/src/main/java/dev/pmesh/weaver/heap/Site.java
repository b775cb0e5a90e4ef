package dev.pmesh.weaver.heap;

import dev.pmesh.policy.Policy;
import dev.pmesh.weaver.authors.Family;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.tree.FieldInsnNode;

/** A place in woven code that may write. Woven code knows it by its number. */
class Site {
  static final int WHOLE = 0;

  /** The order of a map's keys, as a {@link #part}. */
  static final int ORDER = "the order of a map".hashCode();

  private static volatile Site[] all = new Site[4096];
  private static int count;

  /** The hash code of the name of the field that is written, or {@link #WHOLE}. */
  final int part;

  /** Less than zero if woven code does not know it. */
  int number = -1;

  private final Position position;
  private final String place;
  private final String placeClass;
  private @Nullable String origin;
  private volatile @Nullable Site ofOrder;
  private @Nullable Boolean keepsNoData;
  // The last list of exemptions that had the site, and the last that did not.
  private @Nullable Object exemptBy;
  private @Nullable Object notExemptBy;

  /** A line of code. The class's name is an internal one, and the line is 0 if it is unknown. */
  record Position(String className, String method, int line) {
    @Override
    public String toString() {
      return className.replace('/', '.')
          + (method.isEmpty() ? "" : "." + method)
          + (line == 0 ? "" : ":" + line);
    }
  }

  /**
   * Makes one.
   *
   * @param place what is written, in words
   * @param placeClass the internal name of the class that it belongs to
   */
  Site(Position position, String place, String placeClass) {
    this(position, place, placeClass, WHOLE);
  }

  Site(Position position, String place, String placeClass, int part) {
    this.part = part;
    this.position = position;
    this.place = place;
    this.placeClass = placeClass;
  }

  /**
   * A write to an object as a whole.
   *
   * @param holder the field that the object was loaded from, if that is known
   */
  Site(Position position, @Nullable FieldInsnNode holder, String type) {
    this(
        position,
        describe(type.substring(type.lastIndexOf('/') + 1), holder),
        holder == null ? position.className : holder.owner);
  }

  private static String describe(String type, @Nullable FieldInsnNode holder) {
    return holder == null
        ? "a shared " + type
        : "the " + type + " in the field " + holder.owner + "." + holder.name;
  }

  static Site numbered(int number) {
    return all[number];
  }

  static synchronized int count() {
    return count;
  }

  /** Gives the site its number. */
  static synchronized int register(Site site) {
    Site[] sites = count < all.length ? all : Arrays.copyOf(all, count * 2);
    sites[count] = site;
    site.number = count;
    all = sites;
    return count++;
  }

  /** The same line, as it moves a key in a map. A race only gives it two stamps. */
  final Site ofOrder() {
    Site known = ofOrder;
    if (known == null) {
      known = new Site(position, "the order of " + place, placeClass, ORDER);
      ofOrder = known;
    }
    return known;
  }

  final Position position() {
    return position;
  }

  /** For the trail of a zone that reads what was written here. */
  final String origin() {
    if (origin == null) {
      origin = place.replace('/', '.') + ", written by " + position;
    }
    return origin;
  }

  final boolean isExemptUnder(Policy policy) {
    var list = policy.rules().heapExempt().names();
    return keepsNoData()
        || (!list.isEmpty() && list != notExemptBy && (list == exemptBy || lookUp(policy)));
  }

  private boolean keepsNoData() {
    Boolean known = keepsNoData;
    if (known == null) {
      known = Family.KEEP_NO_DATA.has(position.className.replace('/', '.'));
      keepsNoData = known;
    }
    return known;
  }

  private boolean lookUp(Policy policy) {
    if (policy.isHeapExempt(position.className.replace('/', '.'))
        || policy.isHeapExempt(placeClass.replace('/', '.'))) {
      exemptBy = policy.rules().heapExempt().names();
      return true;
    }
    notExemptBy = policy.rules().heapExempt().names();
    return false;
  }
}
