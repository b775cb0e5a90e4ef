package dev.pmesh.weaver.runtime;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import net.bytebuddy.asm.Advice;
import net.bytebuddy.description.method.MethodDescription;
import net.bytebuddy.matcher.ElementMatcher;
import org.jspecify.annotations.Nullable;

/**
 * Collects which methods get which advice.
 *
 * <p>Advice is a class with static methods marked {@code @Advice.OnMethodEnter(inline = false)} or
 * {@code @Advice.OnMethodExit(inline = false)}. They are called through {@code invokedynamic}, so
 * they are ordinary code of their own package and need not be public. Their parameters and results
 * must be of types that the instrumented class sees: the JDK's, or {@code Object}. They change an
 * argument, a field or a result through {@link Advice.AssignReturned}, and what they throw reaches
 * the instrumented method's caller.
 */
public final class Weaver {
  private final List<Rule> rules = new ArrayList<>();
  private final Map<Kind, List<Rule>> kinds = new LinkedHashMap<>();
  private final Set<String> opened = new HashSet<>();

  Weaver() {}

  /**
   * Advises methods that the named class declares, in every class loader, whether it is loaded
   * already, later or never. A class that has no such method is not let run unguarded: the enforcer
   * refuses to start, or the class to load.
   */
  public void advise(
      String className, ElementMatcher<? super MethodDescription> methods, Class<?> advice) {
    rules.add(new Rule(className, false, methods, advice, true, null));
  }

  /** Advises the methods, if any, that each class of a kind declares. */
  public void advise(
      Kind kind, ElementMatcher<? super MethodDescription> methods, Class<?> advice) {
    kinds
        .computeIfAbsent(kind, first -> new ArrayList<>())
        .add(new Rule("", false, methods, advice, false, null));
  }

  /** As {@link #advise}, for methods that only some versions of the class have. */
  public void adviseIfPresent(
      String className, ElementMatcher<? super MethodDescription> methods, Class<?> advice) {
    rules.add(new Rule(className, false, methods, advice, false, null));
  }

  /**
   * As {@link #adviseIfPresent}, for every class whose name ends with the given packages and class,
   * such as {@code netty.channel.Channel}. That finds the copies that libraries shade.
   */
  public void adviseRelocated(
      String nameEnding, ElementMatcher<? super MethodDescription> methods, Class<?> advice) {
    rules.add(new Rule(nameEnding, true, methods, advice, false, null));
  }

  /**
   * Within the matching methods, replaces each read of a field, or call without arguments, of the
   * given name. The handler's one static method {@code Object intercept(Object target, Object self,
   * MethodHandle original)} gives the value instead.
   */
  public void intercept(
      String className,
      ElementMatcher<? super MethodDescription> methods,
      String member,
      Class<?> handler) {
    rules.add(new Rule(className, false, methods, handler, true, member));
  }

  /** Lets advice reflect on the private members of a package of {@code java.base}. */
  public void open(String packageName) {
    opened.add(packageName);
  }

  Set<String> opened() {
    return opened;
  }

  Map<Kind, List<Rule>> kinds() {
    return kinds;
  }

  List<Rule> rules() {
    return rules;
  }

  record Rule(
      String className,
      boolean relocated,
      ElementMatcher<? super MethodDescription> methods,
      Class<?> advice,
      boolean required,
      @Nullable String intercepted) {

    boolean appliesTo(String name) {
      return name.equals(className) || (relocated && name.endsWith("." + className));
    }
  }
}
