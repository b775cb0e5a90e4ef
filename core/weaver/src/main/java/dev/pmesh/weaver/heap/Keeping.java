package dev.pmesh.weaver.heap;

import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.exits.Exits;
import dev.pmesh.weaver.authors.Family;
import dev.pmesh.weaver.authors.Treatment;
import dev.pmesh.weaver.runtime.Reflected;
import java.io.Flushable;
import java.lang.reflect.Proxy;
import java.util.Queue;
import java.util.concurrent.CountDownLatch;
import java.util.function.Consumer;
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
  private static final Pattern FILLS =
      Pattern.compile("(write|append|print|set|add)(ln|f|[A-Z].*)?");
  private static final Pattern COUNTS = Pattern.compile("availablePermits|drainPermits|toString");
  private static final Pattern COMES =
      Pattern.compile("countDown|arrive.*|(bulkR|r)egister|forceTermination");
  private static final Pattern TELLS_WHO_CAME =
      Pattern.compile("get.*|toString|isTerminated|arrive.*|(bulkR|r)egister|awaitAdvance.*");
  private static final Pattern TAKES_DATA =
      Pattern.compile(
          ".*(\\[|Ljava/(lang/(String|Object|CharSequence)|util/(Map|List|Set|Collection)"
              + "|nio/ByteBuffer);).*\\).*");

  /** How a holder of any type takes its value. */
  private static final Pattern TAKES_ANYTHING =
      Pattern.compile(".*(?<!\\[)Ljava/(lang/Object|util/function/Supplier);.*\\).*");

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
    if (call.owner.equals("java/lang/Thread")) {
      return call.name.endsWith("etName");
    }
    return mayBeStamped(call.owner)
        || (mayKeep(call.owner)
            && (!call.desc.endsWith("V")
                || TAKES_DATA.matcher(call.desc).matches()
                || TAKES_ANYTHING.matcher(call.desc).matches()));
  }

  /** Null if the call neither stores nor reads. */
  static @Nullable Effect effectOf(Call call, Class<?> type, Backing backing) {
    if (Role.COUNTER.covers(type)) {
      return call.descriptor().startsWith("(I)") && !call.givesAConstant
          ? stamping(call, null)
          : call.isNamed(COUNTS) ? backing.reading : null;
    }
    if (Role.TALLY.covers(type)) {
      Effect answer = call.isUsed() && call.isNamed(TELLS_WHO_CAME) ? backing.reading : null;
      return call.isNamed(COMES) ? coming(call, answer) : answer;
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
    if (Role.BUFFER.covers(type)) {
      // All code shares the empty one.
      return type.getSimpleName().equals("EmptyByteBuf")
          ? null
          : new OfABuffer(call, call.isNamed(FILLS));
    }
    if (!ofJdk && Flushable.class.isAssignableFrom(type)) {
      return call.isNamed(FILLS) ? writing(call) : backing.reading;
    }
    // What can be closed is a connection or a stream, and passes on all but its settings.
    boolean passesOn = AutoCloseable.class.isAssignableFrom(type);
    if (call.isNamed(passesOn ? SETS : Effects.STORES)
        && TAKES_DATA.matcher(call.descriptor()).matches()) {
      return stamping(call, call.isUsed() ? backing.reading : null);
    }
    if (ofJdk
        && !passesOn
        && !call.isNamed(Effects.PASSES_ON)
        && TAKES_ANYTHING.matcher(call.descriptor()).matches()) {
      return new Unknown(call, backing.reading);
    }
    return backing.reading;
  }

  /** A call that no rule knows may store, also what a function works out meanwhile, and read. */
  private record Unknown(Call call, Effect reading) implements Effect {
    @Override
    public Effect before(Object holder, @Nullable Object first, @Nullable Object last) {
      Stamps.write(holder, call);
      return this;
    }

    @Override
    public void after(Object holder, @Nullable Object first, @Nullable Object result) {
      Stamps.write(holder, call);
      if (call.isUsed()) {
        reading.after(holder, first, result);
      }
    }
  }

  /** A thread that has left its zones only tells that it is over, as its end would. */
  private static Effect coming(Call call, @Nullable Effect rest) {
    return (tally, first, last) -> {
      boolean isOpen =
          tally.getClass() == CountDownLatch.class && ((CountDownLatch) tally).getCount() == 0;
      if (!isOpen && Custody.peekZone() != null) {
        Stamps.write(tally, call);
      }
      return rest;
    };
  }

  private static Effect writing(Call call) {
    return (receiver, first, last) -> {
      Backing.writeThrough(receiver, call);
      return null;
    };
  }

  private static Effect stamping(Call call, @Nullable Effect rest) {
    return (receiver, first, last) -> {
      Stamps.write(receiver, call);
      return rest;
    };
  }

  /** A composite buffer shares its bytes with each of its parts. */
  private record OfABuffer(Call call, boolean fills) implements Effect {
    @Override
    public @Nullable Effect before(Object buffer, @Nullable Object first, @Nullable Object last) {
      eachPart(buffer, fills ? part -> Backing.writeThrough(part, call) : Backing::readThrough);
      return call.isUsed() || !fills ? this : null;
    }

    @Override
    public void after(Object buffer, @Nullable Object first, @Nullable Object result) {
      eachPart(buffer, Backing::readThrough);
    }

    private void eachPart(Object buffer, Consumer<Object> action) {
      action.accept(buffer);
      Object whole = Backing.of(buffer.getClass()).innermost(buffer);
      // To append writes to none of the parts that are there, which may be shared constants.
      if (whole instanceof Iterable
          && (!fills || call.name().startsWith("set"))
          && Reflected.field(whole, "components") instanceof Object[] components) {
        for (Object component : components) {
          Object part = component == null ? null : Reflected.field(component, "srcBuf");
          if (part != null) {
            eachPart(part, action);
          }
        }
      }
    }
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
