package dev.pmesh.tidewell.peer;

import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.collect.Maps;
import dev.pmesh.tidewell.workload.Rules;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.accumulo.access.Access;

/**
 * One version of the policy. A purpose is authorized for the categories that allow it, and has an
 * evaluator whose results are cached, as the library advises.
 */
final class Decider {
  private static final Access ACCESS = Access.builder().build();

  private final Rules rules;
  private final Map<String, LoadingCache<String, Boolean>> byPurpose;

  Decider(Rules rules) {
    this.rules = rules;
    this.byPurpose = Maps.toMap(rules.purposes(), purpose -> verdicts(rules, purpose));
  }

  private static LoadingCache<String, Boolean> verdicts(Rules rules, String purpose) {
    Set<String> authorized =
        Set.copyOf(Maps.filterValues(rules.allow(), some -> some.contains(purpose)).keySet());
    return Label.remembering(ACCESS.newEvaluator(authorized)::canAccess);
  }

  Rules rules() {
    return rules;
  }

  boolean allows(Label label, String purpose) {
    return Objects.requireNonNull(byPurpose.get(purpose), purpose).get(label.expression());
  }
}
