package dev.pmesh.weaver.runtime;

import java.io.IOException;
import java.lang.instrument.Instrumentation;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Keeps ASM and Byte Buddy from HotSpot's optimising compiler. It spends seconds on their huge
 * methods, and finishes when the weaving is over. See journal/agent-start.md.
 */
public final class QuickCompiler {
  private static final String DIRECTIVE =
      "[{match: [\"net/bytebuddy/*.*\", \"org/objectweb/asm/*.*\"], c2: {Exclude: true}}]";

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
