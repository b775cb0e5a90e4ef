package dev.pmesh.deployment;

import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Compares the queries of the alerts and a dashboard with what processes really export. */
final class Queries {
  private static final Pattern SELECTOR = Pattern.compile("(pmesh_\\w+)(?:\\{([^}]*)})?");
  private static final Pattern MATCHER = Pattern.compile("(\\w+)(!?=)(\"[^\"]*\")");
  private static final Pattern GROUPING = Pattern.compile("(?:by|on) \\(([^)]*)\\)");

  private Queries() {}

  /**
   * The selectors that match no series, and the groupings by a label that none has.
   *
   * @param kind "control" or "services"
   * @param added the labels that Prometheus gives each target
   */
  static Set<String> unmet(String kind, String scrapes, Set<String> added) throws IOException {
    List<String> queries = new ArrayList<>();
    for (String file : List.of("-alerts.yaml", "-dashboard.json")) {
      String text = Files.readString(Tools.MONITORING.resolve(kind + file));
      queries.addAll(Tools.documents(text).get(0).findValuesAsText("expr"));
    }
    Set<String> unmet = new TreeSet<>();
    for (String query : queries) {
      List<String> used = new ArrayList<>();
      for (MatchResult selector : SELECTOR.matcher(query).results().toList()) {
        List<String> series = scrapes.lines().filter(matching(selector, added)).toList();
        used.addAll(series);
        if (series.isEmpty()) {
          unmet.add(selector.group());
        }
      }
      GROUPING
          .matcher(query)
          .results()
          .flatMap(grouping -> Stream.of(grouping.group(1).split(", ")))
          .filter(label -> !added.contains(label))
          .filter(label -> used.stream().noneMatch(has(label + "=")))
          .forEach(label -> unmet.add(label + " in " + query));
    }
    return unmet;
  }

  private static Predicate<String> matching(MatchResult selector, Set<String> added) {
    Predicate<String> name = line -> line.matches(selector.group(1) + "[ {].*");
    return MATCHER
        .matcher(selector.group(2) == null ? "" : selector.group(2))
        .results()
        .filter(it -> !added.contains(it.group(1)))
        .map(it -> has(it.group(2).equals("=") ? it.group() : it.group(1) + "="))
        .reduce(name, Predicate::and);
  }

  private static Predicate<String> has(String label) {
    return line -> line.contains("{" + label) || line.contains("," + label);
  }
}
