package dev.pmesh.policy;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * One version's masks, compiled on first use. That is on a request's thread, so where the version
 * before had compiled one, only the categories that changed are looked at again.
 */
final class Masks {
  private static final int MOST_CHANGED_RULES = 32;

  private final Rules rules;
  private final Vocabulary vocabulary;
  // The keys are the policy's own rules, which bounds them.
  private final Map<List<String>, Mask> compiled = new ConcurrentHashMap<>();
  private final Map<List<String>, Mask> earlier;
  private final BitSet changed = new BitSet();

  Masks(Rules rules, Vocabulary vocabulary, @Nullable Masks before) {
    this.rules = rules;
    this.vocabulary = vocabulary;
    this.earlier =
        before != null && !before.compiled.isEmpty() && findChanges(before.rules.categories())
            ? before.compiled
            : Map.of();
  }

  Mask of(List<String> purposes) {
    return compiled.computeIfAbsent(
        purposes, key -> new Mask(rules, vocabulary, key, earlier.get(key), changed));
  }

  /** Marks each category whose own rule or an ancestor's has changed, unless many have. */
  private boolean findChanges(Section<Rule.Category> old) {
    Section<Rule.Category> now = rules.categories();
    if (!now.startsWithNamesOf(old)) {
      return false;
    }
    List<String> roots = new ArrayList<>();
    for (int id = 0; id < now.size(); id++) {
      if (id >= old.size() || !now.rules().get(id).equals(old.rules().get(id))) {
        roots.add(now.names().get(id));
      }
    }
    if (roots.size() > MOST_CHANGED_RULES) {
      return false;
    }
    roots.forEach(root -> changed.or(vocabulary.ids(rules.subtree(root))));
    return true;
  }
}
