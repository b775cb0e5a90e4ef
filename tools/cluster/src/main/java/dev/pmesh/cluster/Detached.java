package dev.pmesh.cluster;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.Splitter;
import dev.pmesh.stores.Child;
import dev.pmesh.stores.Ports;
import dev.pmesh.stores.ProcessTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A node that runs on after the command that started it.
 *
 * @param startedMillis tells it from a later process with the same id
 * @param startedTicks does so exactly within one boot, or is 0 if it is not known
 */
public record Detached(String name, long pid, long startedMillis, long startedTicks) {
  /** The kernel derives a start time from the boot time, which shifts as the clock is adjusted. */
  private static final long START_TOLERANCE_MILLIS = 5000;

  private static final int START_FIELD = 19;
  private static final String FILE = "processes.json";

  static void record(ClusterFolder folder, Map<Place, Child> children) {
    JsonFiles.write(
        file(folder),
        children.entrySet().stream()
            .map(node -> of(node.getKey().name(), node.getValue().handle()))
            .toList());
  }

  /** Notes one more node, beside those that run. */
  static void add(ClusterFolder folder, Child child) {
    JsonFiles.write(
        file(folder),
        Stream.concat(
                running(folder).stream(), Stream.of(of(child.launch().name(), child.handle())))
            .toList());
  }

  /** The folder's nodes that still run. */
  public static List<Detached> running(ClusterFolder folder) {
    if (!Files.exists(file(folder))) {
      return List.of();
    }
    return Stream.of(JsonFiles.read(file(folder), Detached[].class))
        .filter(node -> node.process().isPresent() && !node.belongsBeside(folder))
        .toList();
  }

  /** A copy of a folder lists the processes of its original, which they work in. */
  private boolean belongsBeside(ClusterFolder folder) {
    try {
      Path above = Path.of("/proc/" + pid + "/cwd").toRealPath();
      while (above != null && !Files.exists(above.resolve(FILE))) {
        above = above.getParent();
      }
      return above != null && !Files.isSameFile(above, folder.dir());
    } catch (IOException goneOrNotLinux) {
      return false;
    }
  }

  /** Whether the folder's cluster is all on this machine, was started, and has stopped since. */
  public static boolean down(ClusterFolder folder) {
    return Files.exists(file(folder))
        && folder.topology().shape().hosts().size() == 1
        && folder.topology().nodes().stream()
            .noneMatch(node -> Ports.listening(node.host(), node.ports().get(0)));
  }

  /**
   * Whether the folder's cluster was started and is not down. Its nodes may have been restarted.
   */
  public static boolean up(ClusterFolder folder) {
    return Files.exists(file(folder)) && !down(folder);
  }

  /** Stops Trino's nodes, and says which those were. */
  public static List<Detached> stopTrino(ClusterFolder folder) {
    List<Detached> nodes =
        running(folder).stream().filter(node -> node.name.startsWith(TrinoNodes.PREFIX)).toList();
    stopAll(nodes);
    return nodes;
  }

  /**
   * Stops the folder's nodes, and says which those were. Trino goes first, to hand its lease back.
   */
  public static List<Detached> stop(ClusterFolder folder) {
    List<Detached> nodes = running(folder);
    var unused = stopTrino(folder);
    stopAll(nodes);
    List<Detached> orphans = orphans(folder);
    stopAll(orphans);
    return Stream.concat(nodes.stream(), orphans.stream()).toList();
  }

  private static void stopAll(List<Detached> nodes) {
    ProcessTrees.stopAll(nodes.stream().flatMap(node -> node.process().stream()).toList());
  }

  /** The folder's servers that have outlived their keepers. */
  private static List<Detached> orphans(ClusterFolder folder) {
    if (!Files.exists(file(folder))) {
      return List.of();
    }
    List<Detached> orphans = new ArrayList<>();
    for (Place place : folder.topology().nodes()) {
      if (place.kind() == Place.Kind.DATABASE) {
        List<ProcessHandle> all = ProcessTrees.postgresIn(folder.nodeDir(place).resolve("data"));
        all.stream()
            .filter(process -> process.parent().filter(all::contains).isEmpty())
            .filter(server -> server.parent().filter(Detached::isJvm).isEmpty())
            .forEach(server -> orphans.add(of(place.name(), server)));
      }
    }
    return orphans;
  }

  /** Then it has a keeper or a command that {@code pmesh up} did not start. */
  private static boolean isJvm(ProcessHandle process) {
    return process.info().command().orElse("").endsWith("/java");
  }

  private Optional<ProcessHandle> process() {
    return ProcessHandle.of(pid)
        .filter(found -> Math.abs(started(found) - startedMillis) < START_TOLERANCE_MILLIS)
        .filter(found -> startedTicks == 0 || startedTicks == ticks(found))
        .filter(ProcessTrees::running);
  }

  private static Detached of(String name, ProcessHandle process) {
    return new Detached(name, process.pid(), started(process), ticks(process));
  }

  private static long started(ProcessHandle process) {
    return process.info().startInstant().orElse(Instant.EPOCH).toEpochMilli();
  }

  private static long ticks(ProcessHandle process) {
    try {
      String stat = Files.readString(Path.of("/proc/" + process.pid() + "/stat"), ISO_8859_1);
      String afterName = stat.substring(stat.lastIndexOf(')') + 2);
      return Long.parseLong(Splitter.on(' ').splitToList(afterName).get(START_FIELD));
    } catch (IOException goneOrNotLinux) {
      return 0;
    }
  }

  private static Path file(ClusterFolder folder) {
    return folder.dir().resolve(FILE);
  }
}
