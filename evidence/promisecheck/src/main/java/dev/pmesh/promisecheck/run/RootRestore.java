package dev.pmesh.promisecheck.run;

import dev.pmesh.enforcer.link.RemoteRegistry;
import dev.pmesh.jdbc.Postgres;
import dev.pmesh.jdbc.Vouching;
import dev.pmesh.promisecheck.history.Event;
import dev.pmesh.promisecheck.history.Event.Hop;
import dev.pmesh.promisecheck.history.Event.Kind;
import dev.pmesh.promisecheck.history.Rules;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import java.util.stream.Stream;

/**
 * The loss of all roots, and their restore from a backup. The backup's policy bans nothing and the
 * last acknowledged one bans all that it can, so a moment of the old policy shows.
 */
record RootRestore(Machine machine, Admin admin) {
  // In seconds from the backup. The roots stay suspended for well over a term.
  static final int LOOSENS_BEFORE = 10;
  static final int RESTORED_AFTER = 15;
  static final int RESUMED_AFTER = 32;

  /** A root's part: it keeps a backup of its own, so that none has to cross machines. */
  static void backUp(Machine machine, String root) throws InterruptedException {
    Chores.insist(
        "back up the roots",
        () -> {
          Files.write(file(machine, root), machine.control.backup().toByteArray());
          return true;
        });
  }

  /** Empties a dead root's folder, and gives the command that starts it from its backup. */
  static List<String> wipe(Machine machine, String root, List<String> command)
      throws IOException, InterruptedException {
    Chores.shell("rm", "-rf", machine.folder.nodeDir(machine.layout.node(root)));
    String flag = "--restore=" + file(machine, root);
    return command.contains(flag)
        ? command
        : Stream.concat(
                command.stream(),
                Stream.of(flag, "--longest-lease-ms=" + machine.layout.topology.shape().leaseMs()))
            .toList();
  }

  private static Path file(Machine machine, String root) {
    return machine.options.disks().resolve(root + ".backup");
  }

  /** The admin's part, around a backup at the given time. */
  void attend(long backup) throws InterruptedException {
    admin.keepChanging(backup - LOOSENS_BEFORE * Event.SECOND);
    admin.change(0);
    Chores.sleepUntil(backup + 2 * Event.SECOND);
    admin.change(Rules.ALL_BANS);
    Chores.sleepUntil(backup + RESUMED_AFTER * Event.SECOND);
    machine.layout.roots().forEach(root -> waited(root, backup));
    admin.resume();
    Chores.insist(
        "vouch for the database",
        () -> {
          try (Connection operator =
              Postgres.dataSource(machine.databases(), machine.operator).getConnection()) {
            Vouching.vouch(
                operator,
                new RemoteRegistry(machine.control.registry()),
                machine.control.policy(),
                "check",
                e -> {});
            return true;
          }
        });
    waited("db", backup);
    Thread.sleep(5000);
    admin.change(0);
  }

  private void waited(String who, long backup) {
    long lost = backup + RESTORED_AFTER * Event.SECOND;
    machine.recorder.add(
        new Event(Kind.RESUMED, Hop.NONE, who, backup, 0, 0, lost, Event.now(), ""));
  }
}
