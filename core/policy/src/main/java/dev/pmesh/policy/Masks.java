package dev.pmesh.policy;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * One version's masks, compiled on first use. That is on a request's thread, so where a recent
 * version had compiled one, only the categories that changed since are looked at again.
 */
final class Masks {
  private static final int MOST_CHANGED_RULES = 32;

  /** A mask that no check has wanted for this many versions is forgotten. */
  private static final int OLDEST = 64;

  /** A mask from {@code age} versions ago, and the categories that have changed since. */
  private record Earlier(Mask mask, BitSet changed, int age) {
    Earlier after(BitSet more) {
      BitSet all = (BitSet) changed.clone();
      all.or(more);
      return new Earlier(mask, all, age + 1);
    }
  }

  private final Rules rules;
  private final Vocabulary vocabulary;
  // The keys are the policy's own rules, which bounds them.
  private final Map<List<String>, Mask> compiled = new ConcurrentHashMap<>();
  private final Map<List<String>, Earlier> earlier = new HashMap<>();
  private final BitSet changed = new BitSet();

  Masks(Rules rules, Vocabulary vocabulary, @Nullable Masks before) {
    this.rules = rules;
    this.vocabulary = vocabulary;
    if (before != null
        && !(before.compiled.isEmpty() && before.earlier.isEmpty())
        && findChanges(before.rules.categories())) {
      before.compiled.forEach((key, mask) -> earlier.put(key, new Earlier(mask, changed, 1)));
      before.earlier.forEach(
          (key, old) -> {
            if (old.age < OLDEST) {
              earlier.computeIfAbsent(key, unused -> old.after(changed));
            }
          });
    }
  }

  Mask of(List<String> purposes) {
    return compiled.computeIfAbsent(purposes, this::compile);
  }

  private Mask compile(List<String> purposes) {
    Earlier base = earlier.get(purposes);
    return base == null
        ? new Mask(rules, vocabulary, purposes, null, changed)
        : new Mask(rules, vocabulary, purposes, base.mask, base.changed);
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
