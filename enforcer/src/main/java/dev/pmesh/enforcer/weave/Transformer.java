package dev.pmesh.enforcer.weave;

import java.lang.instrument.ClassFileTransformer;
import java.security.ProtectionDomain;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import net.bytebuddy.ByteBuddy;
import net.bytebuddy.asm.AsmVisitorWrapper;
import net.bytebuddy.description.type.TypeDescription;
import net.bytebuddy.dynamic.ClassFileLocator;
import net.bytebuddy.dynamic.DynamicType;
import net.bytebuddy.dynamic.scaffold.MethodGraph;
import net.bytebuddy.dynamic.scaffold.TypeValidation;
import net.bytebuddy.implementation.Implementation;
import net.bytebuddy.pool.TypePool;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gives the named classes their advice. Any other class costs one look-up of its name. */
final class Transformer implements ClassFileTransformer {
  private static final Logger log = LoggerFactory.getLogger(Transformer.class);

  /** The JVM ignores what a transformer throws, but cannot load this. */
  private static final byte[] NO_CLASS = {0};

  private static volatile long lastLoad = System.nanoTime();

  private final ByteBuddy byteBuddy =
      new ByteBuddy()
          .with(MethodGraph.Compiler.ForDeclaredMethods.INSTANCE)
          .with(TypeValidation.DISABLED)
          .with(Implementation.Context.Disabled.Factory.INSTANCE);
  private final Map<String, List<Step>> bySimpleName = new HashMap<>();
  private volatile @Nullable Throwable failure;

  private record Step(Weaver.Rule rule, AsmVisitorWrapper visitor) {}

  Transformer(List<Weaver.Rule> rules, Linker linker) {
    for (Weaver.Rule rule : rules) {
      bySimpleName
          .computeIfAbsent(simpleName(rule.className(), '.'), name -> new ArrayList<>())
          .add(new Step(rule, linker.visitor(rule)));
    }
  }

  private static String simpleName(String name, char separator) {
    return name.substring(name.lastIndexOf(separator) + 1);
  }

  private List<Step> steps(String name) {
    List<Step> steps = new ArrayList<>(bySimpleName.getOrDefault(simpleName(name, '.'), List.of()));
    steps.removeIf(step -> !step.rule.appliesTo(name));
    return steps;
  }

  static long lastLoad() {
    return lastLoad;
  }

  boolean covers(Class<?> type) {
    return !steps(type.getName()).isEmpty();
  }

  /** Why a class could not have its advice, if one could not. */
  @Nullable Throwable failure() {
    return failure;
  }

  @Override
  public byte @Nullable [] transform(
      @Nullable ClassLoader loader,
      @Nullable String internalName,
      @Nullable Class<?> loaded,
      @Nullable ProtectionDomain domain,
      byte[] bytes) {
    lastLoad = System.nanoTime();
    if (internalName == null || !bySimpleName.containsKey(simpleName(internalName, '/'))) {
      return null;
    }
    String name = internalName.replace('/', '.');
    List<Step> steps = steps(name);
    try {
      return steps.isEmpty() ? null : weave(name, steps, loader, bytes);
    } catch (RuntimeException | LinkageError e) {
      failure = e;
      log.error(
          "The agent cannot guard this version of {}, so the class will not load. Use a version"
              + " that docs/agent.md lists.",
          name,
          e);
      return NO_CLASS;
    }
  }

  private byte[] weave(String name, List<Step> steps, @Nullable ClassLoader loader, byte[] bytes) {
    ClassFileLocator files =
        new ClassFileLocator.Compound(
            ClassFileLocator.Simple.of(name, bytes), ClassFileLocator.ForClassLoader.of(loader));
    TypePool pool = TypePool.Default.WithLazyResolution.of(files);
    TypeDescription type = pool.describe(name).resolve();
    DynamicType.Builder<?> builder = byteBuddy.decorate(type, files);
    if (OldClassFiles.include(bytes)) {
      return weave(
          name, steps, loader, builder.visit(new OldClassFiles(bytes)).make(pool).getBytes());
    }
    for (Step step : steps) {
      Weaver.Rule rule = step.rule;
      if (rule.required() && type.getDeclaredMethods().filter(rule.methods()).isEmpty()) {
        throw new IllegalStateException(name + " has no method that matches " + rule.methods());
      }
      builder = builder.visit(step.visitor);
    }
    return builder.make(pool).getBytes();
  }
}
