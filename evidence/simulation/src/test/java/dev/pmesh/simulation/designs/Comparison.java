package dev.pmesh.simulation.designs;

import dev.pmesh.simulation.designs.Design.Kind;
import dev.pmesh.simulation.designs.Fleet.Host;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.DoubleSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Prints how each design of reserves fares under each fault. The argument is the seeds of each. */
public final class Comparison {
  private static final List<Design> DESIGNS =
      List.of(
          new Design(Kind.ALONE, 0, 0, false),
          new Design(Kind.CELLS, 0, 0, false),
          new Design(Kind.NO_NEWER, 6, 3, true),
          new Design(Kind.ANNUL, 6, 3, true),
          new Design(Kind.GOSSIP, 6, 3, true),
          new Design(Kind.GOSSIP, 6, 3, false),
          new Design(Kind.GOSSIP, 4, 2, true),
          new Design(Kind.GOSSIP, 6, 4, true));

  private Comparison() {}

  public static void main(String[] arguments) {
    int seeds = Integer.parseInt(arguments[0]);
    Map<String, Consumer<Fleet>> losses = new LinkedHashMap<>();
    losses.put("nothing", fleet -> {});
    losses.put("a machine", fleet -> kill(fleet, 1));
    losses.put(
        "a machine, from the control plane", fleet -> fleet.machines.get(0).reachesControl = false);
    losses.put("a zone", fleet -> zone(fleet).forEach(host -> host.side = 1));
    losses.put(
        "a zone and a machine",
        losses.get("a zone").andThen(fleet -> fleet.machines.get(1).up = false));
    losses.put("8 machines", fleet -> kill(fleet, 8));
    losses.put("30 machines", fleet -> kill(fleet, 30));
    Map<String, Consumer<Fleet>> outages = new LinkedHashMap<>();
    outages.put("the roots", fleet -> fleet.roots.forEach(host -> host.up = false));
    outages.put(
        "all control nodes at once", fleet -> control(fleet).forEach(host -> host.up = false));
    Consumer<Fleet> inTurn =
        fleet ->
            control(fleet)
                .forEach(host -> fleet.after(fleet.random.nextInt(2000), () -> host.up = false));
    outages.put("all within 2 s", inTurn);
    outages.put(
        "all within 5 s",
        fleet ->
            control(fleet)
                .forEach(host -> fleet.after(fleet.random.nextInt(5000), () -> host.up = false)));
    outages.put("within 2 s, and 8 machines", inTurn.andThen(fleet -> kill(fleet, 8)));
    outages.put(
        "within 2 s, and a zone",
        inTurn.andThen(fleet -> zone(fleet).forEach(host -> host.up = false)));

    System.out.println(
        "Lost: the slowest acknowledgement in s, and the seeds over 6 s | " + DESIGNS);
    losses.forEach(
        (name, fault) -> row(name, seeds, (design, seed) -> fence(design, seed, fault), 6));
    System.out.println("Down: the most enforcers stopped in %, and the seeds with any");
    outages.forEach(
        (name, fault) -> row(name, seeds, (design, seed) -> outage(design, seed, fault), 0));
  }

  private interface Trial {
    double run(Design design, long seed);
  }

  private static void row(String name, int seeds, Trial trial, double goal) {
    StringBuilder line = new StringBuilder("| " + name + " |");
    for (Design design : DESIGNS) {
      double[] results =
          LongStream.rangeClosed(1, seeds)
              .parallel()
              .mapToDouble(seed -> trial.run(design, seed * 7919))
              .toArray();
      DoubleSummaryStatistics all = Arrays.stream(results).summaryStatistics();
      line.append(
          " %.1f; %d |"
              .formatted(all.getMax(), Arrays.stream(results).filter(one -> one > goal).count()));
    }
    System.out.println(line);
  }

  private static Fleet warm(Design design, long seed) {
    Fleet fleet = new Fleet(design, seed);
    fleet.run(2000 + fleet.random.nextInt(1000), () -> false);
    return fleet;
  }

  /** Over the editions of the first 8 s after the fault. One that has waited 12 s counts as 90. */
  private static double fence(Design design, long seed, Consumer<Fleet> fault) {
    Fleet fleet = warm(design, seed);
    fault.accept(fleet);
    long last = fleet.now() + 8000;
    fleet.run(20_000, () -> fleet.hasFenced(last));
    return fleet.hasFenced(last) ? fleet.slowestFence / 1000.0 : 90;
  }

  private static double outage(Design design, long seed, Consumer<Fleet> fault) {
    Fleet fleet = warm(design, seed);
    fault.accept(fleet);
    // Nothing changes after this until the reserves end, at 81 s or later.
    fleet.run(12_000, () -> false);
    return 100 * fleet.stopped();
  }

  private static void kill(Fleet fleet, int count) {
    List<Host> all = new ArrayList<>(fleet.machines);
    Collections.shuffle(all, fleet.random);
    all.subList(0, count).forEach(host -> host.up = false);
  }

  private static Stream<Host> control(Fleet fleet) {
    return Stream.concat(fleet.roots.stream(), fleet.wardenHosts.stream());
  }

  private static Stream<Host> zone(Fleet fleet) {
    return Stream.concat(control(fleet), fleet.machines.stream()).filter(host -> host.zone == 0);
  }
}
