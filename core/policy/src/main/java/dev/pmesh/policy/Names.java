package dev.pmesh.policy;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Dotted names, the trees that they make, and spelling hints. */
public final class Names {
  /** In an {@code allow}, covers every purpose. At the end of a destination, makes it a prefix. */
  public static final String STAR = "*";

  static final int MAX_LENGTH = 255;

  private static final Pattern CONTROL = Pattern.compile("\\p{Cntrl}");

  private Names() {}

  /** Whether {@code name} is {@code root} or a descendant of it. */
  public static boolean within(String name, String root) {
    return name.startsWith(root)
        && (name.length() == root.length() || name.charAt(root.length()) == '.');
  }

  /** The name's ancestors from the top down, and then the name itself. */
  public static List<String> lineage(String name) {
    List<String> lineage = new ArrayList<>();
    for (int dot = name.indexOf('.'); dot >= 0; dot = name.indexOf('.', dot + 1)) {
      lineage.add(name.substring(0, dot));
    }
    lineage.add(name);
    return lineage;
  }

  /** Whether an {@code allow} has the purpose, an ancestor of it, or the star. */
  public static boolean covers(List<String> allow, String purpose) {
    return allow.stream().anyMatch(entry -> entry.equals(STAR) || within(purpose, entry));
  }

  /** Whether a {@code deny} has the purpose, an ancestor or a descendant of it. */
  public static boolean hits(List<String> deny, String purpose) {
    return deny.stream().anyMatch(entry -> within(purpose, entry) || within(entry, purpose));
  }

  /** Whether an entry's name, which may be a prefix with a star, stands for another name. */
  public static boolean standsFor(String entry, String name) {
    return entry.endsWith(STAR)
        ? entry.length() > 1 && name.startsWith(entry.substring(0, entry.length() - 1))
        : entry.equals(name);
  }

  /** Whether it stands for an id that a restore set aside. No file can declare such a name. */
  public static boolean isSetAside(String name) {
    return name.startsWith(STAR);
  }

  /** What is wrong with a name, if anything. */
  static Optional<String> flaw(String name) {
    if (name.length() > MAX_LENGTH) {
      return Optional.of("is longer than " + MAX_LENGTH + " characters");
    }
    if (name.isEmpty() || name.startsWith(".") || name.endsWith(".") || name.contains("..")) {
      return Optional.of("has an empty part");
    }
    if (name.contains(STAR)) {
      return Optional.of("has a * where none may stand");
    }
    if (name.chars().anyMatch(Character::isISOControl) || !name.equals(name.strip())) {
      return Optional.of("has a control character, or a space at one end");
    }
    return Optional.empty();
  }

  /** Quotes a user's text for a message, shortened and on one line. */
  static String quote(String text) {
    String shown = text.length() > MAX_LENGTH ? text.substring(0, 60) + "..." : text;
    return "'" + CONTROL.matcher(shown).replaceAll("?") + "'";
  }

  static String unknown(String what, String name, Collection<String> known) {
    String message = "unknown " + what + " " + quote(name);
    String nearest = null;
    int least = Integer.MAX_VALUE;
    for (String candidate : name.length() > MAX_LENGTH ? List.<String>of() : known) {
      int distance = distance(name.toLowerCase(Locale.ROOT), candidate.toLowerCase(Locale.ROOT));
      if (distance < least) {
        least = distance;
        nearest = candidate;
      }
    }
    return nearest == null ? message : message + "; the nearest known is " + quote(nearest);
  }

  /** Edit distance. It stands here so that services need no text library for one hint. */
  public static int distance(String a, String b) {
    int[] row = IntStream.rangeClosed(0, b.length()).toArray();
    for (int i = 1; i <= a.length(); i++) {
      int diagonal = row[0];
      row[0] = i;
      for (int j = 1; j <= b.length(); j++) {
        int replace = diagonal + (a.charAt(i - 1) == b.charAt(j - 1) ? 0 : 1);
        diagonal = row[j];
        row[j] = Math.min(replace, Math.min(row[j], row[j - 1]) + 1);
      }
    }
    return row[b.length()];
  }
}
