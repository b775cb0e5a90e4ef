package dev.pmesh.weaver.authors;

import dev.pmesh.weaver.runtime.Call;
import java.lang.StackWalker.Option;
import java.lang.StackWalker.StackFrame;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Who called an advised method. A {@link Call} says so itself. For any other it takes a look at the
 * stack, which costs microseconds, so ask only on rare paths.
 */
public final class Callers {
  /** A method reference has only a hidden frame to tell whose it is. */
  private static final StackWalker STACK =
      StackWalker.getInstance(Set.of(Option.RETAIN_CLASS_REFERENCE, Option.SHOW_HIDDEN_FRAMES));

  private Callers() {}

  /** Looks at the stack from the advised method down. */
  public static <T> T walk(Function<Stream<StackFrame>, T> look) {
    return STACK.walk(
        frames -> look.apply(frames.dropWhile(frame -> isAdvice(frame.getDeclaringClass()))));
  }

  /** Whether the application has a frame on this thread, and so may have variables there. */
  public static boolean includeTheApplication() {
    return includeTheApplicationBesides(Callers.class);
  }

  /** As {@link #includeTheApplication}, for an asker that would itself be taken for it. */
  public static boolean includeTheApplicationBesides(Class<?> asker) {
    return walk(
        frames ->
            frames
                .filter(frame -> frame.getDeclaringClass() != asker)
                .takeWhile(frame -> !Family.LAUNCHED.has(frame.getDeclaringClass()))
                .anyMatch(Callers::isOfTheApplicationItself));
  }

  /** Whether woven code is calling, through nothing but the JDK and frameworks. */
  public static boolean isForWovenCode() {
    return walk(
        frames ->
            frames
                .<Class<?>>map(StackFrame::getDeclaringClass)
                .takeWhile(type -> !Family.LAUNCHED.has(type))
                .dropWhile(
                    type ->
                        type.getClassLoader() == null
                            || Treatment.of(type.getName()) == Treatment.OPAQUE)
                .limit(1)
                .anyMatch(Author::isWoven));
  }

  /** Whether woven code called the classes whose names start so, and no framework did. */
  public static boolean isWovenCodeBehind(String prefix) {
    return walk(
        frames ->
            frames
                .dropWhile(frame -> isGoBetween(frame) || frame.getClassName().startsWith(prefix))
                .limit(1)
                .anyMatch(frame -> Author.isWoven(frame.getDeclaringClass())));
  }

  /** The first caller that is not another form of the advised method. */
  public static Optional<StackFrame> direct() {
    String advised = walk(frames -> frames.findFirst().orElseThrow().getMethodName());
    return walk(
        frames ->
            frames
                .dropWhile(frame -> frame.getMethodName().equals(advised) && isGoBetween(frame))
                .findFirst());
  }

  /** Whether the value is fetched or stored for the mesh's own use, or a guarded client's. */
  public static boolean isForPlumbing() {
    return plumbingBehind().isPresent();
  }

  /** The class that it is for, if {@link #isForPlumbing()}. */
  public static Optional<Class<?>> plumbingBehind() {
    return walk(frames -> frames.dropWhile(Callers::isGoBetween).findFirst())
        .filter(frame -> !isAdvice(frame.getDeclaringClass()) && author(frame) == Author.PLUMBING)
        .map(StackFrame::getDeclaringClass);
  }

  /** As {@link #isForPlumbing()}, for the outcome of a future. */
  public static boolean isForPlumbing(Object future) {
    Class<?> caller = announced(Call.TAKE, future);
    return caller == null
        ? isForPlumbing()
        : !isAdvice(caller) && Author.of(caller) == Author.PLUMBING;
  }

  /** As {@link #isApplicationCalling(Object)}, for a future. */
  public static boolean isApplicationCalling(Call call, Object future) {
    Class<?> caller = announced(call, future);
    return caller == null ? isApplicationCalling(future) : Author.of(caller) == Author.APPLICATION;
  }

  /** Whether the code that asks how a future ended has its own use for the answer. */
  public static boolean isAnOutsiderAsking(Object future) {
    Class<?> caller = Call.ASK.to(future);
    return caller == null
        ? direct().filter(Callers::isOutsider).isPresent()
        : !Family.GO_BETWEENS.has(caller) && Author.of(caller) != Author.PLUMBING;
  }

  /** Null if only the stack can tell whom the call is for. */
  private static @Nullable Class<?> announced(Call call, Object receiver) {
    Class<?> caller = call.to(receiver);
    return caller == null || Family.GO_BETWEENS.has(caller) ? null : caller;
  }

  /** Whether the application called the classes with such names, and no other library did. */
  public static boolean isApplicationBehind(Predicate<String> isCalled) {
    return isApplicationPast(frame -> isCalled.test(frame.getClassName()));
  }

  /** As {@link #isApplicationBehind}, where a library that runs one job for it is not enough. */
  public static boolean isApplicationItselfBehind(Predicate<String> isCalled) {
    return walk(
        frames ->
            frames
                .dropWhile(frame -> isGoBetween(frame) || isCalled.test(frame.getClassName()))
                .limit(1)
                .anyMatch(Callers::isOfTheApplicationItself));
  }

  public static boolean isOfTheApplicationItself(StackFrame frame) {
    return author(frame) == Author.APPLICATION && !Author.runsOneJob(frame.getDeclaringClass());
  }

  /** Whether the application called the object, maybe through the JDK, and no other library did. */
  public static boolean isApplicationCalling(Object called) {
    return isApplicationPast(frame -> frame.getDeclaringClass().isInstance(called));
  }

  private static boolean isApplicationPast(Predicate<StackFrame> isCalled) {
    return walk(
        frames ->
            frames
                .dropWhile(frame -> isGoBetween(frame) || isCalled.test(frame))
                .limit(1)
                .anyMatch(frame -> author(frame) == Author.APPLICATION));
  }

  public static boolean isReflection(StackFrame frame) {
    return Family.REFLECTION.has(frame.getDeclaringClass());
  }

  /**
   * Whether what is being made is a constant of a class, which is no data of the request that
   * happens to load it.
   */
  public static boolean isInitialisingAClass() {
    return Call.isAnyFromAnInitialiser()
        && walk(
            frames ->
                frames
                    .dropWhile(frame -> isGoBetween(frame) && !isInitialiser(frame))
                    .limit(1)
                    .anyMatch(Callers::isInitialiser));
  }

  public static boolean isInitialiser(StackFrame frame) {
    return frame.getMethodName().equals("<clinit>");
  }

  /** Whether the frame's code has its own use for what it gets from a future or a cache. */
  public static boolean isOutsider(StackFrame frame) {
    return !isGoBetween(frame) && author(frame) != Author.PLUMBING;
  }

  public static boolean isGoBetween(StackFrame frame) {
    return Family.GO_BETWEENS.has(frame.getDeclaringClass());
  }

  public static Author author(StackFrame frame) {
    return Author.of(frame.getDeclaringClass());
  }

  private static boolean isAdvice(Class<?> type) {
    return type.getPackageName().equals("java.lang.invoke")
        || (Family.ADVICE.has(type)
            && !Family.EXITS.has(type)
            && Author.of(type) == Author.PLUMBING);
  }
}
