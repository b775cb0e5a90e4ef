package dev.pmesh.policy.internal.review;

import dev.pmesh.policy.Destination;
import dev.pmesh.policy.Names;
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
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a change does.
 *
 * @param gained categories that may now go, each by itself, where they could not. One that must
 *     first pass a declassifier shows as {@code NAME (declassified)}. A pure function shows as
 *     {@code function NAME}, and an opt-out as {@code opt-out NAME}. Where no category accounts for
 *     it, a source shows as {@code source NAME} and a combination as {@code ONE with OTHER}. What
 *     only consent decides shows in words.
 * @param lost the reverse
 * @param edits every rule that differs
 * @param approvals as {@link Approvals#required}
 */
public record Diff(
    List<Flows> gained, List<Flows> lost, List<Edit> edits, Map<String, List<String>> approvals) {
  private static final String DECLASSIFIED = "%s (declassified)";
  private static final List<String> UNLABELLED =
      List.of("every later request, without the labels that went in");

  /** Each of these categories, to each of these destination entries. */
  public record Flows(List<String> categories, List<String> destinations) {}

  /** A rule's text before and after. It is null on the side that lacks the rule. */
  public record Edit(String rule, @Nullable String before, @Nullable String after) {}

  /** Compares a policy with one made from it by {@link Policy#next} or {@link Policy#rollBack}. */
  public static Diff between(Policy before, Policy after) {
    return within(Long.MAX_VALUE, before, after).orElseThrow();
  }

  /** As {@link #between}, or empty if its flows and edits come to more than so many characters. */
  public static Optional<Diff> within(long characters, Policy before, Policy after) {
    long room = characters;
    Map<List<String>, Set<String>> gained = new LinkedHashMap<>();
    Map<List<String>, Set<String>> lost = new LinkedHashMap<>();
    WholeLabels labels = new WholeLabels(before, after);
    for (Regions.Region region : Regions.of(before, after)) {
      Set<String> was = region.admitted(before, Destination::asWritten);
      Set<String> is = region.admitted(after, Destination::asWritten);
      Set<String> opened = region.gained(before, after, Destination::asExit);
      opened.addAll(less(is, was));
      Set<String> closed = new TreeSet<>(less(was, is));
      Set<String> closedToPlain = region.gained(after, before, Destination::asExit);
      Set<String> wasReleased = region.released(before);
      Set<String> isReleased = region.released(after);
      List<String> where = region.names();
      Destination now = region.under(after);
      String shut = now.observes() ? "%s (only observed)" : "%s";
      if (now.observes() != region.under(before).observes()) {
        room -=
            add(now.observes() ? gained : lost, List.of("all that is only observed"), "%s", where);
      }
      if (region.opensToObservers(after)) {
        room -= add(gained, List.of("all that an observing service sends"), "%s", where);
      }
      room -= add(gained, opened, "%s", where);
      room -= add(lost, closed, shut, where);
      room -= add(lost, less(closedToPlain, closed), "%s (to a peer with no enforcer)", where);
      room -= add(gained, less(less(isReleased, was), wasReleased), DECLASSIFIED, where);
      room -= add(lost, less(less(wasReleased, is), isReleased), DECLASSIFIED, where);
      closed.addAll(closedToPlain);
      room -= add(gained, labels.gained(region, opened), "%s", where);
      room -= add(lost, labels.lost(region, closed), shut, where);
      if (now.known() && region.under(before).known()) {
        room -= add(lost, ConsentChanges.shutOut(before, after, where.get(0)), "%s", where);
        room -= add(gained, ConsentChanges.shutOut(after, before, where.get(0)), "%s", where);
      }
      boolean forgot = region.under(before).stateless();
      if (now.known() && (now.stateless() != forgot || region.isEmptied())) {
        room -= add(forgot ? lost : gained, where, "what comes back from %s", UNLABELLED);
      }
      if (room < 0) {
        return Optional.empty();
      }
    }
    List<Edit> edits = new ArrayList<>();
    Iterator<Section<?>> later = after.rules().byKey().values().iterator();
    for (Map.Entry<String, Section<?>> section : before.rules().byKey().entrySet()) {
      room = addEdits(edits, section.getKey(), section.getValue(), later.next(), room);
    }
    if (room < 0) {
      return Optional.empty();
    }
    addListed(gained, before.rules(), after.rules());
    addListed(lost, after.rules(), before.rules());
    return Optional.of(
        new Diff(flows(gained), flows(lost), edits, Approvals.required(before, after)));
  }

  /** Adds the functions, opt-outs and classes that only {@code with} lists. No flow names them. */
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
    add(
        into,
        less(with.heapExempt().names(), Set.copyOf(without.heapExempt().names())),
        "what %s keeps in memory",
        UNLABELLED);
  }

  private static List<String> less(Collection<String> these, Set<String> those) {
    return these.stream().filter(name -> !those.contains(name)).toList();
  }

  /** Gives about how many characters that took. */
  private static long add(
      Map<List<String>, Set<String>> into,
      Collection<String> what,
      String form,
      List<String> where) {
    if (what.isEmpty()) {
      return 0;
    }
    List<String> shown = what.stream().map(form::formatted).toList();
    into.computeIfAbsent(shown, unused -> new TreeSet<>()).addAll(where);
    return Stream.concat(shown.stream(), where.stream()).mapToLong(name -> name.length() + 3).sum();
  }

  private static List<Flows> flows(Map<List<String>, Set<String>> groups) {
    return groups.entrySet().stream()
        .map(group -> new Flows(group.getKey(), List.copyOf(group.getValue())))
        .toList();
  }

  /** Gives the room that is left, and stops when there is none. */
  private static long addEdits(
      List<Edit> edits, String key, Section<?> was, Section<?> is, long room) {
    long left = room;
    Set<String> names = new LinkedHashSet<>(was.names());
    names.addAll(is.names());
    for (String name : names) {
      if (left >= 0 && !Names.isSetAside(name) && !was.find(name).equals(is.find(name))) {
        Edit edit = new Edit(key + "/" + name, text(was, name), text(is, name));
        edits.add(edit);
        left -= edit.toString().length();
      }
    }
    return left;
  }

  private static @Nullable String text(Section<?> section, String name) {
    return section.find(name).map(Rule::text).orElse(null);
  }
}
