package dev.pmesh.simulation.fence;

import static dev.pmesh.simulation.world.World.MILLI;
import static dev.pmesh.simulation.world.World.SECOND;

import dev.pmesh.protocol.wire.Signer;
import dev.pmesh.simulation.world.Mark;
import dev.pmesh.simulation.world.Post;
import dev.pmesh.simulation.world.World;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The two aims of panels, at the default term and reserve, while editions follow each other: a
 * fence passes one loss in seconds, and work outlives the control plane.
 */
public final class LossScenario {
  private static final long TERM = 4 * SECOND;
  private static final int TERMS_OF_RESERVE = 22;
  private static final long SLOWEST_ACKNOWLEDGEMENT = 6 * SECOND;
  private static final long OUTAGE = 75 * SECOND;

  private final World world;
  private final Mesh mesh;
  private boolean changing;

  public LossScenario(World world) {
    this.world = world;
    int machines = world.pick(List.of(3, 9));
    mesh = new Mesh(world, TERM, TERMS_OF_RESERVE, FenceScenario.Kind.CHOICES, machines);
  }

  /** The same with editions that cannot be handed over. One enforcer may be slow to get them. */
  public void runWithLargeEditions() {
    mesh.large = true;
    warmUp();
    Post<EnforcerProcess> one = world.pick(mesh.enforcers);
    if (world.chance(0.3)) {
      lose(placedLike(one, Signer::getMachine));
      return;
    }
    mesh.fetching.add(one.name());
    for (long left = world.between(TERM, 6 * TERM); left > 0; left -= 100 * MILLI) {
      if (!one.node().hasLease()) {
        world.fail("early stop: " + one.name() + " while it fetches an edition");
      }
      world.run(100 * MILLI);
    }
    mesh.fetching.clear();
    changing = false;
    long committed = mesh.checker.newest();
    world.await(
        SLOWEST_ACKNOWLEDGEMENT,
        SECOND,
        () -> mesh.checker.acknowledged() < committed ? "a fence waits for " + one.name() : null);
  }

  /** The zone has half the signers of the machine's enforcers, whose reserves still run. */
  public void runWithTwoLosses() {
    warmUp();
    Post<EnforcerProcess> first = world.pick(mesh.enforcers);
    mesh.network.isolate(2 * OUTAGE, Set.of(first.name()));
    world.run(world.between(10 * SECOND, 40 * SECOND));
    Set<String> home = placedLike(first, Signer::getZone);
    var others = mesh.enforcers.stream().filter(post -> !home.contains(post.name())).toList();
    lose(placedLike(world.pick(others), Signer::getZone));
  }

  /** Its signers renounce it meanwhile, so it needs a new panel to outlive the control plane. */
  public void runWithAReturn() {
    warmUp();
    long away = world.between(8 * SECOND, 40 * SECOND);
    mesh.network.isolate(away, Set.of(world.pick(mesh.enforcers).name()));
    world.run(away + 8 * TERM);
    outage();
  }

  /**
   * The same after its reserve has ended, when the roots no longer list the renounced panel. It
   * reaches its signers before a warden, so it has no other cause to replace them.
   */
  public void runWithALateReturn() {
    warmUp();
    String one = world.pick(mesh.enforcers).name();
    long away = (TERMS_OF_RESERVE + 3) * TERM;
    mesh.network.isolate(away, Set.of(one));
    mesh.network.cut(away + 3 * TERM, (from, to) -> from.equals(one) && to.startsWith("warden"));
    world.run(4 * TERM);
    changing = false;
    world.run(away + 7 * TERM);
    outage();
  }

  private void warmUp() {
    world.await(10 * TERM, SECOND, () -> mesh.checker.acknowledged() > 0 ? null : change());
    world.run(8 * TERM + world.between(0, 3 * TERM));
    changing = true;
    keepChanging();
    world.run(SECOND);
  }

  public void run() {
    warmUp();
    if (world.chance(0.2)) {
      Post<EnforcerProcess> newcomer = world.pick(mesh.enforcers);
      newcomer.node().leave(() -> newcomer.restart(MILLI));
      EnforcerProcess former = newcomer.node();
      world.await(2 * TERM, MILLI, () -> former.equals(newcomer.node()) ? "none leaves" : null);
      world.run(world.between(0, 2 * TERM));
      lose(Set.of(newcomer.name()));
    } else if (world.chance(0.5)) {
      lose(
          placedLike(
              world.pick(mesh.enforcers),
              world.pick(List.of(Signer::getAddress, Signer::getMachine, Signer::getZone))));
    } else {
      outage();
    }
  }

  private String change() {
    mesh.change(world.random().nextInt(Policies.ALL + 1));
    return "no change is acknowledged";
  }

  private void keepChanging() {
    if (changing) {
      var unused = change();
      world.after(world.between(100 * MILLI, 400 * MILLI), this::keepChanging);
    }
  }

  /** No will tells of it. */
  private void lose(Set<String> lost) {
    if (world.chance(0.7) || lost.size() > 1) {
      mesh.network.isolate(OUTAGE, lost);
    } else {
      mesh.network.cut(OUTAGE, (from, to) -> lost.contains(to) && from.startsWith("warden"));
    }
    for (int second = 0; second < 10; second++) {
      long committed = mesh.checker.newest();
      world.after(
          SLOWEST_ACKNOWLEDGEMENT,
          () -> {
            if (mesh.checker.acknowledged() < committed) {
              world.fail("slow fence: edition " + committed + " waits for " + lost);
            }
          });
      world.run(SECOND);
    }
    changing = false;
    world.run(SLOWEST_ACKNOWLEDGEMENT);
    world.mark("checker", Mark.LOSS_FENCED_IN_SECONDS);
  }

  /** The control nodes go one by one, and so leave enforcers with different editions. */
  private void outage() {
    long spread = world.pick(List.of(1L, 2 * SECOND));
    Stream.concat(mesh.roots.stream(), mesh.wardens.stream())
        .forEach(post -> world.after(world.between(0, spread), post.node()::kill));
    Set<String> lost =
        world.chance(0.5) ? placedLike(world.pick(mesh.enforcers), Signer::getZone) : Set.of();
    mesh.network.isolate(OUTAGE, lost);
    for (long passed = 0; passed < OUTAGE; passed += 100 * MILLI) {
      for (Post<EnforcerProcess> post : mesh.enforcers) {
        if (!lost.contains(post.name()) && !post.node().hasLease()) {
          world.fail("early stop: %s after %d ms".formatted(post.name(), passed / MILLI));
        }
      }
      changing &= passed < spread;
      world.run(100 * MILLI);
    }
    world.mark("checker", Mark.OUTAGE_OUTLIVED);
  }

  private Set<String> placedLike(Post<?> one, Function<Signer, String> place) {
    String where = place.apply(mesh.site(one.name()));
    return mesh.enforcers.stream()
        .map(Post::name)
        .filter(name -> place.apply(mesh.site(name)).equals(where))
        .collect(Collectors.toSet());
  }
}
