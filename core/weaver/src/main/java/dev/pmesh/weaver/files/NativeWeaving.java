package dev.pmesh.weaver.files;

import static net.bytebuddy.matcher.ElementMatchers.named;

import com.google.auto.service.AutoService;
import dev.pmesh.enforcer.exits.Exits;
import dev.pmesh.weaver.authors.Callers;
import dev.pmesh.weaver.authors.Treatment;
import dev.pmesh.weaver.runtime.Members;
import dev.pmesh.weaver.runtime.Weaver;
import dev.pmesh.weaver.runtime.Weaving;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import net.bytebuddy.asm.Advice;
import org.jspecify.annotations.Nullable;

/** Checks the ways into native code that pass no native method of a woven class. */
@AutoService(Weaving.class)
public final class NativeWeaving implements Weaving {
  @Override
  public void declare(Weaver weaver) {
    weaver.advise("com.sun.jna.Function", named("invoke"), Jna.class);
    weaver.adviseIfPresent(
        "jdk.internal.foreign.abi.AbstractLinker", named("downcallHandle"), Downcall.class);
  }

  /** The sink has the name under which the library was loaded. */
  static final class Jna {
    private static final Members NAME = new Members("getName");
    private static final Map<String, NativeExit> BY_LIBRARY = new ConcurrentHashMap<>();

    @Advice.OnMethodEnter(inline = false)
    static void enter(@Advice.FieldValue("library") @Nullable Object library) {
      String name = library == null ? "(pointer)" : String.valueOf(NAME.of(library));
      if (Exits.uncheckedWriter() == null || !NativeLibraries.isLoading()) {
        // JNA takes the C library from the process itself.
        BY_LIBRARY.computeIfAbsent(name.replace("<process>", "c"), NativeExit::new).call();
      }
    }
  }

  /** The sink has the package of the class that has made the handle. */
  static final class Downcall {
    @Advice.OnMethodExit(inline = false)
    @Advice.AssignReturned.ToReturned
    static MethodHandle exit(@Advice.Return MethodHandle plain)
        throws ReflectiveOperationException {
      String maker =
          Callers.walk(
              frames ->
                  frames
                      .filter(frame -> !Callers.isReflection(frame))
                      .map(StackWalker.StackFrame::getClassName)
                      .dropWhile(
                          name ->
                              name.startsWith("jdk.internal.foreign.")
                                  || name.equals(Downcall.class.getName()))
                      .findFirst()
                      .orElseThrow());
      if (Treatment.of(maker) != Treatment.WOVEN) {
        return plain;
      }
      return MethodHandles.foldArguments(
          plain,
          MethodHandles.lookup()
              .bind(NativeExit.ofClass(maker), "call", MethodType.methodType(void.class)));
    }
  }
}
