package dev.pmesh.weaver.heap;

import static net.bytebuddy.matcher.ElementMatchers.namedOneOf;

import dev.pmesh.weaver.runtime.Weaver;
import io.grpc.Context;
import java.lang.reflect.InaccessibleObjectException;
import java.lang.reflect.Method;
import net.bytebuddy.asm.Advice;

/** Any code can attach a gRPC context, and with it a zone. That withdraws the thread's permit. */
final class ContextChanges {
  /** Another, such as that of OpenTelemetry's agent, swaps contexts unseen. No permit is given. */
  private static final String USUAL_STORAGE = "io.grpc.ThreadLocalContextStorage";

  private static boolean allSeen;

  private ContextChanges() {}

  static void declare(Weaver weaver) {
    weaver.advise(Context.class.getName(), namedOneOf("attach", "detach"), ContextChanges.class);
  }

  /** Call it once the advice is in force. */
  static void start() {
    try {
      Method storage = Context.class.getDeclaredMethod("storage");
      storage.setAccessible(true);
      allSeen = storage.invoke(null).getClass().getName().equals(USUAL_STORAGE);
    } catch (ReflectiveOperationException | InaccessibleObjectException e) {
      allSeen = false;
    }
  }

  static boolean areAllSeen() {
    return allSeen;
  }

  @Advice.OnMethodExit(inline = false)
  static void exit() {
    Memory.LINKED.lapse();
  }
}
