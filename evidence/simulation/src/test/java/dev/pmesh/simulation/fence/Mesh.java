package dev.pmesh.simulation.fence;

import static dev.pmesh.simulation.world.World.SECOND;

import dev.pmesh.protocol.wire.Seat;
import dev.pmesh.protocol.wire.Signer;
import dev.pmesh.simulation.world.Mark;
import dev.pmesh.simulation.world.Network;
import dev.pmesh.simulation.world.Post;
import dev.pmesh.simulation.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The processes of one run, and the disks that outlive them. */
final class Mesh {
  private static final int LISTENERS = 9;
  private static final int ZONES = 3;

  final World world;
  final long term;
  final int size;
  private final int machines;

  /** Whether most changes are members' choices. */
  final boolean consenting;

  /** Whether wardens have disks and are a cell, which lets the roots be rolled back. */
  final boolean witnessed;

  final Witnesses witnesses = new Witnesses();
  final Undertakings undertakings = new Undertakings(this);
  final Network network;
  final FenceChecker checker;
  final Reserving reserving;
  final List<Post<RootProcess>> roots = new ArrayList<>();
  final List<Post<WardenProcess>> wardens = new ArrayList<>();
  final List<Post<EnforcerProcess>> enforcers = new ArrayList<>();
  final Map<String, SimulatedDisk> disks = new HashMap<>();
  final Map<Seat, RootProcess> hosts = new HashMap<>();
  final Map<Seat, Raft> rafts = new HashMap<>();

  /** The roots whose disks may lack what they confirmed: each until it has been a member again. */
  final Set<String> behind = new HashSet<>();

  /** A root's earlier process, still running although another was started in its place. */
  @Nullable RootProcess zombie;

  /** Whether editions are too large to be handed over. */
  boolean bulky;

  /** Whether wardens leave editions unsigned, as they do large ones. */
  boolean large;

  /** The enforcers that get grants, but whose editions are still on their way. */
  final Set<String> fetching = new HashSet<>();

  String lastFounder = "";
  final Restore restore = new Restore(this);

  /** No version or edition that was ever proposed is higher. */
  long proposed;

  Mesh(World world, int termsOfReserve, FenceScenario.Kind kind) {
    this(world, world.pick(List.of(1, 2, 5)) * SECOND, termsOfReserve, kind, 0);
  }

  /** With {@code machines} above zero, enforcers listen, and are spread over so many. */
  Mesh(World world, long term, int termsOfReserve, FenceScenario.Kind kind, int machines) {
    this.machines = machines;
    this.term = term;
    consenting = kind != FenceScenario.Kind.POLICIES;
    witnessed = kind == FenceScenario.Kind.LOSSES;
    this.world = world;
    network = new Network(world, term);
    checker = new FenceChecker(world);
    reserving = new Reserving(this, termsOfReserve);
    size = world.pick(List.of(3, 5));
    for (int i = 1; i <= size; i++) {
      String name = "root" + i;
      disks.put(name, new SimulatedDisk());
      behind.add(name);
      roots.add(new Post<>(world, name, at -> new RootProcess(this, name, at, disks.get(name))));
    }
    for (int i = 1; i <= 3; i++) {
      wardens.add(new Post<>(world, "warden" + i, at -> new WardenProcess(this, at)));
      enforcers.add(new Post<>(world, "enforcer" + i, at -> new EnforcerProcess(this, at)));
    }
    for (int i = 4; hasPanels() && i <= LISTENERS; i++) {
      enforcers.add(new Post<>(world, "enforcer" + i, at -> new EnforcerProcess(this, at)));
    }
  }

  boolean hasPanels() {
    return machines > 0;
  }

  /** Of an enforcer, by the digit that ends its name. */
  Signer site(String name) {
    int number = Integer.parseInt(name.substring(name.length() - 1));
    return Signer.newBuilder()
        .setAddress(name)
        .setMachine("machine" + number % machines)
        .setZone("zone" + number % ZONES)
        .build();
  }

  Post<RootProcess> root(String name) {
    return roots.stream().filter(post -> post.name().equals(name)).findAny().orElseThrow();
  }

  /** One that takes itself for the leader, or else any. */
  RootProcess leader() {
    List<RootProcess> all = roots.stream().map(post -> post.node()).toList();
    List<RootProcess> leaders = all.stream().filter(RootProcess::leads).toList();
    return world.pick(leaders.isEmpty() ? all : leaders);
  }

  boolean hasZombie() {
    return zombie != null && zombie.alive();
  }

  void change(int allowed) {
    for (Post<RootProcess> post : roots) {
      RootProcess root = post.node();
      root.after(0, () -> root.change(allowed));
    }
  }

  void loosen() {
    for (Post<RootProcess> post : roots) {
      RootProcess root = post.node();
      root.after(0, root::loosen);
    }
  }

  void acknowledge(RootProcess root, long version) {
    if (checker.acknowledge(root, version)) {
      enforcers.forEach(post -> post.node().deliverAll());
      reserving.deliverForTheDead();
      if (hasPanels() && enforcers.stream().anyMatch(post -> post.node().isPassed(version))) {
        root.mark(Mark.FENCE_PASSED_BY_PANEL);
      }
    }
  }

  void caughtUp(String name, RootProcess root) {
    if (root.equals(root(name).node()) && behind.remove(name) && hasZombie()) {
      root.mark(Mark.ZOMBIE_BESIDE_SUCCESSOR);
    }
  }

  /** The process has stopped for good. An operator starts it again if it is the one they meant. */
  void replaced(String name, RootProcess root) {
    if (root.equals(zombie)) {
      root.mark(Mark.ZOMBIE_STOPPED);
      root.kill();
    } else if (root.address().equals(name)) {
      world.fail("no recovery: " + name + " stopped as replaced, but it never was");
    } else {
      root(name).restart(network.faultLength());
    }
  }
}
