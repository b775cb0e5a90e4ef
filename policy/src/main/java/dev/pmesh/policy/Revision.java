package dev.pmesh.policy;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Makes a section from runs of an older one and new entries. Every enforcer does that for every
 * change, and most changes only edit a rule, so then the names and their index are shared.
 */
final class Revision<R extends Rule> {
  private final Section<R> old;
  private final int firstLine;
  private final Map<Integer, R> replaced = new HashMap<>();

  /** How many entries so far have the old section's names and lines. */
  private int inPlace;

  /** Null as long as all have. */
  private Section.@Nullable Builder<R> rebuilt;

  private int line;

  Revision(Section<R> old, int firstLine) {
    this.old = old;
    this.firstLine = firstLine;
    this.line = firstLine;
  }

  void copy(int from, int count) {
    Objects.checkFromIndexSize(from, count, old.size());
    if (rebuilt == null && from == inPlace) {
      inPlace += count;
    } else {
      for (int i = from; i < from + count; i++) {
        put(old.names().get(i), old.rules().get(i), old.gap(i));
      }
    }
  }

  /** Adds an entry that stands {@code gap} lines below the last. */
  void put(String name, R rule, int gap) {
    if (rebuilt == null && old.position(name) == inPlace && old.gap(inPlace) == gap) {
      replaced.put(inPlace++, rule);
    } else {
      Section.Builder<R> section = rebuild();
      line += gap;
      section.put(name, rule, line);
    }
  }

  Section<R> build() {
    return rebuilt == null && inPlace == old.size() && inPlace > 0
        ? old.with(replaced).startingAt(firstLine)
        : rebuild().build();
  }

  private Section.Builder<R> rebuild() {
    if (rebuilt == null) {
      rebuilt = new Section.Builder<>();
      for (int i = 0; i < inPlace; i++) {
        line += old.gap(i);
        rebuilt.put(old.names().get(i), replaced.getOrDefault(i, old.rules().get(i)), line);
      }
    }
    return rebuilt;
  }
}
