package dev.pmesh.stores;

import java.io.File;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Command lines for JVMs that run on this one's class path. */
public final class Jvm {
  /** A system property for measurements of brokers, which children inherit. */
  public static final String BROKER_PACE = "pmesh.brokerPace";

  /** Below this many cores, dozens of optimizing compilers would starve the nodes they serve. */
  private static final int CORES_FOR_FULL_JIT = 5;

  private static final List<String> INHERITED = List.of("logback.configurationFile", BROKER_PACE);

  private Jvm() {}

  public static Launch launch(
      String name, Path dir, int heapMb, String mainClass, List<String> args) {
    return launch(name, dir, heapMb, List.of(), mainClass, args);
  }

  /** As above, with further JVM options. They come last, so they override the defaults. */
  public static Launch launch(
      String name,
      Path dir,
      int heapMb,
      List<String> options,
      String mainClass,
      List<String> args) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add("-Xmx" + heapMb + "m");
    command.add("-XX:+ExitOnOutOfMemoryError");
    command.add("-XX:-UsePerfData");
    int cores = Runtime.getRuntime().availableProcessors();
    // Many nodes share a machine, and each sizes its thread pools by the cores that it sees.
    command.add("-XX:ActiveProcessorCount=" + Math.min(cores, 4));
    if (options.stream().noneMatch(option -> option.matches("-XX:\\+Use\\w+GC"))) {
      command.add("-XX:+UseSerialGC");
    }
    if (cores < CORES_FOR_FULL_JIT) {
      command.add("-XX:TieredStopAtLevel=1");
    }
    for (String property : INHERITED) {
      String value = System.getProperty(property);
      if (value != null) {
        command.add("-D" + property + "=" + value);
      }
    }
    Optional<SharedClasses> shared = SharedClasses.of(mainClass);
    shared.ifPresent(classes -> command.addAll(classes.options()));
    command.addAll(options);
    String archived = shared.map(classes -> classes.classPath() + File.pathSeparator).orElse("");
    command.addAll(List.of("-cp", archived + absoluteClassPath(), mainClass));
    command.addAll(args);
    return new Launch(name, command, dir);
  }

  private static String absoluteClassPath() {
    return Pattern.compile(File.pathSeparator)
        .splitAsStream(System.getProperty("java.class.path"))
        .map(entry -> Path.of(entry).toAbsolutePath().toString())
        .collect(Collectors.joining(File.pathSeparator));
  }
}
