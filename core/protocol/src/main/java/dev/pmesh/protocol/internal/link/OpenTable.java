package dev.pmesh.protocol.internal.link;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import dev.pmesh.policy.Choices;
import dev.pmesh.policy.Consent;
import dev.pmesh.policy.Destination;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Qualifier;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The registry's note of a table that clients with no guard can read. They hold no lease, so no
 * fence is over while the policy forbids them that table.
 *
 * <p>Its key has a label, which is what the table held when it was noted, and a value, which is
 * empty once it is closed.
 *
 * @param highWaterKey where the registry has what guards write there
 * @param purposes those of its sink, when it was noted
 * @param sources every name under which a source would label it
 */
public record OpenTable(
    String database,
    String name,
    String highWaterKey,
    List<String> purposes,
    List<String> sources) {
  public static final String PREFIX = "open/";

  private static final String SINKS = "unguarded:";

  /** No name in PostgreSQL has it. */
  private static final String APART = "\0";

  /** The sink that stands for a table's clients. */
  public static String sinkOf(String database, String table) {
    return SINKS + database + "." + table;
  }

  public static boolean isListed(Policy policy, String sink) {
    return policy.rules().entryFor(sink).filter(entry -> entry.startsWith(SINKS)).isPresent();
  }

  public static String prefixOf(String database) {
    return PREFIX + database + "/";
  }

  public String key() {
    return prefixOf(database) + name;
  }

  public byte[] encode() {
    return Stream.concat(
            Stream.of(database, name, highWaterKey, String.join(",", purposes)), sources.stream())
        .collect(Collectors.joining(APART))
        .getBytes(UTF_8);
  }

  /** Empty for one that is closed. */
  public static Optional<OpenTable> decode(byte[] value) {
    List<String> parts = Splitter.on(APART).splitToList(new String(value, UTF_8));
    return parts.size() < 4
        ? Optional.empty()
        : Optional.of(
            new OpenTable(
                parts.get(0),
                parts.get(1),
                parts.get(2),
                Splitter.on(',').omitEmptyStrings().splitToList(parts.get(3)),
                parts.subList(4, parts.size())));
  }

  /** All that a read could carry, if the rows have this. */
  public Label label(Policy policy, Label stored) {
    return sources.stream()
        .flatMap(source -> policy.source(source).stream())
        .reduce(stored, Label::join);
  }

  /** Why a policy forbids its clients to read it. */
  public Optional<String> objection(Policy policy, Label stored) {
    String sink = sinkOf(database, name);
    if (!isListed(policy, sink)) {
      return Optional.of("the policy has no sink " + sink);
    }
    Destination clients = policy.compiled().destination(sink).asExit();
    if (!clients.observes() && needsConsent(policy, clients.purposes())) {
      return Optional.of(
          sink + " needs members' consent, and its clients would not leave out one who withdraws");
    }
    Label label = label(policy, stored);
    return clients.letsThrough(label) ? Optional.empty() : Optional.of(clients.why(label).text());
  }

  /** Whether members have a say in its use for some purposes, whatever they have chosen so far. */
  public boolean needsConsent(Policy policy, List<String> served) {
    Consent consent = policy.compiled().inForce(policy.version(), Choices.NONE).consent();
    String by = consent.subject(Qualifier.database(database).name(name)).orElse("");
    return !by.equals(Consent.NONE)
        && !by.equals(Consent.AGGREGATES)
        && consent.screenFor(served).isNeeded();
  }
}
