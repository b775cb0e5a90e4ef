package dev.pmesh.control.root;

import dev.pmesh.control.NodeConfig;
import dev.pmesh.control.ledger.Ledger;
import dev.pmesh.control.raft.StateFile;
import dev.pmesh.protocol.Member;
import dev.pmesh.protocol.internal.link.Channels;
import dev.pmesh.protocol.internal.link.Directories;
import dev.pmesh.protocol.wire.Directory;
import dev.pmesh.protocol.wire.NodeStatus;
import dev.pmesh.protocol.wire.RootReport;
import dev.pmesh.protocol.wire.RootState;
import dev.pmesh.protocol.wire.Roster;
import io.grpc.Status;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/**
 * The roots that this one counts with: those of its flags, and those that an admin has added since.
 *
 * <p>A group never changes its size. Each root that hears of more roots saves that, and starts
 * over, so the larger group is founded from cold while enforcers work on their reserves. That
 * founding needs every earlier root. So none of them can later take part in a smaller one without
 * telling the others.
 */
final class RootList {
  private final Path file;
  private volatile List<Member> all;
  private volatile Roster grown = Roster.getDefaultInstance();

  RootList(NodeConfig config) throws IOException {
    file = config.dir().resolve("roots");
    all = config.roots();
    if (Files.exists(file)) {
      take(StateFile.read(file).getDirectory().getRoster());
    }
  }

  List<Member> all() {
    return all;
  }

  boolean has(String name) {
    return all.stream().anyMatch(root -> root.name().equals(name));
  }

  /** Empty unless roots were ever added. */
  Roster grown() {
    return grown;
  }

  /** Durable on return. It ignores what is no longer than what it has. */
  synchronized void growTo(Roster heard) throws IOException {
    if (heard.getSeatsCount() > grown.getSeatsCount()) {
      RootState.Builder state = RootState.newBuilder().setFormat(Ledger.FORMAT);
      state.getDirectoryBuilder().setRoster(heard);
      StateFile.write(file, state.build());
      take(heard);
    }
  }

  private void take(Roster roster) {
    all = Directories.union(all, Directories.members(roster));
    grown = roster;
  }

  /** Takes an admin's word, but only if all that the founding needs are there. */
  void add(List<Member> added, Directory seated, Channels channels) throws IOException {
    List<Member> before = Directories.union(Directories.roots(seated), all);
    List<Member> after = Directories.union(before, added);
    if (after.equals(before)) {
      return;
    }
    require(
        before.size() == 3 && after.size() == 5,
        "only three roots can be added to, and only by two");
    for (NodeStatus node :
        new Survey(channels, () -> after)
            .take(Directory.getDefaultInstance(), Duration.ofSeconds(3))
            .join()) {
      String name = node.getNode().getName();
      RootReport report = node.getRoot();
      boolean old = before.stream().anyMatch(root -> root.name().equals(name));
      if (!node.getReachable() || (old && report.getPhase() != RootReport.Phase.MEMBER)) {
        throw new IOException("all roots must be running, and " + name + " is not");
      }
      require(
          report.getSeat().getName().equals(name),
          node.getNode().getAddress() + " is not the root " + name);
      require(report.getRoots() > 0, name + " must be upgraded first");
      require(
          old || (report.getRoots() == after.size() && report.getDisk().getLineage() == 0),
          name + " must be started on an empty folder, with all " + after.size() + " in --roots");
    }
    growTo(Directories.roster(after));
  }

  private static void require(boolean condition, String why) {
    if (!condition) {
      throw Status.FAILED_PRECONDITION.withDescription(why).asRuntimeException();
    }
  }
}
