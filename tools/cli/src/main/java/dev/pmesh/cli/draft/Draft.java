package dev.pmesh.cli.draft;

import com.fasterxml.jackson.databind.node.TextNode;
import dev.pmesh.cli.Output;
import dev.pmesh.policy.RequestSources;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** The text of a first policy, in which sensitive data serves the product and nothing else. */
final class Draft {
  private static final String HEAD =
      """
      # A draft, from the names of columns and fields, and the first rows of each table.
      # Go through those that it takes for public: a source cannot be taken back once applied,
      # and a category that is added later misses the copies made meanwhile.
      purposes: [product, analytics, ads, training]
      """;

  private final Set<String> categories = new TreeSet<>();
  private final Set<String> destinations = new TreeSet<>();
  private final List<String> sources = new ArrayList<>();
  private final Map<List<String>, Set<String>> ofColumns = new HashMap<>();
  private final Set<String> routes = new HashSet<>();

  void addService(String name) {
    destinations.add(entry(name, "{kind: service, purposes: [product]}"));
  }

  void addTopic(String name) {
    destinations.add(entry("topic:" + name, "{kind: topic, carrier: true}"));
  }

  void addTable(Sample sample) {
    String table = "table:" + sample.table();
    destinations.add(entry(table, "{kind: table, carrier: true}"));
    List<String> unmarked = new ArrayList<>();
    int first = sources.size();
    sample
        .columns()
        .forEach(
            (column, values) -> {
              Map<String, String> reasons = reasons(column, values);
              if (reasons.isEmpty()) {
                unmarked.add(column);
              } else {
                mark(table + "." + column, reasons);
                ofColumns
                    .computeIfAbsent(words(column), any -> new TreeSet<>())
                    .addAll(reasons.keySet());
              }
            });
    sources.add(first, entry(table, "[]") + publicOnes(unmarked));
  }

  /** Call this after the tables, since a field takes the categories of a column of its name. */
  void addRoutes(String service, List<Operation> operations) {
    String route = "route:" + (service.isEmpty() ? "" : service + " ");
    for (Operation operation : operations) {
      String name = route + operation.method() + " " + operation.path();
      int first = sources.size();
      List<String> unmarked = new ArrayList<>();
      Set<String> whole = new TreeSet<>();
      for (String field : operation.fields()) {
        Map<String, String> reasons = reasons(field, List.of());
        ofColumns
            .getOrDefault(words(field), Set.of())
            .forEach(category -> reasons.putIfAbsent(category, "its column"));
        if (reasons.isEmpty()) {
          unmarked.add(field);
        } else if (operation.path().contains("{" + field + "}") || !isName(field)) {
          // A request does not say its path's variables by name.
          whole.addAll(reasons.keySet());
          reasons.keySet().forEach(this::addCategory);
        } else if (routes.add(route + operation.path() + "#" + field)) {
          mark(route + operation.path() + "#" + field, reasons);
        }
      }
      if (routes.add(name)) {
        sources.add(first, entry(name, whole.toString()) + publicOnes(unmarked));
      }
    }
  }

  private static boolean isName(String field) {
    return field.matches("[\\p{L}\\p{N}_-]{1,64}");
  }

  private static List<String> words(String name) {
    List<String> words = new ArrayList<>();
    RequestSources.words(name, words);
    return words;
  }

  private static String publicOnes(List<String> names) {
    return names.isEmpty() ? "" : comment("public: " + String.join(", ", names));
  }

  private static Map<String, String> reasons(String name, List<String> values) {
    Map<String, String> reasons = new TreeMap<>();
    for (Hint hint : Hint.ALL) {
      hint.reason(name, values).ifPresent(why -> reasons.put(hint.category(), why));
    }
    return reasons;
  }

  private void addCategory(String name) {
    categories.add(name + ": {owner: privacy, allow: [product]}");
  }

  private void mark(String source, Map<String, String> reasons) {
    reasons.keySet().forEach(this::addCategory);
    sources.add(
        entry(source, reasons.keySet().toString())
            + comment("by " + String.join(" and ", new TreeSet<>(reasons.values()))));
  }

  String text() {
    return HEAD
        + section("categories", List.copyOf(categories))
        + section("destinations", List.copyOf(destinations))
        + section("sources", sources);
  }

  private static String section(String name, List<String> lines) {
    return "\n" + name + (lines.isEmpty() ? ": {}" : ":\n  " + String.join("\n  ", lines)) + "\n";
  }

  private static String entry(String name, String value) {
    return TextNode.valueOf(name) + ": " + value;
  }

  private static String comment(String text) {
    return "  # " + Output.printable(text);
  }
}
