package dev.pmesh.weaver.files;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.MapMaker;
import java.io.File;
import java.io.FileDescriptor;
import java.lang.StackWalker.Option;
import java.util.Collections;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Tells the files that hold the program from those that are only named as if they did. It loads no
 * class, as it runs inside a class loader's reads.
 */
final class CodeFiles {
  private static final StackWalker STACK = StackWalker.getInstance(Option.RETAIN_CLASS_REFERENCE);

  /** A loader shares its open jars with all who read resources from them. */
  private static final Set<FileDescriptor> KNOWN =
      Collections.newSetFromMap(new MapMaker().weakKeys().makeMap());

  /** The real names of those that were open as an enforcer started, whose loading nobody saw. */
  private static final Set<String> EARLY = ConcurrentHashMap.newKeySet();

  private CodeFiles() {}

  /** A loader keeps its jars open, also those that only a manifest names. */
  static void noteTheOpenOnes() {
    for (File descriptor :
        requireNonNullElse(new File(Contents.DESCRIPTORS).listFiles(), new File[0])) {
      String name = Contents.key(descriptor.getPath());
      if (isNamedAsOne(name)) {
        EARLY.add(name);
      }
    }
  }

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
    return Places.labelOf(path) == null || EARLY.contains(Contents.key(path));
  }
}
