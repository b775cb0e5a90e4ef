package dev.pmesh.tidewell.fault;

import com.google.common.collect.ImmutableSet;
import dev.pmesh.tidewell.plan.Spot;
import dev.pmesh.tidewell.plan.Victims;
import dev.pmesh.tidewell.workload.Event.Fault;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Partitions, delay and packet loss, as nftables rules in the run's own network namespace. All
 * processes share loopback, so each runs under a group id of its own, which marks the connections
 * it opens.
 */
final class Network {
  static final ImmutableSet<Fault.Op> OPS = ImmutableSet.of(Fault.Op.PARTITION, Fault.Op.SLOW_NET);
  private static final int FIRST_GROUP = 40_000;
  private static final int FIRST_MARK = 1000;

  /**
   * Packets are dropped as they arrive, so that the sender learns nothing, as on a real network.
   */
  private static final String ARRIVING = "type filter hook input priority 0";

  private static final String LEAVING = "type route hook output priority 10";
  private static final String LEAVING_FIRST = "type route hook output priority 5";

  private static final String MARKING =
      """
      table inet marks {
        chain out {
          type filter hook output priority 0
          ct state new ct mark set meta skgid map { %s }
        }
      }
      """;

  private final List<Spot> spots;
  private final AtomicInteger tables = new AtomicInteger();
  private final List<Double> delays = new ArrayList<>();
  private @Nullable String unavailable;

  Network(List<Spot> spots) {
    this.spots = spots;
    try {
      if (!Namespaces.isOwn("net")) {
        throw new CannotInject("it needs root, iproute2, and a run on this machine alone");
      }
      Tool.run("setpriv", "--regid=" + FIRST_GROUP, "--clear-groups", "true");
      String marks =
          spots.stream().map(s -> group(s) + " : " + group(s)).collect(Collectors.joining(", "));
      Tool.feed(MARKING.formatted(marks), "nft", "-f", "-");
    } catch (CannotInject e) {
      unavailable = e.getMessage();
    }
  }

  List<String> wrapper(Spot spot) {
    return unavailable == null
        ? List.of("setpriv", "--regid=" + group(spot), "--clear-groups")
        : List.of();
  }

  Undo partition(Spot victim, boolean fromAll) {
    List<Spot> control = spots.stream().filter(s -> s.kind() == Spot.Kind.CONTROL).toList();
    if (fromAll) {
      return rules(ARRIVING, touching(victim), "drop");
    }
    if (control.isEmpty()) {
      throw new CannotInject("the baseline has no control plane");
    }
    List<Spot> one = List.of(victim);
    return rules(ARRIVING, List.of(from(one) + to(control), from(control) + to(one)), "drop");
  }

  /** Delays the packets to and from a process, each way, and loses a share of them. */
  Undo slow(Spot victim, boolean onlyAbroad, double delayMillis, double loss) {
    List<String> hit = onlyAbroad ? abroad(victim) : touching(victim);
    if (hit.isEmpty()) {
      return Undo.NOTHING;
    }
    Undo delay =
        delayMillis > 0
            ? rules(LEAVING, hit, "meta mark set " + lineFor(delayMillis))
            : Undo.NOTHING;
    String lose = "numgen random mod 1000000 < " + Math.round(loss * 1e6) + " drop";
    Undo losing = rules(ARRIVING, hit, lose);
    return () -> {
      delay.run();
      losing.run();
    };
  }

  /** Delays all packets between two processes. A later rule of {@link #slow} overrides it. */
  Undo slowAll(double delayMillis) {
    // A keeper and its server, or a broker and its controller, would share a machine.
    String own =
        spots.stream()
            .flatMap(spot -> spot.ports().stream().map(port -> group(spot) + " . " + port))
            .collect(Collectors.joining(", "));
    String others = "meta l4proto tcp ct mark . ct original proto-dst != { " + own + " } ";
    return rules(LEAVING_FIRST, List.of(others), "meta mark set " + lineFor(delayMillis));
  }

  /** The mark that sends a packet through a delay of this length. */
  private synchronized int lineFor(double delayMillis) {
    requireAvailable();
    if (!delays.contains(delayMillis)) {
      DelayLine.open(FIRST_MARK + delays.size(), delayMillis);
      if (delays.isEmpty()) {
        DelayLine.makeRoomForRules();
      }
      delays.add(delayMillis);
    }
    return FIRST_MARK + delays.indexOf(delayMillis);
  }

  /**
   * Its region's connections with others. The first of a region stands for all, as each rule costs
   * every packet.
   */
  private List<String> abroad(Spot victim) {
    List<String> matches = new ArrayList<>();
    for (List<Spot> region : Victims.regions(spots)) {
      if (region.get(0).equals(victim)) {
        List<Spot> far = spots.stream().filter(spot -> !region.contains(spot)).toList();
        Collections.addAll(matches, from(region) + to(far), from(far) + to(region));
      }
    }
    return matches;
  }

  private List<String> touching(Spot victim) {
    return List.of(from(List.of(victim)), to(List.of(victim)));
  }

  private Undo rules(String hook, List<String> matches, String action) {
    requireAvailable();
    String table = "fault" + tables.incrementAndGet();
    String rules = matches.stream().map(match -> match + action).collect(Collectors.joining("\n"));
    Tool.feed(
        "table inet %s {\nchain hit {\n%s\n%s\n}\n}\n".formatted(table, hook, rules),
        "nft",
        "-f",
        "-");
    return () -> Tool.run("nft", "delete", "table", "inet", table);
  }

  private void requireAvailable() {
    if (unavailable != null) {
      throw new CannotInject(unavailable);
    }
  }

  /** Matches both directions of the connections that these opened. */
  private String from(List<Spot> openers) {
    return "ct mark " + set(openers.stream().map(this::group));
  }

  /** Matches both directions of the connections that these accepted. */
  private static String to(List<Spot> listeners) {
    return "meta l4proto tcp ct original proto-dst "
        + set(listeners.stream().flatMap(spot -> spot.ports().stream()));
  }

  private static String set(Stream<Integer> values) {
    return values.map(String::valueOf).collect(Collectors.joining(", ", "{ ", " } "));
  }

  private int group(Spot spot) {
    return FIRST_GROUP + spots.indexOf(spot);
  }
}
