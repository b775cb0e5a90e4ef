package dev.pmesh.benchmarks.control;

import static java.util.stream.Collectors.joining;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * A series of policies, of which each takes one more purpose from one of the categories.
 *
 * @param versions how many must differ from the one before
 */
record Tightenings(int tables, int versions) {
  private static final int PURPOSES = 20;
  private static final int TABLES_A_CATEGORY = 16;
  private static final int TIDEWELL_CATEGORIES = 30;

  enum Shape {
    /** YAML with a category for every 16 tables. */
    CATEGORIES,
    /** The same, but each change gives one more table a second purpose. */
    TABLES,
    /** As the stand-in writes it: JSON, with few categories, topics and a stateless sink. */
    TIDEWELL
  }

  String text(int number) {
    return yaml(number, 0);
  }

  String text(Shape shape, int number) {
    return switch (shape) {
      case CATEGORIES -> yaml(number, 0);
      case TABLES -> yaml(0, number);
      case TIDEWELL -> json(number);
    };
  }

  private String yaml(int number, int narrowedTables) {
    StringBuilder text = new StringBuilder("purposes:\n");
    for (int p = 0; p < PURPOSES; p++) {
      text.append("  - p").append(p).append('\n');
    }
    text.append("categories:\n");
    int categories = Math.max(versions / PURPOSES + 2, tables / TABLES_A_CATEGORY);
    for (int c = 0; c < categories; c++) {
      text.append("  c").append(c).append(": {owner: privacy, allow: [");
      for (int p = Math.max(0, number - c * PURPOSES); p < PURPOSES; p++) {
        text.append('p').append(p).append(", ");
      }
      text.append("]}\n");
    }
    text.append("destinations:\n  service: {kind: service, carrier: true}\n");
    for (int t = 0; t < tables; t++) {
      String second = t < narrowedTables ? ", p" + (t + 1) % PURPOSES : "";
      text.append(
          "  table_%d: {kind: table, purposes: [p%d%s]}\n".formatted(t, t % PURPOSES, second));
    }
    text.append("sources:\n");
    for (int t = 0; t < tables; t++) {
      text.append("  table_%d: [c%d]\n".formatted(t, t % categories));
    }
    return text.toString();
  }

  private String json(int number) {
    int categories = Math.max(TIDEWELL_CATEGORIES, versions / PURPOSES + 2);
    String purpose = "{\n    \"kind\" : \"%s\",\n    \"purposes\" : [ \"p%d\" ]%s\n  }";
    String carrier = "{\n    \"kind\" : \"%s\",\n    \"carrier\" : true\n  }";
    Map<String, String> rules = new LinkedHashMap<>();
    for (int c = 0; c < categories; c++) {
      String allowed = purposesFrom(Math.max(0, number - c * PURPOSES));
      rules.put("c" + c, "{\n    \"owner\" : \"privacy\",\n    \"allow\" : " + allowed + "\n  }");
    }
    Map<String, String> destinations = new LinkedHashMap<>();
    Map<String, String> sources = new LinkedHashMap<>();
    destinations.put("members", purpose.formatted("sink", 0, ",\n    \"stateless\" : true"));
    destinations.put("service", carrier.formatted("service"));
    for (int p = 0; p < PURPOSES; p++) {
      destinations.put("service_" + p, purpose.formatted("service", p, ""));
      destinations.put("topic_" + p, carrier.formatted("topic"));
    }
    for (int t = 0; t < tables; t++) {
      destinations.put("table_" + t, carrier.formatted("table"));
      sources.put("table_" + t, "[ \"c0\", \"c%d\" ]".formatted(1 + t * 10L / tables));
    }
    return "{\n\"purposes\" : %s,\n\"categories\" : %s,\n\"destinations\" : %s,\n\"sources\" : %s\n}"
        .formatted(purposesFrom(0), object(rules), object(destinations), object(sources));
  }

  private static String purposesFrom(int first) {
    return IntStream.range(first, PURPOSES)
        .mapToObj(p -> "\"p" + p + "\"")
        .collect(joining(", ", "[ ", " ]"));
  }

  private static String object(Map<String, String> fields) {
    return fields.entrySet().stream()
        .map(field -> "  \"" + field.getKey() + "\" : " + field.getValue())
        .collect(joining(",\n", "{\n", "\n}"));
  }
}
