package dev.pmesh.weaver.heap;

import dev.pmesh.enforcer.exits.Exits;
import dev.pmesh.weaver.authors.Family;
import dev.pmesh.weaver.authors.Treatment;
import java.io.Flushable;
import java.lang.reflect.Proxy;
import java.util.Queue;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.tree.MethodInsnNode;

/**
 * A call of a server's, a client's or the JDK's plumbing. Such an object keeps the data that a
 * storing call gives it, and is then one place, unless it is known to keep none.
 */
final class Keeping {
  private static final Pattern OF_JDK = Pattern.compile("(javax?|jdk|sun|com.sun)[./].*");
  private static final Pattern SETS = Pattern.compile("set[A-Z].*");
  private static final Pattern GETS = Pattern.compile("get[A-Z].*|toString");
  private static final Pattern FILLS =
      Pattern.compile("(write|append|print|set|add)(ln|f|[A-Z].*)?");
  private static final Pattern COUNTS = Pattern.compile("availablePermits|drainPermits|toString");
  private static final Pattern TAKES_DATA =
      Pattern.compile(
          ".*(\\[|Ljava/(lang/(String|Object|CharSequence)|util/(Map|List|Set|Collection)"
              + "|nio/ByteBuffer);).*\\).*");

  private Keeping() {}

  private static boolean mayKeep(String type) {
    return Treatment.of(type) == Treatment.PLUMBING
        && !Family.KEEP_NOTHING.has(type.replace('/', '.'));
  }

  /** Whether a library's object of this type may have a stamp. */
  static boolean mayBeStamped(String type) {
    return mayKeep(type) && !OF_JDK.matcher(type).matches();
  }

  /** Whether a call that names this type may store or read. */
  static boolean mayConcern(MethodInsnNode call) {
    return mayBeStamped(call.owner)
        || (mayKeep(call.owner)
            && (SETS.matcher(call.name).matches() || GETS.matcher(call.name).matches()));
  }

  /** Null if the call neither stores nor reads. */
  static @Nullable Effect effectOf(Call call, Class<?> type, Backing backing) {
    if (Role.COUNTER.covers(type)) {
      return call.descriptor().startsWith("(I")
          ? stamping(call, backing)
          : call.isNamed(COUNTS) ? backing.reading : null;
    }
    if (Thread.class.isAssignableFrom(type)) {
      return ofThread(call, backing);
    }
    if (!mayKeep(type.getName())
        || Family.KEEP_NOTHING.has(call.owner().replace('/', '.'))
        || Proxy.isProxyClass(type)
        || Queue.class.isAssignableFrom(type)) {
      return null;
    }
    boolean ofJdk = OF_JDK.matcher(type.getName()).matches();
    if (!ofJdk && Flushable.class.isAssignableFrom(type) && !Role.BUFFER.covers(type)) {
      return call.isNamed(FILLS) ? relaying(call) : backing.reading;
    }
    // What can be closed is a connection or a stream, and passes on all but its settings.
    Pattern stores = ofJdk || AutoCloseable.class.isAssignableFrom(type) ? SETS : Effects.STORES;
    if (Role.BUFFER.covers(type)
        ? call.isNamed(FILLS)
        : call.isNamed(stores) && TAKES_DATA.matcher(call.descriptor()).matches()) {
      return stamping(call, backing);
    }
    return !ofJdk || call.isNamed(GETS) ? backing.reading : null;
  }

  private static Effect relaying(Call call) {
    return (stream, first, last) -> {
      Backing.writeThrough(stream, call);
      return null;
    };
  }

  private static Effect stamping(Call call, Backing backing) {
    return (receiver, first, last) -> {
      Stamps.write(backing.innermost(receiver), call);
      return call.isUsed() ? backing.reading : null;
    };
  }

  /**
   * A pool names its threads in whichever request makes it grow. Where exits are guarded, code that
   * holds data cannot rename one that runs.
   */
  private static @Nullable Effect ofThread(Call call, Backing backing) {
    if (call.name().equals("setName")) {
      return (thread, first, last) -> {
        if (((Thread) thread).isAlive() && Exits.holder() == null) {
          Stamps.write(thread, call);
        }
        return null;
      };
    }
    return call.name().equals("getName") ? backing.reading : null;
  }
}
