package dev.pmesh.runner;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A class of tests. Each gets a JVM of its own, since the agent's state lasts as long as that. */
record TestClass(Path root, String module, String name) {
  /** The build writes each module's dependencies here. */
  static final String CLASS_PATH = "target/classpath";

  /** A job has a share of the machine, and its nodes size their pools and compilers by this. */
  private static final String SMALL_MACHINE =
      "-XX:ActiveProcessorCount=" + Math.min(4, Runtime.getRuntime().availableProcessors());

  /** The agent meets other classes in a newer JDK, and virtual threads need one. */
  private static final String ALSO_ON_JDK_25 =
      "core/(?!policy|protocol).*|agent.*|testkit|adapters/exits";

  /** Its runs, of all its tests if the method's name is empty. */
  List<Job> jobs(String method) throws IOException {
    String jdk =
        module.equals(Tree.TRINO) ? System.getenv("JDK_25_HOME") : System.getProperty("java.home");
    List<Job> jobs = new ArrayList<>(List.of(job("", List.of(), jdk, method)));
    String jdk25 = System.getenv("JDK_25_HOME");
    if (jdk25 != null && module.matches(ALSO_ON_JDK_25)) {
      jobs.add(job(" on JDK 25", List.of(), jdk25, method));
    }
    String postgres18 = System.getenv("POSTGRES_18_BIN");
    if (postgres18 != null && source().contains("@Tag(\"postgres18\")")) {
      jobs.add(
          job(
              " on PostgreSQL 18",
              List.of("env", "PMESH_POSTGRES_BIN=" + postgres18),
              jdk,
              method));
    }
    return jobs;
  }

  private String source() throws IOException {
    return Files.readString(
        root.resolve(module).resolve("src/test/java/" + name.replace('.', '/') + ".java"));
  }

  private Job job(String variant, List<String> prefix, String jdk, String method)
      throws IOException {
    Path folder = root.resolve(module);
    String title = module + " " + name.replaceFirst("dev\\.pmesh\\.", "") + variant;
    Path logging = folder.resolve("src/test/resources/logback-test.xml");
    List<String> command = new ArrayList<>(prefix);
    command.addAll(
        List.of(
            jdk + "/bin/java",
            "-ea",
            "-Xms128m",
            SMALL_MACHINE,
            // Optimizing costs a short run more than it gains. Second runs still cover such code.
            "-XX:TieredStopAtLevel=" + (variant.isEmpty() ? 1 : 4),
            "-Dlogback.configurationFile="
                + (Files.exists(logging) ? logging : root.resolve(".mvn/logback-test.xml")),
            "-Dpmesh.root=" + root,
            // A failed test's folder has its nodes' logs.
            "-Djunit.jupiter.tempdir.cleanup.mode.default=ON_SUCCESS",
            "-cp",
            "%1$s/target/test-classes:%1$s/target/classes:%2$s"
                .formatted(folder, Files.readString(folder.resolve(CLASS_PATH))),
            "org.junit.platform.console.ConsoleLauncher",
            "execute",
            "--disable-banner",
            "--disable-ansi-colors",
            "--details=summary",
            "--fail-if-no-tests",
            "--reports-dir=" + Job.results(root, title),
            "--select-class=" + name));
    if (!method.isEmpty()) {
      command.add("--include-methodname=.*#" + method);
    }
    return new Job(title, folder, command);
  }
}
