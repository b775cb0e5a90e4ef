package dev.pmesh.audit.report;

import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Qualifier;
import dev.pmesh.policy.Rules;
import dev.pmesh.policy.UnknownNameException;
import dev.pmesh.protocol.internal.link.StampedChoices;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Explains a search that found nothing by a name that the policy lacks. Such a name is no error, as
 * the audit also holds blocks at unknown destinations, and names that the policy once had.
 */
public final class Misspelling {
  private static final int MAX_SUGGESTED = 20;

  private Misspelling() {}

  /** Names the first of the given names that the policy does not know, and the nearest it does. */
  public static Optional<String> among(Policy policy, @Nullable String... names) {
    List<String> known = known(policy).toList();
    for (String name : names) {
      if (name != null
          && !name.startsWith(StampedChoices.MEMBER)
          && !known.contains(name)
          && !policy.destination(name).known()) {
        List<String> longer = containing(policy, name);
        return Optional.ofNullable(
            new UnknownNameException("name", name, longer.isEmpty() ? known : longer).getMessage());
      }
    }
    return Optional.empty();
  }

  /** The first few of the policy's names that have a text in them, shortest first. */
  public static List<String> containing(Policy policy, String part) {
    String wanted = Qualifier.bare(part).toLowerCase(Locale.ROOT);
    return known(policy)
        .filter(name -> name.toLowerCase(Locale.ROOT).contains(wanted))
        .distinct()
        .sorted(Comparator.comparingInt(String::length))
        .limit(MAX_SUGGESTED)
        .toList();
  }

  private static Stream<String> known(Policy policy) {
    Rules rules = policy.rules();
    return Stream.of(
            rules.destinations().names(), rules.sources().names(), rules.declassifiers().names())
        .flatMap(List::stream);
  }
}
