package dev.pmesh.weaver.runtime;

import java.io.IOException;
import java.lang.instrument.Instrumentation;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Keeps the code that weaves from HotSpot's optimising compiler. It spends seconds on those huge
 * methods, and finishes when the weaving is over. See journal/agent-start.md.
 */
public final class QuickCompiler {
  /** By the start of their names. No request runs them, once its classes are loaded. */
  private static final List<String> WEAVERS =
      List.of(
          "net/bytebuddy/",
          "org/objectweb/asm/",
          "jdk/internal/org/objectweb/asm/",
          "dev/pmesh/weaver/heap/Arguments",
          "dev/pmesh/weaver/heap/ArrayCasts",
          "dev/pmesh/weaver/heap/Body",
          "dev/pmesh/weaver/heap/Callees",
          "dev/pmesh/weaver/heap/CallWeaver",
          "dev/pmesh/weaver/heap/ClassWeaver",
          "dev/pmesh/weaver/heap/Code",
          "dev/pmesh/weaver/heap/FieldWeaver",
          "dev/pmesh/weaver/heap/Invariants",
          "dev/pmesh/weaver/heap/LambdaWeaver",
          "dev/pmesh/weaver/heap/Loop",
          "dev/pmesh/weaver/heap/Origins",
          "dev/pmesh/weaver/heap/Outline",
          "dev/pmesh/weaver/heap/Role",
          "dev/pmesh/weaver/heap/VariableWeaver",
          "dev/pmesh/weaver/runtime/CalledMethods",
          "dev/pmesh/weaver/runtime/CallSites",
          "dev/pmesh/weaver/runtime/LoadedConstants",
          "dev/pmesh/weaver/runtime/Transformer");

  private static final String DIRECTIVE =
      "[{match: [\"" + String.join("*.*\", \"", WEAVERS) + "*.*\"], c2: {Exclude: true}}]";

  private QuickCompiler() {}

  public static void useForWeaving(Instrumentation instrumentation) {
    try {
      Path file = Files.createTempFile("pmesh-compiler", ".json");
      try {
        Files.writeString(file, DIRECTIVE);
        DiagnosticCommands.run(instrumentation, "Compiler.directives_add \"" + file + "\"");
      } finally {
        Files.delete(file);
      }
    } catch (IOException | RuntimeException e) {
      // There is no folder to write in. The start only takes more CPU.
    }
  }
}
