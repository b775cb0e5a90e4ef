package dev.pmesh.tidewell.workload;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * A checked and scaled workload file. Services, tables, topics and sinks have distinct names, and
 * all times are seconds from the start of the run.
 *
 * @param roundTripMillis what every round trip between two processes takes longer, on one machine
 * @param steps every step of the file, at the index of its id
 */
public record Workload(
    String name,
    long seed,
    double duration,
    double roundTripMillis,
    List<RatePoint> rate,
    Map<String, Span> windows,
    Members members,
    Rules rules,
    Map<String, Service> services,
    Map<String, Table> tables,
    Warehouse warehouse,
    Map<String, Topic> topics,
    Map<String, String> sinkPurposes,
    List<Flow> flows,
    List<Step> steps,
    List<Event> timeline) {

  /** The purpose of each service, table, topic and sink. */
  public Map<String, String> purposes() {
    Map<String, String> purposes = new HashMap<>(sinkPurposes);
    services.forEach((name, service) -> purposes.put(name, service.purpose()));
    tables.forEach((name, table) -> purposes.put(name, table.purpose()));
    topics.forEach((name, topic) -> purposes.put(name, topic.purpose()));
    return purposes;
  }

  /** The purposes from which members withdraw. If there are none, the run uses no consent. */
  public List<String> needingConsent() {
    return timeline(Event.Withdrawals.class).stream()
        .flatMap(wave -> wave.purposes().stream())
        .distinct()
        .toList();
  }

  /** For some purposes, the share of members who have withdrawn before the run. */
  public Map<String, Double> alreadyWithdrawn() {
    Map<String, Double> shares = new TreeMap<>();
    timeline(Event.Withdrawals.class)
        .forEach(wave -> wave.already().forEach((p, share) -> shares.merge(p, share, Math::max)));
    return shares;
  }

  /** The flows of one kind, in file order. */
  public <F extends Flow> List<F> flows(Class<F> kind) {
    return flows.stream().filter(kind::isInstance).map(kind::cast).toList();
  }

  /** The timeline's entries of one kind, in order of time. */
  public <E extends Event> List<E> timeline(Class<E> kind) {
    return timeline.stream().filter(kind::isInstance).map(kind::cast).toList();
  }

  /** One point of the rate curve. */
  public record RatePoint(double second, double multiple) {}

  /** The times from {@code from} up to, but not including, {@code to}. */
  public record Span(double from, double to) {
    public boolean contains(double second) {
      return second >= from && second < to;
    }
  }

  /** A log-normal size in bytes. */
  public record Size(int median, int p99) {
    /** The most that a file may give for a reply. */
    public static final int MAX_REPLY_BYTES = 4 << 20;

    /** No size that is drawn exceeds the p99 by more than this factor. */
    public static final int CAP = 4;
  }

  /** The population, and how traffic is skewed over it. */
  public record Members(
      int count, double actorZipf, double targetZipf, List<Hot> hot, Map<String, List<Tag>> tags) {}

  /** A span in which a share of all targets goes to a few members. */
  public record Hot(Span span, double share, int keys, double moveEvery) {}

  /** A category and the share of members who have it. */
  public record Tag(String category, double share) {}

  /** What a row or a request starts with: these categories, and the member's from each group. */
  public record Origin(List<String> label, List<String> tagGroups) {}

  /** A service, run as one process an instance. */
  public record Service(String name, String purpose, int instances, int cpuMicros) {}

  /** A table with one row a member. */
  public record Table(String name, String purpose, Origin origin, Size size) {}

  /** Read-only tables for queries, by pool, each in order of popularity. */
  public record Warehouse(int rows, Map<String, List<Table>> pools) {
    public List<Table> tables() {
      return pools.values().stream().flatMap(List::stream).toList();
    }
  }

  /** A topic on one of the queues. */
  public record Topic(String name, String purpose, int partitions, Size size) {}
}
