package dev.pmesh.enforcer.weave;

import static java.util.Objects.requireNonNull;

import java.lang.instrument.ClassFileTransformer;
import java.security.ProtectionDomain;
import java.util.IdentityHashMap;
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
  private final Map<String, List<Weaver.Rule>> rules;
  private final IdentityHashMap<Weaver.Rule, AsmVisitorWrapper> visitors = new IdentityHashMap<>();
  private volatile @Nullable Throwable failure;

  Transformer(Map<String, List<Weaver.Rule>> rules, Linker linker) {
    this.rules = rules;
    for (List<Weaver.Rule> ofClass : rules.values()) {
      ofClass.forEach(rule -> visitors.put(rule, linker.visitor(rule)));
    }
  }

  static long lastLoad() {
    return lastLoad;
  }

  boolean covers(Class<?> type) {
    return rules.containsKey(type.getName().replace('.', '/'));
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
    List<Weaver.Rule> ofClass = rules.get(internalName);
    if (internalName == null || ofClass == null) {
      return null;
    }
    String name = internalName.replace('/', '.');
    try {
      return weave(name, ofClass, loader, bytes);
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

  private byte[] weave(
      String name, List<Weaver.Rule> ofClass, @Nullable ClassLoader loader, byte[] bytes) {
    ClassFileLocator files =
        new ClassFileLocator.Compound(
            ClassFileLocator.Simple.of(name, bytes), ClassFileLocator.ForClassLoader.of(loader));
    TypePool pool = TypePool.Default.WithLazyResolution.of(files);
    TypeDescription type = pool.describe(name).resolve();
    DynamicType.Builder<?> builder = byteBuddy.decorate(type, files);
    for (Weaver.Rule rule : ofClass) {
      if (rule.required() && type.getDeclaredMethods().filter(rule.methods()).isEmpty()) {
        throw new IllegalStateException(name + " has no method that matches " + rule.methods());
      }
      builder = builder.visit(requireNonNull(visitors.get(rule)));
    }
    return builder.make(pool).getBytes();
  }
}
