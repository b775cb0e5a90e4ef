package dev.pmesh.weaver.libraries;

import com.google.common.collect.EvictingQueue;
import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Zone;
import java.lang.reflect.Method;
import java.util.Queue;
import net.bytebuddy.asm.Advice;
import org.jspecify.annotations.Nullable;

/**
 * The texts for which this thread has lately asked a pool that caches statements. A zone that has
 * made a text itself learns nothing from whoever prepared the same one first.
 */
public final class AskedStatements {
  /** To forget one only brings the preparer's label back. */
  private static final int KEPT = 16;

  private static final ThreadLocal<@Nullable Queue<Asked>> RECENT = new ThreadLocal<>();

  private record Asked(Zone zone, String text) {}

  private AskedStatements() {}

  /** Whether this thread's zone has asked for the text. */
  public static boolean include(String text) {
    Queue<Asked> recent = RECENT.get();
    Zone zone = recent == null ? null : Custody.peekZone();
    return recent != null && zone != null && recent.contains(new Asked(zone, text));
  }

  static final class Prepare {
    /** The method is a connection's own, or a proxy's handler. */
    @Advice.OnMethodEnter(inline = false)
    static void enter(@Advice.AllArguments Object[] given) {
      Object[] arguments =
          given.length == 3
                  && given[1] instanceof Method called
                  && called.getName().startsWith("prepare")
                  && given[2] instanceof Object[] handled
              ? handled
              : given;
      if (arguments.length > 0 && arguments[0] instanceof String text) {
        note(text);
      }
    }

    private static void note(String text) {
      Zone zone = Custody.peekZone();
      if (zone != null && !include(text)) {
        Queue<Asked> recent = RECENT.get();
        if (recent == null) {
          recent = EvictingQueue.create(KEPT);
          RECENT.set(recent);
        }
        recent.add(new Asked(zone, text));
      }
    }
  }
}
