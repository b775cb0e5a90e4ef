package dev.pmesh.weaver.locals;

import static net.bytebuddy.matcher.ElementMatchers.isPublic;
import static net.bytebuddy.matcher.ElementMatchers.named;
import static net.bytebuddy.matcher.ElementMatchers.takesNoArguments;

import com.google.auto.service.AutoService;
import com.google.common.collect.MapMaker;
import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Custody.Tenure;
import dev.pmesh.enforcer.Level;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.policy.Label;
import dev.pmesh.weaver.authors.Author;
import dev.pmesh.weaver.authors.Callers;
import dev.pmesh.weaver.caches.Fingerprint;
import dev.pmesh.weaver.caches.SharedValue;
import dev.pmesh.weaver.runtime.Weaver;
import dev.pmesh.weaver.runtime.Weaving;
import java.lang.StackWalker.StackFrame;
import java.util.Map;
import java.util.Optional;
import net.bytebuddy.asm.Advice;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the label of each thread's value of a thread local. Whose it is gets decided once, by the
 * first code that uses it, so the buffers that libraries keep there raise nobody.
 */
@AutoService(Weaving.class)
public final class ThreadLocals implements Weaving {
  private static final String ORIGIN = "a thread local";
  private static final String HASH = "threadLocalHashCode";
  private static final String NETTY = "io.netty.util.concurrent.FastThreadLocal";

  /** Logback's and Log4j's contexts have a label for each value already. */
  private static final String CONTEXTS =
      "(?!ch\\.qos\\.|org\\.apache\\.logging\\.).*(Context|MDC|SynchronizationManager)[^.]*";

  /** The hash codes, which are unique, of some that belong to plumbing. Those cost one load. */
  private static final int[] OF_PLUMBING = new int[512];

  private static final Map<Object, Shadow> SHADOWS = new MapMaker().weakKeys().makeMap();
  private static final Shadow NONE = new Shadow(Author.PLUMBING, false, false);
  private static final ThreadLocal<@Nullable Boolean> DECIDING = new Own<>();

  private static volatile boolean ready;

  private interface Unfollowed {}

  private static final class Own<T extends @Nullable Object> extends ThreadLocal<T>
      implements Unfollowed {}

  private static final class OwnInheritable<T extends @Nullable Object>
      extends InheritableThreadLocal<T> implements Unfollowed {}

  /**
   * The label of one thread's value.
   *
   * @param neutral a scalar that was there without a label, to which code may reset the value
   */
  private record ValueLabel(Label label, @Nullable Level writer, @Nullable Object neutral) {
    static final ValueLabel NOTHING = new ValueLabel(Label.PUBLIC, null, null);
  }

  /** The labels of a thread local, which are inherited if its values are. */
  private static final class Shadow {
    final Author user;
    final ThreadLocal<@Nullable ValueLabel> held;

    /** Whether a map in it is a request's context, where other libraries' are caches. */
    final boolean ofAContext;

    Shadow(Author user, boolean ofAContext, boolean inheritable) {
      this.ofAContext = ofAContext;
      this.user = user;
      this.held = inheritable ? new OwnInheritable<>() : new Own<>();
    }

    /** A library's buffers and counters are no request's. Text or the application's object is. */
    boolean follows(@Nullable Object value) {
      return value != null
          && (user == Author.APPLICATION
              || (user == Author.LIBRARY
                  && (value instanceof String
                      || (ofAContext && value instanceof Map)
                      || Author.of(value.getClass()) == Author.APPLICATION)));
    }

    void write(@Nullable Object value, Label label) {
      ValueLabel before = held.get();
      Object neutral = before == null ? null : before.neutral;
      if (value == null) {
        held.set(null);
      } else if (!follows(value)) {
        held.set(neutral == null ? null : new ValueLabel(Label.PUBLIC, null, neutral));
      } else if (!Fingerprint.isScalar(value.getClass())) {
        held.set(new ValueLabel(label.join(SharedValue.hold(value)), Level.current(), neutral));
      } else if (value.equals(neutral) || Label.PUBLIC.covers(label)) {
        held.set(new ValueLabel(Label.PUBLIC, null, value));
      } else {
        held.set(new ValueLabel(label, Level.current(), neutral));
      }
    }

    void read(@Nullable Object value) {
      if (follows(value)) {
        ValueLabel known = held.get();
        known = known == null ? ValueLabel.NOTHING : known;
        Label label = known.label.join(SharedValue.hold(value));
        if (!Custody.covers(label) && !Custody.wasReleased(known.writer, label)) {
          Custody.gainOrKeep(label, ORIGIN);
        }
      }
    }
  }

  /** For advice, whose thread local would else be taken for that of the code it runs in. */
  public static <T extends @Nullable Object> ThreadLocal<T> unfollowed() {
    return new Own<>();
  }

  @Override
  public void declare(Weaver weaver) {
    String type = ThreadLocal.class.getName();
    weaver.advise(type, named("get").and(isPublic()), Get.class);
    weaver.advise(type, named("set").and(isPublic()), Set.class);
    weaver.advise(type, named("setInitialValue"), Initialise.class);
    weaver.advise(NETTY, named("get").and(takesNoArguments()), NettyGet.class);
    weaver.advise(type, named("remove").and(isPublic()), Remove.class);
    weaver.advise(NETTY, named("remove"), NettyRemove.class);
    weaver.advise(NETTY, named("set"), NettySet.class);
  }

  /** Linking advice and loading its classes use thread locals too, so all that comes first. */
  @Override
  public void woven() {
    ThreadLocal<String> rehearsal = new ThreadLocal<>();
    rehearsal.set(rehearsal.get());
    rehearsal.remove();
    decide(rehearsal).write("", Label.PUBLIC);
    NettyRemove.enter(rehearsal);
    ready = true;
  }

  private static Shadow shadow(Object local, int hash) {
    int slot = hash & (OF_PLUMBING.length - 1);
    if (OF_PLUMBING[slot] == hash || !ready) {
      return NONE;
    }
    Shadow shadow = local instanceof Unfollowed ? NONE : shadow(local);
    if (shadow == NONE) {
      OF_PLUMBING[slot] = hash;
    }
    return shadow == null ? NONE : shadow;
  }

  /** Null for one that is met while another is being decided. */
  private static @Nullable Shadow shadow(Object local) {
    Shadow shadow = SHADOWS.get(local);
    return shadow != null || DECIDING.get() != null ? shadow : decide(local);
  }

  private static Shadow decide(Object local) {
    DECIDING.set(true);
    try {
      Optional<StackFrame> first =
          Callers.walk(frames -> frames.dropWhile(ThreadLocals::passesOn).findFirst());
      Author user = first.map(ThreadLocals::userIn).orElse(Author.PLUMBING);
      boolean ofAContext =
          first.filter(frame -> frame.getClassName().matches(CONTEXTS)).isPresent();
      Shadow shadow =
          user == Author.PLUMBING
              ? NONE
              : new Shadow(user, ofAContext, local instanceof InheritableThreadLocal);
      return SHADOWS.computeIfAbsent(local, same -> shadow);
    } finally {
      DECIDING.set(null);
    }
  }

  private static boolean passesOn(StackFrame frame) {
    Class<?> type = frame.getDeclaringClass();
    return ThreadLocal.class.isAssignableFrom(type)
        || type.getName().equals(NETTY)
        || Callers.isReflection(frame);
  }

  /** A holder, such as Spring's of the security context, keeps what its callers give it. */
  private static Author userIn(StackFrame frame) {
    if (frame.getDeclaringClass().getClassLoader() == null) {
      return Author.PLUMBING;
    }
    Author author = Callers.author(frame);
    if (author == Author.APPLICATION && Author.runsOneJob(frame.getDeclaringClass())) {
      author = Author.LIBRARY;
    }
    return author == Author.LIBRARY && frame.getClassName().matches(".*Holder(Strategy)?")
        ? Author.APPLICATION
        : author;
  }

  static final class Get {
    @Advice.OnMethodExit(inline = false)
    static void exit(
        @Advice.This Object local,
        @Advice.FieldValue(HASH) int hash,
        @Advice.Return @Nullable Object value) {
      Shadow shadow = shadow(local, hash);
      if (shadow != NONE) {
        shadow.read(value);
      }
    }
  }

  static final class Set {
    @Advice.OnMethodEnter(inline = false)
    static void enter(
        @Advice.This Object local,
        @Advice.FieldValue(HASH) int hash,
        @Advice.Argument(0) @Nullable Object value) {
      write(shadow(local, hash), value);
    }
  }

  static final class Remove {
    @Advice.OnMethodEnter(inline = false)
    static void enter(@Advice.This Object local, @Advice.FieldValue(HASH) int hash) {
      // A removal does not decide whose the thread local is.
      if (ready && OF_PLUMBING[hash & (OF_PLUMBING.length - 1)] != hash) {
        NettyRemove.enter(local);
      }
    }
  }

  static final class NettyRemove {
    @Advice.OnMethodEnter(inline = false)
    static void enter(@Advice.This Object local) {
      write(SHADOWS.get(local), null);
    }
  }

  private static void write(@Nullable Shadow shadow, @Nullable Object value) {
    if (shadow != null && shadow != NONE) {
      shadow.write(value, shadow.follows(value) ? Custody.ofResults() : Label.PUBLIC);
    }
  }

  /** A first value that was made without reading anything, such as a formatter, has no label. */
  static final class Initialise {
    @Advice.OnMethodEnter(inline = false)
    static @Nullable Object enter(@Advice.This Object local, @Advice.FieldValue(HASH) int hash) {
      return shadow(local, hash).user == Author.APPLICATION
          ? Custody.current().resume(Tenure.CALLBACK)
          : null;
    }

    @Advice.OnMethodExit(inline = false, onThrowable = Throwable.class)
    static void exit(
        @Advice.This Object local,
        @Advice.FieldValue(HASH) int hash,
        @Advice.Enter @Nullable Object opened,
        @Advice.Return @Nullable Object value) {
      Label label = Label.PUBLIC;
      if (opened instanceof Scope scope) {
        label = Custody.wasConsulted(scope) ? Custody.ofResults() : label;
        scope.close();
      }
      Shadow shadow = shadow(local, hash);
      if (shadow != NONE) {
        shadow.write(value, label);
      }
    }
  }

  static final class NettyGet {
    @Advice.OnMethodExit(inline = false)
    static void exit(@Advice.This Object local, @Advice.Return @Nullable Object value) {
      Shadow shadow = SHADOWS.get(local);
      if (shadow != null) {
        shadow.read(value);
      }
    }
  }

  static final class NettySet {
    @Advice.OnMethodEnter(inline = false)
    static void enter(@Advice.This Object local, @Advice.AllArguments Object[] arguments) {
      write(shadow(local), arguments[arguments.length - 1]);
    }
  }
}
