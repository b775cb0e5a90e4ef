package dev.pmesh.policy;

import java.util.List;

/**
 * What a policy may write before a name to say what it names: {@code table:}, {@code
 * table:DATABASE/}, {@code topic:} or {@code route:}. A name without one stands for all of them.
 */
public record Qualifier(String text) {
  public static final Qualifier NONE = new Qualifier("");
  public static final Qualifier TABLE = new Qualifier("table:");
  public static final Qualifier TOPIC = new Qualifier("topic:");
  public static final Qualifier ROUTE = new Qualifier("route:");

  /** That of the tables, views and columns of one database, by the name of its enrolment. */
  public static Qualifier database(String name) {
    return new Qualifier(TABLE.text + name + "/");
  }

  /** The one that a name starts with. */
  public static Qualifier of(String name) {
    if (name.startsWith(TABLE.text)) {
      int slash = name.indexOf('/');
      return slash < 0 ? TABLE : new Qualifier(name.substring(0, slash + 1));
    }
    if (name.startsWith(TOPIC.text)) {
      return TOPIC;
    }
    return name.startsWith(ROUTE.text) ? ROUTE : NONE;
  }

  /** An entry's name with its kind's qualifier, unless it has one. A peer has none. */
  public static String qualified(String entry, Kind kind) {
    if (!kind.isStore() || !of(entry).equals(NONE)) {
      return entry;
    }
    return (kind == Kind.TABLE ? TABLE : TOPIC).name(entry);
  }

  /** A name without its qualifier. */
  public static String bare(String name) {
    return name.substring(of(name).text.length());
  }

  /** A name, and then each shorter one that stands for the same thing among others. */
  public static List<String> spellings(String name) {
    Qualifier own = of(name);
    if (own.equals(NONE)) {
      return List.of(name);
    }
    String bare = bare(name);
    return own.kind() == Kind.TABLE && !own.equals(TABLE)
        ? List.of(name, TABLE.name(bare), bare)
        : List.of(name, bare);
  }

  /** A bare name with this before it. */
  public String name(String bare) {
    return text + bare;
  }

  /** Whether a name with this qualifier stands for the same name with the other. */
  public boolean includes(Qualifier other) {
    return other.text.startsWith(text);
  }

  /** {@link Kind#UNKNOWN} unless it is a table's or a topic's. */
  public Kind kind() {
    if (text.startsWith(TABLE.text)) {
      return Kind.TABLE;
    }
    return equals(TOPIC) ? Kind.TOPIC : Kind.UNKNOWN;
  }
}
