package dev.pmesh.policy;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The stretches of one section that were left blank in a text, to be put back after parsing. */
final class Omissions<R extends Rule> {
  /** By the line of the entry before each. */
  private final Map<Integer, Stretch<R>> stretches = new HashMap<>();

  void add(int firstLine, Stretch<R> stretch) {
    stretches.put(firstLine, stretch);
  }

  /**
   * The parsed entries with the omitted ones in their places.
   *
   * @throws PolicyException if a stretch no longer lies in this section
   */
  List<Entry<R>> putBack(List<Entry<R>> parsed) {
    List<Entry<R>> all = new ArrayList<>();
    int found = 0;
    for (int i = 0; i < parsed.size(); i++) {
      Entry<R> entry = parsed.get(i);
      all.add(entry);
      Stretch<R> stretch = stretches.get(entry.line());
      if (stretch != null && i + 1 < parsed.size()) {
        int moved = entry.line() - stretch.first().line();
        Entry<R> next = parsed.get(i + 1);
        if (entry.equals(stretch.first().movedBy(moved))
            && next.line() == stretch.last().line() + moved
            && next.column() == stretch.last().column()) {
          found++;
          stretch
              .entries()
              .subList(1, stretch.entries().size() - 1)
              .forEach(inner -> all.add(inner.movedBy(moved)));
        }
      }
    }
    if (found != stretches.size()) {
      throw new PolicyException(0, "lines that were left out have moved to another section");
    }
    return all;
  }
}
