package dev.pmesh.cli.draft;

import com.fasterxml.jackson.databind.node.TextNode;
import dev.pmesh.cli.Output;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** The text of a first policy, in which sensitive data serves the product and nothing else. */
final class Draft {
  private static final String HEAD =
      """
      # A draft, from the names of columns and the first rows of each table.
      # Go through the columns that it takes for public: a source cannot be taken back once applied,
      # and a category that is added later misses the copies made meanwhile.
      purposes: [product, analytics, ads, training]
      """;

  private final Set<String> categories = new TreeSet<>();
  private final Set<String> destinations = new TreeSet<>();
  private final List<String> sources = new ArrayList<>();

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
              if (!mark(table, column, values)) {
                unmarked.add(column);
              }
            });
    String rest = unmarked.isEmpty() ? "" : comment("public: " + String.join(", ", unmarked));
    sources.add(first, entry(table, "[]") + rest);
  }

  private boolean mark(String table, String column, List<String> values) {
    Map<String, String> reasons = new TreeMap<>();
    for (Hint hint : Hint.ALL) {
      hint.reason(column, values).ifPresent(why -> reasons.put(hint.category(), why));
    }
    if (reasons.isEmpty()) {
      return false;
    }
    reasons.keySet().forEach(name -> categories.add(name + ": {owner: privacy, allow: [product]}"));
    sources.add(
        entry(table + "." + column, reasons.keySet().toString())
            + comment("by " + String.join(" and ", new TreeSet<>(reasons.values()))));
    return true;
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
