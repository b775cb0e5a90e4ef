package dev.pmesh.simulation.fence;

import static dev.pmesh.simulation.world.World.MILLI;

import dev.pmesh.protocol.internal.lease.Drift;
import dev.pmesh.protocol.internal.lease.HeldReserve;
import dev.pmesh.protocol.wire.Filing;
import dev.pmesh.protocol.wire.Panel;
import dev.pmesh.protocol.wire.Receipt;
import dev.pmesh.simulation.world.Mark;
import dev.pmesh.simulation.world.Node;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What a run with reserves adds: the way to the roots' log, deaths, and announcements. */
final class Reserving {
  static final String KEY = "key";

  /** Zero in a run without reserves. */
  final long millis;

  /** The last announcement that was committed, and the last that counted as heard by all. */
  long announced;

  long heard;

  /** The last enforcer to ask for another panel, with a quorum of the one before. */
  List<String> lastToChange = List.of();

  private final Mesh mesh;
  private final Map<Long, Panel> panels = new HashMap<>();
  private final List<EnforcerProcess> living = new ArrayList<>();
  private final List<EnforcerProcess> all = new ArrayList<>();

  Reserving(Mesh mesh, int terms) {
    this.mesh = mesh;
    millis = terms * mesh.term / MILLI;
    if (isOn()) {
      lookForTheDead();
    }
  }

  boolean isOn() {
    return millis > 0;
  }

  void born(EnforcerProcess enforcer) {
    living.add(enforcer);
    all.add(enforcer);
  }

  /** A commit that was sent takes effect until its deadline, even if its sender has died. */
  void deliverForTheDead() {
    all.stream().filter(enforcer -> !enforcer.alive()).forEach(EnforcerProcess::deliverFlights);
  }

  void file(Node from, Filing filing, Consumer<@Nullable Receipt> answer) {
    for (Filing.Report report : filing.getReportsList()) {
      Panel wanted = report.getPanel().getWanted();
      Panel before = report.hasPanel() ? panels.put(report.getHolder(), wanted) : null;
      if (before != null && wanted.getNumber() > before.getNumber()) {
        lastToChange = new ArrayList<>(names(before.getSignersList()).stream().limit(3).toList());
        lastToChange.addAll(names(List.of(report.getHolder())));
        from.mark(
            wanted.getSignersCount() == 0
                ? Mark.PANEL_GIVEN_UP
                : before.getSignersCount() == 0 ? Mark.PANEL_WANTED : Mark.PANEL_REPLACED);
      }
    }
    RootProcess root = mesh.leader();
    mesh.network.<Receipt>call(from, root, reply -> root.file(filing, reply), answer);
  }

  /** The names of the signers that an enforcer has last asked for. */
  List<String> signersOf(EnforcerProcess enforcer) {
    Panel panel = panels.getOrDefault(enforcer.incarnation(), Panel.getDefaultInstance());
    return names(panel.getSignersList());
  }

  private List<String> names(List<Long> incarnations) {
    return all.stream()
        .filter(other -> incarnations.contains(other.incarnation()))
        .map(Node::address)
        .toList();
  }

  void announce() {
    RootProcess root = mesh.leader();
    root.after(0, root::announce);
  }

  /** Some die with their machine, and leave no witness. */
  private void lookForTheDead() {
    for (EnforcerProcess enforcer : List.copyOf(living)) {
      if (!enforcer.alive() && living.remove(enforcer) && mesh.world.chance(0.8)) {
        enforcer.died();
        mesh.world.after(Drift.lengthen(HeldReserve.SLICE_NANOS), () -> report(enforcer.will()));
      }
    }
    mesh.world.after(mesh.term / 10, this::lookForTheDead);
  }

  private void report(Filing will) {
    RootProcess root = mesh.leader();
    root.after(0, () -> root.file(will, receipt -> root.mark(Mark.DEATH_REPORTED)));
  }
}
