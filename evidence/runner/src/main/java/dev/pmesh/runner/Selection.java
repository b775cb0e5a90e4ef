package dev.pmesh.runner;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** The parts and the single classes that were asked for. */
final class Selection {
  private final Tree tree;
  private final Set<String> parts = new TreeSet<>();

  /** Each with the name of one method, or an empty one for all. */
  private final Map<TestClass, String> classes = new LinkedHashMap<>();

  Selection(Tree tree) {
    this.tree = tree;
  }

  void addParts(Collection<String> more) throws IOException {
    parts.addAll(more);
    for (String part : more) {
      tree.testClasses(part).forEach(type -> classes.put(type, ""));
    }
  }

  /** Takes a part's folder or the last name in it, a class, or a class, "#" and a method. */
  void add(String name) throws IOException {
    String folder = "/" + Path.of(name).normalize();
    List<String> named =
        tree.parts().keySet().stream().filter(part -> ("/" + part).endsWith(folder)).toList();
    addParts(named);
    boolean found = !named.isEmpty();
    String[] halves = name.split("#", 2);
    for (String part : tree.parts().keySet()) {
      for (TestClass type : tree.testClasses(part)) {
        if (("." + type.name()).endsWith("." + halves[0])) {
          classes.merge(type, halves.length > 1 ? halves[1] : "", Selection::either);
          found = true;
        }
      }
    }
    if (!found) {
      throw new IllegalArgumentException(
          name + " is no test class, and none of " + String.join(", ", tree.parts().keySet()));
    }
  }

  private static String either(String method, String other) {
    return method.isEmpty() || other.isEmpty() ? "" : "(" + method + "|" + other + ")";
  }

  /** The modules that must be built. */
  Set<String> modules() {
    Set<String> modules = new TreeSet<>();
    classes.keySet().forEach(type -> modules.add(type.module()));
    for (String part : parts) {
      modules.addAll(
          Tree.isModule(part) ? List.of(part) : tree.parts().getOrDefault(part, List.of()));
    }
    if (needsCommand()) {
      modules.add(Tree.STAND_IN);
    }
    if (needsTrino()) {
      modules.add(Tree.TRINO_SERVER);
    }
    return modules;
  }

  /** Whether a job uses {@code ./pmesh} or the published libraries. */
  boolean needsCommand() {
    return Stream.of(Tree.STARTER, Tree.SIDECARS, Tree.WORKLOADS).anyMatch(parts::contains)
        || needsTrino();
  }

  boolean needsTrino() {
    return classes.keySet().stream().anyMatch(type -> type.module().equals(Tree.TRINO));
  }

  List<Job> jobs(boolean lint) throws IOException {
    List<Job> jobs = new ArrayList<>();
    if (lint && !parts.isEmpty()) {
      jobs.add(
          script(
              "lint",
              ".ci/lint",
              String.join(",", parts.stream().filter(Tree::isModule).toList())));
    }
    for (String part : List.of(Tree.MODELS, Tree.STARTER, Tree.SIDECARS)) {
      if (parts.contains(part)) {
        jobs.add(script(part, part + "/check"));
      }
    }
    if (parts.contains(Tree.WORKLOADS)) {
      try (Stream<Path> files = Files.list(tree.root().resolve(Tree.WORKLOADS))) {
        files
            .map(file -> file.getFileName().toString())
            .filter(file -> file.endsWith(".json"))
            .forEach(file -> jobs.add(script("workloads " + file, "workloads/check", file)));
      }
    }
    for (Map.Entry<TestClass, String> entry : classes.entrySet()) {
      jobs.addAll(entry.getKey().jobs(entry.getValue()));
    }
    return jobs;
  }

  private Job script(String name, String... command) {
    return new Job(name, tree.root(), List.of(command));
  }
}
