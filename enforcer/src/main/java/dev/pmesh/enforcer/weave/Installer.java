package dev.pmesh.enforcer.weave;

import dev.pmesh.agent.Agent;
import java.io.IOException;
import java.lang.instrument.Instrumentation;
import java.lang.instrument.UnmodifiableClassException;
import java.util.Arrays;
import java.util.List;
import java.util.ServiceLoader;
import java.util.concurrent.atomic.AtomicReference;
import net.bytebuddy.agent.ByteBuddyAgent;

/** Puts every {@link Weaving} into force, once in a process. */
public final class Installer {
  private static boolean installed;
  private static final AtomicReference<Throwable> FAILURE = new AtomicReference<>();

  private Installer() {}

  /**
   * Returns once the agent is active.
   *
   * @throws IllegalStateException if it cannot be, saying what to change
   */
  public static synchronized void require() {
    if (!installed) {
      Instrumentation instrumentation = Agent.instrumentation().orElseGet(Installer::attach);
      installed = true;
      try {
        install(instrumentation);
      } catch (Exception | LinkageError e) {
        FAILURE.set(e);
      }
    }
    Throwable failure = FAILURE.get();
    if (failure != null) {
      throw new IllegalStateException(
          "the enforcer's agent cannot instrument this JVM: use a JDK, a Byte Buddy and libraries"
              + " of versions that docs/agent.md lists. The cause: "
              + failure,
          failure);
    }
  }

  public static long nanosSinceAClassLoaded() {
    return System.nanoTime() - Transformer.lastLoad();
  }

  private static Instrumentation attach() {
    try {
      return ByteBuddyAgent.install();
    } catch (IllegalStateException e) {
      throw new IllegalStateException(
          "an enforcer needs its Java agent, and this JVM does not let it attach: add"
              + " -javaagent:PATH/pmesh-agent-VERSION.jar to the java command",
          e);
    }
  }

  private static void install(Instrumentation instrumentation)
      throws ReflectiveOperationException, IOException, UnmodifiableClassException {
    List<Weaving> parts =
        ServiceLoader.load(Weaving.class, Weaving.class.getClassLoader()).stream()
            .map(ServiceLoader.Provider::get)
            .toList();
    Weaver weaver = new Weaver();
    parts.forEach(part -> part.declare(weaver));
    weaver.opened().forEach(name -> Linker.open(instrumentation, name));
    Transformer transformer = new Transformer(weaver.rules(), new Linker(instrumentation));
    // The JVM shows a transformer no class that loads while it runs. So the JDK's classes, which
    // it may need itself, are loaded first.
    weaver.rules().keySet().forEach(Installer::loadIfOfJdk);
    instrumentation.addTransformer(transformer, true);
    Class<?>[] loaded =
        Arrays.stream(instrumentation.getAllLoadedClasses())
            .filter(transformer::covers)
            .toArray(Class<?>[]::new);
    try {
      instrumentation.retransformClasses(loaded);
    } catch (ClassFormatError e) {
      throw new IllegalStateException(transformer.failure() == null ? e : transformer.failure());
    }
    parts.forEach(Weaving::woven);
  }

  private static void loadIfOfJdk(String internalName) {
    // Null for a library's class, and for one that this version of the JDK lacks.
    Class<?> unused = Class.forName(Object.class.getModule(), internalName.replace('/', '.'));
  }
}
