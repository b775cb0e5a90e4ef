package dev.pmesh.weaver.heap;

import com.google.common.io.Resources;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.util.List;
import java.util.Map;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.commons.ClassRemapper;
import org.objectweb.asm.commons.SimpleRemapper;

/** Defines the copy of {@link Hooks} in {@code java.lang}, and a {@link Dispatch} under it. */
final class Linkage {
  private static final String HERE = "dev/pmesh/weaver/heap/";

  /** Of the copy, and of each shadow. Each set of the mesh's jars in a JVM has its own. */
  static final String NAME =
      "PurposeMeshHeap" + Integer.toHexString(System.identityHashCode(Linkage.class));

  static final String HOOKS = "java/lang/" + NAME;

  private Linkage() {}

  /** The package {@code java.lang} must be open to this one. */
  static Memory link() {
    try {
      MethodHandles.Lookup own = MethodHandles.lookup();
      for (String part : List.of("RawObjects", "PlainObjects", "SlowPaths", "Hooks")) {
        MethodHandles.privateLookupIn(Object.class, own).defineClass(renamed(part));
      }
      return (Memory) own.defineClass(renamed("Dispatch")).getDeclaredConstructor().newInstance();
    } catch (ReflectiveOperationException | IOException e) {
      throw new LinkageError("cannot link the heap's barriers", e);
    }
  }

  // The constructor that replaces this one is missing from the ASM of many applications.
  @SuppressWarnings("deprecation")
  private static byte[] renamed(String name) throws IOException {
    Map<String, String> names =
        Map.of(
            HERE + "Hooks",
            HOOKS,
            HERE + "RawObjects",
            HOOKS + "Objects",
            HERE + "PlainObjects",
            HOOKS + "Plain",
            HERE + "SlowPaths",
            HOOKS + "Paths",
            HERE + "RawMemory",
            "jdk/internal/misc/Unsafe",
            HERE + "OutOfLine",
            "jdk/internal/vm/annotation/DontInline",
            HERE + "Dispatch",
            HERE + "LinkedDispatch");
    ClassWriter copy = new ClassWriter(0);
    new ClassReader(Resources.toByteArray(Resources.getResource(Linkage.class, name + ".class")))
        .accept(new ClassRemapper(copy, new SimpleRemapper(names)), 0);
    return copy.toByteArray();
  }
}
