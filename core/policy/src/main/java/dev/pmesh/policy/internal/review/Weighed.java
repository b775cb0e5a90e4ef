package dev.pmesh.policy.internal.review;

import static java.util.Map.entry;

import dev.pmesh.policy.Rule;
import dev.pmesh.policy.Rules;
import dev.pmesh.policy.Section;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The parts of a policy whose every change {@link Approvals} either shows to open nothing, or puts
 * to its owners. A change to any other part needs them all. So list a new section or field here
 * only once that class weighs it.
 */
record Weighed(Map<String, Set<String>> fieldsBySection) {
  static final Weighed BY_APPROVALS =
      new Weighed(
          Map.ofEntries(
              entry("purposes", Set.of("retired")),
              entry("categories", Set.of("owner", "allow", "deny", "retired")),
              entry("combinations", Set.of("allOf", "deny")),
              entry(
                  "destinations",
                  Set.of(
                      "kind",
                      "purposes",
                      "compacted",
                      "stateless",
                      "emptied",
                      "oneLabel",
                      "noAgent",
                      "observe")),
              entry("sources", Set.of("categories", "purposes", "absent")),
              entry("declassifiers", Set.of("by", "remove", "add", "approvedBy")),
              entry("never", Set.of("category", "reaches", "except")),
              entry("pure_functions", Set.of()),
              entry("opt_outs", Set.of()),
              entry("heap_exempt", Set.of()),
              entry("consent", Set.of("optIn", "maxAgeSeconds")),
              entry("subjects", Set.of("by"))));

  /** The sections that differ, and have more than is weighed. */
  List<String> doubtful(Rules was, Rules is) {
    Map<String, Section<?>> before = was.byKey();
    return is.byKey().entrySet().stream()
        .filter(
            now ->
                !covers(
                    now.getKey(), now.getValue(), Objects.requireNonNull(before.get(now.getKey()))))
        .map(Map.Entry::getKey)
        .toList();
  }

  private boolean covers(String key, Section<?> now, Section<?> before) {
    Set<String> weighed = fieldsBySection.get(key);
    boolean known =
        weighed != null
            && Stream.of(now, before)
                .flatMap(section -> section.rules().stream().limit(1))
                .flatMap(Weighed::fields)
                .allMatch(weighed::contains);
    return known || (now.names().equals(before.names()) && now.rules().equals(before.rules()));
  }

  private static Stream<String> fields(Rule rule) {
    return Arrays.stream(rule.getClass().getRecordComponents()).map(RecordComponent::getName);
  }
}
