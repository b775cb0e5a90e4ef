package dev.pmesh.weaver.runtime;

import com.google.common.base.Splitter;
import dev.pmesh.agent.Agent;
import dev.pmesh.enforcer.Custody;
import dev.pmesh.weaver.authors.Callers;
import dev.pmesh.weaver.marks.Mark;
import java.io.IOException;
import java.lang.instrument.Instrumentation;
import java.lang.instrument.UnmodifiableClassException;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.ServiceLoader;
import java.util.Set;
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
    Jdk.requireKnown(Runtime.version());
    List<Weaving> parts =
        ServiceLoader.load(Weaving.class, Weaving.class.getClassLoader()).stream()
            .map(ServiceLoader.Provider::get)
            .toList();
    Weaver weaver = new Weaver();
    parts.forEach(part -> part.declare(weaver));
    Set<String> required = new HashSet<>();
    for (Weaver.Rule rule : weaver.rules()) {
      if (rule.required() && required.add(rule.className())) {
        Jdk.requireClass(rule.className());
      }
    }
    weaver.opened().forEach(name -> Linker.open(instrumentation, name));
    Transformer transformer = new Transformer(weaver, new Linker(instrumentation));
    rehearse();
    // The JVM shows a transformer no class that loads while it runs. So the JDK's classes, which
    // it may need itself, are loaded first.
    weaver.rules().forEach(rule -> loadIfOfJdk(rule.className()));
    instrumentation.addTransformer(transformer, true);
    try {
      retransform(instrumentation, transformer);
    } catch (ClassFormatError e) {
      throw new IllegalStateException(transformer.failure() == null ? e : transformer.failure());
    }
    parts.forEach(Weaving::woven);
    for (Weaving part : parts) {
      part.install(instrumentation);
    }
    CallSites.weave(instrumentation);
  }

  /**
   * Loads what most advice runs. Another agent's transformer calls advised methods, and a class
   * that their advice needs must not be the one that is then loading.
   */
  private static void rehearse() {
    Object holder = Splitter.on(' ');
    Class<?> unused = Call.GIVE.to(holder);
    Call.ended(new Throwable());
    Mark.of(holder).join(Custody.peek().label());
    Mark.give(holder);
    Mark.take(holder, "nothing");
    boolean unusedAnswer = Callers.isApplicationCalling(holder);
  }

  /** Looks again, for classes that other threads were loading when the transformer was added. */
  private static void retransform(Instrumentation instrumentation, Transformer transformer)
      throws UnmodifiableClassException {
    Set<Class<?>> done = new HashSet<>();
    while (true) {
      Class<?>[] loaded =
          Arrays.stream(instrumentation.getAllLoadedClasses())
              .filter(type -> transformer.covers(type) && done.add(type))
              .toArray(Class<?>[]::new);
      if (loaded.length == 0) {
        return;
      }
      instrumentation.retransformClasses(loaded);
    }
  }

  private static void loadIfOfJdk(String className) {
    // Null for a library's class, and for one that this version of the JDK lacks.
    Class<?> unused = Class.forName(Object.class.getModule(), className);
  }
}
