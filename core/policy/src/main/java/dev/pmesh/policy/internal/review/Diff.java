package dev.pmesh.policy.internal.review;

import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Rule;
import dev.pmesh.policy.Rules;
import dev.pmesh.policy.Section;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * What a change does.
 *
 * @param gained categories that may now go, each by itself, where they could not. One that must
 *     first pass a declassifier shows as {@code NAME (declassified)}. A pure function shows as
 *     {@code function NAME}, and an opt-out as {@code opt-out NAME}.
 * @param lost the reverse, and as {@code source NAME} each source whose new label bars places
 * @param edits every rule that differs; combinations show only here
 * @param approvals as {@link Approvals#required}
 */
public record Diff(
    List<Flows> gained, List<Flows> lost, List<Edit> edits, Map<String, List<String>> approvals) {
  private static final String DECLASSIFIED = "%s (declassified)";

  /** Each of these categories, to each of these destination entries. */
  public record Flows(List<String> categories, List<String> destinations) {}

  /** A rule's text before and after. It is null on the side that lacks the rule. */
  public record Edit(String rule, @Nullable String before, @Nullable String after) {}

  /** Compares a policy with one made from it by {@link Policy#next} or {@link Policy#rollBack}. */
  public static Diff between(Policy before, Policy after) {
    Map<List<String>, Set<String>> gained = new LinkedHashMap<>();
    Map<List<String>, Set<String>> lost = new LinkedHashMap<>();
    Map<List<Label>, List<String>> sources = grownSources(before, after);
    for (Regions.Region region : Regions.of(before, after)) {
      Set<String> was = region.admitted(before);
      Set<String> is = region.admitted(after);
      Set<String> wasReleased = region.released(before);
      Set<String> isReleased = region.released(after);
      List<String> where = region.names();
      add(gained, region.gained(before, after), "%s", where);
      add(lost, less(was, is), "%s", where);
      add(gained, less(less(isReleased, was), wasReleased), DECLASSIFIED, where);
      add(lost, less(less(wasReleased, is), isReleased), DECLASSIFIED, where);
      sources.forEach(
          (labels, names) -> {
            if (region.admits(before, labels.get(0)) && !region.admits(after, labels.get(1))) {
              add(lost, names, "source %s", where);
            }
          });
    }
    addListed(gained, before.rules(), after.rules());
    addListed(lost, after.rules(), before.rules());
    return new Diff(
        flows(gained), flows(lost), edits(before, after), Approvals.required(before, after));
  }

  /** Adds the functions and opt-outs that only {@code with} lists. No recorded flow names them. */
  private static void addListed(Map<List<String>, Set<String>> into, Rules without, Rules with) {
    add(
        into,
        less(with.pureFunctions().names(), Set.copyOf(without.pureFunctions().names())),
        "function %s",
        List.of("every statement, view and table that calls it"));
    add(
        into,
        less(with.optOuts().names(), Set.copyOf(without.optOuts().names())),
        "opt-out %s",
        List.of("every read of permitted rows that meets it"));
  }

  /** The sources that could be read and now say more, by their labels before and after. */
  private static Map<List<Label>, List<String>> grownSources(Policy before, Policy after) {
    Map<List<Label>, List<String>> groups = new LinkedHashMap<>();
    for (String name : Growth.between(before, after).names()) {
      Growth.leastLabel(before, name)
          .map(old -> List.of(old, Growth.leastLabel(after, name).orElseThrow()))
          .ifPresent(labels -> groups.computeIfAbsent(labels, l -> new ArrayList<>()).add(name));
    }
    return groups;
  }

  private static List<String> less(Collection<String> these, Set<String> those) {
    return these.stream().filter(name -> !those.contains(name)).toList();
  }

  private static void add(
      Map<List<String>, Set<String>> into,
      Collection<String> what,
      String form,
      List<String> where) {
    if (!what.isEmpty()) {
      List<String> shown = what.stream().map(form::formatted).toList();
      into.computeIfAbsent(shown, unused -> new TreeSet<>()).addAll(where);
    }
  }

  private static List<Flows> flows(Map<List<String>, Set<String>> groups) {
    return groups.entrySet().stream()
        .map(group -> new Flows(group.getKey(), List.copyOf(group.getValue())))
        .toList();
  }

  private static List<Edit> edits(Policy before, Policy after) {
    List<Edit> edits = new ArrayList<>();
    Iterator<Section<?>> later = after.rules().byKey().values().iterator();
    before.rules().byKey().forEach((key, section) -> addEdits(edits, key, section, later.next()));
    return edits;
  }

  private static void addEdits(List<Edit> edits, String key, Section<?> was, Section<?> is) {
    Set<String> names = new LinkedHashSet<>(was.names());
    names.addAll(is.names());
    for (String name : names) {
      if (!was.find(name).equals(is.find(name))) {
        edits.add(new Edit(key + "/" + name, text(was, name), text(is, name)));
      }
    }
  }

  private static @Nullable String text(Section<?> section, String name) {
    return section.find(name).map(Rule::text).orElse(null);
  }
}
