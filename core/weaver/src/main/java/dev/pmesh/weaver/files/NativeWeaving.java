package dev.pmesh.weaver.files;

import static net.bytebuddy.matcher.ElementMatchers.named;

import com.google.auto.service.AutoService;
import dev.pmesh.enforcer.exits.Exits;
import dev.pmesh.weaver.runtime.Members;
import dev.pmesh.weaver.runtime.Weaver;
import dev.pmesh.weaver.runtime.Weaving;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import net.bytebuddy.asm.Advice;
import org.jspecify.annotations.Nullable;

/** Checks JNA's way into native code, which passes no native method of a woven class. */
@AutoService(Weaving.class)
public final class NativeWeaving implements Weaving {
  @Override
  public void declare(Weaver weaver) {
    weaver.advise("com.sun.jna.Function", named("invoke"), Jna.class);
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
}
