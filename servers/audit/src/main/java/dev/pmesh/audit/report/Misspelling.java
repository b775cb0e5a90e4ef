package dev.pmesh.audit.report;

import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Rules;
import dev.pmesh.policy.UnknownNameException;
import dev.pmesh.protocol.internal.link.StampedChoices;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Explains a search that found nothing by a name that the policy lacks. Such a name is no error, as
 * the audit also holds blocks at unknown destinations, and names that the policy once had.
 */
public final class Misspelling {
  private Misspelling() {}

  /** Names the first of the given names that the policy does not know, and the nearest it does. */
  public static Optional<String> among(Policy policy, @Nullable String... names) {
    Rules rules = policy.rules();
    List<String> known =
        Stream.of(
                rules.destinations().names(),
                rules.sources().names(),
                rules.declassifiers().names())
            .flatMap(List::stream)
            .toList();
    for (String name : names) {
      if (name != null
          && !name.startsWith(StampedChoices.MEMBER)
          && !known.contains(name)
          && !policy.destination(name).known()) {
        return Optional.ofNullable(new UnknownNameException("name", name, known).getMessage());
      }
    }
    return Optional.empty();
  }
}
