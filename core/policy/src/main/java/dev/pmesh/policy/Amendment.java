package dev.pmesh.policy;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Writes the sources that a rollback keeps into the earlier text. It edits lines where it can, so
 * that comments stay, and reads the result back. Any other text is written anew from its rules.
 */
final class Amendment {
  private static final Pattern BARE = Pattern.compile("(?i)(?!null$)[a-z][\\w.-]*");

  private final Rules earlier;
  private final Map<String, Rule> sources = new LinkedHashMap<>();
  private final Map<String, Rule> categories = new LinkedHashMap<>();
  private final Set<String> purposes = new TreeSet<>();
  private final Rules wanted;

  /** Finds what {@code earlier} lacks of the sources of {@code kept}. */
  Amendment(Rules earlier, Rules kept) {
    this.earlier = earlier;
    kept.sources()
        .forEach(
            (name, source) -> {
              if (!earlier.sources().find(name).equals(Optional.of(source))) {
                sources.put(name, source);
                needPurposes(source.purposes() == null ? List.of() : source.purposes());
                source.categories().forEach(category -> needCategory(category, kept));
              }
            });
    var allPurposes = new Section.Builder<Rule.Purpose>();
    allPurposes.putAll(earlier.purposes());
    purposes.forEach(name -> allPurposes.put(name, new Rule.Purpose(false), 0));
    var allCategories = new Section.Builder<Rule.Category>();
    allCategories.putAll(earlier.categories());
    categories.forEach((name, rule) -> allCategories.put(name, (Rule.Category) rule, 0));
    wanted =
        earlier.with(allPurposes.build(), allCategories.build(), kept.sources(), kept.outdated());
  }

  /** One that the earlier text lacks is retired by now, and is written so. */
  private void needCategory(String name, Rules kept) {
    if (earlier.categories().position(name) < 0) {
      Rule.Category rule = kept.categories().find(name).orElseThrow();
      categories.put(name, rule);
      needPurposes(Objects.requireNonNullElse(rule.allow(), List.of()));
      needPurposes(rule.deny());
    }
  }

  private void needPurposes(List<String> names) {
    names.stream()
        .flatMap(name -> Names.lineage(name).stream())
        .filter(name -> !name.equals(Names.STAR) && earlier.purposes().position(name) < 0)
        .forEach(purposes::add);
  }

  /** The earlier text, amended. */
  String of(String text) {
    if (sources.isEmpty()) {
      return text;
    }
    String edited = edit(text);
    return saysWhatIsWanted(edited) ? edited : writeAnew();
  }

  private String edit(String text) {
    List<String> lines = new ArrayList<>(text.lines().toList());
    Map<String, Yaml> top = Yaml.parse(text).entries();
    if (!purposes.isEmpty()) {
      addPurposes(lines, Objects.requireNonNull(top.get("purposes")).line() - 1);
    }
    put(lines, Objects.requireNonNull(top.get("categories")), categories);
    Yaml listed = top.get("sources");
    if (listed == null) {
      lines.add("sources:");
      sources.forEach((name, rule) -> lines.add("  " + entry(name, rule)));
    } else {
      put(lines, listed, sources);
    }
    return String.join("\n", lines) + "\n";
  }

  private void addPurposes(List<String> lines, int key) {
    String line = lines.get(key);
    int bracket = line.indexOf('[') + 1;
    if (bracket > 0) {
      String added = purposes.stream().map(name -> word(name) + ", ").collect(Collectors.joining());
      lines.set(key, line.substring(0, bracket) + added + line.substring(bracket));
    } else {
      String item = lines.get(Math.max(key, earlier.purposes().firstLine() - 1));
      String indent = " ".repeat(item.length() - item.stripLeading().length());
      purposes.forEach(name -> lines.set(key, lines.get(key) + "\n" + indent + "- " + word(name)));
    }
  }

  /** No element of the list moves, so that the lines of other entries stay good. */
  private static void put(List<String> lines, Yaml section, Map<String, Rule> rules) {
    Map<String, Yaml> entries = section.entries();
    int key = section.line() - 1;
    String indent = " ".repeat(entries.values().stream().findFirst().map(Yaml::column).orElse(2));
    var head = new StringBuilder(lines.get(key));
    rules.forEach(
        (name, rule) -> {
          Yaml old = entries.get(name);
          if (old == null) {
            head.append('\n').append(indent).append(entry(name, rule));
          } else {
            lines.set(old.line() - 1, indent + entry(name, rule));
          }
        });
    lines.set(key, head.toString());
  }

  private boolean saysWhatIsWanted(String text) {
    try {
      return byName(PolicyParser.parse(text)).equals(byName(wanted));
    } catch (PolicyException anotherLayout) {
      return false;
    }
  }

  private static Map<String, Rule> byName(Rules rules) {
    Map<String, Rule> all = new TreeMap<>();
    rules.byKey().forEach((key, section) -> section.forEach((n, r) -> all.put(key + "/" + n, r)));
    return all;
  }

  private String writeAnew() {
    var text = new StringBuilder();
    wanted
        .byKey()
        .forEach(
            (key, section) -> {
              if (!section.names().isEmpty()) {
                text.append(key).append(":\n");
                section.forEach((name, rule) -> text.append("  " + entry(name, rule) + "\n"));
              } else if (Set.of("purposes", "categories", "destinations").contains(key)) {
                text.append(key).append(key.equals("purposes") ? ": []\n" : ": {}\n");
              }
            });
    return text.toString();
  }

  static String entry(String name, Rule rule) {
    if (rule instanceof Rule.Purpose
        || rule instanceof Rule.Pure
        || rule instanceof Rule.OptOut
        || rule instanceof Rule.Exempt) {
      return "- " + word(name);
    }
    if (rule instanceof Rule.Source source && source.purposes() == null && !source.absent()) {
      return word(name) + ": " + source.categories().stream().map(Amendment::word).toList();
    }
    boolean listed = rule instanceof Rule.Combination || rule instanceof Rule.Never;
    return (listed ? "- " : word(name) + ": ") + RuleFields.show(rule, Amendment::word);
  }

  /** No name has a control character, so single quotes hold any. */
  private static String word(String name) {
    return BARE.matcher(name).matches() ? name : "'" + name.replace("'", "''") + "'";
  }
}
