package dev.pmesh.weaver.runtime;

import java.io.IOException;
import java.lang.instrument.Instrumentation;
import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;

/**
 * Keeps ASM and Byte Buddy from HotSpot's optimising compiler. It spends seconds on their huge
 * methods, and finishes when the weaving is over. See journal/agent-start.md.
 */
public final class QuickCompiler {
  private static final String DIRECTIVE =
      "[{match: [\"net/bytebuddy/*.*\", \"org/objectweb/asm/*.*\"], c2: {Exclude: true}}]";
  private static final String PACKAGE = "com.sun.management.internal";

  private QuickCompiler() {}

  /** The public way to a diagnostic command would start JMX, and with it the JDK's logging. */
  public static void useForWeaving(Instrumentation instrumentation) {
    try {
      // It loads the native code.
      Module module = Class.forName(PACKAGE + ".PlatformMBeanProviderImpl").getModule();
      var opened = Map.of(PACKAGE, Set.of(QuickCompiler.class.getModule()));
      instrumentation.redefineModule(module, Set.of(), Map.of(), opened, Set.of(), Map.of());
      Class<?> commands = Class.forName(PACKAGE + ".DiagnosticCommandImpl");
      Method instance = commands.getDeclaredMethod("getDiagnosticCommandMBean");
      Method execute = commands.getDeclaredMethod("executeDiagnosticCommand", String.class);
      instance.setAccessible(true);
      execute.setAccessible(true);
      Path file = Files.createTempFile("pmesh-compiler", ".json");
      try {
        Files.writeString(file, DIRECTIVE);
        execute.invoke(instance.invoke(null), "Compiler.directives_add \"" + file + "\"");
      } finally {
        Files.delete(file);
      }
    } catch (ReflectiveOperationException | IOException | RuntimeException | LinkageError e) {
      // Another kind of JVM, or no folder to write in. The start only takes more CPU.
    }
  }
}
