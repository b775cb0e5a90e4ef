package dev.pmesh.policy.internal.review;

import dev.pmesh.policy.Names;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Rule;
import dev.pmesh.policy.Section;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Something in a valid policy that is probably not what its author meant. */
public record Warning(int line, String text) {
  /** A policy's warnings: of its categories, and then of its sources. */
  public static List<Warning> of(Policy policy) {
    Section<Rule.Category> categories = policy.rules().categories();
    List<Warning> warnings = new ArrayList<>();
    categories.forEach(
        (name, rule) -> {
          if (onlyInheritsStar(categories, name, rule)) {
            String text = name + " only inherits \"*\"; give it an 'allow' of its own";
            warnings.add(new Warning(categories.line(name), text));
          }
        });
    warnings.addAll(StraySources.among(policy, List.of()));
    return warnings;
  }

  private static boolean onlyInheritsStar(
      Section<Rule.Category> categories, String name, Rule.Category own) {
    List<List<String>> inherited =
        Names.lineage(name).stream()
            .flatMap(ancestor -> categories.find(ancestor).stream())
            .flatMap(rule -> Stream.ofNullable(rule.allow()))
            .toList();
    return own.allow() == null
        && !own.retired()
        && !inherited.isEmpty()
        && inherited.stream().allMatch(allow -> allow.contains(Names.STAR));
  }
}
