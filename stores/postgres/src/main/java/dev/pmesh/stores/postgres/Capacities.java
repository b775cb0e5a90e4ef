package dev.pmesh.stores.postgres;

import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The settings in which a standby must not fall short of its primary, or it stops replaying. */
final class Capacities {
  private static final Pattern LINE = Pattern.compile("(?m)^(max_\\w+) setting: +(\\d+)$");

  private static final Map<String, String> ABBREVIATED =
      Map.of(
          "max_prepared_xacts", "max_prepared_transactions",
          "max_locks_per_xact", "max_locks_per_transaction");

  private Capacities() {}

  /** The primary's values, from what {@code pg_controldata} prints in English. */
  static Map<String, Integer> in(String controlData) {
    Map<String, Integer> values = new TreeMap<>();
    for (Matcher line = LINE.matcher(controlData); line.find(); ) {
      values.put(
          ABBREVIATED.getOrDefault(line.group(1), line.group(1)), Integer.valueOf(line.group(2)));
    }
    return values;
  }
}
