package dev.pmesh.promisecheck.run;

import dev.pmesh.jdbc.Enrolment;
import dev.pmesh.jdbc.Postgres;
import dev.pmesh.jdbc.Roles;
import dev.pmesh.kafka.admin.Brokers;
import dev.pmesh.promisecheck.history.Event;
import dev.pmesh.promisecheck.history.Event.Kind;
import dev.pmesh.stores.Jvm;
import dev.pmesh.stores.Launch;
import java.io.File;
import java.io.IOException;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import javax.sql.DataSource;

/** Starts a run's processes on an earlier build, and plays the operator who moves them to this. */
final class Upgrade {
  // When each step begins, as a share of the time for which faults go on.
  static final double CONTROL_NODES = 0.12;
  static final double MIGRATE = 0.28;
  static final double BROKERS = 0.35;
  static final double MOVED = 0.78;
  static final double KEEPERS = 0.85;

  private final Machine machine;
  private final Map<String, Launch> later = new ConcurrentHashMap<>();

  Upgrade(Machine machine) {
    this.machine = machine;
  }

  /** How a JVM first starts: from the earlier build's jars, if there is one. */
  Launch first(String name, Launch launch) {
    if (!machine.options.upgrades()) {
      return launch;
    }
    later.put(name, launch);
    return on(earlierJars(), hasOldStores() ? underOldNames(launch) : launch);
  }

  private boolean hasOldStores() {
    String[] jars = Objects.requireNonNull(machine.options.upgradeFrom).toFile().list();
    return jars != null && Stream.of(jars).anyMatch(jar -> jar.startsWith("pmesh-local-"));
  }

  /** In that jar, brokers and keepers have their main classes in another package. */
  private static Launch underOldNames(Launch launch) {
    List<String> command =
        launch.command().stream()
            .map(word -> word.replaceFirst("^dev\\.pmesh\\.stores\\.", "dev.pmesh.local."))
            .toList();
    return new Launch(launch.name(), command, launch.dir());
  }

  /** How it starts once it has moved. */
  Launch later(String name) {
    return Objects.requireNonNull(later.get(name));
  }

  /** Has the earlier build make the topics and tables. */
  void prepareStores() throws IOException, InterruptedException {
    List<String> arguments =
        List.of(
            machine.operator.dir().toString(),
            machine.layout.topology.queue(0).bootstrap(),
            String.join(",", machine.databases()));
    Launch launch =
        Jvm.launch("stores", machine.options.logs(), 256, Stores.class.getName(), arguments);
    String check = Stores.class.getProtectionDomain().getCodeSource().getLocation().getPath();
    Chores.shell(on(check + File.pathSeparator + earlierJars(), launch).command().toArray());
  }

  /** As {@code pmesh kafka acls} and {@code pmesh sql enrol}, once the control nodes have moved. */
  void migrate(long start) throws InterruptedException {
    Chores.sleepUntil(time(MIGRATE, start));
    DataSource database = database();
    Chores.insist(
        "migrate the stores",
        () -> {
          try (Brokers brokers = machine.brokers();
              Connection connection = database.getConnection()) {
            Enrolment.enrol(connection, "check", database::getConnection);
            Roles.follow(connection, machine.control.policy());
            brokers.applyAcls(machine.control.policy());
            return true;
          }
        });
  }

  /** Returns once the services and brokers have moved. */
  void awaitMoves(long start) throws InterruptedException {
    Chores.sleepUntil(time(MOVED, start));
    machine.recorder.note(Kind.UPGRADED, "stores", start, "");
  }

  long time(double step, long start) {
    return start + (long) (step * machine.options.seconds * Event.SECOND);
  }

  private DataSource database() {
    return Postgres.dataSource(machine.databases(), machine.operator);
  }

  private String earlierJars() {
    return Objects.requireNonNull(machine.options.upgradeFrom).toAbsolutePath() + "/*";
  }

  /** The earlier build has no agent. */
  private static Launch on(String classPath, Launch launch) {
    List<String> command = new ArrayList<>(launch.command());
    command.set(command.indexOf("-cp") + 1, classPath);
    command.removeIf(word -> word.startsWith("-javaagent:"));
    return new Launch(launch.name(), command, launch.dir());
  }
}
