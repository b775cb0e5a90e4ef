package dev.pmesh.runner;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/** The checkout's parts, by folder, and which of them each one is built on. */
record Tree(Path root, Map<String, List<String>> parts) {
  static final String MODELS = "evidence/spec";
  static final String STARTER = "examples/starter";
  static final String SIDECARS = "examples/sidecar";
  static final String WORKLOADS = "workloads";
  static final String STAND_IN = "evidence/tidewell";
  static final String COMMAND = "tools/cli";
  static final String TRINO = "trino/plugin";
  static final String TRINO_SERVER = "trino/server";

  static Tree read(Path root) throws IOException {
    Xml parent = Xml.read(root.resolve("pom.xml"));
    List<String> modules = new ArrayList<>(parent.texts("/project/modules/module"));
    if (System.getenv("JDK_25_HOME") != null) {
      modules.addAll(parent.texts("/project/profiles/profile[id='trino']/modules/module"));
    }
    Map<String, String> folders = new HashMap<>();
    Map<String, List<String>> parts = new TreeMap<>();
    for (String module : modules) {
      Xml pom = Xml.read(root.resolve(module).resolve("pom.xml"));
      folders.put(pom.texts("/project/artifactId").get(0), module);
      parts.put(module, pom.texts("/project/dependencies/dependency/artifactId"));
    }
    parts.replaceAll(
        (module, needs) -> needs.stream().filter(folders::containsKey).map(folders::get).toList());
    // Its tests start the server by the command.
    parts.computeIfPresent(
        TRINO,
        (module, needs) ->
            Stream.concat(needs.stream(), Stream.of(COMMAND, TRINO_SERVER)).toList());
    parts.put(MODELS, List.of());
    parts.put(STARTER, List.of(COMMAND, "adapters/grpc", "packaging/bom"));
    parts.put(SIDECARS, List.of(COMMAND));
    parts.put(WORKLOADS, List.of(STAND_IN));
    return new Tree(root, parts);
  }

  static boolean isModule(String part) {
    return !Set.of(MODELS, STARTER, SIDECARS, WORKLOADS).contains(part);
  }

  /** The parts whose checks can notice a change to these files. */
  Set<String> reachedBy(Collection<String> files) {
    Set<String> reached = new TreeSet<>();
    files.forEach(file -> reached.addAll(readers(file)));
    int before;
    do {
      before = reached.size();
      parts.forEach(
          (part, needs) -> {
            if (!Collections.disjoint(needs, reached)) {
              reached.add(part);
            }
          });
    } while (reached.size() > before);
    return reached;
  }

  private Collection<String> readers(String file) {
    if (file.startsWith("journal/")) {
      return List.of();
    }
    if (file.startsWith("docs/") || file.matches("[^/]+\\.md")) {
      return List.of(COMMAND);
    }
    if (file.matches("packaging/(helm|image|systemd)/.*")) {
      return List.of("evidence/deployment");
    }
    if (file.startsWith(WORKLOADS + "/")) {
      return List.of(STAND_IN);
    }
    List<String> holders = parts.keySet().stream().filter(p -> file.startsWith(p + "/")).toList();
    return holders.isEmpty() ? parts.keySet() : holders;
  }

  List<TestClass> testClasses(String part) throws IOException {
    Path sources = root.resolve(part).resolve("src/test/java");
    if (!Files.isDirectory(sources)) {
      return List.of();
    }
    try (Stream<Path> files = Files.walk(sources)) {
      return files
          .map(file -> sources.relativize(file).toString())
          .filter(file -> file.endsWith("Test.java"))
          .map(file -> new TestClass(root, part, file.replace(".java", "").replace('/', '.')))
          .toList();
    }
  }
}
