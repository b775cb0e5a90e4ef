package dev.pmesh.enforcer.exits;

import java.io.IOException;
import java.io.InputStream;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import net.bytebuddy.jar.asm.ClassReader;

/** Tells text that a programmer typed from one that came out of data. */
public final class Literals {
  private static final int CONSTANT_STRING_TAG = 8;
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

  /** Whether each is a literal of some class on this thread's stack. */
  public static boolean areOfCallers(List<String> words) {
    List<Class<?>> callers = callers();
    return words.stream()
        .allMatch(
            word ->
                isInterned(word) && callers.stream().anyMatch(c -> OF_CLASS.get(c).contains(word)));
  }

  /** The literals of the classes on this thread's stack that have some text in them. */
  public static List<String> ofCallersWith(String part) {
    return callers().stream()
        .flatMap(caller -> OF_CLASS.get(caller).stream())
        .filter(literal -> literal.contains(part))
        .toList();
  }

  private static List<Class<?>> callers() {
    return STACK.walk(
        frames -> frames.<Class<?>>map(f -> f.getDeclaringClass()).distinct().toList());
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
