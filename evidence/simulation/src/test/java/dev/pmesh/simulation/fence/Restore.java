package dev.pmesh.simulation.fence;

import com.google.common.collect.Maps;
import dev.pmesh.control.ledger.Ledger;
import dev.pmesh.control.ledger.Seeds;
import dev.pmesh.control.raft.RootDisk.Remains;
import dev.pmesh.protocol.wire.RootState;
import dev.pmesh.simulation.world.Mark;
import dev.pmesh.simulation.world.Post;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Once in a run, all roots go back: to a backup after their disks are lost, or to snapshots. */
final class Restore {
  private final Mesh mesh;
  private final Set<Long> suspensions = new HashSet<>();
  private @Nullable RootState backup;
  private String restoredAt = "";
  private long lostUpTo;
  private boolean underWay;
  private boolean abandoning;
  private Map<String, SimulatedDisk> snapshots = Map.of();
  private boolean rolledBack;

  /** A restore made on a wrong clock may be outranked, which must suspend the roots again. */
  boolean clockStepped;

  Restore(Mesh mesh) {
    this.mesh = mesh;
  }

  /** From the loss of the disks until a resumed policy is published. */
  boolean isUnderWay() {
    return underWay;
  }

  /** No lost edition is higher. Zero before the loss. */
  long lostUpTo() {
    return lostUpTo;
  }

  boolean willBeAbandoned() {
    return abandoning;
  }

  /** What {@code --restore} gives a root. The flag is never taken away again. */
  Remains backupOf(String root) {
    return root.equals(restoredAt) ? Remains.ofBackup(backup) : Remains.NONE;
  }

  void backUp() {
    RootState state = mesh.world.pick(mesh.roots).node().state();
    if (lostUpTo == 0 && !underWay && state != null && !state.getPolicy().isEmpty()) {
      backup = state;
    }
  }

  /**
   * Whether the disks were lost. Supervisors may start the roots empty before the operator does.
   */
  boolean loseAllDisks() {
    if (!mayBegin()) {
      return false;
    }
    underWay = true;
    lostUpTo = mesh.proposed;
    restartRoots();
    mesh.roots.forEach(root -> mesh.disks.put(root.name(), new SimulatedDisk()));
    if (mesh.world.chance(0.5)) {
      restoredAt = mesh.world.pick(mesh.roots).name();
    } else {
      mesh.world.after(3 * mesh.term, this::restoreAfterEmptyStart);
    }
    return true;
  }

  /** Takes a snapshot of each root's disk at one instant, once they all know the cell. */
  boolean snapshot() {
    boolean fit =
        mesh.behind.isEmpty()
            && mesh.disks.values().stream()
                .map(SimulatedDisk::state)
                .allMatch(
                    state ->
                        state != null
                            && Seeds.version(state) > 0
                            && state.getDirectory().getCellsCount() > 0);
    if (fit) {
      snapshots = Map.copyOf(Maps.transformValues(mesh.disks, SimulatedDisk::copy));
    }
    return fit;
  }

  /**
   * Whether the roots were put back to their snapshots, with nobody told. The promise needs a later
   * edition on most wardens' disks.
   */
  boolean rollBack() {
    if (snapshots.isEmpty()
        || lostUpTo > 0
        || mesh.hasZombie()
        || !snapshots.values().stream()
            .map(SimulatedDisk::state)
            .allMatch(
                state -> mesh.witnesses.areAheadOf(state.getLineage(), Seeds.edition(state)))) {
      return false;
    }
    underWay = true;
    rolledBack = true;
    lostUpTo = mesh.proposed;
    restartRoots();
    mesh.disks.putAll(snapshots);
    mesh.world.mark("roots", Mark.ROLLBACK);
    return true;
  }

  /** Begins a restore on new disks. The real ones are back before anybody resumes. */
  void beginAndAbandon() {
    if (!mayBegin() || !mesh.behind.isEmpty()) {
      backUp();
      return;
    }
    underWay = true;
    abandoning = true;
    restartRoots();
    Map<String, SimulatedDisk> real = Map.copyOf(mesh.disks);
    mesh.roots.forEach(root -> mesh.disks.put(root.name(), new SimulatedDisk()));
    restoredAt = mesh.world.pick(mesh.roots).name();
    mesh.world.after(
        mesh.world.between(mesh.term, 5 * mesh.term),
        () -> {
          restartRoots();
          mesh.disks.putAll(real);
          restoredAt = "";
          underWay = false;
          abandoning = false;
          mesh.world.mark("roots", Mark.RESTORE_ABANDONED);
        });
  }

  private boolean mayBegin() {
    return backup != null && lostUpTo == 0 && !underWay && !mesh.hasZombie();
  }

  /** Notes whether a founding has cause to suspend the roots. */
  void planned(RootState seed) {
    if (underWay || (lostUpTo > 0 && clockStepped)) {
      suspensions.add(seed.getDirectory().getRestored());
    }
  }

  /** Judges what a member has applied. */
  void published(RootProcess root, Ledger.View view) {
    long version = view.policy().version();
    boolean resumed = rolledBack ? view.stretches().getResumed() > lostUpTo : version > lostUpTo;
    if (!view.grants()) {
      // A warden that the lost roots awaited may show its position to empty ones.
      if (view.suspended()
          && (version > 0 || !mesh.witnessed)
          && (resumed || !rolledBack)
          && !suspensions.contains(view.directory().getRestored())) {
        mesh.world.fail("no recovery: the roots suspended service, with at most one disk lost");
      }
    } else if (underWay && resumed) {
      underWay = false;
      root.mark(rolledBack ? Mark.RESUMED_AFTER_ROLLBACK : Mark.RESUMED);
    } else if (underWay && version > 0) {
      mesh.world.fail("lost version: the policy of the backup or snapshot is served");
    }
  }

  private void restoreAfterEmptyStart() {
    restartRoots();
    restoredAt = mesh.world.pick(mesh.roots).name();
    // Those that started meanwhile belong to the empty control plane.
    mesh.wardens.forEach(post -> post.restart(mesh.term));
    mesh.enforcers.forEach(post -> post.restart(mesh.term));
    mesh.world.mark("roots", Mark.RESTORE_AFTER_EMPTY_START);
  }

  private void restartRoots() {
    for (Post<RootProcess> root : mesh.roots) {
      mesh.behind.add(root.name());
      root.restart(mesh.term / 2);
    }
  }
}
