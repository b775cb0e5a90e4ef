package dev.pmesh.weaver.heap;

import com.google.common.io.Resources;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.util.HashMap;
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

  static final String SHADOW = HOOKS + "Shadow";

  /** They name no other class of ours. Each comes after its superclass. */
  private static final List<String> COPIED =
      List.of(
          "Shadow",
          "Permit",
          "Stop",
          "Pending",
          "Route",
          "RawObjects",
          "Headers",
          "FastPaths",
          "PlainObjects",
          "Routes",
          "SlowPaths",
          "Hooks",
          "Walker",
          "PairWalker",
          "Walk");

  /** They name the copies, and so no other class may name them. */
  private static final List<String> LINKED = List.of("ThreadPermit", "Dispatch");

  private Linkage() {}

  /** The package {@code java.lang} must be open to this one. */
  static Memory link() {
    try {
      MethodHandles.Lookup own = MethodHandles.lookup();
      for (String part : COPIED) {
        MethodHandles.privateLookupIn(Object.class, own).defineClass(renamed(part));
      }
      Class<?> last = Object.class;
      for (String part : LINKED) {
        last = own.defineClass(renamed(part));
      }
      return (Memory) last.getDeclaredConstructor().newInstance();
    } catch (ReflectiveOperationException | IOException e) {
      throw new LinkageError("cannot link the heap's barriers", e);
    }
  }

  // The constructor that replaces this one is missing from the ASM of many applications.
  @SuppressWarnings("deprecation")
  private static byte[] renamed(String name) throws IOException {
    Map<String, String> names = new HashMap<>();
    COPIED.forEach(part -> names.put(HERE + part, HOOKS + part));
    LINKED.forEach(part -> names.put(HERE + part, HERE + "Linked" + part));
    names.put(HERE + "Hooks", HOOKS);
    names.put(HERE + "RawMemory", "jdk/internal/misc/Unsafe");
    names.put(HERE + "OutOfLine", "jdk/internal/vm/annotation/DontInline");
    names.put(HERE + "Inline", "jdk/internal/vm/annotation/ForceInline");
    ClassWriter copy = new ClassWriter(0);
    new ClassReader(Resources.toByteArray(Resources.getResource(Linkage.class, name + ".class")))
        .accept(new ClassRemapper(copy, new SimpleRemapper(names)), 0);
    return copy.toByteArray();
  }
}
