package dev.pmesh.weaver.files;

import com.google.common.collect.MapMaker;
import java.io.FileDescriptor;
import java.lang.StackWalker.Option;
import java.util.Collections;
import java.util.Set;

/**
 * Tells the files that hold the program from those that are only named as if they did. It loads no
 * class, as it runs inside a class loader's reads.
 */
final class CodeFiles {
  private static final StackWalker STACK = StackWalker.getInstance(Option.RETAIN_CLASS_REFERENCE);

  /** A loader shares its open jars with all who read resources from them. */
  private static final Set<FileDescriptor> KNOWN =
      Collections.newSetFromMap(new MapMaker().weakKeys().makeMap());

  private CodeFiles() {}

  /** Runs what the others run. Call it before any advice does. */
  static void prepare() {
    boolean unused = isBeingLoaded(".jar") || !KNOWN.add(new FileDescriptor());
  }

  static boolean isNamedAsOne(String path) {
    return path.endsWith(".jar") || path.endsWith(".class") || path.endsWith(".war");
  }

  /** Whether a class loader is at work on this thread, and the file may be what it looks for. */
  static boolean isBeingLoaded(String path) {
    return isNamedAsOne(path)
        && STACK.walk(
            frames ->
                frames.anyMatch(
                    frame -> ClassLoader.class.isAssignableFrom(frame.getDeclaringClass())));
  }

  /** Whether a file with such a name is a loader's, or is in no place that gives it a label. */
  static boolean isOneOrUnplaced(FileDescriptor open, String path) {
    if (KNOWN.contains(open)) {
      return true;
    }
    if (isBeingLoaded(path)) {
      KNOWN.add(open);
      return true;
    }
    return Places.labelOf(path) == null;
  }
}
