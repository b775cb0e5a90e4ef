package dev.pmesh.policy;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * Makes a section from runs of an older one and new entries. Every enforcer does that for every
 * change, and most changes only edit a rule, so then the names and their index are shared.
 */
final class Revision<R extends Rule> {
  private final Section<R> old;
  private final int firstLine;
  private final Map<Integer, R> replaced = new HashMap<>();

  /** How many of the first entries have the old section's names and lines. */
  private int inPlace;

  // All entries so far, from when one was not in its place.
  private final List<String> names = new ArrayList<>();
  private final List<R> rules = new ArrayList<>();
  private final IntStream.Builder lines = IntStream.builder();
  private int line;

  Revision(Section<R> old, int firstLine) {
    this.old = old;
    this.firstLine = firstLine;
    this.line = firstLine;
  }

  void copy(int from, int count) {
    Objects.checkFromIndexSize(from, count, old.size());
    if (names.isEmpty() && from == inPlace) {
      inPlace += count;
    } else {
      for (int i = from; i < from + count; i++) {
        put(old.names().get(i), old.rules().get(i), old.gap(i));
      }
    }
  }

  /** Adds an entry that stands {@code gap} lines below the last. */
  void put(String name, R rule, int gap) {
    if (names.isEmpty() && old.position(name) == inPlace && old.gap(inPlace) == gap) {
      replaced.put(inPlace++, rule);
    } else {
      stopSharing();
      append(name, rule, gap);
    }
  }

  Section<R> build() {
    if (names.isEmpty() && inPlace == old.size()) {
      return old.with(replaced).startingAt(firstLine);
    }
    stopSharing();
    return Section.of(names, rules, lines.build().toArray());
  }

  private void stopSharing() {
    for (int i = names.size(); i < inPlace; i++) {
      append(old.names().get(i), replaced.getOrDefault(i, old.rules().get(i)), old.gap(i));
    }
  }

  private void append(String name, R rule, int gap) {
    line += gap;
    names.add(name);
    rules.add(rule);
    lines.add(line);
  }
}
