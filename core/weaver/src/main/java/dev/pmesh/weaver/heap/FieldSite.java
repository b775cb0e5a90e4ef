package dev.pmesh.weaver.heap;

/** A store to a field. Fields of one object are told apart by the hash codes of their names. */
final class FieldSite extends Site {
  /** Stands for the final fields of an object, which are written as it is made. */
  static final String CONSTRUCTED = "<init>";

  final int name;

  FieldSite(Position position, String owner, String name) {
    super(
        position,
        name.equals(CONSTRUCTED) ? "an object of " + owner : "the field " + owner + "." + name,
        owner);
    this.name = name.hashCode();
  }

  /** The constant that stands for a class where an object would hold its static fields' stamps. */
  static String holderOfStatics(String owner) {
    return "the static fields of " + owner;
  }
}
