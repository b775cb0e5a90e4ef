package dev.pmesh.promisecheck.run;

import dev.pmesh.local.Child;
import dev.pmesh.local.Jvm;
import dev.pmesh.local.Launch;
import dev.pmesh.promisecheck.history.Event;
import dev.pmesh.promisecheck.history.Event.Kind;
import dev.pmesh.protocol.tls.Role;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Moves a run from one build to another. The run itself is on the earlier build's jars, so the
 * later build's operator works in processes of its own.
 */
record Upgrade(Machine machine) {
  /** A service as the earlier build had it. */
  Launch before(Launch service) {
    return new Launch(
        service.name(), on(machine.options.upgradeFrom, service.command()), service.dir());
  }

  /** A process's command on the later build. */
  List<String> after(String name, List<String> command) {
    List<String> next = on(machine.options.upgradeTo, command);
    if (Layout.CLIENTS.contains(name)) {
      try (DirectoryStream<Path> agent =
          Files.newDirectoryStream(jars(machine.options.upgradeTo), "pmesh-agent-*.jar")) {
        next.add(1, "-javaagent:" + agent.iterator().next());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return next;
  }

  /** Migrates the stores before the first process moves, and closes them after the last. */
  void conduct(long start, long loadEnds, Runnable closed)
      throws IOException, InterruptedException {
    long faults = machine.options.seconds * Event.SECOND;
    Chores.sleepUntil(start + faults / 5);
    Chores.shell(operator(UpgradeOperator.Step.MIGRATE, loadEnds).command().toArray());
    try (Child onCall = Child.start(operator(UpgradeOperator.Step.SETTLE_DOUBTS, loadEnds))) {
      Chores.sleepUntil(start + faults * 17 / 20);
      Chores.shell(operator(UpgradeOperator.Step.CLOSE, loadEnds).command().toArray());
      machine.recorder.note(Kind.UPGRADED, "stores", start, "");
      closed.run();
      Chores.sleepUntil(loadEnds);
    }
  }

  private Launch operator(UpgradeOperator.Step step, long until) {
    Path logs = machine.options.logs().resolve("operator");
    List<String> arguments =
        List.of(
            step.name(),
            machine.operator.dir().toString(),
            machine.folder.credentials(Role.ADMIN).dir().toString(),
            String.join(",", machine.layout.topology.controlAddresses()),
            machine.layout.topology.queue(0).bootstrap(),
            String.join(",", machine.databases()),
            Long.toString(until));
    Launch launch = Jvm.launch("operator", logs, 256, UpgradeOperator.class.getName(), arguments);
    return new Launch(launch.name(), on(machine.options.upgradeTo, launch.command()), logs);
  }

  private static List<String> on(@Nullable Path build, List<String> command) {
    List<String> moved = new ArrayList<>(command);
    moved.set(moved.indexOf("-cp") + 1, jars(build) + "/*");
    return moved;
  }

  private static Path jars(@Nullable Path build) {
    return Objects.requireNonNull(build).toAbsolutePath();
  }
}
