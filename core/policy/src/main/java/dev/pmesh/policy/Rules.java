package dev.pmesh.policy;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * All that a policy says, by section. A purpose's or category's stable id is its position, so these
 * two sections also hold what has been retired.
 */
public record Rules(
    Section<Rule.Purpose> purposes,
    Section<Rule.Category> categories,
    Section<Rule.Combination> combinations,
    Section<Rule.Place> destinations,
    Section<Rule.Source> sources,
    Section<Rule.Release> declassifiers,
    Section<Rule.Never> never,
    Section<Rule.Pure> pureFunctions,
    Section<Rule.OptOut> optOuts,
    Section<Rule.Exempt> heapExempt,
    Section<Rule.Outdated> outdated,
    Section<Rule.Consent> consent,
    Section<Rule.Subject> subjects) {

  private static final int OUTDATED_POSITION = 10;

  static final Rules NONE =
      new Rules(
          Section.empty(),
          Section.empty(),
          Section.empty(),
          Section.empty(),
          Section.empty(),
          Section.empty(),
          Section.empty(),
          Section.empty(),
          Section.empty(),
          Section.empty(),
          Section.empty(),
          Section.empty(),
          Section.empty());

  /** The same rules, but for the sections that a version inherits from the one before. */
  Rules with(
      Section<Rule.Purpose> otherPurposes,
      Section<Rule.Category> otherCategories,
      Section<Rule.Source> otherSources,
      Section<Rule.Outdated> otherOutdated) {
    return new Rules(
        otherPurposes,
        otherCategories,
        combinations,
        destinations,
        otherSources,
        declassifiers,
        never,
        pureFunctions,
        optOuts,
        heapExempt,
        otherOutdated,
        consent,
        subjects);
  }

  /** The sections by their keys in a policy's text, in the usual order. */
  public Map<String, Section<?>> byKey() {
    Map<String, Section<?>> sections = new LinkedHashMap<>();
    sections.put("purposes", purposes);
    sections.put("categories", categories);
    sections.put("combinations", combinations);
    sections.put("destinations", destinations);
    sections.put("sources", sources);
    sections.put("declassifiers", declassifiers);
    sections.put("never", never);
    sections.put("pure_functions", pureFunctions);
    sections.put("opt_outs", optOuts);
    sections.put("heap_exempt", heapExempt);
    sections.put("consent", consent);
    sections.put("subjects", subjects);
    return sections;
  }

  /** Those and the one that no text has, in the order in which they are stored. */
  List<Section<?>> all() {
    List<Section<?>> sections = new ArrayList<>(byKey().values());
    sections.add(OUTDATED_POSITION, outdated);
    return sections;
  }

  /**
   * The entry that governs a destination: its exact name, or else the longest prefix. Among equals,
   * the one with the longest {@link Qualifier} wins.
   */
  public Optional<String> entryFor(String destination) {
    return entryFor(destinations, destination);
  }

  /** The entry in {@code subjects} that governs a name, found in the same way. */
  public Optional<Rule.Subject> subjectOf(String name) {
    return entryFor(subjects, name).flatMap(subjects::find);
  }

  static Optional<String> entryFor(Section<?> destinations, String name) {
    List<String> spellings = Qualifier.spellings(name);
    int whole = spellings.get(spellings.size() - 1).length();
    for (String exact : name.endsWith(Names.STAR) ? List.<String>of() : spellings) {
      if (destinations.position(exact) >= 0) {
        return Optional.of(exact);
      }
    }
    for (int dropped = Math.max(0, whole - Names.MAX_LENGTH); dropped < whole; dropped++) {
      for (String spelling : spellings) {
        String pattern = spelling.substring(0, spelling.length() - dropped) + Names.STAR;
        if (destinations.position(pattern) >= 0) {
          return Optional.of(pattern);
        }
      }
    }
    return Optional.empty();
  }

  /** The entries of the destinations that only observe. */
  public List<String> observing() {
    return destinations.namesOf(Rule.Place::observe);
  }

  /** A category and its declared descendants. */
  public List<String> subtree(String category) {
    return categories.names().stream().filter(name -> Names.within(name, category)).toList();
  }

  /** Whether a category permits a purpose, by its own rule and those of its ancestors. */
  public boolean permits(String category, String purpose) {
    return objector(category, purpose).isEmpty();
  }

  /** The category, this one or an ancestor, whose rule keeps it from permitting the purpose. */
  Optional<String> objector(String category, String purpose) {
    boolean allowed = false;
    for (String name : Names.lineage(category)) {
      Rule.Category rule = categories.find(name).orElse(null);
      if (rule == null) {
        continue;
      }
      if (rule.bars(purpose) || (rule.retired() && name.equals(category))) {
        return Optional.of(name);
      }
      // A retired ancestor still restricts, but grants nothing.
      allowed |= rule.allow() != null && !rule.retired();
    }
    return allowed ? Optional.empty() : Optional.of(category);
  }
}
