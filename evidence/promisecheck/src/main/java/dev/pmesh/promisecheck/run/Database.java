package dev.pmesh.promisecheck.run;

import com.google.common.net.HostAndPort;
import dev.pmesh.promisecheck.history.Event;
import dev.pmesh.promisecheck.history.Event.Kind;
import dev.pmesh.promisecheck.run.Timeline.Step;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.stores.Child;
import dev.pmesh.stores.keeper.Copy;
import dev.pmesh.stores.keeper.Shard;
import dev.pmesh.stores.postgres.PostgresNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * One of a shard's three copies. All act on a step, each by its present role, and the keepers do
 * the rest. The first copy's machine keeps the backups.
 */
final class Database extends Victim {
  /** All copies find out who the primary is before any of them acts on that. */
  private static final long ASK_AHEAD = Event.SECOND / 2;

  /** All copies are dead before any comes back from a restore. */
  private static final long ALL_DOWN = Event.SECOND;

  private final Shard shard;
  private final PostgresNode node;
  private final Path backup;

  private Database(Machine machine, Shard shard, PostgresNode node, Child child) {
    super(node.name(), node.address(), child, null, machine);
    this.shard = shard;
    this.node = node;
    backup = machine.options.disks().resolve(name + ".backup");
  }

  static Database start(Machine machine, String name) throws InterruptedException {
    Shard shard = machine.layout.shard();
    PostgresNode node = server(machine, name);
    int index = Layout.DATABASES.indexOf(name);
    // The earlier release has two servers and no keepers. The third copy's keeper waits for them.
    Child child =
        machine.options.stock || (machine.options.upgrades() && index < 2)
            ? startWithNoKeeper(machine, index)
            : Child.start(shard.launch(node, machine.layout.topology.rootAddresses()));
    return new Database(machine, shard, node, child);
  }

  private static PostgresNode server(Machine machine, String name) {
    String host = HostAndPort.fromString(machine.layout.address(name)).getHost();
    return machine
        .layout
        .shard()
        .server(
            name,
            machine.options.disks().resolve(name),
            machine.folder.credentials(new Identity(Role.STORE, name), host));
  }

  private static Child startWithNoKeeper(Machine machine, int index) throws InterruptedException {
    List<String> others =
        new ArrayList<>(Layout.DATABASES.subList(0, machine.options.stock ? 3 : 2));
    PostgresNode node = server(machine, others.remove(index)).standbyNames(others);
    if (machine.options.stock) {
      StockStores.untune(node);
    }
    if (index == 0) {
      node.createIfAbsent();
    } else {
      Chores.insist(
          "copy the primary",
          () -> {
            node.cloneFrom(machine.databases().get(0));
            return true;
          });
    }
    return node.start();
  }

  void awaitServing() {
    child.await("joining", Duration.ofMinutes(3), () -> shard.isServing(name, node.credentials()));
  }

  @Override
  void suffer(Step step) throws IOException, InterruptedException {
    long began = Event.now();
    switch (step.action()) {
      case FAILOVER, FAILOVER_TO_OLD_DISK, TWO_PRIMARIES, SLOW_DISK -> {
        if (shard.primary(node.credentials()).filter(p -> p.name().equals(name)).isPresent()) {
          Chores.sleepUntil(began + ASK_AHEAD);
          if (step.action() == Action.SLOW_DISK) {
            super.suffer(step);
          } else {
            depose(step);
          }
        }
      }
      case BACKUP, DUMP -> {
        Chores.shell("rm", "-rf", backup);
        if (isFirst() && step.action() == Action.BACKUP) {
          primary().backup(backup);
        } else if (isFirst()) {
          primary().dump(backup);
        }
      }
      case SNAPSHOT -> {
        child.pause();
        replace(backup, node.dir());
        child.resume();
        recorder.note(Kind.FAULT, name, began, step.action().name());
      }
      case RESTORE, RESTORE_DUMP, ROLL_BACK -> {
        child.kill();
        restore(step.action(), began);
        recorder.note(Kind.FAULT, name, began, step.action().name());
      }
      case UPGRADE -> {
        child.stop();
        if (!isFirst()) {
          wipe();
        }
        Chores.sleepUntil(began + ALL_DOWN);
        recorder.note(Kind.FAULT, name, began, step.action().name());
        relaunch(shard.launch(node, machine.layout.topology.rootAddresses()));
      }
      default -> super.suffer(step);
    }
  }

  private void depose(Step step) throws IOException, InterruptedException {
    long began = Event.now();
    if (step.action() == Action.TWO_PRIMARIES) {
      Chores.shell("sh", "-c", "kill -STOP " + child.pid());
      Chores.sleepUntil(began + step.lasts());
      child.resume();
    } else {
      child.kill();
      if (step.action() == Action.FAILOVER) {
        wipe();
      } else {
        rollBack();
      }
      restart();
    }
    recorder.note(Kind.FAULT, name, began, step.action().name());
  }

  private void restore(Action how, long began) throws IOException, InterruptedException {
    if (how == Action.ROLL_BACK) {
      rollBack();
    } else {
      wipe();
    }
    if (how == Action.RESTORE && isFirst()) {
      node.restore(backup);
    }
    Chores.sleepUntil(began + ALL_DOWN);
    restart();
    if (how == Action.RESTORE_DUMP) {
      awaitServing();
      if (isFirst()) {
        loadDump();
      }
      // Every copy counts as down until then.
      Chores.insist("see the dump loaded", this::isEnrolled);
    }
  }

  private void loadDump() throws IOException, InterruptedException {
    PostgresNode primary = primary();
    try (Connection operator = primary.admin();
        Statement statement = operator.createStatement()) {
      statement.execute("CREATE ROLE pmesh_guard");
      primary.restoreDump(backup);
      Stores.prepare(operator);
    } catch (SQLException e) {
      throw new IOException(e);
    }
  }

  private boolean isEnrolled() throws SQLException {
    try (Connection own = node.admin();
        Statement statement = own.createStatement()) {
      return statement.executeQuery("SELECT FROM pg_roles WHERE rolname LIKE 'service:%'").next();
    }
  }

  /** What stays makes it look like the same folder. */
  private void rollBack() throws IOException, InterruptedException {
    Path version = node.data().resolve("PG_VERSION");
    Chores.shell("find", node.data(), "-mindepth", 1, "!", "-path", version, "-delete");
    Files.delete(backup.resolve("data/PG_VERSION"));
    Files.delete(backup.resolve(child.launch().log().getFileName()));
    Chores.shell("cp", "-a", backup + "/.", node.dir());
  }

  /** Its log stays. */
  private void wipe() throws IOException, InterruptedException {
    Chores.shell("find", node.dir(), "-mindepth", 1, "!", "-path", child.launch().log(), "-delete");
  }

  private boolean isFirst() {
    return name.equals(Layout.DATABASES.get(0));
  }

  private PostgresNode primary() throws InterruptedException {
    Chores.insist("find the primary", () -> shard.primary(node.credentials()).isPresent());
    Copy primary = shard.primary(node.credentials()).orElseThrow();
    return shard.server(primary.name(), node.dir(), node.credentials());
  }
}
