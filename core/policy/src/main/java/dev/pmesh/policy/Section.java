package dev.pmesh.policy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * One section of a policy: rules by name, each with its line. Entries keep their order, and like
 * rules are one object, so 25,000 tables cost little more than their names.
 */
public final class Section<R extends Rule> {
  private final List<String> names;
  private final List<R> rules;

  /** Counted from {@link #firstLine}, so that an edit above the section leaves them shareable. */
  private final int[] offsets;

  private final int firstLine;
  private final NameIndex positions;

  private final AtomicReference<byte[]> encoded;

  private Section(
      List<String> names,
      List<R> rules,
      int[] offsets,
      int firstLine,
      NameIndex positions,
      AtomicReference<byte[]> encoded) {
    this.encoded = encoded;
    this.names = names;
    this.rules = rules;
    this.offsets = offsets;
    this.firstLine = firstLine;
    this.positions = positions;
  }

  /** The names must be distinct. */
  static <R extends Rule> Section<R> of(List<String> names, List<R> rules, int[] lines) {
    int first = lines.length == 0 ? 0 : lines[0];
    int[] offsets = new int[lines.length];
    Arrays.setAll(offsets, i -> lines[i] - first);
    List<String> kept = List.copyOf(names);
    return new Section<>(
        kept, List.copyOf(rules), offsets, first, new NameIndex(kept), new AtomicReference<>());
  }

  static <R extends Rule> Section<R> empty() {
    return new Builder<R>().build();
  }

  /** The names, in order. */
  public List<String> names() {
    return names;
  }

  /** The rules, in the order of {@link #names}. */
  public List<R> rules() {
    return rules;
  }

  /** The rule of exactly this name. */
  public Optional<R> find(String name) {
    int position = position(name);
    return position < 0 ? Optional.empty() : Optional.of(rules.get(position));
  }

  /** The line of the rule with this name, or 0 if the text has none. */
  public int line(String name) {
    int position = position(name);
    return position < 0 ? 0 : line(position);
  }

  /** Visits each name with its rule, in order. */
  public void forEach(BiConsumer<String, R> visitor) {
    for (int i = 0; i < size(); i++) {
      visitor.accept(names.get(i), rules.get(i));
    }
  }

  /** The names whose rules pass a test, in order. */
  List<String> namesOf(Predicate<R> test) {
    List<String> found = new ArrayList<>();
    for (int i = 0; i < size(); i++) {
      if (test.test(rules.get(i))) {
        found.add(names.get(i));
      }
    }
    return Collections.unmodifiableList(found);
  }

  int size() {
    return names.size();
  }

  int position(String name) {
    return positions.find(name);
  }

  int line(int position) {
    return firstLine + offsets[position];
  }

  int firstLine() {
    return firstLine;
  }

  /** The lines between an entry and the one before it, which edits elsewhere do not change. */
  int gap(int position) {
    return position == 0 ? 0 : offsets[position] - offsets[position - 1];
  }

  /** Whether it has just these entries, as many lines apart. */
  boolean holds(List<Entry<R>> entries) {
    if (entries.size() != size()) {
      return false;
    }
    for (int i = 0; i < size(); i++) {
      Entry<R> entry = entries.get(i);
      if (!entry.name().equals(names.get(i))
          || !entry.rule().equals(rules.get(i))
          || entry.line() - entries.get(0).line() != offsets[i]) {
        return false;
      }
    }
    return true;
  }

  /** The entries that it was made of, with its own objects for their names and rules. */
  List<Entry<R>> sharing(List<Entry<R>> entries) {
    List<Entry<R>> shared = new ArrayList<>(size());
    for (int i = 0; i < size(); i++) {
      shared.add(new Entry<>(names.get(i), rules.get(i), line(i), entries.get(i).column()));
    }
    return shared;
  }

  /** Whether the two are one section, but for where it starts. It reads no entry. */
  boolean isShared(Section<?> other) {
    // Only startingAt hands this on.
    return encoded == other.encoded;
  }

  /** Whether each name of the other has the same position here. */
  boolean startsWithNamesOf(Section<?> other) {
    // Sections that share their names share their lines too, and then no name need be read.
    return offsets == other.offsets
        || (size() >= other.size() && names.subList(0, other.size()).equals(other.names));
  }

  /** Whether it has the same names and rules in the same order, wherever their lines are. */
  public boolean saysTheSameAs(Section<?> other) {
    return names.equals(other.names) && rules.equals(other.rules);
  }

  /** Its entries in full as {@link SectionCodec} writes them, once that has been asked for. */
  AtomicReference<byte[]> encoded() {
    return encoded;
  }

  /** It has the same list of names, so what is cached by that outlasts the version. */
  Section<R> startingAt(int line) {
    return new Section<>(names, rules, offsets, line, positions, encoded);
  }

  /** The same names on the same lines, with other rules at some positions. */
  Section<R> with(Map<Integer, R> replaced) {
    List<R> changed = new ArrayList<>(rules);
    replaced.forEach(changed::set);
    return new Section<>(
        names, List.copyOf(changed), offsets, firstLine, positions, new AtomicReference<>());
  }

  static final class Builder<R extends Rule> {
    private final List<String> names = new ArrayList<>();
    private final List<R> rules = new ArrayList<>();
    private final List<Integer> lines = new ArrayList<>();
    private final Map<String, Integer> positions = new HashMap<>();
    private final Map<R, R> distinct = new HashMap<>();

    /** Adds an entry, or replaces the one of that name where it stands. */
    void put(String name, R rule, int line) {
      R shared = distinct.computeIfAbsent(rule, Function.identity());
      Integer position = positions.putIfAbsent(name, names.size());
      if (position == null) {
        names.add(name);
        rules.add(shared);
        lines.add(line);
      } else {
        rules.set(position, shared);
        lines.set(position, line);
      }
    }

    void putAll(Section<R> section) {
      section.forEach((name, rule) -> put(name, rule, section.line(name)));
    }

    Section<R> build() {
      return of(names, rules, lines.stream().mapToInt(Integer::intValue).toArray());
    }
  }
}
