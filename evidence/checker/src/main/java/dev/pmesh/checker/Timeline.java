package dev.pmesh.checker;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/**
 * The rules over time. A version may be in force from when it was sent until a later one is
 * acknowledged, so at some moments the mesh may rightly use any of several. Thread-safe.
 */
public final class Timeline {
  /** How a flow stands over a span of time. */
  public enum Standing {
    /** Every version that may be in force allows it. */
    ALLOWED,
    /** Some do and some do not, so delivering and blocking are both right. */
    EITHER,
    /** None does, though an earlier one did. */
    FENCED,
    /** No version so far has allowed it. */
    FORBIDDEN;

    boolean mayPass() {
      return this == ALLOWED || this == EITHER;
    }
  }

  private record Version(
      Rulebook rules,
      Set<String> observing,
      long from,
      long until,
      Map<String, Provenance> permitted) {
    boolean allows(Provenance payload, String destination) {
      String purpose = rules.purposes().get(destination);
      return purpose == null
          ? rules.carriers().contains(destination)
          : permitted.computeIfAbsent(purpose, rules::permitting).containsAll(payload);
    }

    boolean lets(String service, String declassifier) {
      Rulebook.Declassifier found = rules.declassifiers().get(declassifier);
      return found != null && found.service().equals(service);
    }
  }

  private final List<Version> versions = new ArrayList<>();
  private final long skew;

  /**
   * Takes the changes in the order they were sent.
   *
   * @param skew the most that two machines' clocks differ by; zero on one machine
   */
  public Timeline(Rulebook first, List<Change> changes, Duration skew) {
    this.skew = TimeUnit.MICROSECONDS.convert(skew);
    Rulebook rules = first;
    Set<String> observing = new HashSet<>();
    for (int made = 0; made <= changes.size(); made++) {
      long from = made == 0 ? Long.MIN_VALUE : changes.get(made - 1).sentAt();
      rules = made == 0 ? rules : rules.after(changes.get(made - 1));
      if (made > 0 && changes.get(made - 1).isOfDestinations()) {
        Change change = changes.get(made - 1);
        change
            .rules()
            .forEach(change.op() == Change.Op.OBSERVE ? observing::addAll : observing::removeAll);
      }
      long until =
          changes.stream().skip(made).mapToLong(Change::acknowledgedAt).min().orElse(Change.NEVER);
      versions.add(
          new Version(rules, Set.copyOf(observing), from, until, new ConcurrentHashMap<>()));
    }
  }

  /** How a flow stands that was checked at some time in a span, in wall-clock microseconds. */
  public Standing flow(Provenance payload, String destination, long from, long to) {
    return standing(
        version -> version.observing.contains(destination) || version.allows(payload, destination),
        from,
        to);
  }

  /** Whether a flow can have passed in that span only because its destination observed. */
  boolean isOnlyObserved(Provenance payload, String destination, long from, long to) {
    return standing(version -> version.observing.contains(destination), from, to).mayPass()
        && !standing(version -> version.allows(payload, destination), from, to).mayPass();
  }

  /** How a service's use of a declassifier stands. */
  public Standing declassification(String declassifier, String service, long from, long to) {
    return standing(version -> version.lets(service, declassifier), from, to);
  }

  Rulebook first() {
    return versions.get(0).rules();
  }

  long skewMicros() {
    return skew;
  }

  private Standing standing(Predicate<Version> allows, long from, long to) {
    // A wall clock that steps back puts the two times out of order.
    long earliest = Math.min(from, to) - skew;
    long latest = Math.max(from, to) + skew;
    boolean some = false;
    boolean all = true;
    for (Version version : versions) {
      if (version.from() <= latest && version.until() >= earliest) {
        boolean allowed = allows.test(version);
        some |= allowed;
        all &= allowed;
      }
    }
    if (some) {
      return all ? Standing.ALLOWED : Standing.EITHER;
    }
    return versions.stream().anyMatch(version -> version.until() < earliest && allows.test(version))
        ? Standing.FENCED
        : Standing.FORBIDDEN;
  }
}
