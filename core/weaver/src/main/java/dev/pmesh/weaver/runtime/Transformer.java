package dev.pmesh.weaver.runtime;

import dev.pmesh.weaver.runtime.Weaver.Rule;
import java.lang.instrument.ClassFileTransformer;
import java.security.ProtectionDomain;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import net.bytebuddy.ByteBuddy;
import net.bytebuddy.description.type.TypeDescription;
import net.bytebuddy.dynamic.ClassFileLocator;
import net.bytebuddy.dynamic.DynamicType;
import net.bytebuddy.dynamic.scaffold.MethodGraph;
import net.bytebuddy.dynamic.scaffold.TypeValidation;
import net.bytebuddy.implementation.Implementation;
import net.bytebuddy.jar.asm.ClassReader;
import net.bytebuddy.pool.TypePool;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gives classes their advice. Any other class costs a look at its name and its supertypes'. */
final class Transformer implements ClassFileTransformer {
  private static final Logger log = LoggerFactory.getLogger(Transformer.class);

  /** The JVM ignores what a transformer throws, but cannot load this. */
  private static final byte[] NO_CLASS = {0};

  private final ByteBuddy byteBuddy =
      new ByteBuddy()
          .with(MethodGraph.Compiler.ForDeclaredMethods.INSTANCE)
          .with(TypeValidation.DISABLED)
          .with(Implementation.Context.Disabled.Factory.INSTANCE);
  private final Map<String, List<Rule>> bySimpleName = new HashMap<>();
  private final Map<Kind, List<Rule>> byKind;
  private final Linker linker;
  private volatile @Nullable Throwable failure;

  Transformer(Weaver weaver, Linker linker) {
    this.linker = linker;
    this.byKind = weaver.kinds();
    for (Rule rule : weaver.rules()) {
      bySimpleName
          .computeIfAbsent(simpleName(rule.className(), '.'), name -> new ArrayList<>())
          .add(rule);
    }
  }

  private static String simpleName(String name, char separator) {
    return name.substring(name.lastIndexOf(separator) + 1);
  }

  private List<Rule> rules(String name) {
    List<Rule> rules = new ArrayList<>(bySimpleName.getOrDefault(simpleName(name, '.'), List.of()));
    rules.removeIf(rule -> !rule.appliesTo(name));
    return rules;
  }

  boolean covers(Class<?> type) {
    if (!rules(type.getName()).isEmpty()) {
      return true;
    }
    if (isOfJdk(type.getClassLoader()) || type.isHidden() || type.isArray()) {
      return false;
    }
    List<String> family = Kind.family(type);
    return byKind.keySet().stream()
        .anyMatch(kind -> kind.includes(type.getName(), family) && kind.hasAdvisedMethod(type));
  }

  static boolean isOfJdk(@Nullable ClassLoader loader) {
    return loader == null || loader == ClassLoader.getPlatformClassLoader();
  }

  private void addRulesOfKinds(String name, byte[] bytes, List<Rule> rules) {
    ClassReader file = Kind.read(bytes);
    List<String> family = Kind.family(file);
    for (Map.Entry<Kind, List<Rule>> kind : byKind.entrySet()) {
      if (kind.getKey().includes(name, family) && kind.getKey().hasAdvisedMethod(file)) {
        rules.addAll(kind.getValue());
      }
    }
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

    if (internalName == null
        || (isOfJdk(loader) && !bySimpleName.containsKey(simpleName(internalName, '/')))) {
      return null;
    }
    String name = internalName.replace('/', '.');
    List<Rule> rules = rules(name);
    try {
      if (!isOfJdk(loader)) {
        addRulesOfKinds(name, bytes, rules);
      }
      return rules.isEmpty() ? null : weave(name, rules, loader, bytes);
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

  private byte[] weave(String name, List<Rule> rules, @Nullable ClassLoader loader, byte[] bytes) {
    ClassFileLocator files =
        new ClassFileLocator.Compound(
            ClassFileLocator.Simple.of(name, bytes), ClassFileLocator.ForClassLoader.of(loader));
    TypePool pool = TolerantTypes.of(files);
    TypeDescription type = pool.describe(name).resolve();
    DynamicType.Builder<?> builder = byteBuddy.decorate(type, files);
    if (OldClassFiles.include(bytes)) {
      return weave(
          name, rules, loader, builder.visit(new OldClassFiles(bytes)).make(pool).getBytes());
    }
    for (Rule rule : rules) {
      if (rule.required() && type.getDeclaredMethods().filter(rule.methods()).isEmpty()) {
        throw new IllegalStateException(name + " has no method that matches " + rule.methods());
      }
      builder = builder.visit(linker.visitor(rule));
    }
    return builder.make(pool).getBytes();
  }
}
