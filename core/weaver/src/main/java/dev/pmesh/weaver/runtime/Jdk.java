package dev.pmesh.weaver.runtime;

import java.io.IOException;
import java.io.InputStream;
import java.util.Map;

/** Refuses a JDK in which data could pass where no advice is. */
final class Jdk {
  /** A later one may have holders, threads and exits that nobody has looked at. */
  private static final int NEWEST = 25;

  /** By the start of their names, the advised classes that came after JDK 17. */
  private static final Map<String, Integer> SINCE =
      Map.of(
          "java.lang.VirtualThread", 19,
          "java.util.concurrent.ThreadPerTaskExecutor", 19,
          "java.util.concurrent.StructuredTaskScope", 21,
          "java.util.concurrent.DelayScheduler", 25,
          "jdk.internal.lang.stable.", 25);

  private Jdk() {}

  static void requireKnown(Runtime.Version version) {
    if (version.feature() > NEWEST) {
      throw new IllegalStateException(
          "JDK " + version + " is newer than " + NEWEST + ", the last that the agent knows");
    }
  }

  /** Throws if the class belongs in one of this JDK's packages, and is not there. */
  static void requireClass(String name) throws IOException {
    String home = name.substring(0, name.lastIndexOf('.'));
    for (Module module : ModuleLayer.boot().modules()) {
      if (module.getPackages().contains(home)
          && Transformer.isOfJdk(module.getClassLoader())
          && !cameLater(name)) {
        try (InputStream file = module.getResourceAsStream(name.replace('.', '/') + ".class")) {
          if (file == null) {
            throw new IllegalStateException("JDK " + Runtime.version() + " has no class " + name);
          }
        }
      }
    }
  }

  private static boolean cameLater(String name) {
    return SINCE.entrySet().stream()
        .anyMatch(
            since ->
                name.startsWith(since.getKey()) && Runtime.version().feature() < since.getValue());
  }
}
