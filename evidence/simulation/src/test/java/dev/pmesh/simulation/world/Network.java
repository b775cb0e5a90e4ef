package dev.pmesh.simulation.world;

import static dev.pmesh.simulation.world.World.MILLI;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Carries messages, which it may lose, delay, reorder and repeat. */
public final class Network {
  private final World world;
  private final long unit;
  private final List<BiPredicate<String, String>> cuts = new ArrayList<>();
  private long badUntil;
  private double badShare;
  private double stallChance;

  /** {@code unit} is the time scale of the protocol, and so of the faults. */
  public Network(World world, long unit) {
    this.world = world;
    this.unit = unit;
  }

  public World world() {
    return world;
  }

  public long unit() {
    return unit;
  }

  /** From a blink up to several units. */
  public long faultLength() {
    return world.chance(0.6) ? world.between(unit / 2, 4 * unit) : world.anyScale(MILLI, unit);
  }

  public void send(Node from, Node to, Runnable receive) {
    boolean bad = world.now() < badUntil;
    if (isCut(from, to) || (bad && world.chance(badShare))) {
      return;
    }
    long leaves = from.localTime();
    do {
      long delay = bad && world.chance(badShare) ? faultLength() : world.between(0, unit / 500);
      world.at(
          leaves + delay,
          () -> {
            if (from.livedAt(leaves)) {
              to.run(receive);
            }
          });
    } while (bad && world.chance(badShare / 2));
  }

  /**
   * A call, which gets exactly one answer: null if it failed or timed out.
   *
   * @param serve runs at the callee, and is given the way to reply
   */
  public <T> void call(
      Node from, Node to, Consumer<Consumer<@Nullable T>> serve, Consumer<@Nullable T> answer) {
    Consumer<@Nullable T> once =
        new Consumer<>() {
          private boolean answered;

          @Override
          public void accept(@Nullable T reply) {
            if (!answered) {
              answered = true;
              answer.accept(reply);
            }
          }
        };
    from.after(to.alive() ? unit : unit / 500, () -> once.accept(null));
    send(from, to, () -> serve.accept(reply -> send(to, from, () -> once.accept(reply))));
  }

  /** Loses all messages between the pairs of addresses that match, for this long. */
  public void cut(long nanos, BiPredicate<String, String> fromTo) {
    cuts.add(fromTo);
    world.after(nanos, () -> cuts.remove(fromTo));
    world.mark("network", Mark.PARTITION);
  }

  public void isolate(long nanos, Set<String> side) {
    world.log("network", () -> side.stream().sorted().toList() + " for " + nanos / MILLI + " ms");
    cut(nanos, (from, to) -> side.contains(from) != side.contains(to));
  }

  void degrade() {
    badUntil = world.now() + faultLength();
    badShare = world.pick(List.of(0.03, 0.1, 0.4));
    world.mark("network", Mark.BAD_NETWORK);
  }

  void setStallChance(double chance) {
    stallChance = chance;
  }

  boolean stalls() {
    return world.chance(stallChance);
  }

  private boolean isCut(Node from, Node to) {
    for (BiPredicate<String, String> cut : cuts) {
      if (cut.test(from.address(), to.address())) {
        return true;
      }
    }
    return false;
  }
}
