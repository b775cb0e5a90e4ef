package dev.pmesh.weaver.runtime;

import java.lang.instrument.Instrumentation;
import java.lang.reflect.Method;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Runs what {@code jcmd} runs. The public way would start JMX, and with it the JDK's logging. */
public final class DiagnosticCommands {
  private static final String PACKAGE = "com.sun.management.internal";

  private DiagnosticCommands() {}

  /** Gives what the command prints, or nothing on a JVM that lacks it. */
  public static Optional<String> run(Instrumentation instrumentation, String command) {
    try {
      // It loads the native code.
      Module module = Class.forName(PACKAGE + ".PlatformMBeanProviderImpl").getModule();
      var opened = Map.of(PACKAGE, Set.of(DiagnosticCommands.class.getModule()));
      instrumentation.redefineModule(module, Set.of(), Map.of(), opened, Set.of(), Map.of());
      Class<?> commands = Class.forName(PACKAGE + ".DiagnosticCommandImpl");
      Method instance = commands.getDeclaredMethod("getDiagnosticCommandMBean");
      Method execute = commands.getDeclaredMethod("executeDiagnosticCommand", String.class);
      instance.setAccessible(true);
      execute.setAccessible(true);
      return Optional.of((String) execute.invoke(instance.invoke(null), command));
    } catch (ReflectiveOperationException | RuntimeException | LinkageError anotherKindOfJvm) {
      return Optional.empty();
    }
  }
}
