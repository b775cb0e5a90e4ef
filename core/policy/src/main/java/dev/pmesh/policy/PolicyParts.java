package dev.pmesh.policy;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.regex.Pattern;

/**
 * Several files joined into the text of one policy. Each file may have any section, and may use the
 * others' names. No file overrides another, so a name that two of them give a rule is an error.
 */
public final class PolicyParts {
  private static final Pattern BARE = Pattern.compile("(?i)(?!null$)[a-z][\\w.-]*");

  /** Where something is written. The line counts from 1, and 0 stands for none. */
  public record Origin(String file, int line) {
    @Override
    public String toString() {
      return line > 0 ? file + ":" + line : file;
    }
  }

  /** A file is no part of a policy, or collides with another. */
  public static final class Malformed extends IllegalArgumentException {
    private final transient Origin origin;
    private final String problem;

    public Malformed(Origin origin, String problem) {
      super(origin + ": " + problem);
      this.origin = origin;
      this.problem = problem;
    }

    public Origin origin() {
      return origin;
    }

    public String problem() {
      return problem;
    }
  }

  private record Part(String file, Yaml section) {}

  private final StringBuilder text = new StringBuilder();
  private final List<Origin> origins = new ArrayList<>();
  private Origin last = new Origin("", 0);

  private PolicyParts() {}

  /**
   * Joins texts, which are given by their files' names.
   *
   * @throws Malformed for what is wrong before the files are read as one
   */
  public static PolicyParts join(SortedMap<String, String> files) {
    Map<String, List<Part>> sections = new LinkedHashMap<>();
    Rules.NONE.byKey().keySet().forEach(key -> sections.put(key, new ArrayList<>()));
    String[] keys = sections.keySet().toArray(String[]::new);
    files.forEach(
        (file, text) ->
            in(
                file,
                () -> {
                  Yaml.Fields top = Yaml.parse(text).fields(keys);
                  sections.forEach(
                      (key, parts) ->
                          top.optional(key).ifPresent(it -> parts.add(new Part(file, it))));
                }));
    PolicyParts joined = new PolicyParts();
    sections.forEach(joined::section);
    return joined;
  }

  /** An ordinary policy. It has the files' names as comments, and none of their own. */
  public String text() {
    return text + "\n";
  }

  /** Where a line of {@link #text} comes from. */
  public Origin origin(int line) {
    return origins.isEmpty() ? last : origins.get(Math.max(0, Math.min(line, origins.size()) - 1));
  }

  private void section(String key, List<Part> parts) {
    if (parts.isEmpty()) {
      return;
    }
    Part first = parts.get(0);
    newLine(new Origin(first.file, first.section.line()), key + ":");
    int head = text.length();
    boolean list = first.section.isList();
    Map<String, Origin> given = new HashMap<>();
    boolean any = false;
    for (Part part : parts) {
      if (part.section.isList() != list) {
        throw new Malformed(
            new Origin(part.file, part.section.line()),
            "'%s' is a list %s"
                .formatted(
                    key,
                    list
                        ? "in " + first.file + ", but not here"
                        : "here, but not in " + first.file));
      }
      String comment = "  # " + part.file.replaceAll("[^\\p{L}\\p{N}./_ -]", "?");
      newLine(new Origin(part.file, part.section.line()), comment);
      int before = text.length();
      in(part.file, list ? () -> items(part) : () -> entries(part, given));
      any |= text.length() > before;
    }
    if (!any) {
      text.insert(head, list ? " []" : " {}");
    }
  }

  private void items(Part part) {
    for (Yaml item : part.section.items()) {
      newLine(new Origin(part.file, item.line()), "  - ");
      write(item.node());
    }
  }

  private void entries(Part part, Map<String, Origin> given) {
    part.section
        .entries()
        .forEach(
            (name, value) -> {
              Origin here = new Origin(part.file, value.line());
              Origin other = given.put(name, here);
              if (other != null) {
                throw value.error(Names.quote(name) + " is also in " + other);
              }
              newLine(here, "  " + word(name) + ": ");
              write(value.node());
            });
  }

  /** In flow style. It breaks the line where the file does, so that an error names its own line. */
  private void write(YamlNode node) {
    if (text.length() > Policy.MAX_TEXT_LENGTH) {
      throw new PolicyException(
          node.line(), "the files together have over " + Policy.MAX_TEXT_LENGTH + " characters");
    }
    if (node instanceof YamlNode.Scalar scalar) {
      text.append(word(scalar.text()));
    } else if (node instanceof YamlNode.Sequence sequence) {
      children("[", sequence.items(), 1, "]");
    } else if (node instanceof YamlNode.Mapping mapping) {
      // A duplicate's error names two lines.
      var unused = Yaml.of(mapping).entries();
      children("{", mapping.keysAndValues(), 2, "}");
    } else {
      text.append("null");
    }
  }

  private void children(String open, List<YamlNode> nodes, int each, String close) {
    text.append(open);
    for (int i = 0; i < nodes.size(); i++) {
      YamlNode node = nodes.get(i);
      text.append(i == 0 ? "" : i % each == 0 ? "," : ":");
      if (i % each == 0 && node.line() > last.line()) {
        newLine(new Origin(last.file(), node.line()), "    ");
      } else if (i > 0) {
        text.append(' ');
      }
      write(node);
    }
    text.append(close);
  }

  private void newLine(Origin origin, String start) {
    text.append(origins.isEmpty() ? "" : "\n").append(start);
    origins.add(origin);
    last = origin;
  }

  private static String word(String name) {
    if (BARE.matcher(name).matches()) {
      return name;
    }
    StringBuilder quoted = new StringBuilder("\"");
    name.codePoints()
        .forEach(
            c -> {
              if (Character.isLetterOrDigit(c) || (c >= ' ' && c <= '~' && c != '"' && c != '\\')) {
                quoted.appendCodePoint(c);
              } else {
                quoted.append("\\U%08x".formatted(c));
              }
            });
    return quoted.append('"').toString();
  }

  private static void in(String file, Runnable work) {
    try {
      work.run();
    } catch (PolicyException e) {
      throw new Malformed(new Origin(file, e.line()), e.problem());
    }
  }
}
