package dev.pmesh.policy;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * How a policy would have to change for a flow to be allowed.
 *
 * @param advice what the lines leave to their reader, or empty
 */
public record Cure(List<Line> lines, String advice) {
  /**
   * An entry for a section of the policy's text.
   *
   * @param replaces the line of the entry that it takes the place of, or 0 if it is new
   */
  public record Line(String section, int replaces, String text) {}

  /** For data that has no label. */
  public static Cure ofUnsourced(String source) {
    return new Cure(
        List.of(new Line("sources", 0, Amendment.entry(source, new Rule.Source(List.of(), null)))),
        "Put the categories that its data holds between the brackets.");
  }

  /** For labels that the rules keep from a destination. */
  public static Cure of(Policy policy, String destination, Collection<Label> labels) {
    Destination to = policy.destination(destination);
    if (!to.known()) {
      return listing(policy, destination, labels);
    }
    if (to.carrier()) {
      return new Cure(
          List.of(),
          "Give each instance of "
              + destination
              + " an enforcer, or list its purposes in place of 'carrier'.");
    }
    if (!labels.stream()
        .allMatch(
            label -> to.purposes().stream().allMatch(use -> wasCollectedFor(policy, label, use)))) {
      return new Cure(List.of(), "No rule can widen what data was collected for.");
    }
    return new Cure(
        loosening(policy, to.purposes(), labels),
        "Use these only if the flow is meant to be. Otherwise stop it, or pass it through a declassifier."
            + (isAsserted(policy, to, labels) ? " A 'never' forbids it too." : ""));
  }

  private static Cure listing(Policy policy, String exit, Collection<Label> labels) {
    Section<Rule.Purpose> purposes = policy.rules().purposes();
    List<String> fit =
        purposes.names().stream()
            .filter(use -> !purposes.find(use).orElseThrow().retired())
            .filter(use -> labels.stream().allMatch(label -> wasCollectedFor(policy, label, use)))
            .filter(use -> loosening(policy, List.of(use), labels).isEmpty())
            .sorted()
            .toList();
    if (fit.isEmpty()) {
      return new Cure(
          List.of(), "No purpose may have all that went there, so no entry would admit it.");
    }
    var sink = new Rule.Place(Kind.SINK, fit, false, false, 0, false, false);
    return new Cure(
        List.of(new Line("destinations", 0, Amendment.entry(exit, sink))),
        "Keep only the purposes that it really serves.");
  }

  private static List<Line> loosening(Policy policy, List<String> uses, Collection<Label> labels) {
    Rules rules = policy.rules();
    Map<String, Rule.Category> widened = new TreeMap<>();
    for (String category : policy.categories(Label.joinAll(List.copyOf(labels)))) {
      for (String use : uses) {
        for (String name :
            rules.permits(category, use) ? List.<String>of() : Names.lineage(category)) {
          rules
              .categories()
              .find(name)
              .ifPresent(
                  rule ->
                      widened.put(
                          name,
                          widen(
                              widened.getOrDefault(name, rule),
                              use,
                              name.equals(category) && lacksAllow(rules, category))));
        }
      }
    }
    List<Line> lines = new ArrayList<>();
    widened.forEach(
        (name, rule) -> {
          if (!rule.equals(rules.categories().find(name).orElseThrow())) {
            lines.add(
                new Line("categories", rules.categories().line(name), Amendment.entry(name, rule)));
          }
        });
    for (int i = 0; i < rules.combinations().size(); i++) {
      Rule.Combination rule = rules.combinations().rules().get(i);
      if (rule.deniesAny(uses)
          && labels.stream().anyMatch(label -> applies(rule, policy.categories(label)))) {
        var narrowed = new Rule.Combination(rule.allOf(), sparing(rule.deny(), uses));
        lines.add(
            new Line("combinations", rules.combinations().line(i), Amendment.entry("", narrowed)));
      }
    }
    return lines;
  }

  /** Whether it permits nothing for want of a live rule with an {@code allow}. */
  private static boolean lacksAllow(Rules rules, String category) {
    return rules.categories().find(category).orElseThrow().retired()
        || Names.lineage(category).stream()
            .flatMap(name -> rules.categories().find(name).stream())
            .allMatch(rule -> rule.allow() == null || rule.retired());
  }

  private static Rule.Category widen(Rule.Category rule, String use, boolean mustAllow) {
    List<String> allow = rule.allow() == null && mustAllow ? List.of() : rule.allow();
    if (allow != null && !Names.covers(allow, use)) {
      allow = Stream.concat(allow.stream(), Stream.of(use)).sorted().toList();
    }
    return new Rule.Category(
        rule.owner(), allow, sparing(rule.deny(), List.of(use)), rule.retired() && !mustAllow);
  }

  private static List<String> sparing(List<String> deny, List<String> uses) {
    return deny.stream().filter(ban -> !Names.hits(uses, ban)).toList();
  }

  private static boolean applies(Rule.Combination rule, List<String> held) {
    return rule.allOf().stream()
        .allMatch(root -> held.stream().anyMatch(name -> Names.within(name, root)));
  }

  private static boolean wasCollectedFor(Policy policy, Label label, String use) {
    return policy.purposes(label).map(declared -> Names.covers(declared, use)).orElse(true);
  }

  private static boolean isAsserted(Policy policy, Destination to, Collection<Label> labels) {
    List<String> held = policy.categories(Label.joinAll(List.copyOf(labels)));
    return policy.rules().never().rules().stream()
        .filter(never -> held.stream().anyMatch(name -> Names.within(name, never.category())))
        .anyMatch(
            never -> to.purposes().stream().anyMatch(use -> Names.hits(never.reaches(), use)));
  }
}
