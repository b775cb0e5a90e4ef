package dev.pmesh.policy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The sources that a policy gives one service's HTTP requests, which are named {@code
 * route:[SERVICE ][METHOD ]/PATH[#FIELD]}. A request gets all that match it.
 */
public final class RequestSources {
  /** The audit's rule for a request from the public at a path that no source lists. */
  public static final String UNLISTED = "no source for the path";

  private static final Pattern NAME =
      Pattern.compile(
          "route:(?:(?<service>[^ /]+) +)??(?:(?<method>(?i:GET|HEAD|POST|PUT|PATCH|DELETE|OPTIONS|TRACE|QUERY)) +)?"
              + "(?<path>/[^#]*)(?:#(?<field>.+))?");
  private static final Pattern FOR_REQUESTS =
      Pattern.compile("route:((.* )?/|(GET|POST|PUT|PATCH|DELETE)[ /]).*");
  private static final Pattern NOT_A_PATH = Pattern.compile("/:|%\\p{XDigit}{2}|\\?(?![^/]*})");
  private static final Pattern CONSTRAINED = Pattern.compile("\\{[^{}]*:");
  private static final Pattern VARIABLE = Pattern.compile("\\{(?:[^{}]|\\{[^{}]*})*}|\\*");
  private static final Pattern WORD = Pattern.compile("[\\p{L}\\p{M}\\p{N}_-]+");

  /**
   * One source.
   *
   * @param route its name without the qualifier
   * @param method in capitals, or null for any
   * @param field the {@linkplain #words words} of its field, or none if it is the whole request's
   */
  public record Source(String route, @Nullable String method, List<String> field) {
    /** Whether it was written for this method. */
    public boolean isFor(String requested) {
      return method == null
          || method.equals(requested)
          || (method.equals("GET") && requested.equals("HEAD"));
    }

    /**
     * Whether it lets a request with this method in. A field's source lists no path, nor does one
     * with a regular expression, which is not checked.
     */
    public boolean lists(String requested) {
      return field.isEmpty() && isFor(requested) && !CONSTRAINED.matcher(route).find();
    }

    /** Whether it labels a request that has these words. */
    public boolean isIn(Set<String> words) {
      return words.containsAll(field);
    }
  }

  private final Node root = new Node();

  /** Those for the named service, and those that name none. */
  public RequestSources(Policy policy, String service) {
    for (String name : policy.catalog().routes()) {
      Matcher parts = NAME.matcher(name);
      if (parts.matches()
          && (parts.group("service") == null || parts.group("service").equals(service))) {
        String method = parts.group("method");
        List<String> field = new ArrayList<>();
        words(parts.group("field") == null ? "" : parts.group("field"), field);
        root.add(
            segments(parts.group("path")),
            new Source(
                Qualifier.bare(name),
                method == null ? null : method.toUpperCase(Locale.ROOT),
                List.copyOf(field)));
      }
    }
  }

  /** Whether a source has this form, and so may have stars. */
  static boolean isOne(String name) {
    return NAME.matcher(name).matches();
  }

  /**
   * Why a source that looks as if it were for requests would match none of them. A route that code
   * enters by name may have any name.
   */
  public static Optional<String> slip(Policy policy, String name) {
    if (!FOR_REQUESTS.matcher(name).matches()) {
      return Optional.empty();
    }
    Matcher parts = NAME.matcher(name);
    if (!parts.matches()) {
      return Optional.of("a request's source is written route:[SERVICE ][METHOD ]/PATH[#FIELD]");
    }
    String service = parts.group("service");
    if (service != null && policy.destination(service).kind() != Kind.SERVICE) {
      return Optional.of(Names.quote(service) + " is neither a service nor one method");
    }
    return NOT_A_PATH.matcher(parts.group("path")).find()
        ? Optional.of("write the path decoded, a variable as {name}, and a parameter as #name")
        : Optional.empty();
  }

  /** Whether no request of the service has any. */
  public boolean isEmpty() {
    return root.here.isEmpty()
        && root.named.isEmpty()
        && root.varying.isEmpty()
        && root.anyNumber == null;
  }

  /** The sources of a decoded path, under any method. Case and empty segments do not count. */
  public List<Source> at(String path) {
    List<Source> found = new ArrayList<>();
    root.collect(segments(path), found);
    return found;
  }

  /**
   * Adds the words of a text, in the form in which fields are compared: {@code owner[Home_Phone]}
   * has {@code owner} and {@code homephone}.
   */
  public static void words(String text, Collection<String> into) {
    for (Matcher word = WORD.matcher(text); word.find(); ) {
      into.add(word.group().replace("_", "").replace("-", "").toLowerCase(Locale.ROOT));
    }
  }

  private static List<String> segments(String path) {
    return Arrays.stream(path.toLowerCase(Locale.ROOT).split("/", -1))
        .filter(segment -> !segment.isEmpty())
        .toList();
  }

  /** A tree of segments, so that a request costs by its path and not by the policy. */
  private static final class Node {
    private final Map<String, Node> named = new HashMap<>();
    private final List<Source> here = new ArrayList<>();

    /** By the texts before, between and after a segment's variables. */
    private final Map<List<String>, Node> varying = new HashMap<>();

    private @Nullable Node anyNumber;

    void add(List<String> path, Source source) {
      if (path.isEmpty()) {
        here.add(source);
      } else {
        child(path.get(0)).add(path.subList(1, path.size()), source);
      }
    }

    private Node child(String segment) {
      if (segment.equals("**") || segment.startsWith("{*")) {
        anyNumber = anyNumber == null ? new Node() : anyNumber;
        return anyNumber;
      }
      List<String> fixed = List.of(VARIABLE.split(segment, -1));
      return fixed.size() > 1
          ? varying.computeIfAbsent(fixed, first -> new Node())
          : named.computeIfAbsent(segment, first -> new Node());
    }

    private static boolean fits(List<String> fixed, String segment) {
      int at = segment.startsWith(fixed.get(0)) ? fixed.get(0).length() : -1;
      for (int i = 1; i < fixed.size() - 1 && at >= 0; i++) {
        int found = segment.indexOf(fixed.get(i), at);
        at = found < 0 ? -1 : found + fixed.get(i).length();
      }
      return at >= 0 && segment.substring(at).endsWith(fixed.get(fixed.size() - 1));
    }

    /** Follows all branches at once, so that no path makes it go back. */
    void collect(List<String> path, List<Source> found) {
      List<Node> reached = new ArrayList<>();
      List<Node> open = new ArrayList<>();
      reach(reached, open);
      for (String segment : path) {
        List<Node> next = new ArrayList<>();
        for (Node node : reached) {
          Node exact = node.named.get(segment);
          if (exact != null) {
            exact.reach(next, open);
          }
          node.varying.forEach(
              (fixed, child) -> {
                if (fits(fixed, segment)) {
                  child.reach(next, open);
                }
              });
        }
        open.stream().filter(node -> !next.contains(node)).forEach(next::add);
        reached = next;
      }
      reached.forEach(node -> found.addAll(node.here));
    }

    /** A {@code **} matches from here on, and stays open for each later segment. */
    private void reach(List<Node> reached, List<Node> open) {
      reached.add(this);
      if (anyNumber != null && !open.contains(anyNumber)) {
        open.add(anyNumber);
        anyNumber.reach(reached, open);
      }
    }
  }
}
