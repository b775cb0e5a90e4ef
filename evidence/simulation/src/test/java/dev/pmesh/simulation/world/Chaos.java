package dev.pmesh.simulation.world;

import static dev.pmesh.simulation.world.World.MILLI;
import static dev.pmesh.simulation.world.World.SECOND;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Injects faults. Each seed enables only some kinds, since a run with all of them is mostly down
 * and gets nowhere interesting.
 */
public final class Chaos {
  private final World world;
  private final Network network;
  private final List<Post<?>> posts;
  private final List<Runnable> faults = new ArrayList<>();
  private final Map<Mark, Runnable> ambushes = new EnumMap<>(Mark.class);
  private boolean active;

  /** Starts with the faults that can strike any process. */
  public Chaos(Network network, List<Post<?>> posts) {
    this.world = network.world();
    this.network = network;
    this.posts = posts;
    sometimes(() -> strike(node -> node.pause(network.faultLength())));
    sometimes(() -> strike(node -> node.suspend(network.faultLength())));
    sometimes(() -> strike(node -> node.stepWallClock(wallStep())));
    sometimes(() -> strike(node -> node.suspendAndStepBack(network.faultLength())));
    sometimes(this::crash);
    sometimes(network::degrade);
    sometimes(this::partition);
    sometimes(this::cutLinks);
  }

  /** Offers a fault, which this seed may or may not use. */
  public void sometimes(Runnable fault) {
    if (world.chance(0.5)) {
      faults.add(fault);
    }
  }

  /** Offers a fault that strikes just after a mark, in a window too short for chance to find. */
  public void ambush(Mark mark, Runnable fault) {
    double chance = world.pick(List.of(0.0, 0.0, 0.1, 0.6));
    Runnable earlier = ambushes.getOrDefault(mark, () -> {});
    ambushes.put(
        mark,
        () -> {
          earlier.run();
          if (world.chance(chance)) {
            world.after(0, fault);
          }
        });
  }

  /**
   * Runs the world under faults for this many units. Those begun by then still run their course.
   */
  public void rage(int units) {
    active = true;
    world.onMark(mark -> ambushes.getOrDefault(mark, () -> {}).run());
    network.setStallChance(world.pick(List.of(0.0, 0.0, 0.001)));
    next(network.unit() * world.pick(List.of(1, 2, 5)) / 2);
    world.run(units * network.unit());
    active = false;
    world.onMark(mark -> {});
    network.setStallChance(0);
  }

  private void next(long longestGap) {
    world.after(
        world.between(0, longestGap),
        () -> {
          if (active && !faults.isEmpty()) {
            world.pick(faults).run();
            next(longestGap);
          }
        });
  }

  private void strike(Consumer<Node> fault) {
    Node node = world.pick(posts).node();
    if (node.alive() && !node.frozen()) {
      fault.accept(node);
    }
  }

  private long wallStep() {
    return world.anyScale(MILLI, 1_000 * SECOND) * (world.chance(0.5) ? 1 : -1);
  }

  private void crash() {
    Post<?> post = world.pick(posts);
    post.node().mark(Mark.CRASH);
    post.restart(network.faultLength());
  }

  private void partition() {
    network.isolate(network.faultLength(), someAddresses(world.pick(List.of(0.15, 0.5))));
  }

  /** One way only, and leaving both ends in touch with the rest. */
  private void cutLinks() {
    Set<String> senders = someAddresses(0.4);
    Set<String> receivers = someAddresses(0.4);
    network.cut(
        network.faultLength(), (from, to) -> senders.contains(from) && receivers.contains(to));
  }

  private Set<String> someAddresses(double share) {
    return posts.stream()
        .filter(post -> world.chance(share))
        .map(post -> post.node().address())
        .collect(Collectors.toSet());
  }
}
