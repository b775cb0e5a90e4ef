package dev.pmesh.audit.report;

import com.google.common.collect.Streams;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Names;
import dev.pmesh.policy.Policy;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns the category that someone asks about into a filter on labels. */
public final class Categories {
  private Categories() {}

  /**
   * A label for the category and for each of its descendants; none for null. Ids that a restore set
   * aside are among them, since nobody knows which categories they stood for.
   *
   * @throws dev.pmesh.policy.UnknownNameException if the policy has no such category
   */
  public static List<Label> under(Policy policy, @Nullable String category) {
    if (category == null) {
      return List.of();
    }
    List<String> descendants =
        policy.rules().categories().names().stream()
            .filter(name -> name.startsWith(category + "."))
            .toList();
    // A branch such as "location" need not be declared itself for its leaves to be meant.
    boolean itself =
        descendants.isEmpty() || policy.rules().categories().find(category).isPresent();
    Stream<String> lost = policy.rules().categories().names().stream().filter(Names::isSetAside);
    return Streams.concat(itself ? Stream.of(category) : Stream.empty(), descendants.stream(), lost)
        .map(name -> policy.label(List.of(name)))
        .toList();
  }
}
