package dev.pmesh.promisecheck.run;

import dev.pmesh.cluster.Shape;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The settings of a run. All its machines get the same, apart from {@code --host}. */
public final class Options {
  /** Which faults the run injects itself. */
  enum Faults {
    /** Kills, pauses, restarts, old and empty disks, failovers and restores, overlapping. */
    ALL,
    /** No disk is swapped, so power cuts and partitions can be added from outside. */
    PROCESSES,
    /** As {@code PROCESSES}, while the audit's disks fill up. Mounts them, so it needs root. */
    FULL_DISKS,
    /** One failure at a time, to measure what each costs. */
    OUTAGES,
    /** As {@code PROCESSES}, while wall clocks step. Needs libfaketime. */
    CLOCKS,
    /** As {@code PROCESSES}, but the roots lose their disks and start from a backup. */
    RESTORES,
    /**
     * As {@code PROCESSES}, but all brokers crash together, and so do all copies of the database.
     */
    CRASHES,
    /** Surges of load, during which the wardens are starved of time. */
    OVERLOAD,
    /** The control plane is lost for a minute, and roots restart while another is away. */
    BLACKOUTS,
    /**
     * Brokers and copies restart while another is away, and the site loses power. Nobody vouches.
     */
    STORES,
    /** Disks turn slow, a broker is added, and all old brokers crash. Needs strace. */
    NODES,
    /** Nothing fails, but roots are added and certificates revoked. */
    UPKEEP,
    NONE;

    boolean ofStores() {
      return this == STORES || this == NODES;
    }

    boolean needsNoKeepers() {
      return this == PROCESSES || this == CRASHES || this == NONE;
    }

    boolean overlap() {
      return this != OUTAGES
          && this != OVERLOAD
          && this != BLACKOUTS
          && !ofStores()
          && this != UPKEEP
          && this != NONE;
    }
  }

  @Option(names = "--dir", required = true, description = "For records and logs.")
  Path dir;

  @Option(names = "--data", description = "For the nodes' disks (default: in --dir).")
  @Nullable Path data;

  @Option(names = "--seed", description = "Draws the faults, changes and labels.")
  long seed = 1;

  @Option(names = "--seconds", description = "How long faults go on.")
  int seconds = 60;

  @Option(names = "--rate", description = "Kafka records a second; other traffic follows.")
  int rate = 2000;

  @Option(names = "--faults", description = "One of ${COMPLETION-CANDIDATES}.")
  Faults faults = Faults.ALL;

  @Option(
      names = "--upgrade-from",
      description = "An earlier build's jars and clients, on which every process starts.")
  @Nullable Path upgradeFrom;

  @Option(
      names = "--consent",
      description = "Adds members who withdraw and grant consent all the time.")
  boolean consent;

  @Option(names = "--faketime", description = "The library that steps wall clocks.")
  Path faketime = Path.of("/usr/lib/x86_64-linux-gnu/faketime/libfaketime.so.1");

  @Option(
      names = "--reserves",
      description = "Use the default term and reserve, which outlast every freeze.")
  boolean reserves;

  @Option(names = "--sidecars", description = "Add a model and a consumer behind sidecars.")
  boolean sidecars;

  @Option(
      names = "--stock",
      description = "Use unmodified Kafka, and PostgreSQL with no keepers and so no failover.")
  boolean stock;

  @Option(names = "--roots")
  int roots = 3;

  @Option(names = "--cells")
  int cells = 1;

  @Option(names = "--hosts", split = ",", description = "All machines. The last is the admin's.")
  List<String> hosts = List.of("127.0.0.1");

  @Option(names = "--host", description = "This machine's place in --hosts.")
  int host;

  @Option(
      names = "--first-port",
      description =
          "Use the 600 ports from here (default: free ones, or 7000 on several machines).")
  int firstPort;

  @Option(names = "--authority", description = "The authority that the machines share.")
  @Nullable Path authority;

  @Option(
      names = "--start",
      description = "When faults begin, in epoch seconds (default: once up).")
  long start;

  @Option(names = "--recovery", description = "Seconds of load after the last fault.")
  int recovery = 30;

  @Option(names = "--settle", description = "Seconds after the load for consumers to catch up.")
  int settle = 15;

  /** The folder that the judge reads. */
  public Path records() {
    return dir.toAbsolutePath().resolve("records");
  }

  /** Whether one machine has the whole run. */
  public boolean alone() {
    return hosts.size() == 1;
  }

  /** Refuses a run that could not do what it is asked. */
  void validate() {
    if (!alone() && (start == 0 || authority == null)) {
      throw new IllegalArgumentException("Several machines need --start and --authority");
    }
    if ((faults == Faults.RESTORES || faults == Faults.OVERLOAD) && roots == 3 && cells == 1) {
      throw new IllegalArgumentException(faults + " needs --roots 5 or --cells 2");
    }
    if (sidecars && (!alone() || upgrades())) {
      throw new IllegalArgumentException("--sidecars needs one machine and no upgrade");
    }
    if (stock && (upgrades() || sidecars || !alone() || !faults.needsNoKeepers())) {
      throw new IllegalArgumentException(
          "--stock needs one machine, no upgrade or sidecars, and --faults processes, crashes or none");
    }
    if (faults == Faults.UPKEEP && (roots != 3 || !alone())) {
      throw new IllegalArgumentException("Upkeep needs three roots on one machine");
    }
    if (faults == Faults.NODES && !alone()) {
      throw new IllegalArgumentException("NODES runs on one machine");
    }
    if (faults == Faults.RESTORES && reserves) {
      throw new IllegalArgumentException("Restores are judged by a lease of 5 s: drop --reserves");
    }
    if (faults == Faults.CLOCKS && !Files.isRegularFile(faketime)) {
      throw new IllegalArgumentException("Install libfaketime, or name it with --faketime");
    }
    if (upgradeFrom != null && !Files.isDirectory(upgradeFrom)) {
      throw new IllegalArgumentException("--upgrade-from must name a folder");
    }
    if (upgrades() && faults == Faults.ALL) {
      throw new IllegalArgumentException(
          "A database restored during an upgrade must be migrated again: use --faults processes");
    }
  }

  /** Freezes are timed to outlast a lease of 5 s. Older builds take no option for reserves. */
  Shape withLeases(Shape usual) {
    return reserves || faults == Faults.BLACKOUTS || faults.ofStores() || faults == Faults.UPKEEP
        ? usual
        : usual.withLeases(5000, upgrades() ? usual.reserveMs() : 0);
  }

  boolean upgrades() {
    return upgradeFrom != null;
  }

  Path disks() {
    return (data == null ? dir.resolve("data") : data).toAbsolutePath();
  }

  Path logs() {
    return dir.toAbsolutePath().resolve("logs");
  }
}
