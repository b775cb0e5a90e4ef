package dev.pmesh.promisecheck.run;

import com.google.common.net.HostAndPort;
import dev.pmesh.jdbc.Enrolment;
import dev.pmesh.jdbc.Postgres;
import dev.pmesh.jdbc.Roles;
import dev.pmesh.local.postgres.PostgresNode;
import dev.pmesh.policy.Policy;
import dev.pmesh.promisecheck.client.Shelf;
import dev.pmesh.promisecheck.history.Event;
import dev.pmesh.promisecheck.history.Event.Kind;
import dev.pmesh.promisecheck.history.Rules;
import dev.pmesh.promisecheck.run.Timeline.Step;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;

/** One of a primary and its synchronous standby. Both act on a step, each by its present role. */
final class Database extends Victim {
  private final PostgresNode node;
  private final String peer;
  private final Path backup;

  private Database(Machine machine, String name, PostgresNode node) {
    super(name, node.address(), node.start(), null, machine);
    this.node = node;
    peer = machine.layout.address(peerOf(name));
    backup = machine.options.disks().resolve(name + ".backup");
  }

  static Database start(Machine machine, String name) throws InterruptedException {
    HostAndPort address = HostAndPort.fromString(machine.layout.address(name));
    PostgresNode node =
        PostgresNode.of(
                name,
                machine.options.disks().resolve(name),
                address.getHost(),
                address.getPort(),
                machine.folder.credentials(new Identity(Role.STORE, name), address.getHost()))
            .standbyNames(List.of(peerOf(name)));
    if (name.equals(Layout.DATABASES.get(0))) {
      node.createIfAbsent();
    } else if (!node.hasData()) {
      follow(node, machine.layout.address(peerOf(name)));
    }
    return new Database(machine, name, node);
  }

  private static String peerOf(String name) {
    return Layout.DATABASES.get(1 - Layout.DATABASES.indexOf(name));
  }

  /** Makes the tables, and lets the policy's services in. */
  static boolean prepare(Connection operator) throws SQLException {
    try (Statement statement = operator.createStatement()) {
      statement.execute("CREATE TABLE IF NOT EXISTS notes (id bigint PRIMARY KEY, body text)");
      for (Shelf shelf : Shelf.values()) {
        statement.execute(
            "CREATE TABLE IF NOT EXISTS "
                + shelf
                + " (id bigint PRIMARY KEY, slot int, truth int)");
      }
    }
    Enrolment.enrol(operator, "check");
    Roles.follow(operator, Policy.EMPTY.next(new Rules(0).yaml()));
    return true;
  }

  @Override
  void suffer(Step step) throws IOException, InterruptedException {
    long began = Event.now();
    switch (step.action()) {
      case FAILOVER -> {
        if (isPrimary()) {
          giveWay();
          recorder.note(Kind.FAULT, name, began, step.action().name());
        } else if (Chores.within(3, "see the primary go", () -> !Chores.listening(peer))) {
          node.promote();
        }
      }
      case BACKUP, DUMP -> {
        Chores.shell("rm", "-rf", backup);
        if (isPrimary() && step.action() == Action.BACKUP) {
          node.backup(backup);
        } else if (isPrimary()) {
          node.dump(backup);
        }
      }
      case TWO_PRIMARIES -> {
        if (isPrimary()) {
          child.pause();
          Chores.sleepUntil(began + 2 * Event.SECOND);
          child.resume();
          Chores.sleepUntil(began + step.lasts());
          giveWay();
          recorder.note(Kind.FAULT, name, began, step.action().name());
        } else {
          Chores.sleepUntil(began + Event.SECOND);
          node.promote();
        }
      }
      case SNAPSHOT -> {
        if (isPrimary()) {
          child.pause();
          replace(backup, files());
          child.resume();
        }
      }
      case RESTORE, RESTORE_DUMP, ROLL_BACK -> {
        if (isPrimary()) {
          restore(step.action());
          recorder.note(Kind.FAULT, name, began, step.action().name());
        } else {
          child.kill();
          Thread.sleep(2000);
          rebuild();
          recorder.note(Kind.BACK, name, began, "");
        }
      }
      default -> super.suffer(step);
    }
  }

  private void giveWay() throws IOException, InterruptedException {
    child.kill();
    if (Chores.within(12, "reach a new primary", this::peerIsPrimary)) {
      rebuild();
    } else {
      restart();
    }
  }

  private Path files() {
    return machine.options.disks().resolve(name).resolve("data");
  }

  private void restore(Action how) throws IOException, InterruptedException {
    if (how == Action.ROLL_BACK) {
      child.kill();
      // What stays makes it look like the same folder.
      Chores.shell(
          "find", files(), "-mindepth", 1, "!", "-path", files().resolve("PG_VERSION"), "-delete");
      Files.delete(backup.resolve("PG_VERSION"));
      Chores.shell("cp", "-a", backup + "/.", files());
      child = node.start();
      return;
    }
    wipe();
    if (how == Action.RESTORE_DUMP) {
      node.create();
      child = node.start();
      try (Connection operator = node.admin();
          Statement statement = operator.createStatement()) {
        statement.execute("CREATE ROLE pmesh_guard");
        node.restoreDump(backup);
        prepare(operator);
      } catch (SQLException e) {
        throw new IOException(e);
      }
    } else {
      node.restore(backup);
      child = node.start();
    }
  }

  private void rebuild() throws IOException, InterruptedException {
    wipe();
    follow(node, peer);
    child = node.start();
  }

  private void wipe() throws IOException, InterruptedException {
    child.kill();
    Chores.shell("rm", "-rf", machine.options.disks().resolve(name));
  }

  private static void follow(PostgresNode node, String primary) throws InterruptedException {
    Chores.insist(
        "copy the primary",
        () -> {
          node.cloneFrom(primary);
          return true;
        });
  }

  private boolean peerIsPrimary() throws SQLException {
    try (Connection connection =
        Postgres.dataSource(List.of(peer), machine.operator).getConnection()) {
      return isPrimary(connection);
    }
  }

  private boolean isPrimary() throws IOException {
    node.awaitReady(child);
    try (Connection connection = node.admin()) {
      return isPrimary(connection);
    } catch (SQLException e) {
      throw new IOException(e);
    }
  }

  private static boolean isPrimary(Connection connection) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet row = statement.executeQuery("SELECT pg_is_in_recovery()")) {
      return row.next() && !row.getBoolean(1);
    }
  }
}
