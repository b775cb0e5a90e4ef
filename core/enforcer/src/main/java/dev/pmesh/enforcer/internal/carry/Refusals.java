package dev.pmesh.enforcer.internal.carry;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;

/** Tells of each refusal in this process, whether or not its caller does. */
public final class Refusals {
  private static final List<Consumer<String>> LISTENERS = new CopyOnWriteArrayList<>();

  private Refusals() {}

  /** The listener runs inside the guards, so it must not block or log. Gives what removes it. */
  public static Runnable listen(Consumer<String> listener) {
    LISTENERS.add(listener);
    return () -> LISTENERS.remove(listener);
  }

  public static void tell(String message) {
    for (Consumer<String> listener : LISTENERS) {
      listener.accept(message);
    }
  }
}
