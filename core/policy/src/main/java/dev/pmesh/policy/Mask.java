package dev.pmesh.policy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The rules compiled for one set of purposes. Destinations with the same purposes share it. */
final class Mask {
  /** A combination that denies one of the purposes, with the subtree of each of its categories. */
  private static final class Combination {
    final String rule;
    final long[][] subtrees;

    Combination(String rule, long[][] subtrees) {
      this.rule = rule;
      this.subtrees = subtrees;
    }

    boolean appliesTo(long[] categories) {
      for (long[] subtree : subtrees) {
        if (!Bits.intersect(subtree, categories)) {
          return false;
        }
      }
      return true;
    }
  }

  private final long[] permitted;

  /** By id, the rule that bars each category that is not permitted. */
  private final String[] barredBy;

  private final Combination[] combinations;
  private final String[] purposePaths;

  /** {@code earlier} is the same mask in a version that differs only in the changed categories. */
  Mask(
      Rules rules,
      Vocabulary vocabulary,
      List<String> purposes,
      @Nullable Mask earlier,
      BitSet changed) {
    List<String> categories = rules.categories().names();
    BitSet open = earlier == null ? new BitSet() : BitSet.valueOf(earlier.permitted);
    String[] barred = earlier == null ? new String[0] : earlier.barredBy;
    boolean shared = true;
    BitSet stale = earlier == null ? all(categories.size()) : changed;
    for (int id = stale.nextSetBit(0); id >= 0; id = stale.nextSetBit(id + 1)) {
      Optional<String> objector = Optional.empty();
      for (int i = 0; i < purposes.size() && objector.isEmpty(); i++) {
        objector = rules.objector(categories.get(id), purposes.get(i));
      }
      open.set(id, objector.isEmpty());
      // Interned, because many masks name the same rule.
      String rule = objector.map(name -> ("categories/" + name).intern()).orElse("");
      if (id >= barred.length || !rule.equals(barred[id])) {
        // Most masks are not touched by a change, and keep the earlier array.
        barred = shared ? Arrays.copyOf(barred, categories.size()) : barred;
        shared = false;
        barred[id] = rule;
      }
    }
    barredBy = barred;
    permitted = open.toLongArray();
    combinations = combinations(rules, vocabulary, purposes);
    purposePaths = purposes.stream().map(vocabulary::path).toArray(String[]::new);
  }

  private static BitSet all(int count) {
    var ids = new BitSet();
    ids.set(0, count);
    return ids;
  }

  private static Combination[] combinations(
      Rules rules, Vocabulary vocabulary, List<String> purposes) {
    List<Combination> denying = new ArrayList<>();
    rules
        .combinations()
        .forEach(
            (name, rule) -> {
              if (rule.deniesAny(purposes)) {
                long[][] subtrees =
                    rule.allOf().stream()
                        .map(root -> vocabulary.ids(rules.subtree(root)).toLongArray())
                        .toArray(long[][]::new);
                denying.add(new Combination("combinations/" + name, subtrees));
              }
            });
    return denying.toArray(Combination[]::new);
  }

  /** The first rule in the way of a label whose ids are all known, or null if it may pass. */
  @Nullable String obstacle(Label label) {
    if (!Bits.containsAll(permitted, label.categories)) {
      return barredBy[Bits.firstMissing(permitted, label.categories)];
    }
    for (Combination combination : combinations) {
      if (combination.appliesTo(label.categories)) {
        return combination.rule;
      }
    }
    return label.declared == null || label.declared.coversAll(purposePaths)
        ? null
        : Reason.DECLARED_PURPOSES;
  }
}
