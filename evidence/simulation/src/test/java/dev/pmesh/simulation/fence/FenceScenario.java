package dev.pmesh.simulation.fence;

import static dev.pmesh.simulation.world.World.MILLI;

import dev.pmesh.protocol.wire.Revocations;
import dev.pmesh.simulation.world.Chaos;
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

/** Roots, wardens and enforcers under faults and policy changes, and then their recovery. */
public final class FenceScenario {
  /** What a run has besides changes of policy. */
  public enum Kind {
    POLICIES,
    CHOICES,
    /** Single and late choices, revocations, wardens with disks, and rollbacks of all roots. */
    LOSSES
  }

  private static final int TERMS_OF_FAULTS = 24;
  private static final int TERMS_TO_RECOVER = 25;

  private final World world;
  private final Mesh mesh;
  private final Network network;
  private final Map<String, List<SimulatedDisk>> copies = new HashMap<>();
  private @Nullable Post<RootProcess> leaver;
  private @Nullable SimulatedDisk left;
  private boolean changing = true;

  public FenceScenario(World world, int termsOfReserve, Kind kind) {
    this(new Mesh(world, termsOfReserve, kind));
  }

  private FenceScenario(Mesh mesh) {
    this.mesh = mesh;
    world = mesh.world;
    network = mesh.network;
  }

  /** With enforcers that sign each other's slices. */
  public static FenceScenario withPanels(World world) {
    long term = world.pick(List.of(2, 4)) * World.SECOND;
    Kind kind = world.pick(List.of(Kind.values()));
    Mesh mesh = new Mesh(world, term, 12, kind, world.pick(List.of(3, 9)));
    mesh.bulky = world.chance(0.3);
    return new FenceScenario(mesh);
  }

  /** The same with editions that cannot be handed over, and that some are slow to get. */
  public static FenceScenario withLargeEditions(World world) {
    FenceScenario scenario = withPanels(world);
    scenario.mesh.large = true;
    return scenario;
  }

  public void run() {
    changePolicy();
    // Most runs start well, and the others meet faults at the very first founding.
    world.run(world.chance(0.9) ? (mesh.hasPanels() ? 6 : 2) * mesh.term : 0);
    chaos().rage(TERMS_OF_FAULTS);
    changing = false;
    if (mesh.zombie != null) {
      mesh.zombie.kill();
    }
    long before = mesh.checker.newest();
    world.await(TERMS_TO_RECOVER * mesh.term, mesh.term / 2, () -> lacking(before));
  }

  private @Nullable String lacking(long before) {
    if (mesh.checker.newest() == before) {
      mesh.loosen();
      return "no change is committed";
    }
    if (!mesh.roots.stream().allMatch(root -> root.node().isMember())) {
      return "a root is not a member";
    }
    if (mesh.checker.acknowledged() <= before) {
      return "no change is acknowledged";
    }
    boolean flowing = mesh.enforcers.stream().allMatch(e -> e.node().deliveredUnder() > before);
    if (!flowing && mesh.checker.acknowledged() == mesh.checker.newest()) {
      mesh.loosen();
    }
    if (!flowing) {
      return "an enforcer delivers nothing";
    }
    Revocations kept = mesh.witnesses.revoked();
    return mesh.enforcers.stream().allMatch(enforcer -> enforcer.node().obeys(kept))
        ? null
        : "an enforcer lacks a revocation that a warden had";
  }

  private void changePolicy() {
    if (changing) {
      change();
      long gap = world.chance(0.3) ? mesh.term / 20 : 4 * mesh.term;
      world.after(world.between(0, gap), this::changePolicy);
    }
  }

  private void change() {
    mesh.change(world.random().nextInt(Policies.ALL + 1));
  }

  private Chaos chaos() {
    List<Post<?>> posts = new ArrayList<>(mesh.roots);
    posts.addAll(mesh.wardens);
    posts.addAll(mesh.enforcers);
    Chaos chaos = new Chaos(network, posts);
    chaos.sometimes(() -> leave(world.pick(mesh.wardens)));
    chaos.sometimes(() -> leave(world.pick(mesh.enforcers)));
    chaos.sometimes(() -> world.pick(mesh.roots).restart(network.faultLength()));
    chaos.sometimes(() -> outage(""));
    chaos.sometimes(this::spoilDisk);
    chaos.sometimes(this::replaceRoot);
    chaos.sometimes(this::strandMinority);
    if (mesh.witnessed && world.chance(0.5)) {
      chaos.sometimes(this::rollBack);
      chaos.ambush(Mark.COMMIT, this::rollBack);
      chaos.ambush(Mark.ACKNOWLEDGEMENT, this::rollBack);
    } else if (world.chance(mesh.witnessed ? 0.6 : 0.25)) {
      chaos.sometimes(this::loseAllDisks);
      chaos.ambush(Mark.ACKNOWLEDGEMENT, this::loseAllDisks);
      chaos.ambush(Mark.RESUMED, () -> world.after(3 * mesh.term, this::spoilDisk));
    } else if (world.chance(0.2)) {
      chaos.sometimes(mesh.restore::beginAndAbandon);
      chaos.ambush(Mark.ACKNOWLEDGEMENT, mesh.restore::beginAndAbandon);
    }
    chaos.ambush(Mark.SEED_WRITTEN, () -> outage(world.chance(0.5) ? mesh.lastFounder : ""));
    chaos.ambush(Mark.COMMIT, this::spoilDisk);
    chaos.ambush(Mark.ACKNOWLEDGEMENT, () -> outage(""));
    chaos.ambush(Mark.ROOT_ADMITTED, this::change);
    chaos.ambush(Mark.ROOT_ADMITTED, this::strandMinority);
    if (mesh.reserving.isOn()) {
      chaos.sometimes(this::strandEnforcer);
      chaos.sometimes(() -> stopInOrder(world.pick(mesh.roots)));
      chaos.sometimes(this::restartBesideAnOutage);
      chaos.ambush(Mark.COMMIT, this::bringBackTheDiskThatLeft);
      chaos.ambush(Mark.PARTITION, mesh.reserving::announce);
    }
    if (mesh.hasPanels()) {
      chaos.sometimes(this::strandWithSigners);
      chaos.sometimes(this::strandWithSigners);
      chaos.sometimes(this::cutFromWardens);
      chaos.sometimes(this::freezeAmidSlices);
      for (Mark newPanel : List.of(Mark.PANEL_WANTED, Mark.PANEL_REPLACED)) {
        chaos.ambush(newPanel, this::strandAmidChangeOfPanel);
      }
      chaos.ambush(Mark.EDITION_HANDED_OVER, () -> leave(world.pick(mesh.enforcers)));
    }
    if (mesh.large) {
      chaos.sometimes(this::fetchSlowly);
      chaos.sometimes(this::fetchSlowly);
    }
    return chaos;
  }

  /** It may begin to ask its signers only after they have said that they are clear. */
  private void fetchSlowly() {
    String name = world.pick(mesh.enforcers).name();
    mesh.fetching.add(name);
    world.after(world.between(mesh.term, 6 * mesh.term), () -> mesh.fetching.remove(name));
    if (world.chance(0.5)) {
      network.cut(
          world.between(mesh.term, 3 * mesh.term),
          (from, to) -> from.equals(name) && to.startsWith("enforcer"));
    }
    change();
  }

  private void leave(Post<? extends HolderProcess> post) {
    HolderProcess process = post.node();
    process.after(0, () -> process.leave(() -> process.after(0, () -> post.restart(mesh.term))));
  }

  /** All roots stop at once. They are soon back, except for one, if it is named. */
  private void outage(String late) {
    world.mark("roots", Mark.ROOT_OUTAGE);
    for (Post<RootProcess> root : mesh.roots) {
      root.restart(
          root.name().equals(late)
              ? world.between(2 * mesh.term, 6 * mesh.term)
              : world.anyScale(MILLI, mesh.term));
    }
  }

  /** Cuts off a minority of roots with some of those who depend on them, and changes the policy. */
  private void strandMinority() {
    Set<String> side = new HashSet<>();
    for (int i = 0; i < mesh.roots.size() / 2; i++) {
      side.add(world.pick(mesh.roots).node().address());
    }
    if (mesh.hasZombie()) {
      side.add(mesh.zombie.address());
    }
    side.add(world.pick(mesh.wardens).name());
    mesh.enforcers.stream().filter(e -> world.chance(0.7)).forEach(e -> side.add(e.name()));
    network.isolate(network.faultLength() + mesh.term, side);
    change();
  }

  private void stopInOrder(Post<RootProcess> post) {
    RootProcess root = post.node();
    Runnable exit =
        () -> {
          leaver = post;
          left = mesh.restore.isUnderWay() ? null : mesh.disks.get(post.name()).copy();
          post.restart(world.anyScale(MILLI, mesh.term));
        };
    root.after(0, () -> root.leave(root.equals(post.node()) ? exit : root::kill));
  }

  private void restartBesideAnOutage() {
    network.isolate(6 * mesh.term, Set.of(world.pick(mesh.roots).node().address()));
    Post<RootProcess> second = world.pick(mesh.roots);
    change();
    world.after(2 * mesh.term, () -> stopInOrder(second));
  }

  /** Its heir may still remember it, although the root has had a vote since. */
  private void bringBackTheDiskThatLeft() {
    if (left != null && maySpoil(leaver)) {
      mesh.behind.add(leaver.name());
      leaver.restart(MILLI);
      mesh.disks.put(leaver.name(), left.copy());
      world.pick(mesh.roots).restart(4 * mesh.term);
    }
  }

  /** For longer than a grant lasts, and perhaps than its reserve. */
  private void strandEnforcer() {
    network.isolate(
        world.between(mesh.term, 10 * mesh.term), Set.of(world.pick(mesh.enforcers).name()));
    change();
  }

  /** Cuts off an enforcer with some of its panel. They may be a quorum, or become none. */
  private void strandWithSigners() {
    EnforcerProcess enforcer = world.pick(mesh.enforcers).node();
    Set<String> side = new HashSet<>(Set.of(enforcer.address()));
    mesh.reserving.signersOf(enforcer).stream().filter(s -> world.chance(0.45)).forEach(side::add);
    network.isolate(world.between(mesh.term, 6 * mesh.term), side);
    world.after(world.between(0, 2 * mesh.term), this::change);
  }

  /** The roots have its new panel, and it may or may not hear so. */
  private void strandAmidChangeOfPanel() {
    Set<String> side = new HashSet<>(mesh.reserving.lastToChange);
    world.after(
        world.anyScale(MILLI, mesh.term / 4),
        () -> {
          network.isolate(3 * mesh.term, side);
          change();
        });
  }

  /** Signatures that are on their way reach it only when it wakes, after a fence. */
  private void freezeAmidSlices() {
    EnforcerProcess enforcer = world.pick(mesh.enforcers).node();
    String name = enforcer.address();
    network.cut(6 * mesh.term, (from, to) -> to.equals(name) && from.startsWith("warden"));
    world.after(mesh.term, () -> enforcer.links().afterNextAsk(() -> freeze(enforcer)));
  }

  private void freeze(EnforcerProcess enforcer) {
    if (changing && enforcer.alive() && !enforcer.frozen()) {
      enforcer.pause(world.between(mesh.term, 3 * mesh.term));
      world.after(mesh.term / 10, this::change);
    }
  }

  /** An enforcer hears only its peers, and then perhaps not even those. */
  private void cutFromWardens() {
    String name = world.pick(mesh.enforcers).name();
    long length = world.between(2 * mesh.term, 6 * mesh.term);
    network.cut(length, (from, to) -> to.equals(name) && from.startsWith("warden"));
    world.after(
        world.between(mesh.term, length),
        () -> {
          if (world.chance(0.5)) {
            network.isolate(2 * mesh.term, Set.of(name));
          }
          change();
        });
  }

  /** The promise holds for one bad disk at a time, and a zombie's disk is one. */
  private boolean maySpoil(Post<RootProcess> root) {
    return mesh.behind.stream().allMatch(root.name()::equals)
        && !mesh.hasZombie()
        && !mesh.restore.isUnderWay();
  }

  /** Copies one root's disk for later, and puts in an earlier copy or an empty disk. */
  private void spoilDisk() {
    Post<RootProcess> root = world.pick(mesh.roots);
    List<SimulatedDisk> earlier = copies.computeIfAbsent(root.name(), name -> new ArrayList<>());
    copyDisks();
    if (maySpoil(root)) {
      boolean empty = world.chance(0.3);
      root.node().mark(empty ? Mark.EMPTY_ROOT_DISK : Mark.OLD_ROOT_DISK);
      mesh.behind.add(root.name());
      root.restart(network.faultLength());
      mesh.disks.put(root.name(), empty ? new SimulatedDisk() : world.pick(earlier).copy());
    }
  }

  private void copyDisks() {
    if (mesh.restore.willBeAbandoned()) {
      return;
    }
    for (Post<RootProcess> each : mesh.roots) {
      copies
          .computeIfAbsent(each.name(), name -> new ArrayList<>())
          .add(mesh.disks.get(each.name()).copy());
    }
  }

  /** Or else takes the backup for that. The lost disks may turn up again later, one at a time. */
  private void loseAllDisks() {
    copyDisks();
    if (!mesh.restore.loseAllDisks()) {
      mesh.restore.backUp();
    }
  }

  /** Or else takes the snapshots for that, and has a warden miss what follows. */
  private void rollBack() {
    if (mesh.restore.rollBack()) {
      // No disk of the lost time comes back.
      copies.clear();
      left = null;
      for (Post<WardenProcess> warden : mesh.wardens) {
        if (world.chance(0.5)) {
          warden.node().mark(Mark.ROLLBACK_WITH_LATE_WARDEN);
          warden.restart(world.between(0, 8 * mesh.term));
        }
      }
    } else if (world.chance(0.5) && mesh.restore.snapshot()) {
      network.isolate(network.faultLength(), Set.of(world.pick(mesh.wardens).name()));
      change();
    }
  }

  /** An operator takes a root for dead, wrongly, and starts another on a new machine. */
  private void replaceRoot() {
    Post<RootProcess> root = world.pick(mesh.roots);
    if (maySpoil(root) && root.node().alive()) {
      mesh.zombie = root.node();
      mesh.behind.add(root.name());
      mesh.disks.put(root.name(), new SimulatedDisk());
      root.move();
      String zombie = mesh.zombie.address();
      network.cut(
          network.faultLength() + 2 * mesh.term,
          (from, to) -> to.equals(zombie) && from.startsWith("root"));
    }
  }
}
