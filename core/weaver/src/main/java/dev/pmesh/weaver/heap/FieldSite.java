package dev.pmesh.weaver.heap;

/** A store to a field. Fields of one object are told apart by the hash codes of their names. */
final class FieldSite extends Site {
  /** Stands for the final fields of an object, which are written as it is made. */
  static final String CONSTRUCTED = "<init>";

  private static final long UNKNOWN = 0;

  private final String owner;
  private final String name;
  private volatile long shadow = UNKNOWN;

  FieldSite(Position position, String owner, String name) {
    super(
        position,
        name.equals(CONSTRUCTED) ? "an object of " + owner : "the field " + owner + "." + name,
        owner,
        name.hashCode());
    this.owner = owner;
    this.name = name;
  }

  boolean isConstruction() {
    return name.equals(CONSTRUCTED);
  }

  /** Where the class that declares the field has its {@link Shadows shadow}, if it has one. */
  long shadowIn(Object holder) {
    long known = shadow;
    if (known == UNKNOWN) {
      Memory.LINKED.watch(part);
      known = Shadows.find(holder.getClass(), owner, name);
      shadow = known;
    }
    return known;
  }

  /** The constant that stands for a class where an object would hold its static fields' stamps. */
  static String holderOfStatics(String owner) {
    return "the static fields of " + owner;
  }
}
