package dev.pmesh.policy.internal.review;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pmesh.policy.Kind;
import dev.pmesh.policy.Names;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Qualifier;
import dev.pmesh.policy.Rule;
import dev.pmesh.policy.Rules;
import dev.pmesh.policy.Section;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * What the owners of a change agree to, apart from the version that it replaces: its edits, the
 * flows that it gains, their reasons, and the rules that give all those their meaning. The same
 * change over a later version has the same gist only if none of that has changed.
 *
 * @param rules those that it edits, each as {@code SECTION/NAME}
 */
public record Gist(String digest, List<String> rules) {
  /** The roots keep the names with each approval. */
  private static final int MOST_EDITS = 200;

  private static final int MOST_CHARACTERS = 4 << 20;

  /** Empty if the change is too large to be approved for more than one version. */
  public static Optional<Gist> of(Policy before, Policy after) {
    return Diff.within(MOST_CHARACTERS, before.compiled(), after.compiled())
        .filter(diff -> diff.edits().size() <= MOST_EDITS)
        // A long list of reasons ends with only their number.
        .filter(diff -> diff.approvals().values().stream().allMatch(it -> it.size() <= MOST_EDITS))
        .map(diff -> new Reader(before.rules(), after.rules(), diff).gist());
  }

  /** Whether a commit edits any of these rules. It then uses up or voids their approvals. */
  public static boolean anyEdited(List<String> rules, Policy before, Policy after) {
    Map<String, Section<?>> was = before.rules().byKey();
    Map<String, Section<?>> is = after.rules().byKey();
    return rules.stream().anyMatch(rule -> !find(was, rule).equals(find(is, rule)));
  }

  private static Optional<? extends Rule> find(Map<String, Section<?>> sections, String rule) {
    return Objects.requireNonNull(sections.get(rule.split("/", 2)[0])).find(nameOf(rule));
  }

  private static String nameOf(String rule) {
    return rule.split("/", 2)[1];
  }

  private static final class Reader {
    private final Rules was;
    private final Rules is;
    private final Diff diff;
    private final Set<String> categories = new HashSet<>();

    /** Of destinations and sources, up to the first dot or star, and with no qualifier. */
    private final NavigableSet<String> stems = new TreeSet<>();

    private final Set<String> prefixes = new HashSet<>();

    /** Until consent is in use, anybody may change who is taken to be a place's member. */
    private boolean editsConsent;

    /** Until a service observes, anybody may remove an entry, which then no longer blocks it. */
    private boolean editsAnObserver;

    Reader(Rules was, Rules is, Diff diff) {
      this.was = was;
      this.is = is;
      this.diff = diff;
    }

    Gist gist() {
      List<String> rules = diff.edits().stream().map(Diff.Edit::rule).sorted().toList();
      collectNames(rules);
      List<List<String>> facts = new ArrayList<>();
      for (Diff.Edit edit : diff.edits()) {
        facts.add(List.of("edit", edit.rule(), "" + edit.before(), "" + edit.after()));
      }
      for (Diff.Flows flows : diff.gained()) {
        facts.add(concat(concat(List.of("gained"), flows.categories()), flows.destinations()));
      }
      diff.approvals()
          .forEach((owner, why) -> why.forEach(one -> facts.add(List.of("asks", owner, one))));
      is.byKey()
          .forEach(
              (key, section) ->
                  section.forEach(
                      (name, rule) -> {
                        if (bearsOnIt(name, rule)) {
                          facts.add(List.of("beside", key, name, rule.text()));
                        }
                      }));
      return new Gist(hash(facts), rules);
    }

    private void collectNames(List<String> edited) {
      for (Rules rules : List.of(was, is)) {
        Map<String, Section<?>> sections = rules.byKey();
        edited.forEach(it -> find(sections, it).ifPresent(rule -> note(nameOf(it), rule)));
        rules
            .categories()
            .forEach(
                (name, category) -> {
                  if (diff.approvals().containsKey(category.owner())) {
                    categories.add(name);
                  }
                });
      }
      for (Diff.Flows flows : diff.gained()) {
        flows.destinations().forEach(this::notePlace);
      }
      for (int known = -1; known < categories.size(); ) {
        known = categories.size();
        List.copyOf(categories).forEach(name -> categories.addAll(Names.lineage(name)));
        is.declassifiers()
            .forEach(
                (name, release) -> {
                  if (bearsOnIt(name, release)) {
                    note(name, release);
                  }
                });
      }
    }

    private void note(String name, Rule rule) {
      categories.addAll(categoriesOf(name, rule));
      editsConsent |= rule instanceof Rule.Consent;
      editsAnObserver |=
          rule instanceof Rule.Place place && place.observe() && place.kind() == Kind.SERVICE;
      if (rule instanceof Rule.Release release) {
        notePlace(name);
        release.by().forEach(this::notePlace);
      } else if (rule instanceof Rule.Source source) {
        categories.addAll(source.categories());
      }
      if (isOfAPlace(rule)) {
        notePlace(name);
      }
    }

    private void notePlace(String name) {
      stems.add(stem(name));
      if (name.contains(Names.STAR)) {
        prefixes.add(stem(name));
      }
    }

    /** A kind of rule that is not named here counts whole. */
    private boolean bearsOnIt(String name, Rule rule) {
      if (rule instanceof Rule.Purpose
          || rule instanceof Rule.Pure
          || rule instanceof Rule.Exempt) {
        // Each stands alone, and reasons speak of the purposes that may yet be added.
        return false;
      }
      if ((editsConsent && rule instanceof Rule.Subject)
          || (editsAnObserver && rule instanceof Rule.Place place && !place.kind().isStore())) {
        return true;
      }
      if (isOfAPlace(rule)) {
        String stem = stem(name);
        String next = stems.ceiling(stem);
        return stem.equals(next)
            || (next != null && next.startsWith(stem) && name.contains(Names.STAR))
            || prefixes.stream().anyMatch(stem::startsWith);
      }
      List<String> named = categoriesOf(name, rule);
      return named.isEmpty() || !Collections.disjoint(categories, named);
    }

    private static boolean isOfAPlace(Rule rule) {
      return rule instanceof Rule.Place
          || rule instanceof Rule.Source
          || rule instanceof Rule.Subject;
    }

    private static List<String> categoriesOf(String name, Rule rule) {
      if (rule instanceof Rule.Category || rule instanceof Rule.OptOut) {
        return List.of(name);
      } else if (rule instanceof Rule.Combination combination) {
        return combination.allOf();
      } else if (rule instanceof Rule.Never never) {
        return List.of(never.category());
      }
      return rule instanceof Rule.Release release
          ? concat(release.remove(), release.add())
          : List.of();
    }

    private static String stem(String name) {
      return Qualifier.bare(name).split("[.*]", -1)[0];
    }

    private static List<String> concat(Collection<String> some, Collection<String> more) {
      return Stream.concat(some.stream(), more.stream()).toList();
    }

    /** No name has a control character, so those keep words and facts apart. */
    private static String hash(List<List<String>> facts) {
      try {
        MessageDigest digest = MessageDigest.getInstance("SHA-256");
        facts.stream()
            .map(words -> String.join("\t", words) + "\n")
            .sorted()
            .forEach(fact -> digest.update(fact.getBytes(UTF_8)));
        return HexFormat.of().formatHex(digest.digest());
      } catch (NoSuchAlgorithmException e) {
        throw new IllegalStateException(e);
      }
    }
  }
}
