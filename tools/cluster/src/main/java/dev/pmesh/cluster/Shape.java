package dev.pmesh.cluster;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.google.common.base.Strings;
import dev.pmesh.control.NodeConfig;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A topology file: the machines, and how many nodes of each kind to place on them.
 *
 * @param roots 3 or 5, or 0 for no control plane
 * @param queues Kafka clusters
 * @param brokers of each queue. Three of them hold each partition.
 * @param shards PostgreSQL primaries
 * @param standby whether each shard has three copies, which fail over by themselves
 * @param databaseHosts how many machines all shards share, or 0 to give each copy the next one
 * @param reserveMs how long services go on without the control plane
 * @param firstPort the first of the ports used on each host, or 0 to take free ones on loopback
 */
public record Shape(
    List<String> hosts,
    int roots,
    int cells,
    int queues,
    int brokers,
    int shards,
    boolean standby,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) int databaseHosts,
    int leaseMs,
    int reserveMs,
    int firstPort) {
  public static final List<String> LOOPBACK = List.of("127.0.0.1");
  public static final int DEFAULT_LEASE_MS = (int) NodeConfig.DEFAULT_TERM.toMillis();
  public static final int DEFAULT_RESERVE_MS = (int) NodeConfig.DEFAULT_RESERVE.toMillis();
  private static final int LEAST_BROKERS = 3;

  public Shape {
    require(hosts.stream().noneMatch(Strings::isNullOrEmpty), "hosts has an empty name");
    hosts = List.copyOf(hosts);
    require(!hosts.isEmpty(), "hosts is empty");
    require(Set.copyOf(hosts).size() == hosts.size(), "hosts names a machine twice");
    require(roots == 0 || roots == 3 || roots == 5, "roots must be 3 or 5, not " + roots);
    require(roots == 0 || cells > 0, "cells must be at least 1");
    require(cells >= 0 && queues >= 0 && shards >= 0, "a count is negative");
    require(Math.max(cells, Math.max(queues, shards)) <= 1000, "a count is over 1000");
    require(brokers >= LEAST_BROKERS && brokers <= 1000, "brokers must be in 3..1000");
    require(
        databaseHosts >= 0 && databaseHosts <= hosts.size(),
        "database_hosts must be in 0.." + hosts.size());
    require(
        databaseHosts == 0 || databaseHosts >= 3 || !standby,
        "database_hosts must be at least 3, to keep a shard's copies apart");
    require(leaseMs >= 500 && leaseMs <= 60_000, "lease_ms must be in 500..60000");
    require(reserveMs >= 0 && reserveMs <= 3_600_000, "reserve_ms must be in 0..3600000");
    require(firstPort >= 0 && firstPort < 65_000, "first_port must be below 65000");
    require(firstPort > 0 || hosts.equals(LOOPBACK), "first_port must be given with hosts");
  }

  /** With three brokers in each queue, and the default reserve. */
  public Shape(
      List<String> hosts,
      int roots,
      int cells,
      int queues,
      int shards,
      boolean standby,
      int leaseMs,
      int firstPort) {
    this(
        hosts,
        roots,
        cells,
        queues,
        LEAST_BROKERS,
        shards,
        standby,
        0,
        leaseMs,
        DEFAULT_RESERVE_MS,
        firstPort);
  }

  /** One machine, on loopback and free ports. */
  public static Shape local(int roots, int cells, int queues, int shards, boolean standby) {
    return new Shape(LOOPBACK, roots, cells, queues, shards, standby, DEFAULT_LEASE_MS, 0);
  }

  public static Shape read(Path file) {
    return JsonFiles.read(file, Shape.class);
  }

  /** Whether it has each value that a file gives. The others' defaults change with releases. */
  public boolean agreesWith(Path file) {
    return JsonFiles.isPartOf(file, this);
  }

  @JsonCreator
  static Shape withDefaults(
      @JsonProperty("hosts") @Nullable List<String> hosts,
      @JsonProperty("roots") @Nullable Integer roots,
      @JsonProperty("cells") @Nullable Integer cells,
      @JsonProperty("queues") @Nullable Integer queues,
      @JsonProperty("brokers") @Nullable Integer brokers,
      @JsonProperty("shards") @Nullable Integer shards,
      @JsonProperty("standby") @Nullable Boolean standby,
      @JsonProperty("database_hosts") @Nullable Integer databaseHosts,
      @JsonProperty("lease_ms") @Nullable Integer leaseMs,
      @JsonProperty("reserve_ms") @Nullable Integer reserveMs,
      @JsonProperty("first_port") @Nullable Integer firstPort) {
    return new Shape(
        Objects.requireNonNullElse(hosts, LOOPBACK),
        Objects.requireNonNullElse(roots, 3),
        Objects.requireNonNullElse(cells, 1),
        Objects.requireNonNullElse(queues, 1),
        Objects.requireNonNullElse(brokers, LEAST_BROKERS),
        Objects.requireNonNullElse(shards, 1),
        Objects.requireNonNullElse(standby, hosts != null && hosts.size() > 1),
        Objects.requireNonNullElse(databaseHosts, 0),
        Objects.requireNonNullElse(leaseMs, DEFAULT_LEASE_MS),
        Objects.requireNonNullElse(reserveMs, DEFAULT_RESERVE_MS),
        Objects.requireNonNullElse(firstPort, hosts == null ? 0 : 7000));
  }

  /** The same machines and stores with no control plane, as a baseline runs. */
  public Shape withoutControl() {
    return new Shape(
        hosts,
        0,
        0,
        queues,
        brokers,
        shards,
        standby,
        databaseHosts,
        leaseMs,
        reserveMs,
        firstPort);
  }

  public Shape withLeases(int termMs, int reserveMs) {
    return new Shape(
        hosts,
        roots,
        cells,
        queues,
        brokers,
        shards,
        standby,
        databaseHosts,
        termMs,
        reserveMs,
        firstPort);
  }

  private static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new IllegalArgumentException(otherwise);
    }
  }
}
