package dev.pmesh.benchmarks.policy;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A policy of 1,500 categories and 25,000 tables, and labels drawn for it. */
final class Scenario {
  static final int CATEGORIES = 1_500;
  static final int TABLES = 25_000;
  static final String SENDER = "gateway";
  static final String RECEIVER = "ads";

  private Scenario() {}

  /**
   * About as long as a real name, such as profile.religion. Engines that read text depend on it.
   */
  static String category(int id) {
    return "member.field" + id;
  }

  /** One category in ten may not go to the receiver. */
  static boolean permitted(int id) {
    return id % 10 != 0;
  }

  static Set<String> permittedNames() {
    return IntStream.range(0, CATEGORIES)
        .filter(Scenario::permitted)
        .mapToObj(Scenario::category)
        .collect(Collectors.toSet());
  }

  static String policy() {
    var text = new StringBuilder("purposes: [ads, product, matchmaking, analytics]\ncategories:\n");
    for (int id = 0; id < CATEGORIES; id++) {
      String allow = permitted(id) ? "[ads, product, analytics]" : "[matchmaking]";
      text.append("  %s: {owner: team%d, allow: %s}\n".formatted(category(id), id % 20, allow));
    }
    text.append("destinations:\n  " + SENDER + ": {kind: service, carrier: true}\n");
    text.append("  " + RECEIVER + ": {kind: service, purposes: [ads]}\n");
    for (int table = 0; table < TABLES; table++) {
      String use = table % 2 == 0 ? "carrier: true" : "purposes: [analytics]";
      text.append("  warehouse_table_%d: {kind: table, %s}\n".formatted(table, use));
    }
    text.append("sources:\n");
    for (int table = 0; table < TABLES; table++) {
      text.append("  warehouse_table_%d: [%s]\n".formatted(table, category(table % CATEGORIES)));
    }
    return text.toString();
  }

  /** So many different categories that may go to the receiver, from the whole range of ids. */
  static List<String> allowed(SplittableRandom random, int count) {
    return random
        .ints(0, CATEGORIES)
        .filter(Scenario::permitted)
        .distinct()
        .limit(count)
        .mapToObj(Scenario::category)
        .toList();
  }

  /** The same, but for one category at a random place that may not. */
  static List<String> blocked(SplittableRandom random, int count) {
    List<String> names = new ArrayList<>(allowed(random, count));
    names.set(random.nextInt(count), category(10 * random.nextInt(CATEGORIES / 10)));
    return names;
  }

  static void require(boolean rightAnswer) {
    if (!rightAnswer) {
      throw new IllegalStateException("the benchmark got a wrong answer");
    }
  }
}
