package dev.pmesh.policy.internal.review;

import dev.pmesh.policy.Destination;
import dev.pmesh.policy.Kind;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Names;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Rule;
import dev.pmesh.policy.Rules;
import dev.pmesh.policy.Verdict;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/**
 * Who must approve a change. Owners are read from the policy in force, never from the new file.
 *
 * <p>Dropping a restriction needs its owner even while another rule still blocks the flow, and a
 * new destination counts as a gain. Otherwise two harmless steps could add up to a loosening.
 */
public final class Approvals {
  private static final int MAX_REASONS = 200;
  private static final int MAX_NAMES = 20;

  private final Policy before;
  private final Policy after;
  private final Rules was;
  private final Rules is;

  /** Every purpose, and a stand-in for those that may later be added at each point of the tree. */
  private final List<String> purposes = new ArrayList<>();

  private final Map<String, Set<String>> reasons = new TreeMap<>();

  /** The categories that hold back what a declassifier has made an aggregate of anybody's data. */
  private final Set<String> onAggregates = new HashSet<>();

  private Approvals(Policy before, Policy after) {
    this.before = before;
    this.after = after;
    this.was = before.rules();
    this.is = after.rules();
    purposes.addAll(is.purposes().names());
    // No real name has a star, so the stand-ins cannot be declared.
    is.purposes().names().forEach(name -> purposes.add(name + ".*"));
    purposes.add(Names.STAR);
    for (int known = -1; asksConsent() && known < onAggregates.size(); ) {
      known = onAggregates.size();
      was.declassifiers()
          .forEach(
              (name, release) -> {
                if (was.subjects().find(name).isPresent()
                    || !Collections.disjoint(release.remove(), onAggregates)) {
                  onAggregates.addAll(release.add());
                }
              });
    }
  }

  /**
   * The owners whose approval it takes to go from a policy to one made from it, each with its
   * reasons, or the first of them and the number of the rest. A change that only tightens gives
   * none.
   */
  public static Map<String, List<String>> required(Policy before, Policy after) {
    return required(before, after, Weighed.BY_APPROVALS);
  }

  static Map<String, List<String>> required(Policy before, Policy after, Weighed weighed) {
    var approvals = new Approvals(before.compiled(), after.compiled());
    for (String section : weighed.doubtful(approvals.was, approvals.is)) {
      approvals.askEveryOwner("the change to " + section + " is not shown to be a tightening");
    }
    approvals.was.categories().forEach(approvals::category);
    approvals.was.combinations().rules().forEach(approvals::combination);
    approvals.was.never().rules().forEach(approvals::never);
    approvals.is.declassifiers().forEach(approvals::declassifier);
    approvals.destinations();
    approvals.firstSources();
    approvals.is.pureFunctions().names().forEach(approvals::pureFunction);
    approvals.is.optOuts().names().forEach(approvals::optOut);
    approvals.is.heapExempt().names().forEach(approvals::heapExemption);
    ConsentChanges.loosenings(before, after).forEach(approvals::askEveryOwner);
    Map<String, List<String>> required = new TreeMap<>();
    approvals.reasons.forEach((owner, why) -> required.put(owner, listed(why)));
    return required;
  }

  private static List<String> listed(Set<String> reasons) {
    List<String> first = new ArrayList<>(reasons.stream().limit(MAX_REASONS).toList());
    if (reasons.size() > MAX_REASONS) {
      first.add("and " + (reasons.size() - MAX_REASONS) + " more, which the diff shows");
    }
    return List.copyOf(first);
  }

  private void category(String name, Rule.Category old) {
    Rule.Category now = is.categories().find(name).orElseThrow();
    if (!now.owner().equals(old.owner())) {
      String reason = name + " passes from " + old.owner() + " to " + now.owner();
      ask(old.owner(), reason);
      ask(now.owner(), reason);
    }
    if (Names.lineage(name).stream()
        .allMatch(n -> was.categories().find(n).equals(is.categories().find(n)))) {
      return;
    }
    Predicate<String> opened = purpose -> is.permits(name, purpose) && !was.permits(name, purpose);
    purposesThat(opened)
        .ifPresent(list -> askOwnersOf(List.of(name), name + " may now go to " + list));
    for (String raw : declassifiedInto(name)) {
      purposesThat(opened.and(purpose -> !was.permits(raw, purpose) || isCombined(raw)))
          .ifPresent(list -> askAboutDeclassified(raw, name, list));
    }
    purposesThat(opened.negate().and(purpose -> old.bars(purpose) && !now.bars(purpose)))
        .ifPresent(
            list -> askOwnersOf(List.of(name), "the rule of " + name + " no longer bars " + list));
  }

  private void combination(Rule.Combination old) {
    List<String> stillDenied =
        is.combinations().rules().stream()
            .filter(now -> now.allOf().stream().allMatch(root -> anyWithin(old.allOf(), root)))
            .flatMap(now -> now.deny().stream())
            .toList();
    purposesThat(purpose -> Names.hits(old.deny(), purpose) && !Names.hits(stillDenied, purpose))
        .ifPresent(list -> askAbout(old, " is no longer denied to " + list));
  }

  private void never(Rule.Never old) {
    List<String> stillAsserted =
        is.never().rules().stream()
            .filter(now -> Names.within(old.category(), now.category()))
            .filter(now -> old.except().containsAll(now.except()))
            .flatMap(now -> now.reaches().stream())
            .toList();
    if (!old.reaches().stream().allMatch(purpose -> Names.covers(stillAsserted, purpose))) {
      askOwnersOf(
          was.subtree(old.category()), "the assertion never " + old.text() + " is weakened");
    }
  }

  private void declassifier(String name, Rule.Release now) {
    Optional<Rule.Release> old = was.declassifiers().find(name);
    if (old.filter(rule -> rule.by().containsAll(now.by()))
        .filter(rule -> rule.remove().containsAll(now.remove()))
        .filter(rule -> now.add().containsAll(rule.add()))
        .isEmpty()) {
      String reason = "declassifier " + name + (old.isEmpty() ? " is new" : " is widened");
      askOwnersBehind(now.remove(), reason);
      if (asksConsent() && is.subjects().find(name).isPresent()) {
        askEveryOwner(reason + ", and may make aggregates");
      }
    }
  }

  /** A function that is not pure after all can read any table. */
  private void pureFunction(String name) {
    if (!before.isPure(name)) {
      askOwnersOf(restricted(), "function " + name + " is taken to be pure");
    }
  }

  private void heapExemption(String name) {
    if (was.heapExempt().find(name).isEmpty()) {
      askOwnersOf(restricted(), "what " + name + " keeps in memory carries no label");
    }
  }

  /** Any category can be a member's, also one that may go everywhere. */
  private void askEveryOwner(String reason) {
    askOwnersOf(was.categories().names(), reason);
  }

  private void optOut(String category) {
    if (was.optOuts().find(category).isEmpty()) {
      askOwnersOf(List.of(category), "readers may notice which rows gain " + category);
    }
  }

  /**
   * Data with no label can be read once it has a source, and in a store once that has an entry too.
   * Nobody knows whose data that is, so the source is a claim about each category that it lacks.
   */
  private void firstSources() {
    if (was.sources().names().equals(is.sources().names())
        && was.destinations().names().equals(is.destinations().names())) {
      return;
    }
    Map<Rule.Source, List<String>> opened = new LinkedHashMap<>();
    is.sources()
        .forEach(
            (name, source) -> {
              if (before.source(name).isEmpty() || getsAnEntry(name)) {
                opened.computeIfAbsent(source, first -> new ArrayList<>()).add(name);
              }
            });
    if (opened.isEmpty()) {
      return;
    }
    List<String> restricted = restricted();
    opened.forEach(
        (source, names) -> {
          int more = names.size() - MAX_NAMES;
          askOwnersOf(
              restricted.stream().filter(name -> !source.categories().contains(name)).toList(),
              "unlabelled data in %s%s may now be read as %s"
                  .formatted(
                      String.join(", ", names.subList(0, Math.min(names.size(), MAX_NAMES))),
                      more > 0 ? " and " + more + " more" : "",
                      after.describe(after.source(names.get(0)).orElseThrow())));
        });
  }

  private boolean getsAnEntry(String source) {
    return after
        .namesakes(source)
        .anyMatch(name -> was.entryFor(name).isEmpty() && is.entryFor(name).isPresent());
  }

  private void destinations() {
    if (was.destinations().saysTheSameAs(is.destinations())) {
      return;
    }
    Map<String, Boolean> restricted = new HashMap<>();
    List<Rule.Source> declared =
        was.sources().rules().stream().filter(rule -> rule.purposes() != null).distinct().toList();
    for (Regions.Region region : Regions.changed(before, after)) {
      Rule.Place now = region.after().orElse(null);
      if (region.opensToObservers(after)) {
        askOwnersOf(
            restricted(),
            region.describe()
                + " is no longer listed, so a service that only observes may send it anything");
      }
      unstampedFiles(region);
      if (now == null) {
        continue;
      }
      String where =
          region.describe() + (now.carrier() ? ", as a carrier" : ", for " + now.purposes());
      // Compaction is left out: a topic's source can grow to cover more with nobody's approval.
      Set<String> gained = region.gained(before, after, UnaryOperator.identity());
      gained.addAll(region.gained(before, after, Destination::asExit));
      gained.retainAll(Set.copyOf(was.categories().names()));
      for (String category : gained) {
        if (restricted.computeIfAbsent(category, this::isRestricted)) {
          askOwnersOf(List.of(category), category + " may now go to " + where);
          declassifiedInto(category).stream()
              .filter(raw -> !gained.contains(raw))
              .filter(
                  raw -> isCombined(raw) || !admits(region.under(after), after.label(List.of(raw))))
              .forEach(raw -> askAboutDeclassified(raw, category, where));
        }
      }
      memory(region, now);
      observing(region, now);
      declared.forEach(source -> declaredPurposes(source, region, gained, where));
      List<String> oldPurposes = region.before().map(Rule.Place::purposes).orElse(List.of());
      was.combinations().rules().stream()
          .filter(rule -> rule.deniesAny(oldPurposes) && !rule.deniesAny(now.purposes()))
          .forEach(rule -> askAbout(rule, " may now go to " + where));
    }
    was.destinations().forEach(this::compaction);
  }

  /**
   * A file with no stamp is known only by its place's entry, and an earlier version may have let it
   * in.
   */
  private void unstampedFiles(Regions.Region region) {
    if (!ofUnstampedFile(region.after()).covers(ofUnstampedFile(region.before()))) {
      region.names().stream()
          .filter(name -> name.startsWith("file:"))
          .findFirst()
          .ifPresent(
              name ->
                  askOwnersOf(restricted(), "what was copied to " + name + " may now go further"));
    }
  }

  private Label ofUnstampedFile(Optional<Rule.Place> place) {
    return place
        .filter(listed -> listed.kind() == Kind.SINK)
        .map(listed -> after.ofUnstampedFile(listed.purposes(), listed.observe()))
        .orElse(Label.PUBLIC);
  }

  /**
   * A peer may hold what an earlier version let in, so every owner has a say in what it forgets.
   */
  private void memory(Regions.Region region, Rule.Place now) {
    Destination old = region.under(before);
    if (now.stateless() && !old.stateless()) {
      askOwnersOf(restricted(), region.describe() + " is taken to keep nothing that it is sent");
    }
    if (region.isEmptied()) {
      askOwnersOf(restricted(), region.describe() + " is taken to have lost all that it was sent");
    }
    if (old.oneLabel() && !now.oneLabel()) {
      Set<String> admitted = region.admitted(after, UnaryOperator.identity());
      askOwnersOf(
          restricted().stream().filter(admitted::contains).toList(),
          region.describe() + " no longer has one label for each process");
    }
    if (now.noAgent() && !old.noAgent()) {
      Set<String> admitted = region.admitted(after, UnaryOperator.identity());
      askOwnersOf(
          restricted().stream().filter(admitted::contains).toList(),
          region.describe() + " may run with no agent to guard its sockets, files and logs");
    }
  }

  private void observing(Regions.Region region, Rule.Place now) {
    Destination old = region.under(before);
    if (now.observe()
        && !(old.observes() && old.kind() == now.kind() && old.purposes().equals(now.purposes()))) {
      askOwnersOf(
          restricted(), region.describe() + " only observes, and lets through what it would block");
    }
  }

  /** Data that was collected for other purposes was kept out, whatever its categories permit. */
  private void declaredPurposes(
      Rule.Source source, Regions.Region region, Set<String> gained, String where) {
    List<String> collectedFor = Objects.requireNonNull(source.purposes());
    Label bare = before.label(List.of(), collectedFor);
    Destination old = region.under(before);
    Destination now = region.under(after);
    if ((!admits(old, bare) && admits(now, bare))
        || (!admits(old.asExit(), bare) && admits(now.asExit(), bare))) {
      for (String category : source.categories()) {
        boolean askedAlready = gained.contains(category) && isRestricted(category);
        if (!askedAlready && admits(now, after.label(List.of(category)))) {
          askOwnersOf(
              List.of(category),
              category + " that was collected for " + collectedFor + " may now go to " + where);
        }
      }
    }
  }

  private static boolean admits(Destination to, Label label) {
    return to.check(label) == Verdict.ALLOW;
  }

  /** The categories that a chain of declassifiers turns into this one. */
  private Set<String> declassifiedInto(String category) {
    Set<String> found = new LinkedHashSet<>();
    Queue<String> results = new ArrayDeque<>(List.of(category));
    for (String result = results.poll(); result != null; result = results.poll()) {
      for (Rule.Release release : is.declassifiers().rules()) {
        if (release.add().contains(result)) {
          release.remove().stream().filter(found::add).forEach(results::add);
        }
      }
    }
    return found;
  }

  /** Its owner agreed to the declassifier for as far as the result could go then. */
  private void askAboutDeclassified(String raw, String result, String where) {
    askOwnersOf(List.of(raw), raw + ", declassified to " + result + ", may now go to " + where);
  }

  /** Compaction drops records, and only the flag makes the topic's label cover what they held. */
  private void compaction(String topic, Rule.Place old) {
    if (old.compacted()
        && after.destination(topic).known()
        && !after.destination(topic).compacted()) {
      askOwnersOf(
          before.categories(before.source(topic).orElseThrow()), topic + " is no longer compacted");
    }
  }

  /** The categories that would gain something by losing their label. */
  private List<String> restricted() {
    Set<String> declared =
        was.sources().rules().stream()
            .filter(source -> source.purposes() != null)
            .flatMap(source -> source.categories().stream())
            .collect(Collectors.toSet());
    return was.categories().names().stream()
        .filter(name -> declared.contains(name) || isRestricted(name))
        .toList();
  }

  /** The owner of a category that may go anywhere has no say in which destinations exist. */
  private boolean isRestricted(String category) {
    return asksConsent()
        || purposes.stream().anyMatch(purpose -> !was.permits(category, purpose))
        || isCombined(category);
  }

  private boolean asksConsent() {
    return !was.consent().names().isEmpty();
  }

  private boolean isCombined(String category) {
    return was.combinations().rules().stream()
        .flatMap(rule -> rule.allOf().stream())
        .anyMatch(root -> Names.within(category, root));
  }

  private static boolean anyWithin(List<String> names, String root) {
    return names.stream().anyMatch(name -> Names.within(name, root));
  }

  /** All that pass a test, in words. A purpose stands for those below it. */
  private Optional<String> purposesThat(Predicate<String> test) {
    Set<String> all =
        purposes.stream().filter(test).collect(Collectors.toCollection(LinkedHashSet::new));
    String topmost =
        all.stream()
            .filter(name -> Names.lineage(name).stream().filter(all::contains).count() == 1)
            .collect(Collectors.joining(", "));
    return Optional.of(topmost).filter(list -> !list.isEmpty());
  }

  private void askAbout(Rule.Combination rule, String what) {
    String reason = String.join(" with ", rule.allOf()) + what;
    rule.allOf().forEach(root -> askOwnersBehind(was.subtree(root), reason));
  }

  /** Also asks about all that is declassified into the categories. */
  private void askOwnersBehind(List<String> categories, String reason) {
    askOwnersOf(categories, reason);
    for (String result : categories) {
      declassifiedInto(result).stream()
          .filter(raw -> !categories.contains(raw))
          .forEach(
              raw ->
                  askOwnersOf(
                      List.of(raw), raw + " is declassified to " + result + ", and " + reason));
    }
  }

  /** A category that the policy in force lacks is in no label yet, so it needs nobody. */
  private void askOwnersOf(List<String> categories, String reason) {
    boolean freesAggregates = !Collections.disjoint(onAggregates, categories);
    (freesAggregates ? was.categories().names() : categories)
        .forEach(name -> was.categories().find(name).ifPresent(rule -> ask(rule.owner(), reason)));
  }

  private void ask(String owner, String reason) {
    if (owner.isEmpty()) {
      // An id that a restore set aside has no owner who could ever answer.
      return;
    }
    reasons.computeIfAbsent(owner, unused -> new LinkedHashSet<>()).add(reason);
  }
}
