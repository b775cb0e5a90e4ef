package dev.pmesh.enforcer.exits;

import dev.pmesh.weaver.authors.Author;
import dev.pmesh.weaver.logs.Withheld;
import java.io.IOException;
import java.io.InputStream;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import net.bytebuddy.jar.asm.ClassReader;
import org.jspecify.annotations.Nullable;

/** Tells a log message that a programmer typed from one that came out of data. */
public final class Literals {
  private static final int CONSTANT_STRING_TAG = 8;
  private static final List<String> LOGGING =
      List.of(
          "ch.qos.logback.",
          "dev.pmesh.exits.GuardedAppender",
          "java.",
          "jdk.",
          "sun.",
          "org.apache.commons.logging.",
          "org.apache.juli.",
          "org.apache.logging.",
          "org.slf4j.");
  private static final List<String> OWN =
      List.of("dev.pmesh.enforcer.exits.", "dev.pmesh.weaver.logs.");
  private static final StackWalker STACK =
      StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);
  private static final ClassValue<Set<String>> OF_CLASS =
      new ClassValue<>() {
        @Override
        protected Set<String> computeValue(Class<?> type) {
          return read(type);
        }
      };

  private Literals() {}

  /** The message if it is a literal of the class that called a logger, or else a stand-in. */
  public static String orWithheld(@Nullable String message) {
    return orWithheld(message, Literals::isOutsideLogging);
  }

  private static boolean isOutsideLogging(Class<?> type) {
    return !isOwn(type) && !Author.isIn(type, LOGGING);
  }

  private static boolean isOwn(Class<?> type) {
    return Author.isIn(type, OWN) && Author.of(type) == Author.PLUMBING;
  }

  /** The code that called a logger. */
  public static Optional<StackWalker.StackFrame> caller() {
    return STACK.walk(
        frames -> frames.filter(f -> isOutsideLogging(f.getDeclaringClass())).findFirst());
  }

  /** Whether the advised method of a logging library was called by such a library. */
  public static boolean isReadByALogger() {
    return STACK.walk(
        frames ->
            frames
                .dropWhile(frame -> isOwn(frame.getDeclaringClass()))
                .skip(1)
                .limit(1)
                .anyMatch(
                    frame ->
                        !frame.getClassName().startsWith("java.")
                            && !isOutsideLogging(frame.getDeclaringClass())));
  }

  /** Whether a logger's name is that of a class, or a literal of the class that called it. */
  public static boolean isFixedName(String logger) {
    Class<?> caller = caller().map(StackWalker.StackFrame::getDeclaringClass).orElse(null);
    return caller != null
        && (caller.getResource("/" + logger.replace('.', '/') + ".class") != null
            || OF_CLASS.get(caller).contains(logger));
  }

  /** As above, where the caller is the nearest class on this thread's stack with such a name. */
  static String orWithheld(@Nullable String message, Predicate<Class<?>> isCaller) {
    // Interned is not enough: so are an enum's names, and the keys that a JSON parser has read.
    return message != null
            && isInterned(message)
            && STACK
                .walk(
                    frames -> frames.filter(f -> isCaller.test(f.getDeclaringClass())).findFirst())
                .filter(caller -> OF_CLASS.get(caller.getDeclaringClass()).contains(message))
                .isPresent()
        ? message
        : Withheld.MESSAGE;
  }

  /** Whether each is a literal of some class on this thread's stack. */
  public static boolean areOfCallers(List<String> words) {
    List<Class<?>> callers =
        STACK.walk(frames -> frames.<Class<?>>map(f -> f.getDeclaringClass()).distinct().toList());
    return words.stream()
        .allMatch(
            word ->
                isInterned(word) && callers.stream().anyMatch(c -> OF_CLASS.get(c).contains(word)));
  }

  /** A copy is interned, as interning the message itself would make it look like a literal. */
  @SuppressWarnings("ReferenceEquality")
  private static boolean isInterned(String message) {
    return new String(message).intern() == message;
  }

  private static Set<String> read(Class<?> type) {
    try (InputStream file =
        type.getResourceAsStream("/" + type.getName().replace('.', '/') + ".class")) {
      ClassReader reader = new ClassReader(file);
      char[] buffer = new char[reader.getMaxStringLength()];
      Set<String> literals = new HashSet<>();
      for (int item = 1; item < reader.getItemCount(); item++) {
        int offset = reader.getItem(item);
        if (offset > 0 && reader.readByte(offset - 1) == CONSTANT_STRING_TAG) {
          literals.add(reader.readUTF8(offset, buffer));
        }
      }
      return literals;
    } catch (IOException | IllegalArgumentException unreadable) {
      return Set.of(); // A generated class, or one that is too new: its messages are withheld.
    }
  }
}
