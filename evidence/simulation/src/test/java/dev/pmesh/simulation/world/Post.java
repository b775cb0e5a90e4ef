package dev.pmesh.simulation.world;

import java.util.function.Function;

/** A named place in the cluster, whose process is started again whenever it has ended. */
public final class Post<N extends Node> {
  private final World world;
  private final String name;
  private final Function<String, N> factory;
  private String address;
  private N node;

  /** {@code factory} makes a process at an address. */
  public Post(World world, String name, Function<String, N> factory) {
    this.world = world;
    this.name = name;
    this.factory = factory;
    this.address = name;
    this.node = launch();
  }

  public String name() {
    return name;
  }

  /** The latest process, dead or alive. */
  public N node() {
    return node;
  }

  /** Kills the process unless it is dead, and starts another after this long. */
  public void restart(long downtime) {
    N ended = node;
    if (ended.alive()) {
      ended.kill();
      world.after(
          downtime,
          () -> {
            if (ended.equals(node)) {
              node = launch();
            }
          });
    }
  }

  /** Starts a process on another host, and leaves the present one running. */
  public void move() {
    address += "'";
    node = launch();
  }

  private N launch() {
    N started = factory.apply(address);
    started.log(() -> "starts");
    started.after(0, started::start);
    return started;
  }
}
